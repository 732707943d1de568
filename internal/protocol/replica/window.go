package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/broadcast"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/signing"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// minSearchDelay bounds height.searchDelay at short periods.
const minSearchDelay = 10 * time.Second

// slot holds the two heights of one round. price is nil until this seal and all earlier ones are final.
type slot struct {
	seal, price *height
}

// getHeight returns the height of s that is in progress.
func (s *slot) getHeight() *height { return cmp.Or(s.price, s.seal) }

func (r *Replica) getNewestSlot() *slot { return r.slots[len(r.slots)-1] }

// getWindowHeightCount returns how many heights can be in progress, or follow each other within one round trip.
func (r *Replica) getWindowHeightCount() uint64 {
	return heightsPerRound * uint64(r.config.Genesis.WindowSize())
}

// findHeight returns a height of the window or of the tip, or nil.
func (r *Replica) findHeight(number uint64) *height {
	found := r.published
	if first := r.slots[0].seal.number; number >= first && (number-first)/heightsPerRound < uint64(len(r.slots)) {
		found = r.slots[(number-first)/heightsPerRound]
	}
	switch {
	case found != nil && found.seal.number == number:
		return found.seal
	case found != nil && found.seal.number+1 == number:
		return found.price
	default:
		return nil
	}
}

// getParentRound returns the highest round that is known to precede the slot of h.
func (r *Replica) getParentRound(h *height) uint64 {
	parentRound := r.tip.Header.Round
	for _, s := range r.slots {
		if s.seal.number+1 < h.number {
			parentRound = max(parentRound, s.seal.signing.GetRound())
		}
	}
	return parentRound
}

// advanceHeights advances every height in progress, and each one that a decision or a quorum of commits starts.
func (r *Replica) advanceHeights() {
	for hasProgressed := true; hasProgressed; {
		r.advancePacer()
		r.checkCaughtUp()
		hasProgressed = slices.ContainsFunc(r.slots, r.advanceSlot)
		if !hasProgressed && r.signing.CanOpenSlot() {
			r.openSlot()
			hasProgressed = true
		}
	}
}

// advanceSlot reports whether s has finished a height.
func (r *Replica) advanceSlot(s *slot) (isFinished bool) {
	h := s.getHeight()
	switch block := r.advanceHeight(h); {
	case block == nil:
		return false
	case h == s.seal && r.signing.CanEnterPriceHeight(h.signing):
		h.reportEvent(EventDecision, "")
		r.enterPriceHeight(s, block.Seal)
	// The next slot cannot start without its committee.
	case h == s.price && r.requireDocument(block.Round.Header.NextCommitteeHash) != nil:
		h.reportEvent(EventDecision, "")
		certified := *block.Round
		certified.Certificate = *h.agreement.Decision().Certificate
		r.publish(Published{Round: &certified, Transcript: block.GetTranscript()})
		r.published = s
		r.enterSealHeight()
	default:
		return false
	}
	return true
}

// advanceHeight returns the decided block of h, or nil.
func (r *Replica) advanceHeight(h *height) *pool.Block {
	h.exchange.NoteArrivals()
	for _, vote := range h.signing.ReleaseHandoverVotes() {
		r.members.SendToMembers(r.members.Others, wire.NewVoteMessage(h.number, vote))
	}
	switch {
	case h.agreement.Frozen() != nil || h.agreement.Decision() != nil || !r.isVoting():
	case h.pool.IsAwaitingParent() && !r.shouldFreezeBeforeParent(h):
		h.collector.ObserveReveals()
		h.exchange.RepairEntries(h.dueAt, r.findAwaitedMembers(h))
	default:
		r.sampleAndCommit(h)
		r.freezeOrRepairEntries(h)
	}
	return h.advance(r.isVoting())
}

// shouldFreezeBeforeParent reports whether the price height h will probably need a leader, whose views can then run beside the
// earlier heights. Otherwise the later freeze is better: it lets late reveals arrive everywhere, and needs no announcements.
func (r *Replica) shouldFreezeBeforeParent(h *height) bool {
	first := r.current
	hasLeaderFailed := !first.pool.IsSeal() && first.agreement.View() > pacemaker.FirstLedView && first.agreement.Notarization() == nil
	return r.leaderHistory.ExpectsLeader() || hasLeaderFailed || h.exchange.HasTimelyAnnouncer()
}

