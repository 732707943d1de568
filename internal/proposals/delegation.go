package proposals

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// pairCheckInterval is the delay before the sources are read again for a listing that was not approved.
	pairCheckInterval = time.Minute
	// minPairCheckGap separates any two checks, so that a listing key cannot exhaust the vendors' rate limits.
	minPairCheckGap = 10 * time.Second
)

type pairCheck struct {
	endedAt time.Time
	failure string
}

// approveNextListing approves the listing that has waited longest, if this node's sources price its pairs.
// It reports whether it has read the sources.
func (s *Service) approveNextListing(ctx context.Context, now time.Time) bool {
	entry := s.selectListing(now)
	if entry == nil {
		return false
	}
	startedAt := time.Now()
	err := s.options.CheckPairs(ctx, entry.Proposal.Change.AddedPairs)
	if ctx.Err() != nil {
		return true
	}
	if err == nil {
		err = s.addDecision(decision{Entry: Entry{Proposal: entry.Proposal, IsApproved: true}, IsDelegated: true})
	}
	check := pairCheck{endedAt: now.Add(time.Since(startedAt))}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.options.Logger.Info("approved a listing automatically", "proposal", entry.id, "listing_key", entry.Proposal.ListingKey)
	} else if check.failure = err.Error(); check.failure != s.pairChecks[entry.id].failure {
		s.options.Logger.Warn("cannot approve a listing automatically", "proposal", entry.id, "error", err)
	}
	s.pairChecks[entry.id], s.isOutdated = check, true
	return true
}

// selectListing returns an open listing of a configured key on which the operator has not decided, or nil if none is due.
func (s *Service) selectListing(now time.Time) (selected *Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.position.lineage == nil {
		return nil
	}
	previousChecks, checks := s.pairChecks, map[chain.Hash]pairCheck{}
	// A check outlasts its announcement, so a member that withdraws and repeats a listing causes no further reads.
	for id, check := range previousChecks {
		if now.Sub(check.endedAt) < 2*pairCheckInterval {
			checks[id] = check
		}
	}
	s.pairChecks = checks
	for _, entry := range s.listEntries() {
		if !entry.Proposal.isSigned() || !slices.Contains(s.options.ListingKeys, entry.Proposal.ListingKey) {
			continue
		}
		// An announced listing keeps its check, and so its turn, however long the cycle of all checks takes.
		if check, isChecked := previousChecks[entry.id]; isChecked {
			checks[entry.id] = check
		}
		own, endedAt := s.findDecision(entry.id), checks[entry.id].endedAt
		if own != nil && (own.IsRevoked || own.Entry.IsApproved) || now.Sub(endedAt) < pairCheckInterval {
			continue
		}
		if s.position.classify(entry) == StateOpen && (selected == nil || endedAt.Before(checks[selected.id].endedAt)) {
			selected = entry
		}
	}
	return selected
}

// dropLaterApproval removes the automatic approval of the open listing with the highest ID above id, and reports whether there is one.
// Nodes at their limit thereby converge on the same listings.
func (s *Service) dropLaterApproval(decisions []decision, id chain.Hash) ([]decision, bool) {
	droppedIndex := -1
	for index := range decisions {
		d := &decisions[index]
		if d.IsDelegated && d.IsReplaceable && bytes.Compare(d.Entry.id[:], id[:]) > 0 && s.position.classify(&d.Entry) == StateOpen {
			droppedIndex, id = index, d.Entry.id
		}
	}
	if droppedIndex < 0 {
		return decisions, false
	}
	return slices.Delete(decisions, droppedIndex, droppedIndex+1), true
}
