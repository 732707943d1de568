package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/recovery"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var nullify = chain.Vote{Kind: chain.Nullify}

func (f *fixture) getAnswer(id int) *wire.RecoveryResponse {
	return f.NewRecoveryAnswer(getKey(id), nonce).GetRecoveryResponse()
}

func TestAnswerReportsLostVotes(t *testing.T) {
	require.False(t, newFixture().getAnswer(1).GetHasLostVotes())
	require.True(t, startNode(0, nil, true).finishRecovery().getAnswer(1).GetHasLostVotes())
}

func TestAnswerHoldsTheVotesAndTheCommitOfItsRequester(t *testing.T) {
	f := startNode(1, nil, false)
	vote := f.signVote(0, 1, nullify)
	f.Agreement.ReceiveVote(0, vote)
	f.addCommits(0)
	require.Equal(t, []*wire.Vote{vote}, f.getAnswer(0).GetVotes())
	require.Equal(t, f.others.Seal.Commits[0].Encode(), f.getAnswer(0).GetCommit())

	for _, id := range []int{2, observerID} {
		require.Empty(t, f.getAnswer(id).GetVotes())
		require.Empty(t, f.getAnswer(id).GetCommit())
	}
}

func TestAnswerAtAPriceHeightHoldsNoReveal(t *testing.T) {
	f := newFixture()
	f.decideSeal()
	f.enterPriceHeight()
	require.NotNil(t, f.Pool.GetEntry(0))
	require.Empty(t, f.getAnswer(0).GetCommit())
}

func TestOnlyAnUnloggedOwnSignatureInAnAnswerProvesALoss(t *testing.T) {
	logged := newFixture()
	logged.commitReport(1)
	logged.Agreement.Nullify()
	unloggedVotes := []*wire.Vote{logged.signVote(0, 1, chain.Vote{Kind: chain.Nullify, View: 1})}
	commits := logged.others.Seal.Commits
	altered := *logged.Pool.GetEntry(0).Commit
	altered.Signature[0]++

	for name, test := range map[string]struct {
		sender int
		answer *wire.RecoveryResponse
		isLoss bool
	}{
		"logged commit and vote": {1, &wire.RecoveryResponse{Commit: logged.GetOwnEntry(), Votes: logged.sentVotes}, false},
		"unlogged vote":          {1, &wire.RecoveryResponse{Votes: unloggedVotes}, true},
		"unlogged commit":        {1, &wire.RecoveryResponse{Commit: commits[0].Encode()}, true},
		"altered signature":      {1, &wire.RecoveryResponse{Commit: altered.Encode()}, false},
		"commit of another":      {1, &wire.RecoveryResponse{Commit: commits[1].Encode()}, false},
		"unsigned commit":        {1, &wire.RecoveryResponse{Commit: (&chain.Commit{Round: 1}).Encode()}, false},
		"answer of a non-member": {observerID, &wire.RecoveryResponse{Votes: unloggedVotes}, false},
	} {
		f := startNode(0, logged.disk, false)
		require.True(t, f.receiveAnswer(test.sender, 1, test.answer), name)
		require.Equal(t, test.isLoss, f.recovery.HasLostVotes(1), name)
	}
}

func TestAnswerOfMemberZeroCanProveALoss(t *testing.T) {
	f := startNode(1, nil, false)
	f.receiveAnswer(0, 1, &wire.RecoveryResponse{Votes: []*wire.Vote{f.signVote(1, 1, nullify)}})
	require.True(t, f.recovery.HasLostVotes(1))
}

func TestObserverChecksNoAnswer(t *testing.T) {
	f := startNode(observerID, nil, false)
	f.receiveAnswer(1, 1, &wire.RecoveryResponse{Votes: []*wire.Vote{f.signVote(0, 1, nullify)}})
	require.Zero(t, f.offenders.Count())
}

func TestKnownLossIsNotProvenAgain(t *testing.T) {
	f := startNode(0, nil, true)
	f.receiveAnswer(1, 1, &wire.RecoveryResponse{})
	f.receiveAnswer(2, 1, &wire.RecoveryResponse{})
	f.receiveAnswer(3, 1, &wire.RecoveryResponse{Votes: []*wire.Vote{f.signVote(1, 1, nullify)}})
	require.Zero(t, f.offenders.Count(), "no signature is checked")
}

