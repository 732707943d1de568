package consensus

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/chaintest"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/timer"
)

const roundTrip = 100 * time.Millisecond

var blockA, blockB = chain.Hash{'A'}, chain.Hash{'B'}

// harness runs the instance of member 0, plays the other members with real keys, and is its Host.
// It holds every block and accepts every proposal.
type harness struct {
	*Instance
	clock      timer.Clock
	conditions Conditions
	frozenHash chain.Hash
	// newBlock is what member 0 proposes as a leader, or nil.
	newBlock *wire.Block

	decision   *wire.Certificate
	loggedVote *wire.Vote
	votes      []chain.Vote
	proposals  []*wire.Proposal
	drops      []string
	evidence   []*chain.Evidence
}

func newHarness(memberCount int) *harness {
	tip := chaintest.NewBuilder(memberCount, 1, 1000).Tip
	h := &harness{clock: timer.Clock{Now: time.Second}, conditions: Conditions{CanVote: true, RoundTrip: roundTrip}, frozenHash: blockA}
	h.Instance = New(Config{NetworkID: tip.Header.NetworkID, ParentHash: tip.Header.Hash(), Height: 1, Committee: tip.Committee,
		Signer: chaintest.NewKey(0), Verifier: chain.StandardVerifier{}, Clock: &h.clock, Nominee: -1, Host: h, Offenders: chain.NewBitmap(memberCount)})
	return h
}

func (h *harness) advanceBy(duration time.Duration) {
	h.clock.Now += duration
	h.clock.WakeAt = h.clock.Now + time.Hour
	h.decision = h.Advance(h.conditions)
}

// measureTimeout runs the timers until the member nullifies the view in progress.
func (h *harness) measureTimeout() time.Duration {
	startedAt, nullify := h.clock.Now, chain.Vote{Kind: chain.Nullify, View: h.View()}
	for h.advanceBy(0); !slices.Contains(h.votes, nullify) && h.clock.Now < startedAt+time.Hour; {
		h.advanceBy(h.clock.WakeAt - h.clock.Now)
	}
	return h.clock.Now - startedAt
}

func (h *harness) signVote(member int, vote chain.Vote) *wire.Vote {
	return wire.NewVote(vote, chaintest.NewKey(member).SignShare(vote.Message(h.config.NetworkID, h.config.Height)))
}

func (h *harness) deliverVotes(vote chain.Vote, members ...int) {
	for _, member := range members {
		h.ReceiveVote(member, h.signVote(member, vote))
	}
	h.advanceBy(0)
}

func (h *harness) signTicket(member int, parentHash chain.Hash, view uint32) []byte {
	ticket, _ := chain.StandardVerifier{}.Aggregate(chaintest.NewKey(member).SignShare(chain.TicketMessage(h.config.NetworkID, parentHash, view)))
	return ticket[:]
}

// deliverProposal proposes hash in the view in progress.
func (h *harness) deliverProposal(member int, hash chain.Hash, ticket []byte) {
	h.ReceiveProposal(member, &wire.Proposal{View: h.View(), Block: h.DescribeBlock(hash), Ticket: ticket})
}

func (h *harness) deliverCertificate(vote chain.Vote, signers ...int) {
	certificate := &chain.Certificate{Kind: vote.Kind, View: vote.View, Signers: chain.NewBitmap(len(h.config.Committee.Members))}
	var shares []chain.Share
	for _, signer := range signers {
		certificate.Signers.Set(signer)
		shares = append(shares, chain.Share(h.signVote(signer, vote).Share))
	}
	certificate.Signature, _ = chain.StandardVerifier{}.Aggregate(shares...)
	h.ReceiveCertificate(signers[0], wire.NewCertificate(certificate, vote.BlockHash))
}

func newNotarize(view uint32, hash chain.Hash) chain.Vote {
	return chain.Vote{Kind: chain.Notarize, View: view, BlockHash: hash}
}

func newFinalize(view uint32, hash chain.Hash) chain.Vote {
	return chain.Vote{Kind: chain.Finalize, View: view, BlockHash: hash}
}

func newNullify(view uint32) chain.Vote { return chain.Vote{Kind: chain.Nullify, View: view} }

func (h *harness) FrozenHash() (chain.Hash, bool)             { return h.frozenHash, !h.frozenHash.IsZero() }
func (h *harness) RequireBlock(chain.Hash, chain.Bitmap) bool { return true }
func (h *harness) IsFastFinal(chain.Hash) bool                { return false }
func (h *harness) CheckProposal(int, *wire.Block) Verdict     { return Accepted }
func (h *harness) BuildProposal(bool) *wire.Block             { return h.newBlock }
func (h *harness) LogVote(vote *wire.Vote)                    { h.loggedVote = vote }
func (h *harness) LogCertificate(*wire.Certificate)           {}
func (h *harness) ReportDrop(reason string)                   { h.drops = append(h.drops, reason) }
func (h *harness) ReportEvidence(evidence *chain.Evidence)    { h.evidence = append(h.evidence, evidence) }

func (h *harness) DescribeBlock(hash chain.Hash) *wire.Block {
	return &wire.Block{Hash: hash[:], Members: chain.NewBitmap(len(h.config.Committee.Members))}
}

func (h *harness) Broadcast(message *wire.Message) {
	if proposal := message.GetProposal(); proposal != nil {
		h.proposals = append(h.proposals, proposal)
	}
	if vote, isVote := message.GetVote().Parse(); isVote {
		if message.GetVote() != h.loggedVote {
			panic("a vote is broadcast before it is logged")
		}
		h.votes = append(h.votes, vote)
	}
}

func (h *harness) FindUnreliableMembers() chain.Bitmap { return h.config.Offenders }
