package restart

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	memberCount = 4
	// incarnation is that of the restart in progress.
	incarnation = 9
)

// fixture is a node that has stored round 1. The other members have built round 2, with and without member 3's reveal.
type fixture struct {
	Chain
	builder *chaintest.Builder
	stored  map[uint64]*chain.Round

	complete, partial *chain.Round
	transcript        *chain.Transcript

	// events has the own votes and the logged ballots, in order.
	events []any
}

func newFixture(pairCount int) *fixture {
	f := &fixture{builder: chaintest.NewBuilder(memberCount, pairCount, 1000)}
	f.stored = map[uint64]*chain.Round{0: {Header: *f.builder.Tip.Header}}
	f.stored[2], _ = f.builder.Extend(chaintest.Options{})
	tip := f.builder.Tip
	f.Chain = Chain{Tip: &tip, Verifier: chain.StandardVerifier{}, GetRound: func(height uint64) *chain.Round { return f.stored[height] }}

	f.partial, _ = f.builder.Extend(chaintest.Options{Withheld: chain.Bitmap{0b1000}})
	f.builder.Tip = tip
	f.complete, f.transcript = f.builder.Extend(chaintest.Options{})
	return f
}

func getKey(member int) chain.MemberKey { return chaintest.NewKey(member).PublicKey() }

// certify returns the certificate of vote by members 1 to 3.
func (f *fixture) certify(scope chain.Scope, height uint64, vote chain.Vote) *chain.Certificate {
	var shares []chain.Share
	for member := 1; member < memberCount; member++ {
		shares = append(shares, chaintest.NewKey(member).SignShare(vote.Message(scope, height)))
	}
	signature, _ := f.Verifier.Aggregate(shares...)
	return &chain.Certificate{Kind: vote.Kind, View: vote.View, Signers: chain.Bitmap{0b1110}, Signature: signature}
}

func (f *fixture) newRoundBallot(round *chain.Round, kind chain.VoteKind, view uint32) *Ballot {
	header := &round.Header
	return NewRoundBallot(round, f.certify(header.Scope(), header.Height, chain.Vote{Kind: kind, View: view, BlockHash: header.Hash()}))
}

func (f *fixture) newCompleteBallot(sealKind chain.VoteKind) *Ballot {
	vote := chain.Vote{Kind: sealKind, BlockHash: f.transcript.Seal.Hash()}
	return NewCompleteBallot(f.complete, f.transcript,
		wire.NewCertificate(f.certify(f.Tip.Scope(), f.Tip.SealHeight(), vote), vote.BlockHash))
}

// certifyRestart returns a certificate of view 0 of the restart in progress.
func (f *fixture) certifyRestart(kind chain.VoteKind, base *Ballot) *wire.Certificate {
	scope := f.Tip.Scope()
	scope.Incarnation = incarnation
	vote := chain.Vote{Kind: kind, BlockHash: base.BlockHash}
	return wire.NewCertificate(f.certify(scope, chain.RestartHeight, vote), vote.BlockHash)
}

func (f *fixture) newRestartBallot(kind chain.VoteKind, base *Ballot) *Ballot {
	return base.inRestart(incarnation, f.certifyRestart(kind, base))
}

func (f *fixture) getTipBallot() *Ballot { return NewTipBallot(f.stored[2], nil) }

// enterRestart returns the instance of member 0.
func (f *fixture) enterRestart(entry *Ballot) *Instance {
	return New(Config{
		Chain: f.Chain, Incarnation: incarnation, Entry: entry, Signer: chaintest.NewKey(0), CanVote: func() bool { return true },
		LogBallot: func(ballot *Ballot) { f.events = append(f.events, ballot.Claim) }, Effects: f,
	})
}

func (f *fixture) SendVote(vote *wire.Vote) {
	f.events = append(f.events, chain.VoteKind(vote.GetKind()))
}
func (*fixture) ForwardCertificate(*wire.Certificate) {}
func (*fixture) ReportConflict(*chain.Evidence)       {}
func (*fixture) ReportDrop(string)                    {}
