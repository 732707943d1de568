package chain_test

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newReveals returns one reveal per member of tip, with every price set.
func newReveals(tip *chain.Tip) []*chain.Reveal {
	reveals := make([]*chain.Reveal, len(tip.Committee.Members))
	for member := range reveals {
		reveals[member] = &chain.Reveal{Member: member, Salt: chain.Salt{byte(member)}, SampledAtMs: genesisTimeMs,
			Report: chain.NewExactReport(slices.Repeat([]chain.Price{chain.Price(100 + member)}, len(tip.Committee.Pairs)))}
	}
	return reveals
}

// signCommits commits to reveals[i] for rounds[i]. Members after the last round do not commit.
func signCommits(tip *chain.Tip, reveals []*chain.Reveal, rounds ...uint64) (commits []chain.Commit) {
	for index, round := range rounds {
		commits = append(commits, *tip.SignCommit(chaintest.NewKey(reveals[index].Member), round, reveals[index]))
	}
	return commits
}

// sealReveals returns the seal of all reveals for the round after tip.
func sealReveals(tip *chain.Tip, reveals []*chain.Reveal) *chain.Seal {
	return must(tip.BuildSeal(signCommits(tip, reveals, slices.Repeat([]uint64{tip.Header.Round + 1}, len(reveals))...)))
}

func TestCopiedCommitCannotBeOpened(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	reveals := newReveals(tip)
	seal := sealReveals(tip, reveals)
	copiedCommit, copiedReveal := &seal.Commits[1], *reveals[0]
	copiedCommit.Digest, copiedReveal.Member = seal.Commits[0].Digest, 1
	copiedCommit.Signature = chaintest.NewKey(1).Sign(copiedCommit.Message(tip.Scope(), 1))
	require.NoError(t, tip.VerifyCommit(verifier, copiedCommit))
	require.NoError(t, seal.VerifyReveal(tip.Scope(), tip.Committee, reveals[0]))
	require.ErrorContains(t, seal.VerifyReveal(tip.Scope(), tip.Committee, &copiedReveal), "does not open")
}

func TestRevealIsBoundToItsContext(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	reveals, scope := newReveals(tip), tip.Scope()
	otherNetwork, otherCommittee, otherIncarnation := scope, scope, scope
	otherNetwork.NetworkID, otherIncarnation.Incarnation = chain.Hash{1}, 1
	seal := sealReveals(tip, reveals)
	otherRound, otherHeight, otherPairs := *seal, *seal, tip.Committee.CommitteeDocument
	otherRound.Round, otherRound.Commits = 2, []chain.Commit{{Round: 2, Digest: seal.Commits[0].Digest}}
	otherHeight.Height += 2
	otherPairs.Pairs = []string{"LUNC-USD", "T1-USD", "T2-USD"}
	otherCommittee.CommitteeHash = must(chain.NewCommittee(otherPairs)).Hash()
	for name, err := range map[string]error{
		"round":       otherRound.VerifyReveal(scope, tip.Committee, reveals[0]),
		"height":      otherHeight.VerifyReveal(scope, tip.Committee, reveals[0]),
		"network":     seal.VerifyReveal(otherNetwork, tip.Committee, reveals[0]),
		"incarnation": seal.VerifyReveal(otherIncarnation, tip.Committee, reveals[0]),
		"pair list":   seal.VerifyReveal(otherCommittee, must(chain.NewCommittee(otherPairs)), reveals[0]),
	} {
		require.ErrorContains(t, err, "does not open", name)
	}
	for name, mutate := range map[string]func(*chain.Reveal){
		"salt":        func(r *chain.Reveal) { r.Salt[31]++ },
		"sample time": func(r *chain.Reveal) { r.SampledAtMs++ },
		"approvals":   func(r *chain.Reveal) { r.Approvals = []chain.Hash{{1}} },
		"abstention":  func(r *chain.Reveal) { r.Prices[2] = chain.NoPrice },
	} {
		reveal := newReveals(tip)[0]
		mutate(reveal)
		require.ErrorContains(t, seal.VerifyReveal(scope, tip.Committee, reveal), "does not open", name)
	}
}

