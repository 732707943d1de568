package p2p

import (
	"context"
	"io"
	"time"
)

// duplicateReportLifetime lets the running process raise an alert after the refused one has stopped dialing.
const duplicateReportLifetime = 10 * time.Minute

// DuplicateReport is a peer's unverified claim that a second process runs with this node's key.
type DuplicateReport struct {
	// IsRefused is true if the peer has kept the other process, and refused this one.
	IsRefused bool
	// Address is the advertised address of the other process.
	Address    string
	receivedAt time.Duration
}

// admitSession registers c, unless another process with the peer's key is connected and still answers.
// Two processes of one key have separate logs, so they would sign conflicting votes.
func (n *Network) admitSession(ctx context.Context, c *connection, peerHello *hello) error {
	c.session, c.generation, c.address, c.release = peerHello.session, peerHello.generation, peerHello.address, peerHello.release
	for unresponsive := (*connection)(nil); ; {
		incumbent, err := n.register(c, unresponsive)
		if incumbent == nil {
			return err
		}
		select {
		case <-incumbent.sendPing():
			return refuseDuplicate(c, incumbent)
		case <-incumbent.closed:
		case <-time.After(n.limits.answerTimeout):
		case <-ctx.Done():
			return ctx.Err()
		}
		unresponsive = incumbent
	}
}

// refuseDuplicate tells each of the two processes about the other.
func refuseDuplicate(c, incumbent *connection) error {
	incumbent.send(frame{frameDuplicateNotice, appendRecord(nil, &c.address)})
	c.send(frame{frameDuplicateRefusal, appendRecord(nil, &incumbent.address)})
	// Closing with unread data would reset the connection, which can discard the refusal.
	_, _ = io.CopyN(io.Discard, c.tls, int64(c.getMessageLimit()))
	return failureDuplicate.wrap("a process with the peer's key is already connected from %s, refusing the one at %s", incumbent.address.Address, c.address.Address)
}

// receiveDuplicateReport ends the connection after a refusal.
func (c *connection) receiveDuplicateReport(kind frameKind, payload []byte) error {
	n := c.network
	records, err := decodeRecords(payload)
	if err != nil || len(records) != 1 || records[0].PublicKey != n.self || records[0].Verify() != nil {
		return failureMalformed.wrap("duplicate report does not hold one valid address record of this node's key")
	}
	report := &DuplicateReport{IsRefused: kind == frameDuplicateRefusal, Address: records[0].Address, receivedAt: getMonotonicTime()}
	n.updatePeerRecord(c.peer, func(record *peerRecord) { record.duplicate = report })
	if report.IsRefused {
		return failureDuplicate.wrap("the peer is connected to another process with this node's key, at %s", report.Address)
	}
	return nil
}
