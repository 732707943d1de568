package node

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

func TestUnreadableLogIsReplacedOnlyWhenTheMemberSigns(t *testing.T) {
	newStart := func(start *wire.LogStart) *wire.Record {
		return &wire.Record{Height: 5, Body: &wire.Record_Start{Start: start}}
	}
	for name, binding := range map[string]*wire.Record{
		"vote":               {Height: 5, Body: &wire.Record_Vote{Vote: &wire.Vote{}}},
		"entry of a restart": newStart(&wire.LogStart{Stamp: 3, LostThrough: 4, EnteredRestart: 5}),
	} {
		t.Run(name, func(t *testing.T) {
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

			start := newStart(&wire.LogStart{Stamp: 3, LostThrough: 4})
			require.NoError(t, d.writeLog([]*wire.Record{start}, true, false))
			require.Equal(t, oldRecords, readRecords())
			require.NoError(t, d.writeLog([]*wire.Record{binding}, false, false))
			require.Equal(t, [][]byte{mustMarshal(t, start), mustMarshal(t, binding)}, readRecords())
		})
	}
}

func TestKnownValidatorExitsAfterAnOutageOfOver14Days(t *testing.T) {
	f := newFixture(t)
	var clockOffset atomic.Int64
	f.now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	f.start()
	f.publishRounds(1)

	publishAfterOutage := func(duration time.Duration) (exitErr error) {
		clockOffset.Add(int64(duration))
		round, _ := f.builder.Extend(chaintest.Options{Round: f.home.Genesis.RoundAt(f.now().UnixMilli())})
		f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: round}}, Messages: newEnvelopes(0)})
		select {
		case exitErr = <-f.exited:
			require.ErrorIs(t, exitErr, trust.ErrCheckpointExpired)
		case <-f.peer.received:
			f.waitForResponse(f.home.Config.API.Listen, fmt.Sprint("/v1/rounds/", round.Header.Round), http.StatusOK, "")
		case <-time.After(testTimeout):
			t.Fatal("the node has neither stored the round nor exited")
		}
		return exitErr
	}
	require.NoError(t, publishAfterOutage(client.DefaultMaxCheckpointAge-time.Hour), "a shorter outage must need no checkpoint")
	knownbug.ExpectFailure(t, "KP9", publishAfterOutage(client.DefaultMaxCheckpointAge+time.Hour))
}

// blockedLog is a voteLog whose appends return when isReleased is closed.
type blockedLog struct {
	discardedLog
	isReleased chan struct{}
}

func (l blockedLog) Append([][]byte) error {
	<-l.isReleased
	return nil
}

func TestStatusReportsAStalledWriteOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := blockedLog{isReleased: make(chan struct{})}
		d := &driver{status: new(statusTracker), log: log, metrics: &metrics{logSyncs: prometheus.NewHistogram(prometheus.HistogramOpts{})}}
		written := make(chan error, 1)
		go func() { written <- d.writeLog([]*wire.Record{{Height: 1}}, false, false) }()
		time.Sleep(stalledWriteDuration - time.Millisecond)
		assert.Empty(t, d.getAPIStatus().WaitReason)
		time.Sleep(time.Millisecond)
		assert.Contains(t, d.getAPIStatus().WaitReason, "write-ahead log has not returned")
		close(log.isReleased)
		require.NoError(t, <-written)
		require.Empty(t, d.getAPIStatus().WaitReason)
	})
}
