package signing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newVotedFixture has frozen the commits of members 1 to 3, and cast notarize for them.
func newVotedFixture() *fixture {
	f := newFixture()
	f.addCommits(1, 2, 3)
	f.Freeze(f.Pool.Members)
	f.Agreement.Notarize(f.Agreement.Frozen().Hash)
	return f
}

func (f *fixture) countBlockRecords() int {
	f.syncLog()
	return len(slices.DeleteFunc(slices.Clone(f.disk), func(record *wire.Record) bool { return record.GetBlock() == nil }))
}

func TestVoteIsLoggedWithItsBlockAndCertificateBeforeItIsSent(t *testing.T) {
	f := newVotedFixture()
	require.Zero(t, f.countBlockRecords(), "the frozen record holds the block")
	f.commitReport(1)
	largerHash := f.Pool.BuildAll().Hash
	f.certify(chain.Notarize, largerHash)
	require.Len(t, f.sentVotes, 2)
	require.Zero(t, f.unsyncedVoteCount)

	restarted := f.restart()
	require.True(t, restarted.Agreement.HasVoted(0, chain.Finalize))
	require.Equal(t, largerHash, restarted.Agreement.Notarization().BlockHash)
	require.True(t, restarted.Agreement.CanNotarize(largerHash))

	require.True(t, f.Agreement.Notarize(largerHash))
	require.Equal(t, 1, f.countBlockRecords(), "a block is logged once")
}

func TestUnrestorableFrozenSetIsALossOfVotes(t *testing.T) {
	for name, damage := range map[string]func(*wire.Block){
		"missing entry": func(frozen *wire.Block) { frozen.Entries = frozen.Entries[1:] },
		"short hash":    func(frozen *wire.Block) { frozen.Hash = frozen.Hash[1:] },
	} {
		f := newVotedFixture()
		damage(f.disk[slices.IndexFunc(f.disk, func(record *wire.Record) bool { return record.GetFrozen() != nil })].GetFrozen())
		restarted := f.restart()
		restarted.addCommits(0, 1, 2, 3)
		require.True(t, restarted.state.NeedsDataLossAcceptance(), name)
		require.False(t, restarted.Freeze(restarted.Pool.Members), name)
	}
}

func TestFrozenSetIsRestoredFromAnyIndexOfTheLog(t *testing.T) {
	f := newVotedFixture()
	require.NotNil(t, f.disk[1].GetFrozen(), "it is the first record of its height")
	require.NotNil(t, f.restart().Agreement.Frozen())
}

func TestMalformedVoteAndVoteOfAnotherKeyAreNotRestored(t *testing.T) {
	f := newVotedFixture()
	f.disk[0].GetStart().PublicKey = nil
	require.Empty(t, startNode(observerID, f.disk, false).Agreement.DescribeState())

	f.disk[len(f.disk)-1].GetVote().Share = nil
	require.Empty(t, f.restart().Agreement.DescribeState())
}

// No peer may hold the seal after a restart of all members.
func TestDecidedSealIsLoggedWithTheFirstRecordOfThePriceHeight(t *testing.T) {
	f := newFixture()
	f.decideSeal()
	f.enterPriceHeight()
	require.True(t, f.Freeze(f.Pool.Members))

	restarted := f.restart()
	require.NotNil(t, restarted.GetDecidedBlock())
	restarted.enterPriceHeight()
	require.Equal(t, f.Agreement.Frozen().Hash, restarted.Agreement.Frozen().Hash)
}

func TestCommitOfAnotherKeyIsNoOwnEntry(t *testing.T) {
	f := newFixture()
	f.commitReport(1)
	f.syncLog()
	f.disk[0].GetStart().PublicKey = nil
	require.Nil(t, startNode(1, f.disk, false).GetOwnEntry())
}

func TestBlockRecordHasOnlyTheEntriesThatTheFrozenSetLacks(t *testing.T) {
	f := newVotedFixture()
	f.commitReport(1)
	second := f.tip.SignCommit(chaintest.NewKey(1), 1, &chain.Reveal{Member: 1, Report: chain.NewReport(1)})
	own, _ := chain.DecodeCommit(f.GetOwnEntry())
	seal, err := f.tip.BuildSeal(append([]chain.Commit{*own, *second}, f.others.Seal.Commits[2:]...))
	require.NoError(t, err)
	hash, entries := seal.Hash(), [][]byte{own.Encode(), second.Encode()}
	require.NotNil(t, f.Pool.ResolveLogged(&wire.Block{Hash: hash[:], Members: chain.Bitmap{0b1111}, Entries: entries}))

	f.certify(chain.Notarize, hash)
	index := slices.IndexFunc(f.disk, func(record *wire.Record) bool { return record.GetBlock() != nil })
	require.Equal(t, entries, f.disk[index].GetBlock().GetEntries())
}

func TestHeightSignsNothingAfterTheNextHasStarted(t *testing.T) {
	f := newFixture()
	previous := f.Height
	f.storeRound(f.round)
	require.False(t, previous.Agreement.Nullify())
}
