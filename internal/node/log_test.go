package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home/restore"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

func (f *fixture) overrideLostVotes(urls ...string) error {
	return restore.OverrideLostVotes(f.t.Context(), f.home, 0, urls, slog.New(slog.DiscardHandler))
}

func TestBackupOfAnOverrideIsRefused(t *testing.T) {
	f, backupDirectory := newFixture(t), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, f.overrideLostVotes())
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(f.home.DataDirectory)))
	require.NoError(t, os.RemoveAll(f.home.DataDirectory))
	require.NoError(t, os.Rename(backupDirectory, f.home.DataDirectory))
	f.start()
	require.False(t, f.machine.config.IsVoteLossOverridden)
	require.Contains(t, f.machine.config.OverrideRefusal, "copied")
}

func TestOverrideOfAnotherRoundIsRefused(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.overrideLostVotes())
	rounds, err := store.Open(f.home.DataDirectory, store.Options{Genesis: f.home.Genesis, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	round, _ := f.builder.Extend(chaintest.Options{})
	require.NoError(t, rounds.Append(round))
	require.NoError(t, rounds.Close())
	f.start()
	require.False(t, f.machine.config.IsVoteLossOverridden)
	require.Contains(t, f.machine.config.OverrideRefusal, "round 1")
}

func TestOverrideIsRefusedUnlessEveryURLAnswersWithoutALaterRound(t *testing.T) {
	other := newFixture(t)
	other.start()
	f, url := newMemberFixture(t, other.builder, 2), "http://"+other.home.Config.API.Listen
	require.NoError(t, f.overrideLostVotes(url))

	other.publishRounds(1)
	require.ErrorContains(t, f.overrideLostVotes(url), "its newest round is 1")
	other.shutDown()
	require.ErrorContains(t, f.overrideLostVotes(url), "the override is refused")
	isOverridden, _, err := restore.ConsumeOverride(f.home, f.home.Genesis.Header(), nil)
	require.NoError(t, err)
	require.False(t, isOverridden, "a refusal withdraws the earlier override")
}

func TestOverrideBeforeTheCheckpointIsRefused(t *testing.T) {
	f, logger := newFixture(t), slog.New(slog.DiscardHandler)
	f.start()
	f.publishRounds(1)
	f.shutDown()
	require.NoError(t, restore.OverrideLostVotes(t.Context(), f.home, 1, nil, logger))

	later, _ := f.builder.Extend(chaintest.Options{})
	terms := []client.Term{{FirstRound: 1, CommitteeHash: f.home.Genesis.Committee.Hash()}}
	f.home.CheckpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
	trusted := client.Checkpoint{FormatVersion: 1, Header: later.Header, Terms: terms}
	require.NoError(t, jsonfile.Write(f.home.CheckpointFile, trusted, 0o600))
	f.start()
	require.False(t, f.machine.config.IsVoteLossOverridden)
	require.Contains(t, f.machine.config.OverrideRefusal, "the checkpoint has round 2")
	require.Equal(t, later.Header.Height, f.machine.config.CheckpointHeight)
	f.shutDown()
	require.ErrorContains(t, restore.OverrideLostVotes(t.Context(), f.home, 1, nil, logger), "the checkpoint has round 2")
}

func TestCopiedLogIsReportedUntilTheReplicaHasRecovered(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.Rename(f.home.DataDirectory, f.home.DataDirectory+".old"))
	require.NoError(t, os.CopyFS(f.home.DataDirectory, os.DirFS(f.home.DataDirectory+".old")))
	for startIndex, isCopied := range []bool{true, true, false} {
		f.start()
		require.Equal(t, isCopied, f.machine.config.IsLogCopied)
		f.machine.update(func() { f.machine.status.IsRecovered = startIndex > 0 })
		f.publishRounds(1)
		f.shutDown()
	}
}

func TestCopiedLogIsAPossibleBackupUntilTheMoveIsDeclared(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	f.shutDown()
	// The delay exceeds the resolution of ctime.
	time.Sleep(50 * time.Millisecond)
	require.NoError(t, os.Rename(f.home.DataDirectory, f.home.DataDirectory+".old"))
	require.NoError(t, os.CopyFS(f.home.DataDirectory, os.DirFS(f.home.DataDirectory+".old")))
	for _, isPossibleBackup := range []bool{true, false} {
		f.start()
		require.True(t, f.machine.config.IsLogCopied)
		require.Equal(t, isPossibleBackup, f.machine.config.IsLogPossibleBackup)
		f.shutDown()
		declaration := fmt.Appendln(nil, time.Now().Unix())
		require.NoError(t, os.WriteFile(filepath.Join(f.home.DataDirectory, "wal", "moved"), declaration, 0o600))
	}
}

