package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestMemberSignsOneCommitPerRoundAcrossRestarts(t *testing.T) {
	f := newFixture()
	require.True(t, f.commitReport(1))
	commit := f.GetOwnEntry()
	require.NotEmpty(t, commit)

	for _, f := range []*fixture{f, f.restart()} {
		require.False(t, f.commitReport(2))
		require.Equal(t, commit, f.GetOwnEntry())
	}
}

func TestNoCommitIsSignedAtAPriceHeight(t *testing.T) {
	f := newFixture()
	f.decideSeal()
	f.enterPriceHeight()
	require.False(t, f.commitReport(1))
}

func TestNodeThatMayNotVoteNeitherCommitsNorFreezes(t *testing.T) {
	for name, f := range map[string]*fixture{
		"before the answers": startNode(0, nil, false),
		"with a lost log":    startNode(0, nil, true).finishHandshake(),
		"observer":           startNode(observerID, nil, false).finishHandshake(),
	} {
		f.addCommits(1, 2, 3)
		require.False(t, f.commitReport(1), name)
		require.False(t, f.Freeze(f.Pool.Members), name)
		require.False(t, f.Agreement.Nullify(), name)
	}
}

func TestReportHasARandomSaltAndNoTimeAfterItsRound(t *testing.T) {
	salts := map[[32]byte]bool{}
	for range 2 {
		f := newFixture()
		f.decideSeal()
		reveal, err := chain.DecodeReveal(f.GetReveal())
		require.NoError(t, err)
		require.Equal(t, f.tip.Genesis.SampleTimeMs(1), reveal.SampledAtMs)
		salts[reveal.Salt] = true
	}
	require.Len(t, salts, 2)
}

func TestSealFreezesOnceAndOnlyWithAQuorum(t *testing.T) {
	f := newFixture()
	f.addCommits(1, 2)
	require.False(t, f.Freeze(f.Pool.Members))
	f.addCommits(3)
	require.False(t, f.Freeze(chain.Bitmap{0b1111}), "member 0 has no entry")
	require.True(t, f.Freeze(f.Pool.Members))
	frozenHash := f.Agreement.Frozen().Hash

	restarted := f.restart()
	require.True(t, f.commitReport(1))
	for _, f := range []*fixture{f, restarted} {
		require.False(t, f.Freeze(f.Pool.Members))
		require.Equal(t, frozenHash, f.Agreement.Frozen().Hash)
	}
}

func TestReportIsRevealedOnlyAfterTheFinalization(t *testing.T) {
	f := newFixture()
	f.commitReport(1)
	f.addCommits(1, 2, 3)
	sealHash := f.Pool.BuildAll().Hash
	require.Nil(t, f.GetDecidedBlock())
	require.Nil(t, f.GetReveal())
	f.certify(chain.Notarize, sealHash)
	require.Nil(t, f.GetReveal())
	f.certify(chain.Finalize, sealHash)
	reveal := f.GetReveal()
	require.NotEmpty(t, reveal)

	f.enterPriceHeight()
	require.Equal(t, reveal, f.GetOwnEntry())
}

func TestReportIsRevealedForASealThatIsNotHeld(t *testing.T) {
	f := newFixture()
	f.commitReport(1)
	f.certify(chain.Finalize, chain.Hash{1})
	require.Nil(t, f.GetDecidedBlock())
	require.NotEmpty(t, f.GetReveal())
}

func TestReportOfAnUnsealedCommitIsNotRevealed(t *testing.T) {
	omitted := newFixture()
	omitted.addCommits(1, 2, 3)
	sealHash := omitted.Pool.BuildAll().Hash
	omitted.commitReport(1)
	omitted.certify(chain.Finalize, sealHash)

	otherRound := newFixture()
	otherRound.commitReport(2)
	otherRound.decideSeal()

	for _, f := range []*fixture{omitted, otherRound} {
		require.NotNil(t, f.GetDecidedBlock())
		require.Nil(t, f.GetReveal())
	}
}

func TestSecondCommitOfAMemberIsEvidence(t *testing.T) {
	f := newFixture()
	f.commitReport(1)
	f.addCommits(0)
	require.Len(t, f.evidence, 1)
	require.NoError(t, f.evidence[0].Verify(chain.StandardVerifier{}, f.tip.Header.NetworkID, f.tip.Committee))
}

func TestOwnApprovalsAreThoseOfTheCommittedReport(t *testing.T) {
	f, approvals := newFixture(), []chain.Hash{{1}}
	require.Empty(t, f.ListOwnApprovals())
	f.Commit(1, chain.Reveal{Approvals: approvals, Report: chain.NewExactReport([]chain.Price{chain.MinPrice})})
	require.Equal(t, approvals, f.restart().ListOwnApprovals())
}
