package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestSharedCheckpointFileNeverRegresses(t *testing.T) {
	t.Parallel()
	network, ctx, options := newNetwork(2), newContext(t), client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	lagging := newClient(t, network, options, startNode(t, network).URL)
	network.AddRounds(3)
	for _, oracle := range []*client.Client{newClient(t, network, options, startNode(t, network).URL), lagging} {
		_, err := oracle.GetLatestRound(ctx)
		require.NoError(t, errors.Join(err, oracle.Close()))
	}
	stored, err := client.LoadCheckpoint(options.CheckpointFile, network.Genesis, time.Hour, network.Now())
	require.NoError(t, err)
	require.Equal(t, network.Rounds[5].Header, stored.Header)
}

func TestCheckpointIsSavedBeforeItsRoundIsReturned(t *testing.T) {
	t.Parallel()
	runEach(t, latestReads, func(t *testing.T, read latestRead) {
		options, network := newOptionsWithCheckpoint(t, newNetwork(2)), newNetwork(4)
		oracle := newMemoryClient(t, network, options, newMemoryHost(network).overrideUntil(time.Now().Add(time.Second),
			newHostUpToRound(network, 3)))
		for _, expectedRound := range []uint64{3, 4} {
			snapshot, err := read(t, oracle)
			require.NoError(t, err)
			saved, err := client.LoadCheckpoint(options.CheckpointFile, network.Genesis, time.Hour, network.Now())
			require.NoError(t, err)
			require.Equal(t, []uint64{expectedRound, expectedRound}, []uint64{snapshot.Header.Round, saved.Header.Round})
			time.Sleep(time.Second)
		}
	})
}

func TestIdleClientRepeatsAFailedWriteWithinAMinute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, network := newOptionsWithCheckpoint(t, newNetwork(2)), newNetwork(4)
		options.OnCheckpointError = func(error) {}
		oracle, directory := newMemoryClient(t, network, options, newMemoryHost(network)), filepath.Dir(options.CheckpointFile)
		require.NoError(t, os.RemoveAll(directory))
		requireLatestRound(t, oracle, 4)
		require.NoError(t, os.Mkdir(directory, 0o700))
		time.Sleep(time.Minute)
		synctest.Wait()
		saved, err := client.LoadCheckpoint(options.CheckpointFile, network.Genesis, time.Hour, network.Now())
		require.NoError(t, err)
		require.EqualValues(t, 4, saved.Header.Round)
	})
}

func TestFailedPeriodicCheckpointWriteDoesNotStopReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(3)
		options := newOptionsWithCheckpoint(t, network)
		network.AddRounds(1)
		oracle := newMemoryClient(t, network, options, newMemoryHost(network))
		// Another process that shares the file is paused while it holds the lock. No handover is due.
		lock := flock.New(options.CheckpointFile + ".lock")
		require.NoError(t, lock.Lock())
		defer lock.Close()
		start := time.Now()
		for range 3 {
			_, err := oracle.GetPrice(t.Context(), "BTC-USD")
			require.NoError(t, err)
			require.Equal(t, 250*time.Millisecond, time.Since(start), "only the first read waits for the write")
		}
	})
}

func TestUnwritableCheckpointFileDoesNotStopAView(t *testing.T) {
	t.Parallel()
	network, directory := newNetwork(3), t.TempDir()
	options := client.Options{CheckpointFile: filepath.Join(directory, "checkpoint.json")}
	saveCheckpoint(t, network, options.CheckpointFile)
	network.AddRounds(1)
	oracle := newClient(t, network, options, startNode(t, network).URL)
	// Every write fails, as on a full disk. No handover is due.
	require.NoError(t, os.RemoveAll(directory))
	defer func() { require.NoError(t, os.Mkdir(directory, 0o700)) }()
	view := oracle.OpenView(t.Context())
	defer view.Close()
	_, err := view.WaitForRound(t.Context(), 0)
	require.NoError(t, err)
}

func TestFailedWriteOfAHandoverIsALocalError(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	options := newOptionsWithCheckpoint(t, network)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(1)
	failures := make(chan error, 1)
	options.OnCheckpointError = func(err error) { failures <- err }
	options.OnEndpointError = func(_ string, err error) { assert.NoError(t, err) }
	oracle := newClient(t, network, options, startNode(t, network).URL)
	directory := filepath.Dir(options.CheckpointFile)
	require.NoError(t, os.RemoveAll(directory))

	_, err := oracle.GetPrice(newContext(t), "BTC-USD")
	require.NoError(t, err)
	require.ErrorIs(t, <-failures, os.ErrNotExist)
	require.ErrorIs(t, oracle.Close(), os.ErrNotExist)

	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, oracle.Close())
	stored, err := client.LoadCheckpoint(options.CheckpointFile, network.Genesis, time.Hour, network.Now())
	require.NoError(t, err)
	require.Len(t, stored.Terms, 2)
}

func TestLockedCheckpointFileDoesNotStopAViewAtAHandover(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	options := newOptionsWithCheckpoint(t, network)
	options.OnCheckpointError = func(err error) { assert.NoError(t, err, "the view has waited for the lock's timeout") }
	node := startNode(t, network)
	view := newClient(t, network, options, node.URL).OpenView(t.Context())
	defer view.Close()
	lock := flock.New(options.CheckpointFile + ".lock")
	require.NoError(t, lock.Lock())
	defer lock.Close()

	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(1)
	node.Sync(t)
	waitForRound(t, view, network.Tip.Header.Round-1)
}

func TestReadAfterCloseStillSavesAHandover(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	options := newOptionsWithCheckpoint(t, network)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(1)
	oracle := newClient(t, network, options, startNode(t, network).URL)
	require.NoError(t, oracle.Close())

	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		stored, err := client.LoadCheckpoint(options.CheckpointFile, network.Genesis, time.Hour, network.Now())
		return err == nil && len(stored.Terms) == 2
	}, 10*time.Second, time.Millisecond)
}
