package round

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// ExclusionHeights is how long an exclusion lengthens the commits' grace interval: 120 rounds.
	ExclusionHeights = 2 * 120
	// exclusionGrace covers a member whose link adds 600 ms, to the tick quorum and again to its commit.
	exclusionGrace = time.Second
)

// ExclusionHistory lists the recent rounds that lost their prices because faulty members committed promptly, so that a
// slow honest member stayed unsealed, and then abstained or equivocated. It follows from the published rounds.
// It stays empty while a timely honest quorum prices most pairs.
type ExclusionHistory []exclusion

type exclusion struct {
	height    uint64
	committee *chain.Committee
	sealed    chain.Bitmap
}

// ObserveRound takes in the next published round, which committee certified. loadTranscript may return nil.
func (h *ExclusionHistory) ObserveRound(round *chain.Round, committee *chain.Committee, loadTranscript func() *chain.Transcript) {
	header := &round.Header
	*h = slices.DeleteFunc(*h, func(e exclusion) bool { return e.height+ExclusionHeights <= header.Height })

	// A commit for another round makes its member a suspect, and no wait would have sealed that one. It may still be what
	// left a slow member out: a faulty leader can replace the commits that the honest members froze with such ones.
	absentWeight := committee.TotalWeight() - committee.SumWeights(header.Sealed.Union(header.Suspected))
	couldWaitHelp := absentWeight > 0 && committee.IsQuorum(committee.SumWeights(header.Sealed)+absentWeight)
	needsSuspects := !committee.IsQuorum(committee.SumWeights(header.Sealed.Subtract(header.Suspected)))
	if !couldWaitHelp || !needsSuspects {
		return
	}

	if needsAbsentWeight(round, committee, loadTranscript(), absentWeight) {
		*h = append(*h, exclusion{height: header.Height, committee: committee, sealed: header.Sealed})
	}
}

// needsAbsentWeight reports whether the members without a commit could have priced more pairs than have a price. Only the
// transcript tells a closed market from such a pair. A member without it counts both, so that no member misses an exclusion.
func needsAbsentWeight(round *chain.Round, committee *chain.Committee, transcript *chain.Transcript, absentWeight uint64) bool {
	if transcript == nil {
		unpriced := slices.DeleteFunc(slices.Clone(round.Results), chain.Result.HasQuorum)
		return 2*len(unpriced) > len(round.Results)
	}

	return newTranscriptCoverage(committee, transcript).isMostlyPending(absentWeight)
}

// GetExtraGrace returns how much longer the commits of the missing members of committee are awaited. Every member gets
// up to deadline/8, so that faulty members cannot exclude another one in each round. A member that was itself unsealed
// gets up to deadline/4, which still leaves the slowest honest clock time to publish.
func (h ExclusionHistory) GetExtraGrace(deadline time.Duration, committee *chain.Committee, missing chain.Bitmap) time.Duration {
	grace := min(square(len(h))*exclusionGrace, deadline/8)
	for member := range missing.All() {
		grace = max(grace, min(square(h.countExclusions(committee.Members[member].PublicKey))*deadline/8, deadline/4))
	}
	return grace
}

func (h ExclusionHistory) countExclusions(key chain.MemberKey) int {
	count := 0
	for _, e := range h {
		if member := e.committee.FindMember(key); member >= 0 && !e.sealed.Has(member) {
			count++
		}
	}
	return count
}

func square(count int) time.Duration { return time.Duration(count * count) }
