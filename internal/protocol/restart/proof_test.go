package restart

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func (f *fixture) verify(proof *wire.BallotProof) (*Ballot, error) {
	return f.VerifyProof(proof, map[int]*chain.Reveal{})
}

// extendAfterRestart returns the first round of the restart in progress on base.
func (f *fixture) extendAfterRestart(base *chain.Round) *chain.Round {
	f.builder.Tip = chain.NewTip(f.Tip.Genesis, base, f.Tip.Committee, f.Tip.Committee)
	f.builder.Restart(incarnation)
	successor, _ := f.builder.Extend(chaintest.Options{})
	return successor
}

func TestProofsGiveTheirBallotsInAscendingOrder(t *testing.T) {
	f := newFixture(1)
	notarized := f.newRoundBallot(f.partial, chain.Notarize, 0)
	var previous *Ballot
	for index, test := range []struct {
		ballot      *Ballot
		isCertified bool
	}{
		{f.getTipBallot(), true},
		{f.newCompleteBallot(chain.Finalize), false},
		{notarized, false},
		{f.newRoundBallot(f.complete, chain.Notarize, 1), false},
		{f.newRoundBallot(f.partial, chain.Finalize, 1), true},
		{f.newRestartBallot(chain.Notarize, f.getTipBallot()), true},
		{f.newRestartBallot(chain.Finalize, notarized), false},
	} {
		verified, err := f.verify(test.ballot.Prove())
		require.NoError(t, err, "ballot %d", index)
		require.Equal(t, test.ballot.Claim, verified.Claim, "ballot %d", index)
		require.Equal(t, test.isCertified, verified.IsCertified, "ballot %d", index)
		require.False(t, verified.Exceeds(verified.Rank))
		if previous != nil {
			require.True(t, verified.Exceeds(previous.Rank), "ballot %d", index)
			require.Same(t, verified, FindHighest([]*Ballot{previous, verified, previous}))
		}
		previous = verified
	}
}

func TestFastFinalityIsADecision(t *testing.T) {
	f := newFixture(1)
	ballot := f.newRoundBallot(f.complete, chain.Notarize, 0)
	require.Equal(t, LevelDecided, ballot.Level)
	require.True(t, ballot.IsCertified)
}

func TestForgedProofsGiveNoBallot(t *testing.T) {
	f := newFixture(1)
	notarized := f.newRoundBallot(f.partial, chain.Notarize, 1)
	decided := f.newRestartBallot(chain.Finalize, notarized)
	successor := f.extendAfterRestart(f.partial)
	succeeded := NewSuccessorBallot(f.partial, successor)
	forgedSuccessor := *successor
	forgedSuccessor.Certificate.View++
	forgedReveal := *f.transcript.Reveals[0]
	forgedReveal.SampledAtMs++
	forgedTranscript := chain.Transcript{Seal: f.transcript.Seal,
		Reveals: append([]*chain.Reveal{&forgedReveal}, f.transcript.Reveals[1:]...)}
	nullification := wire.NewCertificate(f.certify(f.Tip.Scope(), 4, chain.Vote{Kind: chain.Nullify}), chain.Hash{})

	for name, test := range map[string]struct {
		ballot *Ballot
		forge  func(*wire.BallotProof)
	}{
		"malformed base":              {notarized, func(p *wire.BallotProof) { p.Base = p.Base[1:] }},
		"another base":                {notarized, func(p *wire.BallotProof) { p.Base = f.complete.Encode() }},
		"no certificate":              {notarized, func(p *wire.BallotProof) { p.Certificate = nil }},
		"nullification":               {notarized, func(p *wire.BallotProof) { p.Certificate = nullification }},
		"another incarnation":         {decided, func(p *wire.BallotProof) { p.Ballot.Incarnation++ }},
		"malformed successor":         {succeeded, func(p *wire.BallotProof) { p.Successor = p.Successor[1:] }},
		"forged successor":            {succeeded, func(p *wire.BallotProof) { p.Successor = forgedSuccessor.Encode() }},
		"another parent":              {succeeded, func(p *wire.BallotProof) { p.Base = f.complete.Encode() }},
		"successor without a restart": {NewSuccessorBallot(f.stored[2], f.complete), func(*wire.BallotProof) {}},
		"nullified seal":              {f.newCompleteBallot(chain.Finalize), func(p *wire.BallotProof) { p.Certificate = nullification }},
		"forged seal certificate":     {f.newCompleteBallot(chain.Finalize), func(p *wire.BallotProof) { p.Certificate.View++ }},
		"notarized seal":              {f.newCompleteBallot(chain.Notarize), func(*wire.BallotProof) {}},
		"seal without a certificate": {f.newCompleteBallot(chain.Finalize), func(p *wire.BallotProof) {
			p.Certificate = notarized.certificate
		}},
		"malformed transcript": {f.newCompleteBallot(chain.Finalize), func(p *wire.BallotProof) { p.Transcript = p.Transcript[1:] }},
		"forged reveal": {f.newCompleteBallot(chain.Finalize), func(p *wire.BallotProof) {
			p.Transcript = forgedTranscript.Encode()
		}},
	} {
		proof := test.ballot.Prove()
		test.forge(proof)
		ballot, err := f.verify(proof)
		require.Error(t, err, name)
		require.Nil(t, ballot, name)
	}
}

