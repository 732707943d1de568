package p2p

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p/reportcode"
	"github.com/pico-markets/oracle/internal/support/slotpool"
)

// A frame is a kind (1 byte), a payload size (3), a timestamp (4), an echo (4) and the payload.
const headerBytes = 12

type frameKind uint8

const (
	frameHello frameKind = iota + 1
	frameMessage
	// A bulk message is any number of frameBulkPart and one frameBulkEnd. Other frames may come between.
	frameBulkPart
	frameBulkEnd
	frameAddressRequest
	frameAddressRecords
	framePing
	framePong
	frameDuplicateNotice
	frameDuplicateRefusal
	// frameReportEnd replaces frameBulkEnd in a message that package reportcode has coded.
	frameReportEnd
	frameStandbyAddress
	// frameReportCopyEnd is frameReportEnd for a message that does not become the reference.
	frameReportCopyEnd
)

func (k frameKind) endsBulk() bool { return k == frameBulkEnd || k.endsReport() }

func (k frameKind) endsReport() bool { return k == frameReportEnd || k == frameReportCopyEnd }

// readChunkBytes is the most that a peer can make the reader allocate without sending it.
const readChunkBytes = 64 << 10

// payloadPool lends a buffer for one frame. Few connections are inside a frame at once, so the buffer stays in the cache.
var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

type frame struct {
	kind    frameKind
	payload []byte
}

// connection is one authenticated connection. One goroutine reads it; writes are in send.go.
type connection struct {
	network *Network
	peer    chain.MemberKey
	// session and generation order the connections to one peer.
	session, generation uint64
	// address is the verified record from the peer's hello.
	address chain.AddressRecord
	release string
	ping    pingState
	// receivedAt is the time of the newest frame, and idlePingAt that of the last ping for lack of one.
	receivedAt, idlePingAt atomic.Int64
	// registeredAt is constant once the connection is in Network.connections.
	registeredAt time.Time
	socket       socket
	tls          *tls.Conn
	clock        roundTripClock
	slot         slotpool.Slot
	isMember     atomic.Bool
	// standbyAddress is the last one that the peer has announced, or nil.
	standbyAddress atomic.Pointer[string]
	// replyCredits counts the large messages that the peer was asked for, last at replyRequestedAt.
	replyCredits, replyRequestedAt atomic.Int64
	// unthrottledBytes are exempt from the read rates; see ExemptReply.
	unthrottledBytes atomic.Int64
	// closed is closed by close, finished after the last call of the handler.
	closed, finished chan struct{}
	// header, flood and throttle belong to the reader, sendOrder to the holder of the write claim.
	header    [headerBytes]byte
	flood     floodInterval
	throttle  *readThrottle
	sendOrder time.Duration
	// reportDecoder belongs to the reader. expandedBytes is what it has added to the current frame.
	reportDecoder reportcode.Decoder
	expandedBytes int

	// sentReport is the last message queued with frameReportEnd. sentReportMutex is locked before mutex.
	sentReportMutex sync.Mutex
	sentReport      *reportcode.Message

	mutex      sync.Mutex
	closeCause error
	queue      sendQueue
}

func (n *Network) newConnection(conn net.Conn, peer chain.MemberKey, source netip.Addr) *connection {
	c := &connection{network: n, peer: peer, sentReport: noReport, closed: make(chan struct{}), finished: make(chan struct{})}
	c.socket.initialize(conn)
	c.slot = slotpool.Slot{Source: source, Evict: func() {
		c.close(failureAdmission.wrap("all %d slots for non-members are taken", n.limits.nonMemberCount))
	}}
	return c
}

func (c *connection) getLimits() *peerLimits {
	if c.isMember.Load() {
		return &c.network.limits.member
	}
	return &c.network.limits.nonMember
}

// getMessageLimit returns the size of the largest message that needs no request.
func (c *connection) getMessageLimit() int {
	return c.network.limits.getReadLimits(c.getLimits(), int(c.network.meshSize.Load())).MessageBytes
}

// close ends the connection without blocking. The first cause is kept.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(cause)
}

func (c *connection) closeLocked(cause error) {
	if c.closeCause == nil {
		c.closeCause, c.queue = cause, sendQueue{}
		close(c.closed)
		// Close waits for the socket's reader to return, and callers hold locks.
		go c.socket.Close()
	}
}

func (c *connection) getCloseCause() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeCause
}

// readBuffers hold a reader's unfinished messages. A bulk message moves to reply when it exceeds the size limit.
type readBuffers struct {
	bulk  []byte
	reply *largeReply
}

// readMessages delivers messages until the connection fails or is closed.
func (c *connection) readMessages() error {
	var buffers readBuffers
	var reportedRoundTrip time.Duration
	defer func() { buffers.reply.release() }()
	if err := c.waitForSharedReadRate(); err != nil {
		return err
	}
	c.throttle = c.network.getThrottle(c.peer)
	proofLimiter := rate.NewLimiter(rate.Every(proofInterval), c.network.limits.proofBurst)
	for {
		c.reportRoundTrip(&reportedRoundTrip)
		if c.clock.isProofNeeded() && proofLimiter.Allow() {
			c.sendPing()
		}
		kind, size, err := c.readHeader()
		if err != nil {
			return err
		}
		c.expandedBytes = 0
		if err := c.readFrame(&buffers, kind, size); err != nil {
			return err
		}
		if err := c.throttleRead(kind, size+c.expandedBytes); err != nil {
			return err
		}
	}
}

