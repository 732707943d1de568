package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// evidenceIntervalHeights keeps an equivocator from causing a write in every round.
const evidenceIntervalHeights = 120 * heightsPerRound

// evidenceQueue holds the conflicting messages of members until they are output.
type evidenceQueue struct {
	// conflicts has at most one element per member, in order of arrival.
	conflicts []conflict
	verified  []*chain.Evidence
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

// addConflict defers the two pairings of added, for which no vote or reveal should wait.
func (q *evidenceQueue) addConflict(added conflict) {
	isQueued := slices.ContainsFunc(q.conflicts, func(queued conflict) bool { return queued.getKey() == added.getKey() })
	if !isQueued {
		q.conflicts = append(q.conflicts, added)
	}
}

// addVerified keeps evidence against a member of committee, once per evidenceIntervalHeights.
func (q *evidenceQueue) addVerified(committee *chain.Committee, evidence *chain.Evidence) {
	key := committee.Members[evidence.Member].PublicKey
	lastHeight, isReported := q.reportedHeights[key]
	if isReported && evidence.Height < lastHeight+evidenceIntervalHeights {
		return
	}
	q.reportedHeights[key] = evidence.Height
	q.verified = append(q.verified, evidence)
}

func (q *evidenceQueue) takeVerified() []*chain.Evidence {
	verified := q.verified
	q.verified = nil
	return verified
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
		r.evidence.addVerified(next.committee, next.evidence)
	}
}
