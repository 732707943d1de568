package consensus

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// findIncumbent returns the member that leads view ahead of the lottery, or -1. That is the nominee
// of more than W/3 in view 0, and only in view 1. A lottery at every height would give the faulty
// members a third of all first views; an honest incumbent keeps the role (journal/incumbent.md).
func (i *Instance) findIncumbent(view uint32) int {
	if view != 1 || i.incumbent < 0 || i.config.Offenders.Has(i.incumbent) {
		return -1
	}
	return i.incumbent
}

// countNomination counts each member once. Members that disagree on the result only lose a view.
func (i *Instance) countNomination(b *ballot) {
	members, nominee := i.config.Committee.Members, int(b.message.GetNominee())-1
	if nominee < 0 || nominee >= len(members) || i.nominators.Has(b.member) {
		return
	}
	i.nominators.Set(b.member)
	i.nominations[nominee] += members[b.member].Weight
	if weight := i.nominations[nominee]; i.config.Committee.ExceedsThird(weight) && weight > i.nominations[i.incumbent] {
		i.incumbent = nominee
	}
}

// IsNominatedByQuorum reports whether a quorum has nominated this member.
func (i *Instance) IsNominatedByQuorum() bool {
	return i.config.Committee.IsQuorum(i.nominations[i.config.Self])
}

// Nominee returns the member to nominate at the next height, or -1.
func (i *Instance) Nominee() int { return i.nominee }

// ChooseNominee returns the member to nominate at this height. Without a reliable earlier leader, that is
// the winner of a public lottery, so that members know where to push late entries.
func (i *Instance) ChooseNominee() int {
	unreliable := i.config.Host.FindUnreliableMembers()
	if i.nominee >= 0 && !unreliable.Has(i.nominee) {
		return i.nominee
	}
	winner, bestScore := i.config.Self, math.Inf(1)
	for member, score := range i.getPublicScores() {
		if score < bestScore && !unreliable.Has(member) {
			winner, bestScore = member, score
		}
	}
	return winner
}

// getPublicScores hashes once per height, because the nominee is chosen in every step while an entry is overdue.
func (i *Instance) getPublicScores() []float64 {
	if i.publicScores == nil {
		i.publicScores = make([]float64, len(i.config.Committee.Members))
		for index, member := range i.config.Committee.Members {
			i.publicScores[index] = computeScore(binary.BigEndian.AppendUint32(i.config.ParentHash[:], uint32(index)), member.Weight)
		}
	}
	return i.publicScores
}

// nominateProposer nominates the best candidate that proposed the certified block, other than a late incumbent.
// The winner of the public lottery gives way to the best ticket, or faulty members would fail a view when it is their turn.
func (i *Instance) nominateProposer(certificate *wire.Certificate) {
	ownNominee := int(i.getView(0).ownVotes[chain.Notarize].GetNominee()) - 1
	isTemporary := i.incumbent >= 0 && i.incumbent == ownNominee && ownNominee != i.config.Nominee
	candidates := slices.DeleteFunc(i.findCandidates(certificate.GetView()), func(t *ticket) bool {
		return t.member == i.incumbent && (i.isIncumbentLate || isTemporary)
	})
	index := slices.IndexFunc(candidates, func(t *ticket) bool {
		return t.isVerified && bytes.Equal(t.proposal.GetHash(), certificate.GetBlockHash())
	})
	switch {
	case index >= 0:
		i.nominee = candidates[index].member
	case isTemporary && len(candidates) > 0 && i.verifyTicket(candidates[0], certificate.GetView()):
		i.nominee = candidates[0].member
	case i.isIncumbentLate && i.nominee == i.incumbent:
		i.nominee = -1
	}
}

func carriesNomination(vote chain.Vote) bool { return vote.View == 0 && vote.Kind == chain.Notarize }
