package check

import (
	"encoding/json"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
)

// checkChain checks that the served rounds survived the run, and form one chain under the planned committees.
func (c *checker) checkChain() {
	var previous *round
	for _, r := range c.rounds[1:] {
		if r.firstServed < c.end && c.isComplete {
			c.expect(r.audit != nil, durability, r.number, "the round was served at %s, and no node has it after the run", r.firstServed)
		}
		if r.link != nil {
			c.checkLink(previous, r)
		}
		if r.isPublished() || r.link != nil {
			previous = r
		}
	}
	if count := len(slices.DeleteFunc(slices.Clone(c.published), func(r *round) bool { return r.audit.Commits != nil })); count > 0 {
		c.addFailure("no node served the reveals of %d rounds, so validity and eligibility are unchecked for them", count)
	}
}

func (c *checker) checkLink(previous, r *round) {
	header, parent := &r.link.Header, &chain.Header{NextCommitteeHash: c.Runs[0].CommitteeHashes[0]}
	if previous != nil {
		if previous.link == nil {
			return
		}
		parent = &previous.link.Header
	}
	if header.PreviousRound != parent.Round && !c.isComplete {
		return
	}
	epochRounds := uint64(c.plan.Network.EpochRounds)
	switch isHandover := header.IsHandover(); {
	case header.PreviousRound != parent.Round || header.Height != parent.Height+2 ||
		previous != nil && header.PreviousHash != parent.Hash():
		c.addViolation(order, r.number, "the header at height %d names previous round %d, and does not extend round %d at height %d",
			header.Height, header.PreviousRound, parent.Round, parent.Height)
	case header.TimestampMs <= parent.TimestampMs:
		c.addViolation(order, r.number, "timestamp_ms %d does not exceed the previous one, %d", header.TimestampMs, parent.TimestampMs)
	case header.FormatVersion < parent.FormatVersion || header.Incarnation > header.Round ||
		header.Incarnation != parent.Incarnation && header.Incarnation <= parent.Round:
		c.addViolation(order, r.number, "format %d and incarnation %d cannot follow format %d and incarnation %d in round %d",
			header.FormatVersion, header.Incarnation, parent.FormatVersion, parent.Incarnation, parent.Round)
	case previous != nil && previous.audit == nil && !header.FollowsRestart() && !parent.IsHandover():
		c.addViolation(durability, r.number, "the header extends the uncertified round %d without a restart", parent.Round)
	case header.CommitteeHash != parent.NextCommitteeHash || c.committees[header.NextCommitteeHash] == nil:
		c.addViolation(eligibility, r.number, "committee %s or its successor %s was not approved for the round", header.CommitteeHash,
			header.NextCommitteeHash)
	case isHandover && header.Round/epochRounds == parent.Round/epochRounds:
		c.addViolation(eligibility, r.number, "the committee changes inside an epoch")
	}
}

// checkAccumulatedState checks what each round of format 2 says about all earlier ones, up to the first broken link.
func (c *checker) checkAccumulatedState() error {
	tip := proof.Tip{Header: new(proof.Header)}
	for _, r := range c.rounds[1:] {
		if r.link == nil {
			continue
		}
		header, err := convertHeader(&r.link.Header)
		if err != nil || header.PreviousRound != tip.Round {
			return err
		}
		if header.FormatVersion != proof.Format1 {
			root := proof.ComputeHistoryRoot(tip.ComputeFrontier(header))
			c.expect(header.HistoryRoot == root && header.PreviousTimestampMs == tip.TimestampMs, order, r.number,
				"history_root is %s and previous_timestamp_ms %d, the earlier headers give %s and %d",
				header.HistoryRoot, header.PreviousTimestampMs, root, tip.TimestampMs)
			c.checkLastPricedRounds(r, tip.LastPricedRounds)
		}
		tip = tip.Extend(header, c.market.Pairs(), func(pair int) bool { return r.link.Prices[pair] != chain.NoPrice })
	}
	return nil
}

func convertHeader(header *chain.Header) (*proof.Header, error) {
	encoded, err := json.Marshal(header)
	if err != nil {
		return nil, err
	}
	converted := new(proof.Header)
	return converted, json.Unmarshal(encoded, converted)
}

func (c *checker) checkLastPricedRounds(r *round, expected map[string]int64) {
	pairs := c.market.Pairs()
	for pair, result := range r.results {
		if !result.IsPriced() && int64(result.LastPricedRound) != expected[pairs[pair]] {
			c.addViolation(validity, r.number, "pair %d has last_priced_round %d, expected %d", pair, result.LastPricedRound,
				expected[pairs[pair]])
		}
	}
}

// checkAbsences requires that a round is called skipped only if it was never certified, and unknown only after a restart.
func (c *checker) checkAbsences() {
	for _, absence := range c.Absences {
		r := c.getRound(absence.Round)
		later := c.rounds[r.number+1:]
		nextIndex := slices.IndexFunc(later, func(next *round) bool { return next.link != nil })
		if nextIndex < 0 || c.isEverByzantine(absence.Node, c.end) {
			continue
		}
		isJustified := !r.isPublished() && r.link == nil && absence.Code == schema.CodeSkipped
		if next := &later[nextIndex].link.Header; next.FollowsRestart() && r.number < next.Incarnation {
			isJustified = absence.Code == schema.CodeUnknown
		}
		// An uncertified header proves neither its own round, nor that the rounds before it were skipped.
		isUnproven := r.hasRestartCertificate || r.link == nil && !r.isPublished() && later[nextIndex].hasRestartCertificate
		isJustified = isJustified || isUnproven && absence.Code == schema.CodeUnknown
		c.expect(isJustified, agreement, r.number, "node %d calls the round %s, which the chain contradicts", absence.Node, absence.Code)
	}
}

// isRestartBase reports whether a node may lack the certificate of r. Only after a handover does the next header not show the restart.
func (c *checker) isRestartBase(r *round) bool {
	return r.hasRestartCertificate || r.link != nil && slices.ContainsFunc(c.rounds[r.number+1:], func(next *round) bool {
		return next.link != nil && next.link.Header.PreviousRound == r.number && next.link.Header.FollowsRestart()
	})
}