func TestShortSaltIsRejected(t *testing.T) {
	text := string(must(json.Marshal(chain.Reveal{})))
	shortened := strings.Replace(text, strings.Repeat("0", 64), "00000000", 1)
	require.ErrorContains(t, json.Unmarshal([]byte(shortened), new(chain.Reveal)), "expected 64 hex digits")
}

func TestMalformedRevealIsRejectedDespiteMatchingCommit(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	for expectedError, mutate := range map[string]func(*chain.Reveal){
		"has 0 prices":          func(r *chain.Reveal) { r.Prices = nil },
		"has 4 prices":          func(r *chain.Reveal) { r.Prices = append(r.Prices, 1) },
		"price code 3240000002": func(r *chain.Reveal) { r.Prices[1] = chain.MaxPrice + 1 },
		"has 17 approvals":      func(r *chain.Reveal) { r.Approvals = make([]chain.Hash, 17) },
		"approval 00":           func(r *chain.Reveal) { r.Approvals = []chain.Hash{{}} },
		"approval 01":           func(r *chain.Reveal) { r.Approvals = []chain.Hash{{2}, {1}} },
		"approval 02":           func(r *chain.Reveal) { r.Approvals = []chain.Hash{{2}, {2}} },
	} {
		reveals := newReveals(tip)
		mutate(reveals[0])
		require.ErrorContains(t, sealReveals(tip, reveals).VerifyReveal(tip.Scope(), tip.Committee, reveals[0]), expectedError)
	}
	for _, member := range []int{-1, 5, 1 << 16} {
		require.ErrorContains(t, (&chain.Reveal{Member: member}).Validate(tip.Committee), "member_index")
	}
}

func TestVerifyCommitRejectsInvalidCommits(t *testing.T) {
	builder := newWeightedBuilder()
	tip := &builder.Tip
	reveals := newReveals(tip)
	earlierHeight := signCommits(tip, reveals, 2)[0]
	builder.Extend(chaintest.Options{})
	valid := signCommits(tip, reveals, 2)[0]
	require.NoError(t, tip.VerifyCommit(verifier, &valid))
	require.NoError(t, tip.VerifyCommit(verifier, &signCommits(tip, reveals, 1)[0]), "validity does not depend on the parent's round")
	for _, testCase := range []struct {
		commit        chain.Commit
		expectedError string
	}{
		{earlierHeight, "invalid signature"},
		{*tip.SignCommit(chaintest.NewKey(99), 2, reveals[0]), "invalid signature"},
		{chain.Commit{Round: 3, Digest: valid.Digest, Signature: valid.Signature}, "invalid signature"},
		{signCommits(tip, reveals, 0)[0], "has round 0"},
		{signCommits(tip, reveals, chain.MaxRound+1)[0], "has round 68719476737"},
		{chain.Commit{Member: 5, Round: 2}, "member_index 5"},
		{chain.Commit{Member: -1, Round: 2}, "member_index -1"},
	} {
		require.ErrorContains(t, tip.VerifyCommit(verifier, &testCase.commit), testCase.expectedError)
	}
}