// moveWindow follows the tip. It keeps the newest openCount slots.
func (r *Replica) moveWindow(openCount int) {
	r.catchUp.observeTip(&r.tip, r.clock.Now)
	r.slots = slices.Delete(r.slots, 0, len(r.slots)-openCount)
	if openCount > 0 {
		r.setCurrentHeight()
		r.replayAllBuffered()
	}
	if r.signing.CanOpenSlot() {
		r.openSlot().followsTip = true
		r.catchUp.endAt = r.clock.Now + r.getCatchUpTime()
	}
}

// openSlot returns the seal height of a new slot. It requires signing.State.CanOpenSlot.
func (r *Replica) openSlot() *height {
	h := r.newHeight(r.tip.SealHeight() + heightsPerRound*uint64(len(r.slots)))
	h.transfer = &revealTransfer{senders: r.members.NewBitmap()}
	r.slots = append(r.slots, &slot{seal: h})
	r.startHeight(h, r.signing.OpenSlot(r.excludedMembers, h))
	// The log may hold a commit of an earlier process.
	if h.signing.GetOwnEntry() != nil {
		h.round = h.pool.GetEntry(r.members.Self).Commit.Round
	}
	return h
}

// enterPriceHeight follows seal, the final one of s.
func (r *Replica) enterPriceHeight(s *slot, seal *chain.Seal) {
	parent := s.seal
	h := r.newHeight(parent.number + 1)
	h.round = seal.Round
	h.sealStartAt = parent.startAt
	h.transfer = parent.transfer
	r.startRevealTransfer(parent)
	h.setRevealsDue(h.transfer.revealsDueAt)
	if parent.router.IsDecisionPartlySent() {
		h.sealDecision = wire.NewCertificateMessage(parent.number, parent.agreement.Decision().Message)
	}
	s.price = h
	r.startHeight(h, r.signing.EnterPriceHeight(parent.signing, h))
	// The seal's duration counts, and not the own wait: faulty members can make only the other members await their commits.
	if parent.startAt != 0 && parent.startAt < parent.decidedAt {
		h.collector.SealWait = parent.decidedAt - parent.startAt
	}
}

// newHeight returns a height with the parts that its signing.Effects need. startHeight adds the others.
func (r *Replica) newHeight(number uint64) *height {
	return &height{
		number:        number,
		members:       r.members,
		router:        broadcast.NewRouter(r.members, number, &r.roles),
		events:        &r.output.Events,
		evidence:      &r.evidence,
		leaderHistory: &r.leaderHistory,
		getOwnStatus:  func() *wire.Status { return r.announced },
		enteredAt:     r.clock.Now,
		searchDelay:   max(r.config.Genesis.Period(), minSearchDelay),
	}
}

// startHeight joins the parts of h, which is in the window, and delivers the messages that were buffered for it.
func (r *Replica) startHeight(h *height, signed *signing.Height) {
	h.signing = signed
	h.pool = signed.Pool
	h.agreement = signed.Agreement

	h.collector = round.NewCollector(r.members, h.pool)
	h.exchange = broadcast.NewExchange(r.members, h.pool, h.number, r.drawRandom)
	h.exchange.Lane = int((h.number - 1) % r.getWindowHeightCount() / heightsPerRound)
	h.voteRepair = broadcast.NewVoteRepair(h.router, h.agreement)
	h.pacemaker = pacemaker.New(pacemaker.Config{
		NetworkID: r.tip.Header.NetworkID,
		Height:    h.number,
		Members:   r.members,
		Pool:      h.pool,
		Agreement: h.agreement,
		Router:    h.router,
		Exchange:  h.exchange,

		ExcludedMembers: r.excludedMembers,
	})

	r.setCurrentHeight()
	r.replayAllBuffered()
}

// setCurrentHeight follows each change of the first slot.
func (r *Replica) setCurrentHeight() {
	h := r.slots[0].getHeight()
	if h != r.current && !h.pool.IsSeal() {
		h.collector.ParentRound = r.tip.Header.Round
		// The members get the parent within one delay of each other, as they do a seal.
		if h.enteredAt < r.clock.Now {
			h.pacemaker.ParentAt = r.clock.Now
		}
	}
	r.current = h
}
