package link

import (
	"bufio"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"sync"
	"time"

	"github.com/pico-markets/oracle/internal/p2p"
)

const (
	// A segment header holds the arrival time (8 bytes) and the length (2).
	headerSize = 10
	// Under a bandwidth cap, small segments let connections share the link.
	maxSegmentSize, cappedSegmentSize = 60 << 10, 4 << 10
	// sendBufferSize is the unsent data of a connection at which Write blocks.
	sendBufferSize = 16 << 10
	readBufferSize = 2 << 10
	// retransmissionTimeout closes a connection whose data a partition holds for that long, as TCP_USER_TIMEOUT does.
	retransmissionTimeout = 20 * time.Second
	// immediately is the stamp of a segment without delay, which stays valid between unsynchronized hosts.
	immediately = time.Duration(math.MinInt64)
)

var segmentPool = sync.Pool{New: func() any { return new([]byte) }}

// conn is one end of an emulated link. Its users serialize reads, and writes. Close ends an
// emulated wait, and a deadline does not.
type conn struct {
	net.Conn
	emulator *Emulator
	peer     int
	closed   chan struct{}
	close    func() error

	reader    *bufio.Reader
	readTimer *time.Timer
	// unreadSize bytes of the current segment, and then readError, become readable at readableAt.
	unreadSize int
	readError  error
	readableAt time.Duration

	writeTimer *time.Timer
	// A short write leaves the rest of the header, and unwrittenSize bytes of its segment, to the next one.
	header          [headerSize]byte
	unwrittenHeader []byte
	unwrittenSize   int
	// unsentSize bytes are still in the uplink until lastDeparture.
	unsentSize    int
	lastDeparture time.Duration
	isTimingOut   bool
}

// Wrap returns this node's end of a connection to peer, which must wrap its end too.
func (e *Emulator) Wrap(raw net.Conn, peer int) net.Conn {
	c := &conn{Conn: raw, emulator: e, peer: peer, closed: make(chan struct{}), reader: bufio.NewReaderSize(raw, readBufferSize),
		readTimer: time.NewTimer(0), writeTimer: time.NewTimer(0), lastDeparture: immediately}
	c.close = sync.OnceValue(func() error {
		close(c.closed)
		return raw.Close()
	})
	return c
}

func (c *conn) Close() error { return c.close() }

func (c *conn) waitUntil(timer *time.Timer, at time.Duration) error {
	now := c.emulator.getElapsed()
	if at <= now {
		return nil
	}
	timer.Reset(at - now)
	select {
	case <-timer.C:
		return nil
	case <-c.closed:
		return net.ErrClosed
	}
}

func (c *conn) Read(buffer []byte) (int, error) {
	if c.unreadSize == 0 && c.readError == nil {
		c.readHeader()
		if err := c.waitUntil(c.readTimer, c.readableAt); err != nil {
			return 0, err
		}
		// Segments enter the downlink in the order of their arrival.
		if rateMbit := c.emulator.getRateMbit(c.readableAt); rateMbit > 0 {
			if err := c.waitUntil(c.readTimer, c.emulator.downlink.reserve(c.readableAt, c.unreadSize, rateMbit)); err != nil {
				return 0, err
			}
		}
	}
	if c.readError != nil {
		return 0, c.readError
	}
	count, err := c.reader.Read(buffer[:min(len(buffer), c.unreadSize)])
	c.unreadSize -= count
	return count, err
}

func (c *conn) readHeader() {
	header, err := c.reader.Peek(headerSize)
	if err != nil {
		// The peer's FIN or RST crosses the link like data.
		c.readError, c.readableAt = err, c.emulator.computeArrival(c.peer, c.emulator.Node, c.emulator.getElapsed())
		return
	}
	c.unreadSize = int(binary.BigEndian.Uint16(header[8:]))
	if c.readableAt = time.Duration(binary.BigEndian.Uint64(header)); c.readableAt == immediately {
		c.readableAt = c.emulator.getElapsed()
	}
	_, _ = c.reader.Discard(headerSize) // Peek has buffered them.
}

func (c *conn) Write(data []byte) (offset int, err error) {
	for offset < len(data) && err == nil {
		if c.unsentSize >= sendBufferSize {
			if err := c.waitUntil(c.writeTimer, c.lastDeparture); err != nil {
				return offset, err
			}
		}
		var count int
		count, err = c.writeSegment(data[offset:], c.Conn.Write)
		offset += count
	}
	return offset, err
}

// TryWrite implements p2p.NonblockingWriter.
func (c *conn) TryWrite(data []byte) (int, error) {
	writer, ok := c.Conn.(p2p.NonblockingWriter)
	if !ok || len(data) == 0 || c.unsentSize >= sendBufferSize && c.lastDeparture > c.emulator.getElapsed() {
		return 0, nil
	}
	return c.writeSegment(data, writer.TryWrite)
}

// writeSegment sends a prefix of data and returns its length.
func (c *conn) writeSegment(data []byte, write func([]byte) (int, error)) (int, error) {
	if c.unwrittenSize == 0 {
		c.startSegment(len(data))
	}
	segment := segmentPool.Get().(*[]byte)
	defer segmentPool.Put(segment)
	*segment = append(append((*segment)[:0], c.unwrittenHeader...), data[:min(len(data), c.unwrittenSize)]...)
	count, err := write(*segment)
	if err != nil && !errors.Is(err, net.ErrClosed) {
		// The reader reports the peer's reset once it has crossed the link, after the data before it.
		count, err = len(*segment), nil
	}
	headerCount := min(count, len(c.unwrittenHeader))
	c.unwrittenHeader, c.unwrittenSize = c.unwrittenHeader[headerCount:], c.unwrittenSize-(count-headerCount)
	return count - headerCount, err
}

func (c *conn) startSegment(size int) {
	now := c.emulator.getElapsed()
	rateMbit := c.emulator.getRateMbit(now)
	if size = min(size, maxSegmentSize); rateMbit > 0 {
		size = min(size, cappedSegmentSize)
	}
	if c.lastDeparture <= now {
		c.unsentSize = 0
	}
	c.unsentSize += size
	c.lastDeparture = c.emulator.uplink.reserve(now, size, rateMbit)
	arrival := c.emulator.computeArrival(c.emulator.Node, c.peer, c.lastDeparture) + c.emulator.drawLossDelay(c.peer, size)
	if !c.isTimingOut && arrival-c.lastDeparture > retransmissionTimeout {
		c.isTimingOut = true
		time.AfterFunc(retransmissionTimeout, func() { _ = c.Close() })
	}
	if arrival == now {
		arrival = immediately
	}
	c.unwrittenHeader = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(c.header[:0], uint64(arrival)), uint16(size))
	c.unwrittenSize = size
}
