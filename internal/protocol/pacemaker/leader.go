package pacemaker

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/pico-markets/oracle/chain"
)

// NoIncumbent means that the schedule chooses the leader of view 1.
const NoIncumbent = -1

// FindScheduledLeader draws a member in proportion to its weight. The draw leaves out the parent
// hash, which faulty members could grind.
func FindScheduledLeader(committee *chain.Committee, networkID chain.Hash, height uint64, view uint32) int {
	seed := append([]byte("oracle/leader/v2"), networkID[:]...)
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(seed, height), view))
	offset, member := binary.BigEndian.Uint64(digest[:])%committee.TotalWeight(), 0
	for ; offset >= committee.Members[member].Weight; member++ {
		offset -= committee.Members[member].Weight
	}
	return member
}

// getLeader returns the leader of a view above 0. A draw at every height would give the faulty members
// a third of all first views, so view 1 goes to the nominee with the most weight. Members that disagree
// on it lose one view, and then agree on its successor.
func (p *Pacemaker) getLeader(view uint32) int {
	if view == 1 {
		return p.firstLeader
	}
	return FindScheduledLeader(p.Members.Committee, p.NetworkID, p.Height, view)
}

// Nominee returns the member that this one nominates for view 1.
func (p *Pacemaker) Nominee() int { return p.nominee }

// CountNomination counts a member's only nomination. Faulty members alone cannot override the own one.
func (p *Pacemaker) CountNomination(member int, nominee uint32) {
	if nominee >= uint32(len(p.nominations)) {
		return
	}
	p.nominations[nominee] += p.Members.GetWeight(member)
	if weight := p.nominations[nominee]; p.Members.Committee.ExceedsThird(weight) && weight > p.nominations[p.firstLeader] {
		p.firstLeader = int(nominee)
	}
}

// ChooseIncumbent returns the nominee for the next height, once this one is decided in view. A leader
// keeps the role only if the height took no longer than an honest leader needs, so a faulty
// incumbent cannot be slower than an honest one. All members see the decision within one delay.
func (p *Pacemaker) ChooseIncumbent(view uint32) int {
	view = max(view, 1)
	startAt, hasStarted := p.viewStarts[view]
	switch {
	case view == 1 && !p.Router.IsSlow():
		return p.Incumbent
	case hasStarted && p.Members.Clock.HasReached(startAt+p.Members.Timing.ForView(view).Incumbency):
		return NoIncumbent
	default:
		return p.getLeader(view)
	}
}
