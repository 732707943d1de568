package replica

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// evidenceIntervalHeights keeps an equivocator from causing a write in every round.
const evidenceIntervalHeights = 120 * heightsPerRound

// evidenceQueue holds the conflicting messages of members until they are output.
type evidenceQueue struct {
	// conflicts has at most one element per member, in order of arrival.
	conflicts []Conflict
	verified  []*chain.Evidence
	// reportedHeights has the height of the last evidence against each member, since the committee changed.
	reportedHeights map[chain.MemberKey]uint64
}

// Conflict is a pair of conflicting votes of a member of Committee. Its signatures are not verified.
type Conflict struct {
	Evidence  *chain.Evidence
	Committee *chain.Committee
}

// GetKey returns the key of the accused member.
func (c Conflict) GetKey() chain.MemberKey { return c.Committee.Members[c.Evidence.Member].PublicKey }

// AppendConflict adds added to conflicts, unless those accuse its member already.
func AppendConflict(conflicts []Conflict, added Conflict) []Conflict {
	if slices.ContainsFunc(conflicts, func(queued Conflict) bool { return queued.GetKey() == added.GetKey() }) {
		return conflicts
	}
	return append(conflicts, added)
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

func (q *evidenceQueue) takeAll() (verified []*chain.Evidence, conflicts []Conflict) {
	verified, conflicts, q.verified, q.conflicts = q.verified, q.conflicts, nil, nil
	return verified, conflicts
}
