package node

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestOverrideIsRefusedWhileAURLCannotReadItsNewestRounds(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(2)
	f.shutDown()
	paths, err := filepath.Glob(filepath.Join(f.home.DataDirectory, "rounds", "*.rounds"))
	require.NoError(t, err)
	// A read of this process's unmapped low addresses returns EIO. The empty file for round 3 marks the end of the rounds.
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.Symlink("/proc/self/mem", paths[0]))
	directory, name := filepath.Split(paths[0])
	require.NoError(t, os.WriteFile(directory+strings.Replace(name, "1-", "3-", 1), nil, 0o600))

	f.start()
	err = newMemberFixture(t, f.builder, 2).overrideLostVotes("http://" + f.home.Config.API.Listen)
	require.ErrorContains(t, err, "it could not read its rounds after round 0")
}

// The reset of the log blocks while it opens the next generation's marker, which is a FIFO without a reader.
func TestOverrideIsRefusedWhileAURLHangsInAWriteOfItsLog(t *testing.T) {
	f := newFixture(t)
	f.start()
	markers, err := filepath.Glob(filepath.Join(f.home.DataDirectory, "wal", "generation-*0"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(markers[0]))
	fifoPath := strings.TrimSuffix(markers[0], "0") + "1"
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	start := &wire.Record{Height: 1, Body: &wire.Record_Start{Start: &wire.LogStart{}}}
	f.machine.emit(&replica.Output{Records: []*wire.Record{start}, ResetLog: true, Messages: newEnvelopes(1)})
	other, url := newMemberFixture(t, f.builder, 2), "http://"+f.home.Config.API.Listen
	defer func() {
		reader, err := os.OpenFile(fifoPath, os.O_RDWR, 0)
		require.NoError(t, err)
		defer reader.Close()
		receiveFrom(t, f.peer.received)
		require.NoError(t, other.overrideLostVotes(url))
	}()

	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, "write-ahead log")
	require.ErrorContains(t, other.overrideLostVotes(url), "repair its disk")
}

// The confirmation blocks while it opens the log's state file, which is a FIFO without a reader.
func TestOverrideIsRefusedWhileAURLHangsInTheConfirmationOfItsLog(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.Rename(f.home.DataDirectory, f.home.DataDirectory+".old"))
	require.NoError(t, os.CopyFS(f.home.DataDirectory, os.DirFS(f.home.DataDirectory+".old")))
	f.start()
	fifoPath := filepath.Join(f.home.DataDirectory, "wal", "state")
	require.NoError(t, os.RemoveAll(fifoPath))
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	f.machine.update(func() { f.machine.status.IsRecovered = true })
	other, url := newMemberFixture(t, f.builder, 2), "http://"+f.home.Config.API.Listen
	defer func() {
		reader, err := os.OpenFile(fifoPath, os.O_RDWR, 0)
		require.NoError(t, err)
		defer reader.Close()
		f.machine.emit(&replica.Output{Messages: newEnvelopes(1)})
		receiveFrom(t, f.peer.received)
		require.NoError(t, os.Remove(fifoPath))
		require.NoError(t, other.overrideLostVotes(url))
	}()

	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, "write-ahead log")
	require.ErrorContains(t, other.overrideLostVotes(url), "repair its disk")
}
