package pool

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

type signatureCounter struct {
	chain.StandardVerifier
	checkCount int
}

func (c *signatureCounter) Verify(key chain.MemberKey, message []byte, signature chain.Signature) bool {
	c.checkCount++
	return c.StandardVerifier.Verify(key, message, signature)
}

func TestRepeatedEntriesAndDescriptionsCauseNoSignatureCheck(t *testing.T) {
	f, counter := newFixture(chaintest.Options{}), new(signatureCounter)
	pool := NewCommitPool(f.tip, counter, func(_, _ *chain.Commit) {})
	second := f.tip.SignCommit(chaintest.NewKey(0), 2, f.Reveals[0]).Encode()
	f.addEntries(t, pool, 0, 0)
	require.NoError(t, pool.AddMissing([][]byte{second}))
	require.Equal(t, 1, counter.checkCount)
	candidate := &Candidate{
		Description: &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: newBitmap(0, 1), Entries: [][]byte{second}},
	}
	require.Nil(t, pool.Resolve(candidate))
	require.Nil(t, pool.Resolve(candidate))
	require.Equal(t, 1, counter.checkCount, "the description does not give its hash")
}

func TestDescriptionIsNotReadPastAnInvalidEntry(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := f.newCommitPool()
	description := &wire.Block{
		Hash:    make([]byte, len(chain.Hash{})),
		Members: newBitmap(0),
		Entries: [][]byte{{}, f.Seal.Commits[0].Encode()},
	}
	require.Nil(t, pool.Resolve(&Candidate{Description: description}))
	require.Zero(t, pool.Members.Count())
}

func TestSealWithAForgedCommitIsVerifiedOnceAndRefused(t *testing.T) {
	f, counter := newFixture(chaintest.Options{}), new(signatureCounter)
	pool := NewCommitPool(f.tip, counter, nil)
	f.Seal.Commits[6].Signature[0]++
	hash := f.Seal.Hash()
	description := &wire.Block{Hash: hash[:], Members: pool.Possible}
	for index := range f.Seal.Commits {
		description.Entries = append(description.Entries, f.Seal.Commits[index].Encode())
	}
	for range 3 {
		require.Nil(t, pool.Resolve(&Candidate{Description: description}))
	}
	require.Equal(t, 7, counter.checkCount)
}

func TestOnlyTheSecondCommitOfAnEquivocatorIsVerified(t *testing.T) {
	f, counter := newFixture(chaintest.Options{}), new(signatureCounter)
	pool := NewCommitPool(f.tip, counter, func(_, _ *chain.Commit) {})
	for round := range uint64(5) {
		_, isFirst, err := pool.Add(f.tip.SignCommit(chaintest.NewKey(0), round+1, f.Reveals[0]).Encode())
		require.NoError(t, err)
		require.Equal(t, round == 0, isFirst)
		require.Equal(t, round > 0, pool.HasEquivocator())
	}
	require.Equal(t, 2, counter.checkCount)
}

func TestPendingDescriptionIsDecodedOnce(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := f.newCommitPool()
	candidate := &Candidate{
		Description: &wire.Block{
			Hash:    make([]byte, len(chain.Hash{})),
			Members: newBitmap(0, 1),
			Entries: [][]byte{f.Seal.Commits[0].Encode()},
		},
	}
	require.Nil(t, pool.Resolve(candidate))
	require.Nil(t, pool.Resolve(candidate))
	require.Len(t, candidate.commits, 1)
}

func TestInvalidRevealIsNeitherAddedNorBuiltInto(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := NewRevealPool(f.tip, f.Seal)
	f.Reveals[0].Prices = nil
	_, isFirst, err := pool.Add(f.Reveals[0].Encode())
	require.Error(t, err)
	require.False(t, isFirst)
	f.addEntries(t, pool, 1, 2, 3, 4, 5, 6)
	require.Nil(
		t,
		pool.Resolve(
			&Candidate{
				Description: &wire.Block{
					Hash:    make([]byte, len(chain.Hash{})),
					Members: pool.Possible,
					Entries: [][]byte{f.Reveals[0].Encode()},
				},
			},
		),
	)
}

func TestCommitThatDiffersOnlyInItsSignatureIsNotVerified(t *testing.T) {
	f, counter := newFixture(chaintest.Options{}), new(signatureCounter)
	pool := NewCommitPool(f.tip, counter, nil)
	for range 3 {
		f.addEntries(t, pool, 0)
		f.Seal.Commits[0].Signature[0]++
	}
	require.Equal(t, 1, counter.checkCount)
}

// Each sender's description is a new Candidate. Its allocations show whether the price block is built for it.
func TestKnownRepeatedFalseDescriptionIsBuiltAgain(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := NewRevealPool(f.tip, f.Seal)
	f.addEntries(t, pool, 0, 1, 2, 3, 4, 5, 6)
	description := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: pool.Possible}
	require.Nil(t, pool.Resolve(&Candidate{Description: description}))
	buildAllocations := testing.AllocsPerRun(100, func() { pool.build(pool.Possible, nil) })
	resolveAllocations := testing.AllocsPerRun(100, func() { pool.Resolve(&Candidate{Description: description}) })
	var violation error
	if resolveAllocations > buildAllocations/2 {
		violation = fmt.Errorf("a repeated description takes %v allocations, and a build %v", resolveAllocations, buildAllocations)
	}
	knownbug.ExpectAtMost(t, "KP21", "the number of builds per description", resolveAllocations/buildAllocations, 1.5)
	knownbug.ExpectFailure(t, "KP21", violation)
}
