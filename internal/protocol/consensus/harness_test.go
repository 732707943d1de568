package consensus

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// Member 0 freezes blockA. blockB has its members and one more, and smallBlock lacks one of them.
var blockA, blockB, smallBlock, unknownBlock = chain.Hash{'A'}, chain.Hash{'B'}, chain.Hash{'S'}, chain.Hash{'U'}

// harness runs the instance of member 0, plays the other members with real keys, and records its effects.
type harness struct {
	*Instance
	blocks  map[chain.Hash]*pool.Block
	canVote bool

	records    []*wire.Record
	votes      []chain.Vote
	drops      []string
	evidence   []*chain.Evidence
	checkCount int
	chain.StandardVerifier
}

func newUnfrozenHarness(memberCount int) *harness {
	tip := chaintest.NewBuilder(memberCount, 1, 1000).Tip
	h := &harness{blocks: map[chain.Hash]*pool.Block{}, canVote: true}
	for hash, members := range map[chain.Hash]byte{blockA: 0b0111, blockB: 0b1111, smallBlock: 0b1011} {
		h.blocks[hash] = &pool.Block{Hash: hash, Members: chain.Bitmap{members}}
	}
	h.Instance = New(
		Config{
			Scope:           tip.Scope(),
			Height:          1,
			Committee:       tip.Committee,
			Signer:          chaintest.NewKey(0),
			Verifier:        h,
			Effects:         h,
			GetBlock:        func(hash chain.Hash) *pool.Block { return h.blocks[hash] },
			CanVote:         func() bool { return h.canVote },
			ExcludedMembers: chain.NewBitmap(memberCount),
		},
	)
	return h
}

func newHarness(memberCount int) *harness {
	h := newUnfrozenHarness(memberCount)
	h.Freeze(h.blocks[blockA])
	return h
}

// restart returns a new instance with the records of h.
func (h *harness) restart() *harness {
	restarted := newHarness(len(h.config.Committee.Members))
	for _, record := range h.records {
		if vote := record.GetVote(); vote != nil {
			restarted.RestoreVote(vote)
		} else {
			restarted.RestoreCertificate(record.GetCertificate())
		}
	}
	return restarted
}

func newNotarize(view uint32, hash chain.Hash) chain.Vote {
	return chain.Vote{Kind: chain.Notarize, View: view, BlockHash: hash}
}

func newFinalize(view uint32, hash chain.Hash) chain.Vote {
	return chain.Vote{Kind: chain.Finalize, View: view, BlockHash: hash}
}

func newNullify(view uint32) chain.Vote { return chain.Vote{Kind: chain.Nullify, View: view} }

func (h *harness) signVote(member int, vote chain.Vote) *wire.Vote {
	return wire.NewVote(vote, chaintest.NewKey(member).SignShare(vote.Message(h.config.Scope, h.config.Height)))
}

func (h *harness) deliverVotes(vote chain.Vote, members ...int) {
	for _, member := range members {
		h.ReceiveVote(member, h.signVote(member, vote))
	}
	h.runSteps()
}

// runSteps runs one step, and more until no verification is pending.
func (h *harness) runSteps() {
	for isPending := true; isPending; isPending = h.HasPendingVerification() {
		h.Advance()
		h.RenewPairingBudget()
	}
}

func (h *harness) signCertificate(vote chain.Vote, members ...int) *wire.Certificate {
	certificate := &chain.Certificate{Kind: vote.Kind, View: vote.View, Signers: chain.NewBitmap(len(h.config.Committee.Members))}
	var shares []chain.Share
	for _, member := range members {
		certificate.Signers.Set(member)
		shares = append(shares, chain.Share(h.signVote(member, vote).GetShare()))
	}
	certificate.Signature, _ = h.Aggregate(shares...)
	return wire.NewCertificate(certificate, vote.BlockHash)
}

// deliverCertificates delivers each, signed by the other members of a committee of 4.
func (h *harness) deliverCertificates(votes ...chain.Vote) {
	for _, vote := range votes {
		h.ReceiveCertificate(1, h.signCertificate(vote, 1, 2, 3))
		h.runSteps()
	}
}

func (h *harness) VerifyClaims(checks ...chain.Claim) bool {
	h.checkCount++
	return h.StandardVerifier.VerifyClaims(checks...)
}

func (h *harness) RecordVote(message *wire.Vote, _ *pool.Block) {
	vote, _ := message.Parse()
	h.votes, h.records = append(h.votes, vote), append(h.records, &wire.Record{Body: &wire.Record_Vote{Vote: message}})
}

func (h *harness) RecordCertificate(certificate *wire.Certificate) {
	h.records = append(h.records, &wire.Record{Body: &wire.Record_Certificate{Certificate: certificate}})
}

func (h *harness) ReportConflict(evidence *chain.Evidence) { h.evidence = append(h.evidence, evidence) }
func (h *harness) ReportDrop(reason string)                { h.drops = append(h.drops, reason) }