func TestMalformedCertificateCostsNoPairing(t *testing.T) {
	f := newFixture(1)
	proof := f.newRoundBallot(f.partial, chain.Notarize, 1).Prove()
	proof.Certificate.Signers = chain.Bitmap{0b0110}
	f.Verifier = nil
	_, err := f.verify(proof)
	require.Error(t, err)
}

func TestBaseMustLinkToTheStoredChain(t *testing.T) {
	for name, change := range map[string]func(f *fixture, base *chain.Round){
		"missing parent": func(f *fixture, _ *chain.Round) { delete(f.stored, 2) },
		"another parent": func(_ *fixture, base *chain.Round) { base.Header.PreviousHash[0]++ },
		"forged results": func(_ *fixture, base *chain.Round) { base.Results[0].Estimate++ },
		"another committee": func(f *fixture, base *chain.Round) {
			f.stored[2].Header.NextCommitteeHash[0]++
			base.Header.CommitteeHash, base.Header.PreviousHash = f.stored[2].Header.NextCommitteeHash, f.stored[2].Header.Hash()
		},
	} {
		f := newFixture(1)
		change(f, f.partial)
		ballot, err := f.verify(f.newRestartBallot(chain.Finalize, NewTipBallot(f.partial, nil)).Prove())
		require.ErrorIs(t, err, ErrUnlinked, name)
		require.NotNil(t, ballot, name)
	}
}

func TestStoredBaseNeedsNoResults(t *testing.T) {
	f := newFixture(1)
	f.stored[4] = f.complete
	ballot, err := f.VerifyDecision(f.newRestartBallot(chain.Finalize, NewTipBallot(f.complete, nil)).ProveHeader())
	require.NoError(t, err)
	require.Same(t, f.complete, ballot.GetStorableBase())

	_, err = f.VerifyDecision(f.newRestartBallot(chain.Finalize, NewTipBallot(f.partial, nil)).ProveHeader())
	require.ErrorIs(t, err, ErrUnlinked, "another round is stored at its height")
}

func TestOnlyADecidedRestartOfTheTipsCommitteeIsADecision(t *testing.T) {
	f := newFixture(1)
	forged := f.newRestartBallot(chain.Finalize, f.getTipBallot()).Prove()
	forged.Certificate.View++
	for name, proof := range map[string]*wire.BallotProof{
		"malformed":           {},
		"forged":              forged,
		"a decided round":     f.getTipBallot().Prove(),
		"a notarized restart": f.newRestartBallot(chain.Notarize, f.getTipBallot()).Prove(),
	} {
		ballot, err := f.VerifyDecision(proof)
		require.Error(t, err, name)
		require.Nil(t, ballot, name)
	}

	f.partial.Header.NextCommitteeHash[0]++
	_, err := f.VerifyDecision(f.newRestartBallot(chain.Finalize, NewTipBallot(f.partial, nil)).Prove())
	require.ErrorIs(t, err, ErrOtherCommittee)
}