func TestUnreadableLogIsReplacedOnlyWhenTheMemberSigns(t *testing.T) {
	f := newFixture(t)
	log, _, err := wal.Open(f.home.DataDirectory)
	require.NoError(t, err)
	defer log.Close()
	readRecords := func() [][]byte {
		reopened, recovery, err := wal.Open(f.home.DataDirectory)
		require.NoError(t, err)
		require.NoError(t, reopened.Close())
		return recovery.Records
	}
	oldRecords := [][]byte{[]byte("vote")}
	require.NoError(t, log.Reset(oldRecords))
	d := &driver{log: log, metrics: newMetrics(prometheus.NewRegistry(), f.home.Genesis, nil, nodeKey)}
	d.isLogUnreadable = true

	start := &wire.Record{Height: 5, Body: &wire.Record_Start{Start: &wire.LogStart{LostBelowHeight: 5}}}
	require.NoError(t, d.writeLog([]*wire.Record{start}, true))
	require.Equal(t, oldRecords, readRecords())
	vote := &wire.Record{Height: 5, Body: &wire.Record_Vote{Vote: &wire.Vote{}}}
	require.NoError(t, d.writeLog([]*wire.Record{vote}, false))
	require.Equal(t, [][]byte{mustMarshal(t, start), mustMarshal(t, vote)}, readRecords())
}

func TestKnownValidatorExitsAfterAnOutageOfOver14Days(t *testing.T) {
	f := newFixture(t)
	var clockOffset atomic.Int64
	f.now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	f.start()
	f.publishRounds(1)

	clockOffset.Store(int64(client.DefaultMaxCheckpointAge + time.Hour))
	round, _ := f.builder.Extend(chaintest.Options{Round: f.home.Genesis.RoundAt(f.now().UnixMilli())})
	f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: round}}, Messages: newEnvelopes(0)})
	var violation error
	select {
	case violation = <-f.exited:
		require.ErrorIs(t, violation, client.ErrCheckpointExpired)
	case <-f.peer.received:
	case <-time.After(testTimeout):
		t.Fatal("the node has neither stored the round nor exited")
	}
	knownbug.ExpectFailure(t, "KP9", violation)
}

// The node starts twice without its data volume, and then with it.
func TestStartWithoutTheDataVolumeOutdatesItsLogOnlyBySigning(t *testing.T) {
	start := &wire.Record{Height: 1, Body: &wire.Record_Start{Start: &wire.LogStart{}}}
	vote := &wire.Record{Height: 1, Body: &wire.Record_Vote{Vote: &wire.Vote{}}}
	commit := &wire.Record{Height: 1, Body: &wire.Record_OwnCommit{OwnCommit: &wire.OwnCommit{}}}
	for _, record := range []*wire.Record{start, vote, commit} {
		f := newFixture(t)
		runSession := func(records ...*wire.Record) (isLogLost bool) {
			f.start()
			f.machine.emit(&replica.Output{Records: records, ResetLog: true, Messages: newEnvelopes(1)})
			receiveFrom(t, f.peer.received)
			f.shutDown()
			return f.machine.config.IsLogLost
		}
		require.False(t, runSession(start, vote))
		volumeDirectory := f.home.DataDirectory
		f.home.DataDirectory = t.TempDir()
		require.True(t, runSession(start))
		require.False(t, runSession(start, record))

		mountPoint := f.home.DataDirectory
		f.home.DataDirectory = volumeDirectory
		require.Equal(t, record != start, runSession(start, vote), "%v", record)
		f.home.DataDirectory = mountPoint
		require.True(t, runSession(start), "%v", record)
	}
}

func TestLegacyLogWithoutAStoredRoundIsNoPossibleBackup(t *testing.T) {
	f := newMemberFixture(t, chaintest.NewBuilder(4, 3, time.Now().Add(-time.Minute).UnixMilli()), 0)
	require.NoError(t, wal.Remove(f.home.DataDirectory))
	start := &wire.Record{Height: 1, Body: &wire.Record_Start{Start: &wire.LogStart{}}}
	require.NoError(t, wal.Create(f.home.DataDirectory, mustMarshal(t, start)))
	require.NoError(t, os.Remove(filepath.Join(f.home.DataDirectory, "wal", "identity")))
	f.start()
	require.True(t, f.machine.config.IsLogCopied)
	require.False(t, f.machine.config.IsLogPossibleBackup)
}
