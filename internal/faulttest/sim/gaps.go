package sim

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

var errGap = errors.New("the stored rounds have a gap")

func isInGap(published replica.Published) bool { return published.Round == nil }

// keepRounds truncates the rounds to count, and further to the start of a gap that count ends in.
func (d *disk) keepRounds(count int) {
	for count > 0 && d.IsInGap(2*uint64(count)) {
		count--
	}
	d.rounds, d.prunedCount = slices.Clip(d.rounds[:count]), min(d.prunedCount, count)
}

// Retention makes the nodes prune all but their newest RoundCount certified rounds, for good. With a RoundCount of 1, a node
// holds as much as after a start from a checkpoint.
type Retention struct{ RoundCount int }

func (r Retention) apply(_ *simulation, nodes []*node, _ time.Duration) {
	for _, n := range nodes {
		n.retainedCount = r.RoundCount
	}
}

// pruneRounds leaves retainedCount certified rounds.
func (d *disk) pruneRounds(retainedCount int) {
	for index := len(d.rounds) - 1; index > d.prunedCount && retainedCount > 0; index-- {
		if round := d.rounds[index].Round; round != nil && round.IsCertified() {
			if retainedCount--; retainedCount == 0 {
				d.prunedCount = index
			}
		}
	}
}

// ListHandovers implements blocksync.Prover. Like the store, it keeps those of each jump.
func (d *disk) ListHandovers(committeeHash chain.Hash, limit int) (handovers []chain.CertifiedHeader, _ error) {
	for _, published := range d.rounds {
		var known []chain.CertifiedHeader
		if published.Jump != nil {
			known = slices.Clip(published.Jump.Handovers)
		}
		if round := published.Round; round != nil && round.Header.IsHandover() {
			known = append(known, chain.NewCertifiedHeader(round))
		}
		for _, handover := range known {
			if handover.CommitteeHash == committeeHash {
				handovers, committeeHash = append(handovers, handover), handover.NextCommitteeHash
			}
		}
	}
	return handovers[:min(limit, len(handovers))], nil
}

// FirstHeight implements blocksync.Prover.
func (d *disk) FirstHeight() uint64 {
	height := uint64(2)
	for d.IsInGap(height) {
		height += 2
	}
	return height
}

// IsInGap implements blocksync.Prover.
func (d *disk) IsInGap(height uint64) bool {
	return height > 0 && height <= d.LatestHeight() && (height/2 <= uint64(d.prunedCount) || isInGap(d.rounds[height/2-1]))
}

// FindGapStart implements blocksync.Prover.
func (d *disk) FindGapStart(height uint64) uint64 {
	for d.IsInGap(height) && d.IsInGap(height-2) {
		height -= 2
	}
	return height
}

// precedesUnprovenGap reports whether the rounds between index and a later jump without a proof have a gap.
func (d *disk) precedesUnprovenGap(index uint64) (hasGap bool) {
	for _, published := range d.rounds[index:] {
		if hasGap && published.Jump != nil && published.Jump.IsUnproven {
			return true
		}
		hasGap = hasGap || isInGap(published)
	}
	return false
}

// ProveHistory implements blocksync.Prover. Like the store, it fails only for a leaf in a gap or before an unproven one,
// because the proof of a jump has the hashes that the proofs of earlier leaves need.
func (d *disk) ProveHistory(treeSize, index uint64) (chain.HistoryProof, error) {
	if treeSize >= uint64(len(d.rounds)) || index >= treeSize || isInGap(d.rounds[index]) || d.precedesUnprovenGap(index) {
		return chain.HistoryProof{}, errGap
	}
	var hashes []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, storedIndex := range indexes {
			found = append(found, hashes[storedIndex])
		}
		return found, nil
	})
	for leafIndex, child := range d.listHeaders()[1 : treeSize+1] {
		completed, _ := tlog.StoredHashesForRecordHash(int64(leafIndex), tlog.Hash(child.ParentLeaf()), reader) // reader never fails.
		hashes = append(hashes, completed...)
	}
	return chain.ProveHistory(treeSize, index, reader)
}

// listHeaders returns a header for each element of d.rounds, also in the gaps.
func (d *disk) listHeaders() []*chain.Header {
	headers := make([]*chain.Header, len(d.rounds))
	for index, published := range slices.Backward(d.rounds) {
		if isInGap(published) {
			headers[index] = d.knownHeaders[headers[index+1].PreviousHash].tip.Header
		} else {
			headers[index] = &published.Round.Header
		}
	}
	return headers
}

// isAncestor follows the hash links from later, whose ancestors are published.
func (s *simulation) isAncestor(earlier, later *chain.Header) bool {
	for later.Height > earlier.Height+2 && s.published[later.PreviousHash] != nil {
		later = s.published[later.PreviousHash].tip.Header
	}
	return later.PreviousHash == earlier.Hash()
}

// storeRound appends a round of an output to the disk of n, after a gap if it is a jump.
func (s *simulation) storeRound(n *node, published replica.Published) {
	published = s.checkPublication(n, published)
	if published.Jump != nil {
		s.result.JumpCount++
		n.disk.knownHeaders = s.published
		if published.Jump.IsUnproven {
			s.result.UnprovenJumpCount++
			n.disk.hideUnlinkedRounds(&published.Round.Header)
		}
		n.disk.rounds = append(n.disk.rounds, make([]replica.Published, int(published.Round.Header.Height/2)-1-len(n.disk.rounds))...)
		s.scheduleBackfill(n)
	}
	n.disk.rounds = append(n.disk.rounds, published)
	n.disk.pruneRounds(n.retainedCount)
}

// hideUnlinkedRounds precedes a jump to next without a proof. Like the store, the disk then reads no round that a restart may have dropped.
func (d *disk) hideUnlinkedRounds(next *chain.Header) {
	if count := len(d.rounds); count > 0 && d.rounds[count-1].Round.Header.Incarnation != next.Incarnation {
		d.rounds = make([]replica.Published, count)
	}
}

// scheduleBackfill stands for the driver's backfill, which the replica does not see. It repeats while n has a gap.
func (s *simulation) scheduleBackfill(n *node) {
	s.schedule(s.now+s.drawDuration(2*s.config.Period), func() {
		for _, peer := range s.nodes {
			if n.isHealthy() && peer.isHealthy() && n.links[peer.index].isUp {
				n.disk.copyMissingRounds(&peer.disk)
			}
		}
		if slices.ContainsFunc(n.disk.rounds, isInGap) {
			s.scheduleBackfill(n)
		}
	})
}

// copyMissingRounds fills gaps from their ends with the rounds of source that link by hash, without transcripts.
func (d *disk) copyMissingRounds(source *disk) {
	for index := min(len(d.rounds)-1, len(source.rounds)) - 1; index >= 0; index-- {
		offered, child := source.rounds[index].Round, d.rounds[index+1].Round
		if isInGap(d.rounds[index]) && offered != nil && child != nil && child.Header.PreviousHash == offered.Header.Hash() {
			d.rounds[index].Round = offered
			// A pruned round supplies only its hash.
			if index < source.prunedCount {
				d.prunedCount = max(d.prunedCount, index+1)
			}
		}
	}
}
