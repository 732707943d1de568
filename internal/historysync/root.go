package historysync

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/store"
)

const expiryAdvice = "or start with --trust-expired-checkpoint if you trust the nodes that this one follows"

// Root is a node's root of trust: the newest of its genesis file, its stored chain and its checkpoint. It is safe for concurrent use.
type Root struct {
	// Checkpoint is that of the genesis header if the node has no checkpoint file.
	Checkpoint *trust.Checkpoint

	genesis          *chain.Genesis
	store            *store.Store
	now              func() time.Time
	isExpiredTrusted atomic.Bool
}

// LoadRoot reads the checkpoint at path, unless that is empty. It fails if the stored chain contradicts it, or if the root has expired.
// isExpiredTrusted lifts the age limit until a round within it is stored.
func LoadRoot(path string, genesis *chain.Genesis, rounds *store.Store, now func() time.Time, isExpiredTrusted bool) (*Root, error) {
	root := &Root{Checkpoint: trust.NewGenesisCheckpoint(genesis), genesis: genesis, store: rounds, now: now}
	root.isExpiredTrusted.Store(isExpiredTrusted)
	if path != "" {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read checkpoint file: %w", err)
		}
		if root.Checkpoint, err = trust.ParseCheckpoint(data, genesis); err != nil {
			return nil, fmt.Errorf("checkpoint file %s: %w", path, err)
		}
		if err := root.checkStoredChain(); err != nil {
			return nil, fmt.Errorf("the stored chain contradicts checkpoint file %s: %w", path, err)
		}
	}
	return root, root.CheckAge()
}

// checkStoredChain reads the tip, which shows a false handover, and the rounds at and after the checkpoint, which show a fork.
func (r *Root) checkStoredChain() (err error) {
	trusted := &r.Checkpoint.Header
	for _, height := range []uint64{r.store.LatestHeight(), trusted.Height, trusted.Height + 2} {
		round, readErr := r.store.RoundAtHeight(height)
		// The node may have missed a restart before the checkpoint, and will then truncate its chain.
		if readErr == nil && (!trusted.Supersedes(&round.Header) || !r.Checkpoint.HasCommittee(round.Header.NextCommitteeHash)) {
			err = errors.Join(err, r.CheckRounds(round))
		}
	}
	return err
}

// GetTrustedHeader returns the header whose successor the store needs next.
func (r *Root) GetTrustedHeader() *chain.Header {
	if header := r.store.LatestHeader(); header.Height > 0 {
		return header
	}
	return &r.Checkpoint.Header
}

// CheckAge returns trust.ErrCheckpointExpired if long-retired keys could extend the stored chain. It must precede each
// write of a newest round, because the committee of the tip can retire during a long suspension or partition.
func (r *Root) CheckAge() error {
	if r.isExpiredTrusted.Load() {
		return nil
	}
	newest := r.store.LatestHeader()
	if r.Checkpoint.Header.Round > newest.Round {
		if err := r.checkStoredCommittee(newest); err != nil {
			return err
		}
		newest = &r.Checkpoint.Header
	}
	if err := trust.CheckRootAge(r.genesis, newest, chain.MaxRetirementAge, r.now()); err != nil {
		return fmt.Errorf("%w; name that file as checkpoint in config.toml or with --checkpoint, %s", err, expiryAdvice)
	}
	return nil
}

// isStale counts the age of the genesis header from the genesis time.
func (r *Root) isStale(header *chain.Header) bool {
	return r.genesis.IsStale(max(r.genesis.QuoteTimeMs(header), r.genesis.GenesisTimeMs), r.now().UnixMilli())
}

// ObserveTip must follow each write of a newest round. The operator has trusted one expired root, not those of later outages.
func (r *Root) ObserveTip() {
	if trust.CheckRootAge(r.genesis, r.store.LatestHeader(), chain.MaxRetirementAge, r.now()) == nil {
		r.isExpiredTrusted.Store(false)
	}
}

// checkStoredCommittee applies the age limit to the retirement of the committee that extends tip. A store that is not
// empty catches up under that committee's keys, and the checkpoint fixes only the handovers, not the rounds between them.
func (r *Root) checkStoredCommittee(tip *chain.Header) error {
	index := slices.IndexFunc(r.Checkpoint.Terms, func(term trust.Term) bool { return term.FirstRound > tip.Round+1 })
	if tip.Height == 0 || index < 0 {
		return nil
	}
	age := r.now().Sub(time.UnixMilli(r.genesis.SampleTimeMs(r.Checkpoint.Terms[index].FirstRound)))
	if age <= chain.MaxRetirementAge {
		return nil
	}
	return fmt.Errorf("%w: the stored chain ends at round %d, whose committee retired %s ago, and the limit is %s; "+
		"move the data directory away to start at the checkpoint, %s",
		trust.ErrCheckpointExpired, tip.Round, age.Round(time.Second), chain.MaxRetirementAge, expiryAdvice)
}

// IsSupersededBy reports whether the restart incarnation of the committee with committeeHash can have dropped the checkpoint's round.
func (r *Root) IsSupersededBy(incarnation uint64, committeeHash chain.Hash) bool {
	return incarnation > r.Checkpoint.Header.Round && !r.Checkpoint.IsRetired(committeeHash)
}

// CheckRounds returns trust.ErrUnverifiable if one of the verified rounds contradicts the checkpoint.
func (r *Root) CheckRounds(rounds ...*chain.Round) error {
	for _, round := range rounds {
		// The base of a later restart can be of another branch than the checkpoint.
		header := &round.Header
		if !round.IsCertified() && r.IsSupersededBy(round.Certificate.Incarnation, header.CommitteeHash) {
			continue
		}
		if err := r.checkHeader(header); err != nil {
			return err
		}
	}
	return nil
}

// CheckRetiredKeys returns trust.ErrUnverifiable if a committee that the checkpoint shows as retired contradicts it with header.
// That blames only the sender, whereas a contradiction by the checkpoint's own committee needs the operator.
func (r *Root) CheckRetiredKeys(header *chain.Header) error {
	// A header before a restart that the checkpoint follows is only an orphan.
	if !r.Checkpoint.IsRetired(header.CommitteeHash) && !r.Checkpoint.Header.Supersedes(header) {
		return nil
	}
	return r.checkHeader(header)
}

// checkHeader accepts a header that follows a later restart, which may have dropped the checkpoint's round.
func (r *Root) checkHeader(header *chain.Header) error {
	if r.Checkpoint.Header.Height == 0 || header.Supersedes(&r.Checkpoint.Header) && !r.Checkpoint.IsRetired(header.CommitteeHash) {
		return nil
	}
	return trust.MarkUnverifiable(r.Checkpoint.CheckHeader(header))
}
