package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// fixture is a round of 7 members and 2 pairs, and the tip before it.
type fixture struct {
	tip   chain.Tip
	round *chain.Round
	*chain.Transcript
}

func newFixture(options chaintest.Options) fixture {
	builder := chaintest.NewBuilder(7, 2, 1000)
	f := fixture{tip: builder.Tip}
	f.round, f.Transcript = builder.Extend(options)
	return f
}

func (f fixture) newCommitPool() *Pool {
	return NewCommitPool(f.tip, chain.StandardVerifier{}, func(_, _ *chain.Commit) {})
}

func newBitmap(members ...int) chain.Bitmap {
	bitmap := chain.NewBitmap(7)
	for _, member := range members {
		bitmap.Set(member)
	}
	return bitmap
}

func (f fixture) addEntries(t *testing.T, pool *Pool, members ...int) {
	t.Helper()
	for _, member := range members {
		encoded := f.Reveals[member].Encode()
		if pool.IsSeal() {
			encoded = f.Seal.Commits[member].Encode()
		}
		_, _, err := pool.Add(encoded)
		require.NoError(t, err)
	}
}

func TestBlockDoesNotDependOnArrivalOrder(t *testing.T) {
	f, random := newFixture(chaintest.Options{}), rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		pool := NewRevealPool(f.tip, f.Seal)
		f.addEntries(t, pool, random.Perm(7)...)
		require.Equal(t, f.round.Header.Hash(), pool.BuildAll().Hash)
	}
}

func TestRepeatedRevealCountsOnce(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := NewRevealPool(f.tip, f.Seal)
	f.addEntries(t, pool, slices.Repeat([]int{2}, 81)...)
	require.Equal(t, newBitmap(2), pool.Members)
	require.False(t, pool.HasQuorum())
}

func TestRevealMustOpenItsOwnSealedCommit(t *testing.T) {
	f := newFixture(chaintest.Options{})
	original := f.Reveals[1].Encode()
	copied, altered, nonMember := *f.Reveals[1], *f.Reveals[1], *f.Reveals[1]
	copied.Member, nonMember.Member, altered.Prices = 2, 7, []chain.Price{1, 2}
	// Member 2 has sealed member 1's digest.
	f.Seal.Commits[2].Digest = f.Seal.Commits[1].Digest
	for name, encoded := range map[string][]byte{
		"copy": copied.Encode(), "other prices": altered.Encode(), "non-member": nonMember.Encode(),
		"other round": newFixture(chaintest.Options{Round: 2}).Reveals[1].Encode(),
		"short salt":  slices.Delete(slices.Clone(original), 6, 34),
	} {
		_, _, err := NewRevealPool(f.tip, f.Seal).Add(encoded)
		require.Error(t, err, name)
	}
	f.addEntries(t, NewRevealPool(f.tip, f.Seal), 1)
}

func TestRevealForAnotherPairListDoesNotCount(t *testing.T) {
	f := newFixture(chaintest.Options{})
	document := f.tip.Committee.CommitteeDocument
	document.Pairs = []string{document.Pairs[0], "LUNC-USD"}
	var err error
	f.tip.Committee, err = chain.NewCommittee(document)
	require.NoError(t, err)
	_, _, err = NewRevealPool(f.tip, f.Seal).Add(f.Reveals[0].Encode())
	require.ErrorContains(t, err, "does not open its commit")
}

func TestSecondCommitIsReportedAndReplacesTheFirstOnlyInItsOwnBlock(t *testing.T) {
	f := newFixture(chaintest.Options{})
	first, second := f.newCommitPool(), f.newCommitPool()
	other := f.tip.SignCommit(chaintest.NewKey(0), 1, &chain.Reveal{Report: chain.NewExactReport([]chain.Price{1, 2})})
	_, _, err := second.Add(other.Encode())
	require.NoError(t, err)
	f.addEntries(t, first, 0, 1, 2, 3, 4)
	f.addEntries(t, second, 0, 1, 2, 3, 4)
	block := second.BuildAll()
	require.Equal(t, *other, block.Seal.Commits[0])

	conflictCount := 0
	first.onConflict = func(_, _ *chain.Commit) { conflictCount++ }
	require.Nil(
		t,
		first.Resolve(&Candidate{Description: block.Describe(func(*Entry) bool { return false })}),
		"a bitmap cannot tell the commits apart",
	)
	require.Equal(t, block.Seal, first.Resolve(&Candidate{Description: block.Describe(func(*Entry) bool { return true })}).Seal)
	require.Equal(t, 1, conflictCount)
	require.Equal(t, f.Seal.Commits[0], *first.GetEntry(0).Commit)
}

func TestCommitNeedsItsSignatureAndALaterRound(t *testing.T) {
	f := newFixture(chaintest.Options{})
	forged := f.Seal.Commits[1]
	forged.Signature[0]++
	published := f.tip.SignCommit(chaintest.NewKey(0), 0, f.Reveals[0])
	for _, encoded := range [][]byte{forged.Encode(), published.Encode(), {1}} {
		pool := f.newCommitPool()
		require.Error(t, pool.AddMissing([][]byte{encoded, f.Seal.Commits[2].Encode()}))
		require.Empty(t, pool.Arrivals)
	}
}

func TestCommitsBelowAQuorumBuildNoSeal(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := f.newCommitPool()
	f.addEntries(t, pool, 0, 1, 2, 3)
	require.Nil(t, pool.BuildAll())
	require.Nil(t, pool.Resolve(&Candidate{Description: &wire.Block{Hash: make([]byte, 32), Members: pool.Members}}))
}