// readFrame reads a payload of size bytes, and delivers the message that it completes.
func (c *connection) readFrame(buffers *readBuffers, kind frameKind, size int) (err error) {
	isBulk := kind == frameBulkPart || kind.endsBulk()
	totalSize := size
	if isBulk {
		totalSize += len(buffers.bulk)
	}
	limit := c.getMessageLimit()
	if isBulk && !kind.endsReport() && (buffers.reply != nil || totalSize > limit && c.replyCredits.Load() > 0) {
		return c.readReplyFrame(buffers, kind, size)
	}
	if totalSize > limit {
		return failureOversized.wrap("message has at least %d bytes, the limit is %d", totalSize, limit)
	}

	if isWholeMessage := !isBulk || kind.endsBulk() && len(buffers.bulk) == 0; isWholeMessage {
		payload := payloadPool.Get().(*[]byte)
		defer payloadPool.Put(payload)
		if *payload, err = c.readPayload((*payload)[:0], size); err != nil {
			return err
		}
		return c.deliver(kind, *payload)
	}

	if buffers.bulk, err = c.readPayload(buffers.bulk, size); err != nil || kind == frameBulkPart {
		return err
	}
	payload := buffers.bulk
	buffers.bulk = nil
	return c.deliver(kind, payload)
}

func (c *connection) readReplyFrame(buffers *readBuffers, kind frameKind, size int) error {
	if buffers.reply == nil {
		c.replyCredits.Add(-1)
		buffers.reply, buffers.bulk = c.newLargeReply(buffers.bulk), nil
	}
	reply := buffers.reply
	if reply.size+size > MaxReplyBytes {
		return failureOversized.wrap("reply has at least %d bytes, the limit is %d", reply.size+size, MaxReplyBytes)
	}
	if err := reply.readPart(size); err != nil || kind == frameBulkPart {
		return err
	}
	buffers.reply = nil
	return reply.finish()
}

func (c *connection) deliver(kind frameKind, payload []byte) error {
	switch kind {
	case frameMessage, frameBulkEnd:
		c.network.counters.receivedMessages.Add(1)
		startedAt := getMonotonicTime()
		c.network.config.Handler.Receive(c.peer, payload)
		c.throttle.credit.addPause(startedAt, getMonotonicTime())
		return nil
	case frameReportEnd, frameReportCopyEnd:
		return c.deliverReport(kind, payload)
	case framePing:
		return c.answerPing(payload)
	case framePong:
		c.receivePong(payload)
		return nil
	case frameDuplicateNotice, frameDuplicateRefusal:
		return c.receiveDuplicateReport(kind, payload)
	case frameAddressRequest:
		return c.network.answerAddressRequest(c, payload)
	case frameAddressRecords:
		return c.network.receiveAddressRecords(payload)
	case frameStandbyAddress:
		return c.receiveStandbyAddress(string(payload))
	default:
		return failureMalformed.wrap("frame has the unexpected kind %d", kind)
	}
}

// reportRoundTrip tells the handler of the first estimate, and of significant changes.
func (c *connection) reportRoundTrip(reported *time.Duration) {
	roundTrip := max(c.clock.getRoundTrip(), time.Microsecond)
	if *reported == 0 || (roundTrip-*reported).Abs() > getRoundTripTolerance(*reported) {
		*reported = roundTrip
		c.network.config.Handler.SetRoundTrip(c.peer, roundTrip)
	}
}

func (c *connection) readHeader() (kind frameKind, size int, err error) {
	if _, err := io.ReadFull(c.tls, c.header[:]); err != nil {
		return 0, 0, err
	}
	now := getMonotonicTime()
	c.receivedAt.Store(int64(now))
	c.clock.observe(now, binary.BigEndian.Uint32(c.header[4:]), binary.BigEndian.Uint32(c.header[8:]))
	size = int(binary.BigEndian.Uint32(c.header[:]) & (1<<24 - 1))
	c.socket.records.allowFrame(size)
	c.network.counters.receivedBytes.Add(uint64(headerBytes + size))
	return frameKind(c.header[0]), size, nil
}

// readPayload appends the next size bytes to buffer.
func (c *connection) readPayload(buffer []byte, size int) ([]byte, error) {
	for end := len(buffer) + size; len(buffer) < end; {
		start := len(buffer)
		chunkSize := min(end-start, readChunkBytes)
		buffer = slices.Grow(buffer, chunkSize)[:start+chunkSize]
		if _, err := io.ReadFull(c.tls, buffer[start:]); err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}

func (c *connection) appendFrame(buffer []byte, f frame, now time.Duration) []byte {
	timestamp, echo := c.clock.newTimestamps(now)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(f.kind)<<24|uint32(len(f.payload)))
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, timestamp), echo)
	return append(buffer, f.payload...)
}
