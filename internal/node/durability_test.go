package node

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRoundIsNotStoredBeforeItsTranscript(t *testing.T) {
	f := newFixture(t)
	f.start()
	// A directory at the transcript's path fails the rename.
	require.NoError(t, os.MkdirAll(filepath.Join(f.home.DataDirectory, "transcripts", "0", "1"), 0o700))
	round, transcript := f.builder.Extend(chaintest.Options{})
	f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: round, Transcript: transcript}}})

	require.ErrorContains(t, receiveFrom(t, f.exited), "store the transcript of round 1")
	stored, err := store.ReadLatestHeader(f.home.DataDirectory)
	require.NoError(t, err)
	require.Nil(t, stored)
}

func TestRoundIsNotStoredBeforeTheVoteThatDecidedIt(t *testing.T) {
	f := newFixture(t)
	// A lost log refuses appends.
	require.NoError(t, os.RemoveAll(f.home.DataDirectory))
	f.start()
	round, _ := f.builder.Extend(chaintest.Options{})
	f.machine.emit(&replica.Output{PrecedingRecords: []*wire.Record{{Height: 2}}, Rounds: []replica.Published{{Round: round}}})

	require.ErrorIs(t, receiveFrom(t, f.exited), wal.ErrLost)
	stored, err := store.ReadLatestHeader(f.home.DataDirectory)
	require.NoError(t, err)
	require.Nil(t, stored)
}

func TestStatusReportsARoundThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var isArmed atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	// The driver reads the clock between the machine's output and the round's write.
	f.now = func() time.Time {
		if isArmed.Load() && f.machine.check(func() bool { return len(f.machine.outputs) == 0 })() && isArmed.Swap(false) {
			close(stalled)
			<-resume
		}
		return time.Now()
	}
	f.start()
	resumeOnce := sync.OnceFunc(func() { close(resume) })
	defer resumeOnce()
	round, _ := f.builder.Extend(chaintest.Options{})
	output := &replica.Output{Rounds: []replica.Published{{Round: round}}, Messages: newEnvelopes(1)}
	f.machine.update(func() {
		f.machine.outputs = append(f.machine.outputs, output)
		isArmed.Store(true)
	})
	receiveFrom(t, stalled)
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, `"unwritten_round":1`)

	resumeOnce()
	receiveFrom(t, f.peer.received)
	_, status := f.get(f.home.Config.API.Listen, "/v1/status")
	require.NotContains(t, status, "unwritten_round")
}
