package p2p

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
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

// waitForFirstDial delays a process that has started since the known record of its key was signed, until this node has dialed that
// record's address. After a restart of this node, a copy would otherwise replace its running original by connecting first.
// Only inbound connections wait, so the arbiter's dial ends even if both sides do.
func (n *Network) waitForFirstDial(ctx context.Context, record *chain.AddressRecord) {
	if known, isKnown := n.addresses.get(record.PublicKey); !isKnown || known.Sequence >= record.Sequence {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+n.limits.answerTimeout)
	defer cancel()
	select {
	case <-n.meshInitialized:
	case <-ctx.Done():
	}
	if d := n.getDialer(record.PublicKey); d != nil {
		select {
		case <-d.firstAttemptDone:
		case <-ctx.Done():
		}
	}
}

// admitSession registers c, unless another process with the peer's key is connected and still answers.
// Two processes of one key have separate logs, so they would sign conflicting votes.
func (n *Network) admitSession(ctx context.Context, c *connection, peerHello *hello) error {
	c.session, c.generation, c.address, c.release = peerHello.session, peerHello.generation, peerHello.address, peerHello.release
	for unresponsive := (*connection)(nil); ; {
		existingConnection, err := n.register(c, unresponsive)
		if existingConnection == nil {
			return err
		}
		// The peer does not read a new connection while it pings this node's previous process.
		admissionDelay := max(0, time.Until(existingConnection.registeredAt.Add(n.limits.answerTimeout)))
		select {
		case <-existingConnection.sendPing():
			return refuseDuplicate(c, existingConnection)
		case <-existingConnection.closed:
			// After simultaneous dials, the arbiter's close can precede its hello on the connection that it keeps.
			ctxtime.Sleep(ctx, minRedialDelay)
		case <-time.After(admissionDelay + n.limits.answerTimeout):
		case <-ctx.Done():
			return ctx.Err()
		}
		unresponsive = existingConnection
	}
}

// hasSameSigner compares the upper halves of two sessions, which are random for each process that holds a key. A separate signer counts
// its sessions in the lower half, and revokes each before it grants the next.
func hasSameSigner(firstSession, secondSession uint64) bool {
	return firstSession>>32 == secondSession>>32
}

// supersedes reports whether c belongs to a later session of the signer of other, or is a later connection of the same session.
func (c *connection) supersedes(other *connection) bool {
	return hasSameSigner(c.session, other.session) &&
		cmp.Or(cmp.Compare(c.session, other.session), cmp.Compare(c.generation, other.generation)) > 0
}

// refuseDuplicate tells each of the two processes about the other.
func refuseDuplicate(c, existingConnection *connection) error {
	existingConnection.send(frame{frameDuplicateNotice, appendRecord(nil, &c.address)})
	c.send(frame{frameDuplicateRefusal, appendRecord(nil, &existingConnection.address)})
	// Closing with unread data would reset the connection, which can discard the refusal.
	_, _ = io.CopyN(io.Discard, c.socket.Conn, int64(c.getMessageLimit()))
	return failureDuplicate.wrap("a process with the peer's key is already connected from %s, refusing the one at %s",
		existingConnection.address.Address, c.address.Address)
}

// receiveDuplicateReport ends the connection after a refusal.
func (c *connection) receiveDuplicateReport(kind frameKind, payload []byte) error {
	n := c.network
	records, err := decodeRecords(payload)
	if err != nil || len(records) != 1 || records[0].PublicKey != n.self || records[0].Verify() != nil {
		return failureMalformed.wrap("duplicate report does not hold one valid address record of this node's key")
	}
	report := &DuplicateReport{IsRefused: kind == frameDuplicateRefusal, Address: records[0].Address, receivedAt: getMonotonicTime()}
	n.storeDuplicateReport(c.peer, report)
	if report.IsRefused {
		return failureDuplicate.wrap("the peer is connected to another process with this node's key, at %s", report.Address)
	}
	return nil
}

// storeDuplicateReport ignores a peer that this node never dials, so that unknown keys cannot grow duplicateReports.
func (n *Network) storeDuplicateReport(peer chain.MemberKey, report *DuplicateReport) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if _, hasAddress := n.addresses.get(peer); hasAddress || n.mesh[peer] != nil {
		n.duplicateReports[peer] = report
		n.peersChanged.Notify()
	}
}

// GetDuplicateReports returns each peer's newest report, however old it is.
func (n *Network) GetDuplicateReports() map[chain.MemberKey]*DuplicateReport {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return maps.Clone(n.duplicateReports)
}

var (
	errExcluded   = errors.New("the peer has refused this process as a duplicate")
	errReadmitted = errors.New("this process no longer counts as a duplicate")
)

// ExcludeRefusers starts or ends the exclusion of each peer that has refused this process as a duplicate. An excluded
// peer is neither dialed nor accepted, so this process cannot take over while the original restarts, and its refusal
// does not expire. While any peer is excluded, this process answers no ping, so it holds no connection against the original.
// A new Network excludes them, because its caller cannot weigh refusals until it knows the committee.
func (n *Network) ExcludeRefusers(isExcluding bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.excludesRefusers = isExcluding
}

// ResetConnections closes every connection, as a caller must that has withheld messages as a duplicate.
func (n *Network) ResetConnections() {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, c := range n.connections {
		c.close(errReadmitted)
	}
}

func (n *Network) isExcluded(peer chain.MemberKey) bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.isExcludedLocked(n.duplicateReports[peer])
}

func (n *Network) hasExcludedPeer() bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, report := range n.duplicateReports {
		if n.isExcludedLocked(report) {
			return true
		}
	}
	return false
}

func (n *Network) isExcludedLocked(report *DuplicateReport) bool {
	return n.excludesRefusers && report != nil && report.IsRefused
}
