package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/round"
)

// loadHistory sets the tip. If the newest round or its committee is unreadable, it starts from an
// earlier one, and catch-up refetches what the tip depends on.
func (r *Replica) loadHistory() error {
	genesis := r.config.Genesis
	r.tip = genesis.Tip()
	r.storedHeight = r.config.History.LatestHeight()

	// r.exclusions depends on the rounds after skippedHeight.
	skippedHeight := r.storedHeight - min(r.storedHeight, round.ExclusionHeights)
	for height := skippedHeight + heightsPerRound; height <= r.storedHeight; height += heightsPerRound {
		stored, err := r.config.History.RoundAtHeight(height)
		if err != nil {
			continue
		}
		if storedID := stored.Header.NetworkID; storedID != r.tip.Header.NetworkID {
			return fmt.Errorf("the data directory holds rounds of network %s, the genesis file is of network %s",
				storedID, r.tip.Header.NetworkID)
		}
		r.loadRound(stored)
	}

	r.loadCommitteeHistory()
	r.loadTipHistory()
	return nil
}

// tipLoader is a History that can compute the history of a format 1 tip, once it holds every earlier round.
type tipLoader interface {
	LoadTip(ctx context.Context) (*chain.Tip, error)
}

// loadTipHistory reports whether it has given the tip its missing history. It tries once per maxIdle, while the driver backfills.
func (r *Replica) loadTipHistory() bool {
	loader, canLoad := r.config.History.(tipLoader)
	if r.tip.HasHistory() || !canLoad || r.clock.Now < r.nextTipLoadAt {
		return false
	}
	r.nextTipLoadAt = r.clock.Now + maxIdle
	r.clock.ScheduleAt(r.nextTipLoadAt)
	if loaded, err := loader.LoadTip(context.Background()); err == nil && loaded.Header.Hash() == r.tip.Header.Hash() {
		r.tip.History = loaded.History
	}
	return r.tip.HasHistory()
}

// loadRound makes stored the tip, unless one of its committees is unreadable.
func (r *Replica) loadRound(stored *chain.Round) {
	header := &stored.Header
	committee, committeeErr := r.loadDocument(header.CommitteeHash)
	next, nextErr := r.loadDocument(header.NextCommitteeHash)
	if errors.Join(committeeErr, nextErr) != nil {
		return
	}

	r.exclusions.ObserveRound(stored, committee, func() *chain.Transcript {
		// A transcript may be pruned, or never have been synced.
		transcript, _ := r.config.History.Transcript(header.Round)
		return transcript
	})
	r.bases.observeRound(r.tipRound, stored)
	r.tipRound = stored
	if header.Height == r.tip.Header.Height+heightsPerRound {
		r.tip = r.tip.Extend(stored, next)
	} else {
		r.tip = chain.NewTip(r.config.Genesis, stored, committee, next)
	}
}

// loadCommitteeHistory loads the pending document, and looks for this node in all earlier committees.
// The sync server needs the size of each of them.
func (r *Replica) loadCommitteeHistory() {
	if pending := r.tip.Header.PendingCommitteeHash; !pending.IsZero() {
		_, _ = r.loadDocument(pending) // A missing document is fetched from peers.
	}

	for hash := r.tip.Header.CommitteeHash; !hash.IsZero(); {
		committee, err := r.loadDocument(hash)
		if err != nil {
			return
		}
		r.documents.wasMember = r.documents.wasMember || committee.FindMember(r.key) >= 0
		hash = committee.PreviousHash
	}
}
