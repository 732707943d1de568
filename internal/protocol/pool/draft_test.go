package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func (f fixture) newPoolWithoutParent() *Pool {
	pool := NewRevealPool(f.tip.LookAhead(1), f.Seal)
	pool.AwaitParent()
	return pool
}

func isAlwaysAttached(*Entry) bool { return true }

func TestDraftBecomesABlockOnlyOnItsParent(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := f.newPoolWithoutParent()
	f.addEntries(t, pool, 0, 1, 2, 3, 4, 5, 6)
	draft := pool.BuildAll()
	require.True(t, draft.IsDraft())
	require.True(t, pool.IsAwaitingParent())
	require.Same(t, draft, pool.GetBlockOrDraft(draft.Hash))
	require.Same(t, draft, pool.BuildAll())
	require.Nil(t, pool.Complete(draft))

	pool.SetParent(f.tip)
	block := pool.Complete(draft)
	require.False(t, pool.IsAwaitingParent())
	require.False(t, block.IsDraft())
	require.Equal(t, f.round.Header.Hash(), block.Hash)
	require.Same(t, block, pool.Complete(draft))
	require.Same(t, block, pool.Complete(block))
	require.Same(t, block, pool.GetBlockOrDraft(block.Hash))
	require.Nil(t, pool.GetBlock(draft.Hash))
}

func TestDescriptionsResolveBeforeAndAfterTheParent(t *testing.T) {
	f := newFixture(chaintest.Options{})
	sender := NewRevealPool(f.tip, f.Seal)
	f.addEntries(t, sender, 0, 1, 2, 3, 4)
	block := sender.BuildAll()
	draft := sender.GetBlockOrDraft(ComputeDraftHash(block.Members))

	pool := f.newPoolWithoutParent()
	candidate := &Candidate{Description: block.Describe(isAlwaysAttached)}
	require.Nil(t, pool.Resolve(candidate))
	require.Equal(t, draft.Hash, pool.Resolve(&Candidate{Description: draft.Describe(isAlwaysAttached)}).Hash)
	pool.SetParent(f.tip)
	require.Equal(t, block.Hash, pool.Resolve(candidate).Hash)
}

func TestSealHasNoDraft(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := f.newCommitPool()
	f.addEntries(t, pool, 0, 1, 2, 3, 4)
	description := pool.BuildAll().Describe(isAlwaysAttached)
	hash := ComputeDraftHash(description.GetMembers())
	description.Hash = hash[:]
	require.Nil(t, pool.Resolve(&Candidate{Description: description}))
	require.Nil(t, pool.GetBlockOrDraft(hash))
}
