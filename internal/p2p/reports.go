package p2p

import (
	"github.com/pico-markets/oracle/internal/p2p/reportcode"
)

// reportSender codes one message for its recipients. Those with the same reference, usually all, share one coding.
type reportSender struct {
	message *reportcode.Message
	codings map[*reportcode.Message][]byte
	isCopy  bool
	// queuedBytes and savedBytes are sums over the recipients. savedBytes omits copies, whose pacing also bounds the time to code them.
	queuedBytes, savedBytes int
}

// newReportSender returns nil unless message has a report.
func newReportSender(message Message) *reportSender {
	if message.ReportPairCount == 0 {
		return nil
	}
	return &reportSender{
		message: &reportcode.Message{Payload: message.Payload, PairCount: message.ReportPairCount},
		codings: map[*reportcode.Message][]byte{},
		isCopy:  message.IsReportCopy,
	}
}

// enqueue is connection.enqueue for the shorter form of the message. The reference follows the order of the bulk queue,
// and ends with the connection, so the receiver always has it.
func (s *reportSender) enqueue(c *connection, isShared bool) (isClaimed bool) {
	c.sentReportMutex.Lock()
	defer c.sentReportMutex.Unlock()
	coded := s.codings[c.sentReport]
	if coded == nil {
		coded = reportcode.Encode(*s.message, *c.sentReport)
		s.codings[c.sentReport] = coded
	}
	s.queuedBytes += min(len(coded), len(s.message.Payload))
	if len(coded) >= len(s.message.Payload) {
		return c.enqueue(queuedFrame{frame{frameBulkEnd, s.message.Payload}, isShared})
	}
	if s.isCopy {
		return c.enqueue(queuedFrame{frame{frameReportCopyEnd, coded}, isShared})
	}
	c.sentReport = s.message
	s.savedBytes += len(s.message.Payload) - len(coded)
	return c.enqueue(queuedFrame{frame{frameReportEnd, coded}, isShared})
}

// noReport is the reference of a new connection.
var noReport = new(reportcode.Message)

// deliverReport decodes a message that ended with a frame of kind. The size limit and the read rates apply to the decoded size.
func (c *connection) deliverReport(kind frameKind, coded []byte) (err error) {
	payload := payloadPool.Get().(*[]byte)
	defer payloadPool.Put(payload)
	decode := c.reportDecoder.Decode
	if kind == frameReportCopyEnd {
		decode = c.reportDecoder.DecodeCopy
	}
	if *payload, err = decode((*payload)[:0], coded, c.getMessageLimit()); err != nil {
		return failureMalformed.wrap("%w", err)
	}
	c.expandedBytes = max(0, len(*payload)-len(coded))
	return c.deliver(frameBulkEnd, *payload)
}