func TestBaseWithoutItsCertificateIsStoredWithTheRestarts(t *testing.T) {
	f := newFixture(1)
	notarized := f.newRoundBallot(f.partial, chain.Notarize, 1)
	decision := f.newRestartBallot(chain.Finalize, notarized)
	base := decision.GetStorableBase()
	require.False(t, base.IsCertified())
	require.NoError(t, base.Header.VerifyLink(f.Tip.Header.NetworkID, f.Tip.Committee, &base.Certificate))

	// The decision can be proven again from the stored base, from the log, and from the next round.
	successor := f.extendAfterRestart(base)
	for name, ballot := range map[string]*Ballot{
		"base": NewBaseBallot(base), "log": NewTipBallot(base, decision.ProveHeader()), "successor": NewSuccessorBallot(base, successor),
	} {
		verified, err := f.VerifyDecision(ballot.Prove())
		require.NoError(t, err, name)
		require.Equal(t, decision.Claim, verified.Claim, name)
		require.False(t, verified.IsCertified, name)
		require.Equal(t, base.Encode(), verified.GetStorableBase().Encode(), name)
	}

	verified, err := f.VerifyDecision(NewSuccessorBallot(notarized.Base, successor).Prove())
	require.NoError(t, err)
	require.Nil(t, verified.GetStorableBase(), "a successor is no certificate of its parent")
}

func TestBaseOfTwoRestartsIsStoredWithTheLaterCertificate(t *testing.T) {
	f := newFixture(1)
	f.builder.Tip = f.Tip.Extend(f.partial, f.Tip.Committee)
	base := *f.partial
	base.Certificate = f.builder.Restart(incarnation - 1)
	verified, err := f.VerifyDecision(f.newRestartBallot(chain.Finalize, NewBaseBallot(&base)).Prove())
	require.NoError(t, err)
	require.EqualValues(t, incarnation, verified.GetStorableBase().Certificate.Incarnation)
}

func TestCompleteBlockOfFormat1NeedsItsParentAndFormat2ItsHistory(t *testing.T) {
	f := newFixture(1)
	proof := f.newCompleteBallot(chain.Finalize).Prove()
	f.Tip.History = nil
	_, err := f.verify(proof)
	require.ErrorContains(t, err, "history before round 1 is missing")

	builder := chaintest.NewFormat1Builder(memberCount, 1, 1000)
	parent, _ := builder.Extend(chaintest.Options{})
	*f.Tip = chain.NewTip(builder.Tip.Genesis, parent, builder.Tip.Committee, builder.Tip.Committee)
	round, transcript := builder.Extend(chaintest.Options{})
	vote := chain.Vote{Kind: chain.Finalize, BlockHash: transcript.Seal.Hash()}
	finalization := wire.NewCertificate(f.certify(f.Tip.ContinueFormat1().Scope(), f.Tip.SealHeight(), vote), vote.BlockHash)
	proof = NewCompleteBallot(round, transcript, finalization).Prove()
	ballot, err := f.verify(proof)
	require.NoError(t, err)
	require.Equal(t, round.Header.Hash(), ballot.Base.Header.Hash())

	parent.Header.TimestampMs++
	_, err = f.verify(proof)
	require.Error(t, err)
}

func TestClaimWithoutAWholeHashIsMalformed(t *testing.T) {
	message := newFixture(1).getTipBallot().Encode()
	_, ok := ParseClaim(message)
	require.True(t, ok)
	message.BlockHash = message.BlockHash[1:]
	_, ok = ParseClaim(message)
	require.False(t, ok)
}

func TestClosureProvesNoBallot(t *testing.T) {
	f := newFixture(1)
	for name, ballot := range map[string]*Ballot{
		"round":   f.newRoundBallot(f.partial, chain.Close, 0),
		"restart": f.newRestartBallot(chain.Close, f.getTipBallot()),
	} {
		_, err := f.verify(ballot.Prove())
		require.ErrorContains(t, err, "neither a notarization nor a finalization", name)
	}
}

func TestCompleteBlockOfAStaleSealIsNoBallot(t *testing.T) {
	f := newFixture(1)
	proof := f.newCompleteBallot(chain.Finalize).Prove()
	// A seal names no parent, so it stays valid after a parent of its own round.
	f.Tip.Header.Round = f.transcript.Seal.Round
	ballot, err := f.verify(proof)
	require.ErrorContains(t, err, "round 2 at height 4 does not extend round 2 at height 2")
	require.Nil(t, ballot)
}
