package stream

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// deadlineRecorder is a socket without data, which records when its reader wakes.
type deadlineRecorder struct {
	net.Conn
	readTimes chan time.Time
}

func (r *deadlineRecorder) Read(buffer []byte) (int, error) {
	r.readTimes <- time.Now()
	return r.Conn.Read(buffer)
}

// takeReadCount returns the number of reads since the last call, and the time of the last one.
func (r *deadlineRecorder) takeReadCount() (count int, lastReadAt time.Time) {
	synctest.Wait()
	for ; len(r.readTimes) > 0; count++ {
		lastReadAt = <-r.readTimes
	}
	return count, lastReadAt
}

func TestPingPrecedesEachAnnouncedSample(t *testing.T) {
	for _, period := range []time.Duration{100, 250, 500, 1000, 1500, 2300, 30_000} {
		synctest.Test(t, func(t *testing.T) {
			pings, pingTimes := &pacer{}, make(chan time.Time, 1000)
			go func() {
				for sentAt := time.Now(); pings.waitForNextPing(t.Context(), sentAt); pingTimes <- sentAt {
					sentAt = time.Now()
				}
			}()
			lastPingAt := time.Now()
			for range 10 {
				pings.setSampleTime(time.Now().Add(period * time.Millisecond))
				time.Sleep(period * time.Millisecond)
				for synctest.Wait(); len(pingTimes) > 0; {
					sentAt := <-pingTimes
					require.WithinRange(t, sentAt, lastPingAt.Add(minPingInterval), lastPingAt.Add(pingInterval))
					lastPingAt = sentAt
				}
				require.LessOrEqual(t, time.Since(lastPingAt), pingLead+pingTolerance, "period of %d ms", period)
			}
		})
	}
}

// Each ping is answered after roundTrip. Package feed counts a stream without recent changes as late beyond maxHeartbeatAge.
func TestKnownHeartbeatOfADistantStreamIsLateAtAShortPeriod(t *testing.T) {
	const roundTrip, maxHeartbeatAge, sampleCount = 520 * time.Millisecond, 800 * time.Millisecond, 20
	for _, period := range []time.Duration{time.Second, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			pings, answeredPings := &pacer{}, make(chan time.Time, 1000)
			go func() {
				for sentAt := time.Now(); ctxtime.Sleep(t.Context(), roundTrip); sentAt = time.Now() {
					answeredPings <- sentAt
					pings.waitForNextPing(t.Context(), sentAt)
				}
			}()
			heartbeatAt, lateCount := time.Now(), 0
			for index := -2; index < sampleCount; index++ {
				pings.setSampleTime(time.Now().Add(period))
				time.Sleep(period)
				for synctest.Wait(); len(answeredPings) > 0; {
					heartbeatAt = <-answeredPings
				}
				if index >= 0 && time.Since(heartbeatAt) > maxHeartbeatAge {
					lateCount++
				}
			}
			if period == time.Second {
				require.Zero(t, lateCount)
				return
			}
			var violation error
			if lateCount > 0 {
				violation = fmt.Errorf("the heartbeat is over %s old in %d of %d samples", maxHeartbeatAge, lateCount, sampleCount)
			}
			knownbug.ExpectFailure(t, "SO1162", violation)
			knownbug.ExpectAtMost(t, "SO1162", "the number of late samples", lateCount, 15)
		})
	}
}

func TestReadsAreBatchedExceptBeforeASample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer remote.Close()
		socket := &deadlineRecorder{local, make(chan time.Time, 1000)}
		reads := &pacer{waiting: map[*pacedConn]bool{}}
		reads.setSampleTime(time.Now().Add(time.Minute))
		go func() { _, _ = (&pacedConn{Conn: socket, pacer: reads}).Read(make([]byte, 1)) }()

		time.Sleep(time.Second)
		count, _ := socket.takeReadCount()
		assert.InDelta(t, int(catchUpTime/promptReadInterval), count, 5)

		time.Sleep(10 * time.Second)
		count, _ = socket.takeReadCount()
		assert.Equal(t, int(10*time.Second/idleReadInterval), count)

		// The notice is shorter than the reader's current wait.
		for _, notice := range []time.Duration{5 * time.Millisecond, 51 * time.Millisecond, time.Second} {
			reads.setSampleTime(time.Now().Add(notice))
			time.Sleep(notice)
			_, lastReadAt := socket.takeReadCount()
			assert.WithinDuration(t, time.Now(), lastReadAt, promptReadInterval)

			reads.setSampleTime(time.Now().Add(time.Minute))
			time.Sleep(time.Second)
		}

		reads.setSampleTime(time.Now())
		time.Sleep(time.Second)
		socket.takeReadCount()
		time.Sleep(10 * time.Second)
		count, _ = socket.takeReadCount()
		assert.Equal(t, int(10*time.Second/overdueReadInterval), count)
	})
}

func TestLastBatchBeforeASampleIsShort(t *testing.T) {
	startAt := time.Unix(1000, 0)
	for notice := 100 * time.Millisecond; notice <= time.Second; notice += 7 * time.Millisecond {
		sampleAt, readAt, previousReadAt := startAt.Add(notice), startAt, startAt
		for readAt.Before(sampleAt.Add(-sampleLead)) {
			previousReadAt, readAt = readAt, findNextRead(readAt, sampleAt, time.Time{})
			assert.LessOrEqual(t, readAt.Sub(previousReadAt), idleReadInterval)
		}
		assert.Equal(t, sampleAt.Add(-sampleLead), readAt)
		assert.Equal(t, lastReadInterval, readAt.Sub(previousReadAt), "notice of %s", notice)
	}
}

// backlogSocket never blocks.
type backlogSocket struct {
	io.Reader
	io.WriteCloser
}

func TestBacklogOfAStreamDelaysNoOtherGoroutine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const messageCount = 40 * workPerYield
	frame := ws.MustCompileFrame(ws.NewTextFrame([]byte(`{"stream":"other"}`)))
	client, err := New(Config{Protocol: "binance", URL: "ws://127.0.0.1:1"}, nil)
	require.NoError(t, err)
	c := newConnection(newShard(client), nil)
	c.open(t.Context(), newSocket(backlogSocket{Reader: bytes.NewReader(bytes.Repeat(frame, messageCount))}))
	defer c.close()

	result := make(chan error, 1)
	go func() { result <- c.readMessages() }()
	var previousCount, longestRun uint64
	for len(result) == 0 {
		runtime.Gosched()
		count := client.messageCount.Load()
		previousCount, longestRun = count, max(longestRun, count-previousCount)
	}
	require.ErrorIs(t, <-result, io.EOF)
	require.EqualValues(t, messageCount, client.messageCount.Load())
	// The scheduler may run the reader a few times in a row.
	require.LessOrEqual(t, longestRun, uint64(8*workPerYield))
}
