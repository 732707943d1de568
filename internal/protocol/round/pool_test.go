package round

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/chaintest"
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

func (f fixture) newCommitPool(suspects ...int) *Pool {
	return NewCommitPool(f.tip, chain.StandardVerifier{}, newBitmap(suspects...))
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
		if _, isCommitPool := pool.phase.(*commitPhase); isCommitPool {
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
		block, err := pool.Build(pool.Members)
		require.NoError(t, err)
		require.Equal(t, f.round.Header.Hash(), block.Hash)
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
	copied, altered, outsider := *f.Reveals[1], *f.Reveals[1], *f.Reveals[1]
	copied.Member, outsider.Member, altered.Prices = 2, 7, []chain.Price{1, 2}
	// Member 2 has sealed member 1's digest.
	f.Seal.Commits[2].Digest = f.Seal.Commits[1].Digest
	for name, encoded := range map[string][]byte{
		"copy": copied.Encode(), "other prices": altered.Encode(), "non-member": outsider.Encode(),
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
	other := f.tip.SignCommit(chaintest.NewKey(0), 1, &chain.Reveal{Prices: []chain.Price{1, 2}})
	_, _, err := second.Add(other.Encode())
	require.NoError(t, err)
	f.addEntries(t, first, 0, 1, 2, 3, 4)
	f.addEntries(t, second, 0, 1, 2, 3, 4)
	block, err := second.Build(second.Members)
	require.NoError(t, err)
	require.Equal(t, *other, block.Seal.Commits[0])

	conflictCount := 0
	first.OnConflict = func(_, _ *chain.Commit) { conflictCount++ }
	require.Nil(t, first.Resolve(NewCandidate(block.Describe(func(*Entry) bool { return false }))), "a bitmap cannot tell the commits apart")
	require.Equal(t, block.Seal, first.Resolve(NewCandidate(block.Describe(func(*Entry) bool { return true }))).Seal)
	require.Equal(t, 1, conflictCount)
	require.Equal(t, f.Seal.Commits[0], *first.Entry(0).Commit)
}