func TestAnswerWithAnotherNonceIsRefused(t *testing.T) {
	f := startNode(0, nil, false)
	require.False(t, f.ReceiveRecoveryAnswer(getKey(1), startNode(1, nil, false).NewRecoveryAnswer(getKey(0), nonce+1)))
}

func TestAnswerForALaterHeightIsCheckedWhenThatIsEntered(t *testing.T) {
	for _, height := range []uint64{2, 3} {
		f := startNode(0, nil, false)
		f.receiveAnswer(1, height, &wire.RecoveryResponse{Votes: []*wire.Vote{f.signVote(0, height, nullify)}})
		f.decideSeal()
		require.False(t, f.recovery.HasLostVotes(height))

		if height == 2 {
			f.enterPriceHeight()
		} else {
			f.round.Certificate.Signers.Clear(0)
			f.state.ExtendChain(f.round, f.tip.Committee)
			f.state.EnterSealHeight(f.offenders, f)
		}
		require.True(t, f.recovery.HasLostVotes(height), "height %d", height)
	}
}

func TestOwnSignatureInASyncedCertificateProvesALoss(t *testing.T) {
	// Members 0 to 2 have signed the round.
	for id, isLoss := range map[int]bool{0: true, 3: false} {
		f := startNode(id, nil, false)
		tip := f.state.ExtendChain(f.round, f.tip.Committee)
		require.Equal(t, isLoss, f.recovery.HasLostVotes(tip.SealHeight()), "member %d", id)
	}
}

func TestBoundOfLostVotesDoesNotCrossAHandover(t *testing.T) {
	f := startNode(0, nil, true)
	next := f.builder.NewCommittee(0, memberCount+1, chaintest.NewPairs(1))
	f.decideSeal()
	f.enterPriceHeight()
	f.finishRecovery()
	require.True(t, f.recovery.CanVote(4))

	f.round.Header.NextCommitteeHash = next.Hash()
	require.Same(t, next, f.state.ExtendChain(f.round, next).Committee)
	require.False(t, f.recovery.CanVote(4))
}

// Every member has the reveal, and the log of a price height has no commit to compare it with.
func TestOwnRevealInAnAnswerProvesNoLoss(t *testing.T) {
	f := startNode(0, nil, false)
	for member := 1; member <= 2; member++ {
		f.receiveAnswer(member, 1, &wire.RecoveryResponse{})
	}
	f.recovery.Advance(f.tip.Committee, 0, 1, false)
	f.decideSeal()
	f.enterPriceHeight()
	require.NotEmpty(t, f.GetOwnEntry())
	require.True(t, f.receiveAnswer(3, 2, &wire.RecoveryResponse{Commit: f.GetOwnEntry()}))
	require.False(t, f.recovery.HasLostVotes(2))
}

func TestOverriddenMemberAdoptsItsCommitAndVotesFromEarlyAndLateAnswers(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		f := startConfiguredNode(0, recovery.Config{IsLogLost: true, IsOverridden: true})
		commit, vote := f.others.Seal.Commits[0].Encode(), f.signVote(0, 1, nullify)
		f.receiveAnswer(1, 1, &wire.RecoveryResponse{Votes: []*wire.Vote{vote}})
		f.receiveAnswer(2, 1, &wire.RecoveryResponse{})
		require.Empty(t, f.sentVotes)
		require.True(t, f.getAnswer(1).GetIsUnconfirmed())
		f.AdvanceRecovery(isLate)
		f.receiveAnswer(3, 1, &wire.RecoveryResponse{Commit: commit})
		f.AdvanceRecovery(false)

		require.Equal(t, []*wire.Vote{vote}, f.sentVotes)
		require.Equal(t, commit, f.GetOwnEntry())
		require.False(t, f.commitReport(2))
		require.True(t, f.Agreement.Nullify())
	}
}

