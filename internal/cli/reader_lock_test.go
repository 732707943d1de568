package cli_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// The round becomes stale within the second for which the command waits for the lock. If the machine is so slow
// that it is stale before the read, the expected output is the same.
func TestCommandsCheckTheAgeAfterABoundedCheckpointWrite(t *testing.T) {
	t.Parallel()
	for _, commandLine := range []string{"price BTC-USD", "price BTC-USD --last-priced", "rate USD-BTC", "average BTC-USD --window 1s"} {
		t.Run(commandLine, func(t *testing.T) {
			t.Parallel()
			const roundCount, maxAge, remainingTime = 3, 17 * time.Second, 900 * time.Millisecond
			network := apitest.NewNetwork(4, 1, time.Now().Add(remainingTime-maxAge-roundCount*time.Second))
			network.AddRounds(roundCount)
			path := filepath.Join(t.TempDir(), "checkpoint.json")
			terms := []client.Term{{FirstRound: 1, CommitteeHash: network.Genesis.Committee.Hash()}}
			checkpoint := client.Checkpoint{FormatVersion: 1, Header: network.Rounds[2].Header, Terms: terms}
			require.NoError(t, jsonfile.Write(path, checkpoint, 0o600))
			lock := flock.New(path + ".lock")
			require.NoError(t, lock.Lock())
			defer lock.Close()

			f, start := &readerFixture{t, network.StartNode(t, apitest.NodeOptions{}), network.WriteGenesis(t), network}, time.Now()
			f.requireOutput(commandLine+" --checkpoint "+path, client.ErrStale, "STALE")
			require.Less(t, time.Since(start), 10*time.Second, "the command has waited for the timeout of the lock")
		})
	}
}

func TestCommandCompletesASlowCheckpointWriteAfterItsOutput(t *testing.T) {
	f, path := newReaderFixture(t, time.Now()), filepath.Join(t.TempDir(), "checkpoint.json")
	// The write opens this file first, and blocks until the pipe has a writer.
	require.NoError(t, syscall.Mkfifo(path+".lock", 0o600))
	err := f.runWithOutput(t.Context(), "price BTC-USD --checkpoint "+path, func(data []byte) (int, error) {
		assert.NoFileExists(t, path)
		time.AfterFunc(100*time.Millisecond, func() { assert.NoError(t, os.WriteFile(path+".lock", nil, 0o600)) })
		return len(data), nil
	})
	require.NoError(t, err)
	require.FileExists(t, path)
}
