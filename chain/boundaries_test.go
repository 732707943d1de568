package chain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestDecodeCommitteeRejectsAnInvalidDocument(t *testing.T) {
	invalid := chain.Committee{CommitteeDocument: newKeylessDocument(newEqualWeights(3), 1)}
	invalid.PairIDs, invalid.TolerancesBps = []uint16{0}, []uint16{chain.DefaultToleranceBps}
	_, err := chain.DecodeCommittee(invalid.Encode())
	require.ErrorContains(t, err, "3 members")
}

func TestLargestValuesOfAReportAreValid(t *testing.T) {
	tip := chaintest.NewBuilder(4, 1, genesisTimeMs).Tip
	reveal := &chain.Reveal{Report: chain.NewExactReport([]chain.Price{chain.MaxPrice})}
	for index := range byte(chain.MaxApprovals) {
		reveal.Approvals = append(reveal.Approvals, chain.Hash{index + 1})
	}
	require.NoError(t, reveal.Validate(tip.Committee))
	require.NoError(t, tip.VerifyCommit(verifier, tip.SignCommit(chaintest.NewKey(0), chain.MaxRound, reveal)))
}

func TestEvidenceNeedsExactlyOneConflictOfItsMember(t *testing.T) {
	tip := chaintest.NewBuilder(4, 1, genesisTimeMs).Tip
	signCommit := func(member int, round uint64) chain.Commit {
		commit := chain.Commit{Member: member, Round: round}
		commit.Signature = chaintest.NewKey(member).Sign(commit.Message(tip.Scope(), 1))
		return commit
	}
	var votes []chain.SignedVote
	for _, vote := range []chain.Vote{{Kind: chain.Nullify}, {Kind: chain.Finalize, BlockHash: chain.Hash{1}}} {
		votes = append(votes, chain.SignedVote{Vote: vote, Signature: signAggregate(vote.Message(tip.Scope(), 1), 0)})
	}
	verify := func(commits []chain.Commit, votes []chain.SignedVote) error {
		return (&chain.Evidence{FormatVersion: chain.FormatVersion, CommitteeHash: tip.Committee.Hash(), Height: 1,
			Commits: commits, Votes: votes}).Verify(verifier,
			tip.Header.NetworkID, tip.Committee)
	}
	commits := []chain.Commit{signCommit(0, 1), signCommit(0, 2), signCommit(0, 3)}
	require.NoError(t, verify(commits[:2], nil))
	require.NoError(t, verify(nil, votes))
	require.Error(t, verify(commits, nil))
	require.Error(t, verify(commits[:2], votes))
	require.Error(t, verify([]chain.Commit{commits[0], signCommit(1, 2)}, nil), "another member's commit accuses nobody")
}

func TestTranscriptNeedsASealOfAQuorumOfMembers(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	tip := builder.Tip
	round, transcript := builder.Extend(chaintest.Options{})
	require.ErrorContains(t, (&chain.Transcript{}).Verify(&round.Header, tip.Committee), "seal does not match")

	seal := *transcript.Seal
	seal.Commits = seal.Commits[:2]
	require.ErrorContains(t, tip.Audit(tip.BuildRound(&seal, nil), &chain.Transcript{Seal: &seal}), "not a quorum")
	require.Equal(t, &seal, must(chain.DecodeTranscript((&chain.Transcript{Seal: &seal}).Encode())).Seal)

	for _, member := range []int{-1, 4} {
		seal.Commits = slices.Clone(transcript.Seal.Commits)
		seal.Commits[0].Member = member
		require.ErrorContains(t, (&chain.Transcript{Seal: &seal}).Verify(&chain.Header{SealHash: seal.Hash()}, tip.Committee),
			"member_index")
	}
}

func TestOnlyThreeVoteKindsExist(t *testing.T) {
	var names []string
	for kind := range chain.VoteKind(7) {
		names = append(names, kind.String())
	}
	require.Equal(t, []string{"VoteKind(0)", "notarize", "nullify", "finalize", "restart", "close", "VoteKind(6)"}, names)
	require.False(t, chain.Close.IsValid())
	require.Error(t, new(chain.VoteKind).UnmarshalText([]byte("close")))
	require.False(t, chain.Restart.IsValid())
}

func TestEmptyBatchOfClaimsHolds(t *testing.T) { require.True(t, verifier.VerifyClaims()) }

func TestCertifiedHeaderChecksItsHashField(t *testing.T) {
	certified := chain.NewCertifiedHeader(&chain.Round{Header: chain.Header{FormatVersion: chain.FormatVersion}})
	require.NoError(t, certified.CheckHash())
	certified.Round++
	require.Error(t, certified.CheckHash())
}

func TestHandoverRetiresItsCommitteeOnlyForLaterRounds(t *testing.T) {
	handover := &chain.Header{Round: 10, CommitteeHash: chain.Hash{1}, NextCommitteeHash: chain.Hash{2}}
	for round, expected := range map[uint64]bool{9: false, 10: false, 11: true} {
		require.Equal(t, expected, handover.Retires(&chain.Header{Round: round, CommitteeHash: chain.Hash{1}}), "round %d", round)
	}
}
