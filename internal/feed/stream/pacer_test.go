package stream

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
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
