package signing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/releasedlogs"
)

var releasedGenesis = releasedlogs.NewGenesis()

// migrateDisk starts member on disk. The answers lower its fence to round 0, so that only the log can keep it from signing.
func migrateDisk(member int, disk releasedlogs.Disk, lostThrough uint64) *State {
	tip := releasedGenesis.Tip()
	stored := map[uint64]*chain.Round{0: {Header: *tip.Header}}
	for _, round := range disk.Rounds {
		tip, stored[round.Header.Height] = tip.Extend(round, tip.Committee), round
	}
	fence := restart.NewFence(getKey(member))
	fence.Observe(horizon, 0)
	fence.Start(nonce, restart.TickBound{Round: 0})
	for other := range memberCount {
		fence.ReceiveAnswer(getKey(other), &wire.FenceAnswer{Nonce: nonce, StartHorizon: lostThrough})
	}

	state := NewState(Config{
		Signer: chaintest.NewKey(member), Verifier: chain.StandardVerifier{}, Fence: fence, Records: disk.Log,
		GetRound: func(height uint64) *chain.Round { return stored[height] },
	}, tip)
	enterSealHeight(state, tip, nil, new(fixture))
	return state
}

// listDisks returns the distinct disks of member in the recording of release.
func listDisks(t *testing.T, release string, member int) (disks []releasedlogs.Disk) {
	for _, state := range releasedlogs.ReadDisks(t, release) {
		disks = append(disks, state[member])
	}
	return slices.CompactFunc(disks, func(a, b releasedlogs.Disk) bool {
		return slices.Equal(a.Log, b.Log) && len(a.Rounds) == len(b.Rounds)
	})
}

func TestMigrationClosesTheInstanceOfAVoteAndKeepsItsBallot(t *testing.T) {
	for _, release := range releasedlogs.Releases {
		for member := range memberCount {
			for index, disk := range listDisks(t, release, member) {
				state := migrateDisk(member, disk, horizon)
				open := releasedlogs.Disk{Log: slices.DeleteFunc(slices.Clone(disk.Log), func(record *wire.Record) bool {
					return record.GetHeight() < state.tip.SealHeight()
				})}
				hasVoted := slices.ContainsFunc(open.Log, func(record *wire.Record) bool { return record.GetVote() != nil })
				require.Equal(t, hasVoted, state.GetRefusal() == RefusalFence, "%s, member %d, write %d", release, member, index)
				require.False(t, state.NeedsDataLossAcceptance(), "%s, member %d, write %d", release, member, index)

				expected := state.tip.Header.Hash()
				if votes := open.ListDecisiveVotes(); len(votes) > 0 {
					expected = votes[len(votes)-1].BlockHash
				}
				entry := restart.FindHighest(state.ListBallots())
				require.Equal(t, expected, entry.Base.Header.Hash(), "%s, member %d, write %d", release, member, index)
			}
		}
	}
}

// findDiskWithFinalize returns the last disk of member 0 before it stored round 2. It has finalize votes of two views.
func findDiskWithFinalize(t *testing.T) releasedlogs.Disk {
	disks := listDisks(t, "9cdf2d5", 0)
	disk := disks[slices.IndexFunc(disks, func(disk releasedlogs.Disk) bool { return len(disk.Rounds) == 2 })-1]
	require.Len(t, disk.ListDecisiveVotes(), 2)
	return disk
}

func TestMigratedBallotHasTheViewOfTheLastFinalize(t *testing.T) {
	entry := restart.FindHighest(migrateDisk(0, findDiskWithFinalize(t), horizon).ListBallots())
	require.Equal(t, restart.Rank{Height: 4, Level: 2}, entry.Rank)
}

func TestLogThatCannotProveItsVotesIsMigratedAsLost(t *testing.T) {
	for name, isDropped := range map[string]func(*wire.Record) bool{
		"the seal":         func(r *wire.Record) bool { return r.GetHeight() == 3 && r.GetFrozen() != nil },
		"its finalization": func(r *wire.Record) bool { return r.GetHeight() == 3 && r.GetCertificate() != nil },
		"the reveals":      func(r *wire.Record) bool { return r.GetHeight() == 4 && r.GetFrozen() != nil },
		"a notarization":   func(r *wire.Record) bool { return r.GetHeight() == 4 && r.GetCertificate().GetView() == 1 },
	} {
		disk := findDiskWithFinalize(t)
		disk.Log = slices.DeleteFunc(slices.Clone(disk.Log), isDropped)
		require.True(t, migrateDisk(0, disk, horizon).NeedsDataLossAcceptance(), "without %s", name)
	}
}

func TestLogWithLostVotesOrBeyondTheStoredRoundsIsMigratedAsLost(t *testing.T) {
	disk := findDiskWithFinalize(t)
	start := proto.CloneOf(findStart(disk.Log))
	start.GetStart().LostBelowHeight = 5
	for name, damaged := range map[string]releasedlogs.Disk{
		"lost votes":  {Rounds: disk.Rounds, Log: []*wire.Record{start}},
		"lost rounds": {Log: disk.Log},
	} {
		require.True(t, migrateDisk(0, damaged, horizon).NeedsDataLossAcceptance(), name)
		require.Equal(t, RefusalFence, migrateDisk(0, damaged, 0).GetRefusal(), name)
	}
}

func TestVoteForACompleteBlockThatCannotBeRebuiltIsALoss(t *testing.T) {
	disks := listDisks(t, "9cdf2d5", 0)
	disk := disks[slices.IndexFunc(disks, func(disk releasedlogs.Disk) bool { return len(disk.ListDecisiveVotes()) > 0 })]
	disk.Log = slices.Clone(disk.Log)
	index := slices.IndexFunc(disk.Log, func(record *wire.Record) bool { return record.GetHeight() == 2 && record.GetFrozen() != nil })
	disk.Log[index] = proto.CloneOf(disk.Log[index])
	disk.Log[index].GetFrozen().Entries[0] = []byte{1}
	require.True(t, migrateDisk(0, disk, horizon).NeedsDataLossAcceptance())
}

func TestRecordsWithoutABallotDoNotChangeTheMigration(t *testing.T) {
	disk := findDiskWithFinalize(t)
	nullification := wire.NewCertificate(&chain.Certificate{Kind: chain.Nullify, View: 1}, chain.Hash{})
	disk.Log = slices.Insert(slices.Clone(disk.Log), 1,
		&wire.Record{Height: 3, Body: &wire.Record_Frozen{Frozen: &wire.Block{}}},
		&wire.Record{Height: 4, Body: &wire.Record_Certificate{Certificate: nullification}},
		&wire.Record{Height: 4, Body: &wire.Record_Vote{Vote: wire.NewVote(chain.Vote{Kind: chain.Nullify, View: 2}, chain.Share{})}})
	disk.Log = append(disk.Log, &wire.Record{Height: 3, Body: &wire.Record_Frozen{Frozen: &wire.Block{}}})
	require.Equal(t, restart.Rank{Height: 4, Level: 2}, restart.FindHighest(migrateDisk(0, disk, horizon).ListBallots()).Rank)
}