func TestAdoptionKeepsTheLoggedReport(t *testing.T) {
	f := startConfiguredNode(0, recovery.Config{IsLogLost: true, IsOverridden: true}).finishRecovery()
	f.decideSeal()
	f.adoptCommit()
	require.NotEmpty(t, f.GetReveal())
	f.enterPriceHeight()
	f.adoptCommit()
	require.False(t, f.HasCommitted())
}

func TestAnswerNamesTheNewestDecidedRound(t *testing.T) {
	f := newFixture()
	require.Equal(t, f.tip.Header.Hash(), chain.Hash(f.getAnswer(1).GetRoundHash()))
	f.decideSeal()
	require.Equal(t, f.tip.Header.Hash(), chain.Hash(f.getAnswer(1).GetRoundHash()))
	f.enterPriceHeight()
	blockHash := f.Pool.BuildAll().Hash
	f.certify(chain.Finalize, blockHash)
	require.Equal(t, blockHash, chain.Hash(f.getAnswer(1).GetRoundHash()))
}

func TestOverriddenMemberIgnoresTheSealCertificateOfASilentMember(t *testing.T) {
	decided := newFixture()
	decided.decideSeal()
	f := startConfiguredNode(0, recovery.Config{IsLogLost: true, IsOverridden: true})
	f.receiveAnswer(1, 1, &wire.RecoveryResponse{})
	f.receiveAnswer(2, 1, &wire.RecoveryResponse{})
	f.AdvanceRecovery(true)

	f.ReceiveCertificate(3, decided.Agreement.Decision().Message)
	require.Nil(t, f.Agreement.Decision())
	f.ReceiveCertificate(2, decided.Agreement.Decision().Message)
	require.NotNil(t, f.Agreement.Decision())
}

func TestCommitOfAnotherMemberProvesNoLossBeforeTheOwnCommit(t *testing.T) {
	f := startNode(0, nil, false)
	f.receiveAnswer(1, 1, &wire.RecoveryResponse{Commit: f.others.Seal.Commits[1].Encode()})
	require.False(t, f.recovery.HasLostVotes(1))
}

func TestOwnCommitThatTheLogLacksProvesALossAtThePriceHeight(t *testing.T) {
	for name, test := range map[string]struct {
		id        int
		isLogLost bool
		members   []int
		isLoss    bool
	}{
		"unlogged commit":   {0, false, []int{0, 1, 2}, true},
		"commits of others": {0, false, []int{1, 2, 3}, false},
		"known loss":        {0, true, []int{0, 1, 2}, false},
		"observer":          {observerID, false, []int{0, 1, 2}, false},
	} {
		f := startNode(test.id, nil, test.isLogLost).finishRecovery()
		f.addCommits(test.members...)
		f.certify(chain.Finalize, f.Pool.BuildAll().Hash)
		f.enterPriceHeight()
		require.Equal(t, test.isLoss, f.recovery.HasLostVotes(100), name)
	}
}

func TestLateAnswerStopsAnOverriddenMemberOnlyAfterItsRound(t *testing.T) {
	for answerHeight, isLoss := range map[uint64]bool{1: false, 2: false, 3: true} {
		f := startConfiguredNode(0, recovery.Config{IsLogLost: true, IsOverridden: true})
		f.receiveAnswer(1, 1, &wire.RecoveryResponse{})
		f.receiveAnswer(2, 1, &wire.RecoveryResponse{})
		f.AdvanceRecovery(true)
		lostVote := f.signVote(0, answerHeight, chain.Vote{Kind: chain.Nullify, View: 1})
		require.True(t, f.receiveAnswer(3, answerHeight, &wire.RecoveryResponse{Votes: []*wire.Vote{lostVote}}))
		require.True(t, f.canSign(), "answer for height %d", answerHeight)

		f.decideSeal()
		f.enterPriceHeight()
		require.True(t, f.Agreement.Nullify(), "answer for height %d", answerHeight)

		f.state.ExtendChain(f.round, f.tip.Committee)
		require.Equal(t, !isLoss, f.state.EnterSealHeight(f.offenders, f).canSign(), "answer for height %d", answerHeight)
	}
}
