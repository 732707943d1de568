package p2p

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// batchBytes is the size at which a batch takes no more frames, and the largest part of a bulk
// message. It bounds the bulk data that a later vote waits for.
const batchBytes = 32 << 10

// Send queues messages for their connected recipients and never blocks. Each peer's messages leave
// in one write, the most distant peer's first, because its answer takes longest.
// Beside reports of over jointReportBytes in all, the urgent messages to all peers leave first, in writes of their own.
// It returns the bytes that the coding has saved on reports that are no copies.
func (n *Network) Send(messages ...Message) (savedBytes int) {
	var claimed []*connection
	reportBytes := 0
	n.mutex.RLock()
	for _, message := range messages {
		kind := frameMessage
		if message.IsBulk {
			kind = frameBulkEnd
		}
		report, isShared := newReportSender(message), len(message.To) > 1
		claimed = slices.Grow(claimed, max(0, len(message.To)-len(claimed)))
		for _, key := range message.To {
			c := n.connections[key]
			if c == nil {
				continue
			}
			if message.ExpectsLargeReply {
				c.replyRequestedAt.Store(int64(getMonotonicTime()))
				c.replyCredits.Add(1)
			}
			var isClaimed bool
			if report != nil {
				isClaimed = report.enqueue(c, isShared)
			} else {
				isClaimed = c.enqueue(queuedFrame{frame{kind, message.Payload}, isShared})
			}
			if isClaimed {
				c.sendOrder = c.clock.getRoundTrip()
				claimed = append(claimed, c)
			}
		}
		if report != nil {
			savedBytes, reportBytes = savedBytes+report.savedBytes, reportBytes+report.queuedBytes
		}
	}
	n.mutex.RUnlock()
	slices.SortFunc(claimed, func(a, b *connection) int { return cmp.Compare(b.sendOrder, a.sendOrder) })
	if reportBytes > n.limits.jointReportBytes {
		claimed = slices.DeleteFunc(claimed, func(c *connection) bool { return !c.flush(true) })
	}
	for _, c := range claimed {
		c.flush(false)
	}
	n.trimQueues()
	return savedBytes
}

// sendQueue holds a connection's unsent frames. Whoever sets isClaimed is the only writer until it
// finds the queue empty: first the caller of Send, and a goroutine only if the socket is full.
type sendQueue struct {
	urgent, bulk frameList
	// ownBytes is the part of bytes that no other queue shares.
	bytes, ownBytes int
	isClaimed       bool
	claimedAt       time.Duration
}

type queuedFrame struct {
	frame
	isShared bool
}

// frameList is a FIFO that reuses its array whenever it runs empty.
type frameList struct {
	frames []queuedFrame
	head   int
}

func (l *frameList) getLength() int { return len(l.frames) - l.head }

func (l *frameList) pop() queuedFrame {
	f := l.frames[l.head]
	l.frames[l.head] = queuedFrame{}
	if l.head++; 2*l.head >= len(l.frames) {
		remaining := copy(l.frames, l.frames[l.head:])
		clear(l.frames[remaining:])
		l.frames, l.head = l.frames[:remaining], 0
	}
	return f
}

// pop returns the next frame: an urgent one, or the next part of the oldest bulk message.
func (q *sendQueue) pop() (f queuedFrame, ok bool) {
	switch {
	case q.urgent.getLength() > 0:
		f = q.urgent.pop()
	case q.bulk.getLength() == 0:
		return f, false
	case len(q.bulk.frames[q.bulk.head].payload) > batchBytes:
		oldest := &q.bulk.frames[q.bulk.head]
		f, oldest.payload = queuedFrame{frame{frameBulkPart, oldest.payload[:batchBytes]}, oldest.isShared}, oldest.payload[batchBytes:]
	default:
		f = q.bulk.pop()
	}
	if q.bytes -= len(f.payload); !f.isShared {
		q.ownBytes -= len(f.payload)
	}
	return f, true
}