// A leader could otherwise pass the inclusion rule with the bitmap of one block and the hash of a smaller one.
func TestDescriptionGivesOnlyTheBlockOfItsOwnMembers(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := f.newCommitPool()
	f.addEntries(t, pool, 0, 1, 2, 3, 4)
	small := pool.BuildAll()
	f.addEntries(t, pool, 5, 6)
	require.Nil(t, pool.Resolve(&Candidate{Description: &wire.Block{Hash: small.Hash[:], Members: pool.Members}}))
	require.Equal(t, newBitmap(0, 1, 2, 3, 4), pool.GetBlock(small.Hash).Members)
}

func TestCandidateResolvesOnceItsEntriesArriveUnlessOneIsInvalid(t *testing.T) {
	f := newFixture(chaintest.Options{})
	hash := f.Seal.Hash()
	pool := f.newCommitPool()
	valid := &Candidate{Description: &wire.Block{Hash: hash[:], Members: pool.Possible}}
	invalid := &Candidate{Description: &wire.Block{Hash: hash[:], Members: pool.Possible, Entries: [][]byte{{1}}}}
	require.Nil(t, pool.Resolve(valid))
	f.addEntries(t, pool, 0, 1, 2, 3, 4, 5, 6)
	require.Nil(t, pool.Resolve(invalid))
	require.Equal(t, f.Seal, pool.Resolve(valid).Seal)
}

func TestAddMissingAddsEveryEntryUpToAQuorum(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := NewRevealPool(f.tip, f.Seal)
	var entries [][]byte
	for _, reveal := range f.Reveals[:5] {
		entries = append(entries, reveal.Encode())
	}
	require.NoError(t, pool.AddMissing(entries))
	require.True(t, pool.HasQuorum())
}

// acceptingVerifier stands for a signer that makes several valid signatures of one message, as Ed25519 allows.
type acceptingVerifier struct{ chain.StandardVerifier }

func (acceptingVerifier) Verify(chain.MemberKey, []byte, chain.Signature) bool { return true }

func TestSecondSignatureOfOneCommitIsNoConflict(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := NewCommitPool(f.tip, acceptingVerifier{}, func(_, _ *chain.Commit) { t.Error("a conflict was reported") })
	f.addEntries(t, pool, 0)
	f.Seal.Commits[0].Signature[0]++
	f.addEntries(t, pool, 0)
}

func TestTranscriptOfACertifiedRoundNeedsItsSealAndCountedReveals(t *testing.T) {
	f := newFixture(chaintest.Options{})
	require.Nil(t, f.newCommitPool().FindTranscript(&f.round.Header))
	pool := NewRevealPool(f.tip, f.Seal)
	f.addEntries(t, pool, 0, 1, 2, 3, 4, 5)
	require.Nil(t, pool.FindTranscript(&f.round.Header))
	f.addEntries(t, pool, 6)
	require.Equal(t, f.Encode(), pool.FindTranscript(&f.round.Header).Encode())
	require.Nil(t, pool.FindTranscript(&newFixture(chaintest.Options{Round: 2}).round.Header))
}

func TestCommitWithASecondSignatureDoesNotHideAConflict(t *testing.T) {
	f, conflictCount := newFixture(chaintest.Options{}), 0
	pool := NewCommitPool(f.tip, acceptingVerifier{}, func(_, _ *chain.Commit) { conflictCount++ })
	f.addEntries(t, pool, 0)
	f.Seal.Commits[0].Signature[0]++
	f.addEntries(t, pool, 0)
	require.NoError(t, pool.insert(&Entry{Encoded: f.Seal.Commits[0].Encode(), Commit: &f.Seal.Commits[0]}))
	require.Zero(t, conflictCount)
	f.Seal.Commits[0].Round++
	f.addEntries(t, pool, 0)
	require.Equal(t, 1, conflictCount)
}

func TestInvalidEntryIsNotFirst(t *testing.T) {
	f := newFixture(chaintest.Options{})
	forged := f.Seal.Commits[0]
	forged.Signature[0]++
	_, isFirst, err := f.newCommitPool().Add(forged.Encode())
	require.Error(t, err)
	require.False(t, isFirst)
}

func TestTipWithoutHistoryGivesNoPriceBlock(t *testing.T) {
	f := newFixture(chaintest.Options{})
	f.tip.History = nil
	pool := NewRevealPool(f.tip, f.Seal)
	f.addEntries(t, pool, 0, 1, 2, 3, 4, 5, 6)
	require.Nil(t, pool.BuildAll())
	require.Nil(t, pool.FindTranscript(&f.round.Header))
}

func TestIncompleteDescriptionStillSuppliesItsAttachedReveals(t *testing.T) {
	f := newFixture(chaintest.Options{})
	holder, pool := NewRevealPool(f.tip, f.Seal), NewRevealPool(f.tip, f.Seal)
	f.addEntries(t, holder, 0, 1, 2, 3, 4, 5, 6)
	description := holder.BuildAll().Describe(func(entry *Entry) bool { return entry.Member < 2 })
	require.Nil(t, pool.Resolve(&Candidate{Description: description}))
	require.Equal(t, newBitmap(0, 1), pool.Members)
}

func TestCommitsNameARoundAboveAThirdAndAtAQuorum(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	pool := NewCommitPool(builder.Tip, chain.StandardVerifier{}, nil)
	_, transcript := builder.Extend(chaintest.Options{})
	for member, expected := range [][2]uint64{{0, 0}, {1, 0}, {1, 1}} {
		require.NoError(t, pool.AddMissing([][]byte{transcript.Seal.Commits[member].Encode()}))
		require.Equal(t, expected, [2]uint64{pool.GetCommitRound(), pool.GetQuorumRound()})
	}
}
