package pacemaker

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/broadcast"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// drawCount candidates are all absent in 1 of 6,500 views, if a third of the weight is.
const drawCount = 8

// election chooses the leader of one view. Each member nominates the first candidate that it has
// heard from, so a paused one costs no view. Members that disagree on the result lose one view at most.
type election struct {
	candidates []int
	nominators chain.Bitmap
	weights    map[int]uint64
	// winner has the most weight, and more than W/3; or is -1.
	winner int
}

func newElection(members *peers.Members) election {
	return election{nominators: members.NewBitmap(), weights: map[int]uint64{}, winner: -1}
}

// DrawCandidates draws members in proportion to their weight. The seed leaves out the parent hash,
// which faulty members could grind.
func DrawCandidates(committee *chain.Committee, networkID chain.Hash, height uint64, view uint32) (candidates []int) {
	seed := append([]byte("oracle/leader/v2"), networkID[:]...)
	seed = binary.BigEndian.AppendUint64(seed, height)
	seed = binary.BigEndian.AppendUint32(seed, view)
	for draw := range byte(drawCount) {
		digest := sha256.Sum256(append(seed, draw))
		offset := binary.BigEndian.Uint64(digest[:]) % committee.TotalWeight()
		candidates = append(candidates, broadcast.FindMemberAtWeight(committee, offset))
	}
	return candidates
}

// updateTimelyAnnouncers stops at the deadline, for the first two leaders. After a stall only faulty members may have
// met that deadline, so later leaders come from all announcers.
func (p *Pacemaker) updateTimelyAnnouncers() {
	if p.Agreement.View() > FirstLedView || !p.Members.Clock.HasReached(p.getAnnouncementDeadline()) {
		p.timelyAnnouncers = append(p.timelyAnnouncers[:0], p.Exchange.Announcers...)
	}
}

func (p *Pacemaker) listCandidates(view uint32) []int {
	e := &p.getView(view).election
	if e.candidates == nil {
		e.candidates = DrawCandidates(p.Members.Committee, p.NetworkID, p.Height, view)
		if view == FirstLedView {
			e.candidates = slices.Concat(p.History.previousLeaders.members, e.candidates)
		}
	}
	return e.candidates
}

func (p *Pacemaker) hasAnnounced(candidate int) bool {
	return candidate == p.Members.Self || p.timelyAnnouncers.Has(candidate)
}

// findNominee returns the first candidate that has announced its frozen set in time, or else the first.
func (p *Pacemaker) findNominee(view uint32) int {
	candidates := p.listCandidates(view)
	return candidates[max(slices.IndexFunc(candidates, p.hasAnnounced), 0)]
}

// getAnnouncementDeadline allows for a candidate that has waited longer for a distant member than this one.
func (p *Pacemaker) getAnnouncementDeadline() time.Duration {
	timing := p.Members.Timing
	return p.slowAt + timing.Unit + timing.MaxGrace - timing.Grace
}

// findLeader returns the winner of the election, or else the own nominee.
func (p *Pacemaker) findLeader(view uint32) int {
	if winner := p.getView(view).winner; winner >= 0 {
		return winner
	}
	return p.findNominee(view)
}

// nominate sends the own nomination for view.
func (p *Pacemaker) nominate(view uint32) {
	nomination := &wire.Nomination{View: view, Member: uint32(p.findNominee(view))}
	p.ReceiveNomination(p.Members.Self, nomination)
	p.Members.SendToMembers(p.Members.Others, &wire.Message{Height: p.Height, Body: &wire.Message_Nomination{Nomination: nomination}})
}

// ReceiveNomination counts member's first nomination for a view. Faulty members alone elect nobody.
func (p *Pacemaker) ReceiveNomination(member int, nomination *wire.Nomination) {
	view := nomination.GetView()
	nominee := int(nomination.GetMember())
	if nominee >= len(p.proposals) || view < p.Agreement.View() || view > p.Agreement.View()+consensus.ViewWindow {
		return
	}
	e := &p.getView(view).election
	if e.nominators.Has(member) {
		return
	}

	e.nominators.Set(member)
	e.weights[nominee] += p.Members.GetWeight(member)
	if p.Members.Committee.ExceedsThird(e.weights[nominee]) && e.weights[nominee] > e.weights[e.winner] {
		e.winner = nominee
	}
}
