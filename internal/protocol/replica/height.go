package replica

import (
	"bytes"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// height joins the pool, the collector and the agreement of one block. It is the agreement's Host.
type height struct {
	replica *Replica
	roster  *roster
	number  uint64
	// seal is the final parent of a price height, and nil at a seal height.
	seal      *chain.Seal
	pool      *round.Pool
	collector round.Collector
	agreement *consensus.Instance
	fetcher   fetcher
	routing   routing
	relaying  relaying
	pushing   pushing

	// ownCommit is this member's only commit of the round, with its opening.
	ownCommit *wire.OwnCommit
	// ownEntry is the commit or reveal that was broadcast at entrySentAt.
	ownEntry    []byte
	entrySentAt time.Duration

	// missedCutoff members are not waited for beyond the grace interval.
	missedCutoff chain.Bitmap
	// lateMembers were awaited, had no entry here a third of the way into the grace interval, and had
	// not sent it themselves by lateAt.
	lateMembers chain.Bitmap
	lateAt      time.Duration
	// dueAt is when this member sampled, or saw the final seal.
	dueAt time.Duration
	// collectingFrom is when this member could first have frozen.
	collectingFrom time.Duration
	// dueCommitWeight has committed for the due round.
	dueCommitWeight uint64
	// quorumAt is when the entries reached quorum weight.
	quorumAt time.Duration
	frozen   *round.Block
	// announcers have announced a frozen set, and announcedUnion is the union of those sets.
	announcers, announcedUnion chain.Bitmap
	proposalDueAt              time.Duration
	// candidates are the described blocks by hash, in order of arrival.
	candidates   map[chain.Hash][]*round.Candidate
	proposals    map[*wire.Block]*round.Candidate
	loggedBlocks map[chain.Hash]bool

	decision        *wire.Certificate
	retransmittedAt time.Duration
	retransmitCount int
}

func newSealHeight(r *Replica) *height {
	number := r.tip.SealHeight()
	pool := round.NewCommitPool(r.tip, r.config.Verifier, r.suspects.Find(r.tip.Committee, number))
	h := newHeight(r, number, r.tip.Header.Hash(), pool, r.missedCommitCutoff)
	pool.OnConflict = func(first, second *chain.Commit) {
		h.ReportEvidence(&chain.Evidence{CommitteeHash: h.roster.committee.Hash(), Height: number, Member: first.Member, Commits: []chain.Commit{*first, *second}})
	}
	return h
}

// newPriceHeight follows the final seal of parent. No report leaves this node before.
func newPriceHeight(r *Replica, parent *height, seal *round.Block) *height {
	h := newHeight(r, parent.number+1, seal.Hash, round.NewRevealPool(r.tip, seal.Seal), r.missedRevealCutoff)
	h.seal = seal.Seal
	h.startCollecting()
	// The pool refuses a reveal whose exact commit is not sealed, and the report is then discarded.
	h.sendEntry(parent.ownCommit.GetReveal())
	return h
}

func newHeight(r *Replica, number uint64, parentHash chain.Hash, pool *round.Pool, missedCutoff round.Watchlist) *height {
	committee := r.roster.committee
	memberCount := len(committee.Members)
	h := &height{
		replica: r, roster: r.roster, number: number, pool: pool, collector: round.Collector{Pool: pool, Clock: &r.clock},
		missedCutoff: missedCutoff.Find(committee, number), announcers: chain.NewBitmap(memberCount), announcedUnion: chain.NewBitmap(memberCount),
		lateMembers: chain.NewBitmap(memberCount), candidates: map[chain.Hash][]*round.Candidate{}, proposals: map[*wire.Block]*round.Candidate{}, loggedBlocks: map[chain.Hash]bool{},
	}
	// So much weight cannot all be faulty: the network was slow, so they are waited for again.
	if committee.ReachesThird(committee.SumWeights(h.missedCutoff)) {
		clear(h.missedCutoff)
	}
	h.fetcher, h.relaying = newFetcher(h), relaying{height: h, forwardedCounts: map[int]int{},
		withdrawnMembers: chain.NewBitmap(memberCount), servedMembers: chain.NewBitmap(memberCount)}
	h.pushing = pushing{height: h, unanswered: map[int]chain.Bitmap{}}
	h.agreement = consensus.New(consensus.Config{
		NetworkID: r.tip.Header.NetworkID, ParentHash: parentHash, Height: number, Committee: committee, Self: r.roster.self,
		Signer: r.config.Signer, Verifier: r.config.Verifier, Clock: &r.clock, Host: h, Offenders: r.roster.offenders, Nominee: r.roster.nominee,
	})
	return h
}

func (h *height) isSeal() bool { return h.seal == nil }

// getRound returns the seal's round, or the one that this member would commit for.
func (h *height) getRound() uint64 {
	if h.isSeal() {
		return h.replica.pacer.CommitRound(h.replica.tip.Header.Round)
	}
	return h.seal.Round
}

// getDueRound returns the round whose pulse makes the height due.
func (h *height) getDueRound() uint64 {
	if h.isSeal() {
		return h.replica.tip.Header.Round + 1
	}
	return h.seal.Round
}

// findPulseTime returns when the height became due, or 0.
func (h *height) findPulseTime() time.Duration { return h.replica.pacer.FindPulseTime(h.getDueRound()) }

// advance returns the decided block and its certificate, or nil.
func (h *height) advance() (*round.Block, *chain.Certificate) {
	r := h.replica
	if h.decision == nil {
		canVote := h.roster.self >= 0 && !r.isPassive()
		isCollecting := canVote && h.frozen == nil
		if isCollecting {
			h.commit()
		}
		h.relaying.advance()
		if isCollecting {
			h.collect()
		}
		// Pulses, unlike local timers, tell a restarted member the same as the others.
		isOverdue := r.pacer.Pulse() > h.getDueRound()
		h.checkRouting()
		h.decision = h.agreement.Advance(consensus.Conditions{CanVote: canVote, RoundTrip: h.getTimeoutUnit(), IsOverdue: isOverdue})
	}
	if h.decision == nil {
		h.checkAggregatorTimeout()
		h.fetcher.requestEntries()
		return nil, nil
	}
	h.roster.nominee = h.agreement.Nominee()
	certificate, blockHash, _ := h.decision.Parse()
	return h.pool.Block(blockHash), certificate
}

func (h *height) receive(member int, message *wire.Message) {
	switch body := message.GetBody().(type) {
	case *wire.Message_EntryRequest:
		h.answerEntryRequest(member, body.EntryRequest)
	case *wire.Message_BlockRequest:
		h.answerBlockRequest(h.roster.peers[member], body.BlockRequest)
	case *wire.Message_Withdrawal:
		h.relaying.withdrawnMembers.Set(member)
		h.relaying.bypassPeer(h.roster.peers[member])
	default:
		if h.decision == nil {
			h.receiveUndecided(member, message)
		} else {
			h.answerConflictingVote(h.roster.peers[member], message.GetVote())
		}
	}
}

func (h *height) receiveUndecided(member int, message *wire.Message) {
	switch body := message.GetBody().(type) {
	case *wire.Message_Entry:
		h.receiveEntry(member, body.Entry, message.GetRelayTo())
	case *wire.Message_Frozen:
		h.receiveAnnouncement(member, body.Frozen)
	case *wire.Message_Block:
		h.receiveBlock(member, body.Block)
	case *wire.Message_Proposal:
		h.agreement.ReceiveProposal(member, body.Proposal)
	case *wire.Message_Vote:
		h.routing.isDisputed = h.routing.isDisputed || !isRoutine(body.Vote.GetKind(), body.Vote.GetView())
		h.agreement.ReceiveVote(member, body.Vote)
	case *wire.Message_Certificate:
		h.agreement.ReceiveCertificate(member, body.Certificate)
	}
}

// answerConflictingVote sends the decision to a member whose late vote shows that it is not about to decide.
func (h *height) answerConflictingVote(p *peer, vote *wire.Vote) {
	isConflicting := vote != nil && (vote.GetView() > h.decision.GetView() || !bytes.Equal(vote.GetBlockHash(), h.decision.GetBlockHash()))
	// Under direct routing the decision went to every member when it formed.
	if isConflicting && !h.routing.isDirect && h.replica.admitReply(&p.controlAllowance, smallReplyCost) {
		h.replica.send(p, h.agreement.DescribeState()...)
	}
}

func (h *height) newStateRequest() *wire.Message {
	return &wire.Message{Height: h.number, Body: &wire.Message_StateRequest{StateRequest: bytes.Clone(h.pool.Members)}}
}

// describeState repeats this member's broadcasts for a peer that holds the entries of held.
func (h *height) describeState(p *peer, held chain.Bitmap) []*wire.Message {
	var messages []*wire.Message
	if h.decision == nil {
		// On a slow link a recent reveal is probably still in transit, and a second copy would delay the rest.
		isInTransit := !h.isSeal() && p.connectedAt < h.entrySentAt && h.replica.clock.Now < h.entrySentAt+2*minRetransmitInterval
		if h.ownEntry != nil && !held.Has(h.roster.self) && !isInTransit {
			messages = append(messages, h.wrapEntry(h.ownEntry))
		}
		if h.frozen != nil {
			messages = append(messages, h.newAnnouncement())
		}
	}
	return append(messages, h.agreement.DescribeState()...)
}

func (h *height) wrapEntry(encoded []byte) *wire.Message {
	return &wire.Message{Height: h.number, Body: &wire.Message_Entry{Entry: encoded}}
}

func (h *height) reportEvent(kind EventKind, detail string) {
	h.replica.output.Events = append(h.replica.output.Events, Event{kind, h.number, h.getRound(), detail})
}

func (h *height) sendToMembers(message *wire.Message) {
	h.replica.sendToAll(h.roster.recipients, message)
}

// ReportDrop implements consensus.Host.
func (h *height) ReportDrop(reason string) { h.replica.reportDrop(reason) }

// ReportEvidence implements consensus.Host. It keeps one proof per member and watch interval,
// so that an equivocator cannot cause a write in every round.
func (h *height) ReportEvidence(evidence *chain.Evidence) {
	r, committee := h.replica, h.roster.committee
	if evidence.Member != h.roster.self {
		h.roster.offenders.Set(evidence.Member)
	}
	if !r.equivocators.Find(committee, h.number).Has(evidence.Member) {
		r.equivocators[committee.Members[evidence.Member].PublicKey] = h.number
		r.output.Evidence = append(r.output.Evidence, evidence)
	}
}
