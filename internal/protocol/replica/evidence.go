package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// evidenceIntervalHeights keeps an equivocator from causing a write in every round.
const evidenceIntervalHeights = 2 * 120

// evidenceState holds the conflicts of members until they are reported.
type evidenceState struct {
	// conflicts has at most one element per member, in order of arrival.
	conflicts []conflict
	// reportedHeights has the height of the last evidence against each member, since the committee changed.
	reportedHeights map[chain.MemberKey]uint64
}

// conflict is a pair of conflicting votes whose signatures are not verified yet.
type conflict struct {
	evidence   *chain.Evidence
	committee  *chain.Committee
	receivedAt time.Duration
}

func (c conflict) getKey() chain.MemberKey { return c.committee.Members[c.evidence.Member].PublicKey }

// queueConflict defers the two pairings of evidence, for which no vote or reveal should wait.
func (r *Replica) queueConflict(evidence *chain.Evidence) {
	added := conflict{evidence: evidence, committee: r.members.Committee, receivedAt: r.clock.Now}
	isQueued := slices.ContainsFunc(r.evidence.conflicts, func(queued conflict) bool { return queued.getKey() == added.getKey() })
	if !isQueued {
		r.evidence.conflicts = append(r.evidence.conflicts, added)
	}
}

// verifyNextConflict verifies one conflict per step between rounds. If rounds leave no gap, it does so one period late.
func (r *Replica) verifyNextConflict() {
	if len(r.evidence.conflicts) == 0 {
		return
	}
	next := r.evidence.conflicts[0]
	if r.isBetweenRounds() {
		r.clock.WakeAt = r.clock.Now
	} else if !r.clock.HasReached(next.receivedAt + r.config.Genesis.Period()) {
		return
	}

	r.evidence.conflicts = r.evidence.conflicts[1:]
	if next.evidence.Verify(r.config.Verifier, r.tip.Header.NetworkID, next.committee) == nil {
		r.reportEvidence(next.committee, next.evidence)
	}
}

// reportEvidence outputs verified evidence against a member of committee, once per evidenceIntervalHeights.
func (r *Replica) reportEvidence(committee *chain.Committee, evidence *chain.Evidence) {
	key := committee.Members[evidence.Member].PublicKey
	lastHeight, isReported := r.evidence.reportedHeights[key]
	if isReported && evidence.Height < lastHeight+evidenceIntervalHeights {
		return
	}
	r.evidence.reportedHeights[key] = evidence.Height
	r.output.Evidence = append(r.output.Evidence, evidence)
}
