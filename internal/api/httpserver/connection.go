package httpserver

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/internal/support/slotpool"
)

const (
	// writeChunkBytes is the unit in which a connection's progress is observed.
	writeChunkBytes = 32 << 10

	// The estimated CPU time of socket I/O. A received byte is also parsed.
	systemCallCost  = 15 * time.Microsecond
	readByteCost    = 50 * time.Nanosecond
	writtenByteCost = time.Nanosecond
	// exemptCPUTime is the I/O that the limit on requests already accounts for. It covers the read of one
	// price or binary round, which therefore never waits behind expensive requests.
	exemptCPUTime = 200 * time.Microsecond
)

type connectionKey struct{}

// Connection is an accepted connection. It charges its I/O to the server's workers, and shows
// whether the client has stopped reading. The methods of a nil Connection that handlers call do nothing.
type Connection struct {
	net.Conn
	server *Server
	slot   *slotpool.Slot
	// cancelRequests ends the context of its requests. After a pipelined byte, closing the socket would not.
	cancelRequests context.CancelFunc
	// unchargedCPUTime is the estimated CPU time, in nanoseconds, that has not been charged yet.
	unchargedCPUTime atomic.Int64
	// writeStart is the server's uptime at the start of the chunk being written, or 0.
	writeStart atomic.Int64
	isExempt   atomic.Bool
	isAborted  atomic.Bool
	// hasUsedToken is true once the accept or a request has counted toward Options.RequestsPerSecond.
	hasUsedToken atomic.Bool
}

// GetConnection returns the connection of a request's context, or nil if no Server accepted it.
func GetConnection(ctx context.Context) *Connection {
	connection, _ := ctx.Value(connectionKey{}).(*Connection)
	return connection
}

// NewSlot returns a slot of the client's address, whose eviction resets the connection.
func (c *Connection) NewSlot() *slotpool.Slot {
	if c == nil {
		return &slotpool.Slot{}
	}
	return &slotpool.Slot{Source: slotpool.GetSource(c.Conn), Evict: c.abort}
}

// SetExempt stops or resumes the charging of writes. Only output whose rate clients cannot raise may be exempt.
func (c *Connection) SetExempt(isExempt bool) {
	if c != nil {
		c.isExempt.Store(isExempt)
	}
}

func (c *Connection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.chargeCPU(systemCallCost + time.Duration(size)*readByteCost)
	}
	return size, err
}

func (c *Connection) Write(data []byte) (int, error) {
	converted := convertParserError(data)
	if converted == nil {
		return c.writeChunks(data)
	}
	if _, err := c.writeChunks(converted); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *Connection) writeChunks(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if !c.isExempt.Load() {
			c.chargeCPU(systemCallCost + time.Duration(len(chunk))*writtenByteCost)
		}
		c.writeStart.Store(int64(c.server.getUptime()))
		size, err := c.Conn.Write(chunk)
		c.writeStart.Store(0)
		total += size
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.abort()
		}
		if err != nil && c.isAborted.Load() {
			return total, os.ErrDeadlineExceeded
		} else if err != nil {
			return total, err
		}
	}
	return total, nil
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *Connection) CloseWrite() error {
	if socket, ok := c.Conn.(*net.TCPConn); ok {
		return socket.CloseWrite()
	}
	return nil
}

func (c *Connection) chargeCPU(cost time.Duration) {
	workers := c.server.options.Workers
	if workers.dutyCycle == nil {
		return
	}
	uncharged := time.Duration(c.unchargedCPUTime.Add(int64(cost)))
	if uncharged > exemptCPUTime {
		time.Sleep(workers.reserveCPU(time.Duration(c.unchargedCPUTime.Swap(0))))
	}
}

// isBlocked reports whether one chunk has been in a write for longer than duration.
func (c *Connection) isBlocked(duration time.Duration) bool {
	if c == nil {
		return false
	}
	start := c.writeStart.Load()
	return start != 0 && c.server.getUptime()-time.Duration(start) > duration
}

// abort resets the connection, which also frees the unsent bytes in the kernel, and ends its handler.
func (c *Connection) abort() {
	if c.isAborted.Swap(true) {
		return
	}
	c.server.options.OnEvent(ConnectionAborted)
	if socket, ok := c.Conn.(*net.TCPConn); ok {
		_ = socket.SetLinger(0)
	}
	c.Close()
	c.cancelRequests()
}