// enqueue adds f, or closes the connection if its queue is full. If it returns true, the caller
// holds the write claim and must call flush.
func (c *connection) enqueue(f queuedFrame) (isClaimed bool) {
	limits := c.getLimits()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := &c.queue
	if length := q.urgent.getLength() + q.bulk.getLength(); q.bytes+len(f.payload) > limits.queueBytes || length >= limits.queueLength {
		c.closeLocked(failureQueueOverflow.wrap("send queue holds %d messages of %d bytes, and the next has %d", length, q.bytes,
			len(f.payload)))
	}
	if c.closeCause != nil {
		return false
	}
	list := &q.urgent
	if f.kind.endsBulk() {
		list = &q.bulk
	}
	list.frames, q.bytes = append(list.frames, f), q.bytes+len(f.payload)
	if !f.isShared {
		q.ownBytes += len(f.payload)
		c.network.untrimmedBytes.Add(int64(len(f.payload)))
	}
	isClaimed, q.isClaimed = !q.isClaimed, true
	return isClaimed
}

// send queues and flushes one frame.
func (c *connection) send(f frame) {
	if c.enqueue(queuedFrame{frame: f}) {
		c.flush(false)
	}
	c.network.trimQueues()
}

// writeBuffers are shared by all connections, because few write at once.
type writeBuffers struct{ plaintext, ciphertext []byte }

var writeBufferPool = sync.Pool{New: func() any { return new(writeBuffers) }}

// flush writes one batch without blocking, and leaves whatever remains to a goroutine.
// If isUrgentOnly, the batch has no bulk data, and the result is true if the caller still holds the claim and must call flush again.
func (c *connection) flush(isUrgentOnly bool) (isClaimed bool) {
	buffers := writeBufferPool.Get().(*writeBuffers)
	now := getMonotonicTime()
	c.encryptBatch(buffers, now, isUrgentOnly)
	count, err := c.socket.tryWrite(buffers.ciphertext)
	if err != nil {
		c.close(err)
	}
	c.mutex.Lock()
	isWritten := count == len(buffers.ciphertext)
	isFinished := c.closeCause != nil || isWritten && c.releaseClaimIfEmpty()
	c.queue.claimedAt = now
	c.mutex.Unlock()
	isClaimed = isUrgentOnly && isWritten && !isFinished
	if isFinished || isClaimed {
		writeBufferPool.Put(buffers)
	} else {
		go c.drainQueue(buffers, count)
	}
	return isClaimed
}

func (c *connection) releaseClaimIfEmpty() bool {
	c.queue.isClaimed = c.queue.urgent.getLength()+c.queue.bulk.getLength() > 0
	return !c.queue.isClaimed
}

// drainQueue writes the rest of buffers.ciphertext from offset on, and then batches until the queue is empty.
func (c *connection) drainQueue(buffers *writeBuffers, offset int) {
	defer writeBufferPool.Put(buffers)
	timeout := c.network.limits.writeTimeout
	timer := time.AfterFunc(timeout, func() { c.close(failureWriteTimeout.wrap("the peer has not read for %s", timeout)) })
	defer timer.Stop()
	for {
		for offset < len(buffers.ciphertext) {
			count, err := c.socket.Conn.Write(buffers.ciphertext[offset:min(offset+2*batchBytes, len(buffers.ciphertext))])
			if err != nil {
				c.close(err)
				return
			}
			offset += count
			timer.Reset(timeout)
		}
		c.mutex.Lock()
		isFinished := c.releaseClaimIfEmpty()
		c.mutex.Unlock()
		if isFinished {
			return
		}
		c.encryptBatch(buffers, getMonotonicTime(), false)
		offset = 0
	}
}

// encryptBatch moves the next frames from the queue into buffers.ciphertext.
func (c *connection) encryptBatch(buffers *writeBuffers, now time.Duration, isUrgentOnly bool) {
	plaintext, messageCount := buffers.plaintext[:0], uint64(0)
	c.mutex.Lock()
	for len(plaintext) < batchBytes && (!isUrgentOnly || c.queue.urgent.getLength() > 0) {
		f, ok := c.queue.pop()
		if !ok {
			break
		}
		if plaintext = c.appendFrame(plaintext, f.frame, now); f.kind == frameMessage || f.kind.endsBulk() {
			messageCount++
		}
	}
	c.mutex.Unlock()
	c.network.counters.sentMessages.Add(messageCount)
	c.network.counters.sentBytes.Add(uint64(len(plaintext)))
	c.socket.lendBuffer(buffers.ciphertext[:0])
	if _, err := c.tls.Write(plaintext); err != nil {
		c.close(err)
	}
	buffers.plaintext, buffers.ciphertext = plaintext, c.socket.takeBuffer()
}