func TestSealRequiresQuorumOfDistinctMembers(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	commits := signCommits(tip, newReveals(tip), 1, 1, 1, 1)
	secondCommit := signCommits(tip, newReveals(tip), 2)
	for expectedError, invalid := range map[string][]chain.Commit{
		"weight 8 of 12":                  commits[:3],
		"member 1 after that of member 1": slices.Repeat(commits[1:2], 81),
		"member 0 after that of member 0": slices.Concat(secondCommit, commits),
		"member 0 after that of member 3": slices.Concat(commits[1:], commits[:1]),
	} {
		_, err := tip.BuildSeal(invalid)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestSealCountsOnlyTheMedianRound(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	reveals := newReveals(tip)
	seal := must(tip.BuildSeal(signCommits(tip, reveals, chain.MaxRound, 7, 7, 1)))
	require.Equal(t, uint64(7), seal.Round)
	for _, member := range []int{0, 3, 4} {
		require.ErrorContains(t, seal.VerifyReveal(tip.Scope(), tip.Committee, reveals[member]), "no sealed commit")
	}
	round := tip.BuildRound(seal, reveals[1:3])
	require.Equal(t, newBitmap(5, 1, 2), round.Header.Sealed)
	require.Equal(t, newBitmap(5, 0, 3), round.Header.Suspected)
	require.Equal(t, slices.Repeat([]chain.Result{{Reason: chain.TooFewReveals}}, 3), round.Results)
}

func TestRoundBytesIgnoreRevealOrder(t *testing.T) {
	tip, random := &chaintest.NewBuilder(12, 8, genesisTimeMs).Tip, newRandom(5)
	reveals := newReveals(tip)
	for _, reveal := range reveals {
		reveal.SampledAtMs += random.Int64N(5)
		reveal.Approvals = []chain.Hash{{1}, {2}, {3}}[random.IntN(2):]
		for pair := range reveal.Prices {
			reveal.Prices[pair] = chain.Price(random.Uint32N(5))
		}
	}
	seal := sealReveals(tip, reveals)
	expected := tip.BuildRound(seal, reveals).Encode()
	for range 1000 {
		random.Shuffle(len(reveals), func(i, j int) { reveals[i], reveals[j] = reveals[j], reveals[i] })
		require.Equal(t, expected, tip.BuildRound(seal, reveals).Encode())
	}
}

func TestTimestampIsMedianAndIncreases(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	reveals := newReveals(tip)
	for member, sampledAtMs := range []int64{math.MaxInt64, 30, 20, 10, 40} {
		reveals[member].SampledAtMs = sampledAtMs
	}
	seal := sealReveals(tip, reveals)
	require.Equal(t, int64(30), tip.BuildRound(seal, reveals).Header.TimestampMs)
	require.Equal(t, int64(genesisTimeMs+1000), tip.BuildRound(seal, reveals[:3]).Header.TimestampMs, "exactly two thirds")
	tip.Header.TimestampMs = 30
	require.Equal(t, int64(31), tip.BuildRound(seal, reveals).Header.TimestampMs)
}

func TestAbstainersAreSuspectedOnlyIfUnsealedWeightCouldPriceThePair(t *testing.T) {
	for name, testCase := range map[string]struct{ absent, abstaining, suspected chain.Bitmap }{
		"priced":             {nil, newBitmap(5, 2), newBitmap(5)},
		"nobody unsealed":    {nil, newBitmap(5, 2, 3), newBitmap(5)},
		"avoidable":          {newBitmap(5, 4), newBitmap(5, 2), newBitmap(5, 2)},
		"exactly two thirds": {newBitmap(5, 4), newBitmap(5, 2, 3), newBitmap(5)},
	} {
		round, _ := newWeightedBuilder().Extend(chaintest.Options{Absent: testCase.absent, Price: func(member, pair int) chain.Price {
			if pair == 1 && testCase.abstaining.Has(member) {
				return chain.NoPrice
			}
			return 7
		}})
		require.Equal(t, testCase.suspected, round.Header.Suspected, name)
	}
}

func TestLowestApprovedHashIsScheduled(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	reveals := newReveals(tip)
	for _, reveal := range reveals[:3] {
		reveal.Approvals = []chain.Hash{{1}, {2}, {3}}
	}
	require.Zero(t, tip.BuildRound(sealReveals(tip, reveals), reveals).Header.PendingCommitteeHash, "exactly two thirds")
	reveals[3].Approvals, reveals[4].Approvals = []chain.Hash{{3}}, []chain.Hash{{2}}
	*tip = tip.Extend(tip.BuildRound(sealReveals(tip, reveals), reveals), tip.Committee)
	require.Equal(t, chain.Hash{2}, tip.Header.PendingCommitteeHash)

	// A pending change is never replaced, and round 4 ends the epoch.
	reveals[3].Approvals = []chain.Hash{{1}}
	for range 2 {
		require.Equal(t, []any{tip.Committee.Hash(), chain.Hash{2}, uint64(5)},
			[]any{tip.Header.NextCommitteeHash, tip.Header.PendingCommitteeHash, tip.Header.ActivationRound})
		*tip = tip.Extend(tip.BuildRound(sealReveals(tip, reveals), reveals), tip.Committee)
	}
	dropped := tip.BuildRound(sealReveals(tip, reveals), reveals[:4]).Header
	require.False(t, dropped.IsHandover(), "no second approval")
	require.Zero(t, dropped.PendingCommitteeHash)
	reveals[3].Approvals = []chain.Hash{{2}}
	*tip = tip.Extend(tip.BuildRound(sealReveals(tip, reveals), reveals), tip.Committee)
	require.Equal(t, chain.Hash{2}, tip.Header.NextCommitteeHash)
	require.Zero(t, tip.Header.PendingCommitteeHash)
	require.Zero(t, tip.Header.ActivationRound)
}

func TestAuditRejectsRoundsThatTheTranscriptDoesNotYield(t *testing.T) {
	type auditInput struct {
		*chain.Round
		*chain.Transcript
	}
	for _, testCase := range []struct {
		expectedError string
		mutate        func(auditInput)
	}{
		{"results_root", func(a auditInput) { a.Results[0].Price++ }},
		{"results_root", func(a auditInput) { a.Header.ResultsRoot[0]++ }},
		{"or other results", func(a auditInput) {
			a.Results[0].Bounds.Lower++
			a.Header.ResultsRoot = chain.NewResultTree(chain.FormatVersion, newWeightedBuilder().Tip.Committee, a.Results).Root()
		}},
		{"or other results", func(a auditInput) { a.Header.TimestampMs++ }},
		{"or other results", func(a auditInput) { a.Header.Suspected.Set(0) }},
		{"or other results", func(a auditInput) { a.Header.NextCommitteeHash[0]++ }},
		{"or other results", func(a auditInput) { a.Seal.ParentHash[0]++ }},
		{"does not extend", func(a auditInput) { a.Header.PreviousHash[0]++ }},
		{"invalid signature", func(a auditInput) { a.Seal.Commits[0].Signature[0]++ }},
		{"reveals[1] is not from", func(a auditInput) { a.Reveals[1] = nil }},
	} {
		builder := newWeightedBuilder()
		tip := builder.Tip
		round, transcript := builder.Extend(chaintest.Options{})
		testCase.mutate(auditInput{round, transcript})
		round.Header.SealHash = transcript.Seal.Hash()
		require.ErrorContains(t, tip.Audit(round, transcript), testCase.expectedError)
	}
}

// The seal hash covers only 16 bits of a member index, and JSON can carry more.
func TestTranscriptRejectsAliasedMemberIndex(t *testing.T) {
	builder := newWeightedBuilder()
	round, transcript := builder.Extend(chaintest.Options{Withheld: newBitmap(5, 4)})
	transcript.Seal.Commits[4].Member += 1 << 16
	require.ErrorContains(t, transcript.Verify(&round.Header, builder.Tip.Committee), "member_index 65540")
}

func TestFormat1CommitMustFollowTheParentsRound(t *testing.T) {
	builder := chaintest.NewFormat1Builder(4, 1, 1000)
	builder.Extend(chaintest.Options{})
	tip := builder.Tip.ContinueFormat1()
	commit := tip.SignCommit(chaintest.NewKey(0), 1, &chain.Reveal{})
	require.ErrorContains(t, tip.VerifyCommit(verifier, commit), "has round 1")
}
