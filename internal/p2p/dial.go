package p2p

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	// Within dialTimeout the kernel sends a SYN each second, so a healed link is found within a second
	// however long the partition lasted.
	dialTimeout    = 2 * time.Second
	minRedialDelay = 100 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// maxClosedRedialDelay applies to a peer that keeps closing new connections, as a full one does.
	maxClosedRedialDelay = 2 * time.Second
	// discoveryInterval applies to a reachable peer that is down, and to former peers. Either can start from
	// a disk that lacks this node's address, and then waits only policy.DiscoveryTimeout for a connection.
	discoveryInterval = time.Second
	// maxRefusedRedialDelay applies to an incompatible peer.
	maxRefusedRedialDelay = 5 * time.Second
	acceptRetryDelay      = 100 * time.Millisecond
)

// dialer keeps one peer of the mesh connected.
type dialer struct {
	cancel context.CancelFunc
	// addressChanged ends the delay before the next attempt.
	addressChanged wakeup.Signal
	// firstAttemptDone is closed once the first dial has ended, or was not needed or not possible.
	firstAttemptDone                      chan struct{}
	isDialingStandby, isDialingActiveNode atomic.Bool
	// throttle outlives the peer's connections, so a reconnect earns no new burst. Their readers never overlap.
	throttle readThrottle
	record   peerRecord
}

func (n *Network) startDialer(peer chain.MemberKey) *dialer {
	ctx, cancel := context.WithCancel(n.ctx)
	d := &dialer{cancel: cancel, addressChanged: wakeup.New(), firstAttemptDone: make(chan struct{})}
	n.goroutines.Go(func() { n.maintainConnection(ctx, peer, d) })
	return d
}

func (n *Network) maintainConnection(ctx context.Context, peer chain.MemberKey, d *dialer) {
	endFirstAttempt := sync.OnceFunc(func() { close(d.firstAttemptDone) })
	for delay := minRedialDelay; ; {
		startedAt, maxDelay := time.Now(), maxRedialDelay
		if c := n.getConnection(peer); c != nil {
			endFirstAttempt()
			select {
			case <-ctx.Done():
				return
			case <-c.finished:
			}
			// The delay after a close lets a replacement arrive first. It grows if the peer keeps closing.
			if time.Since(startedAt) > time.Second {
				delay = minRedialDelay
			}
			startedAt = time.Now()
			maxDelay = maxClosedRedialDelay
		} else if record, isKnown := n.addresses.get(peer); !isKnown || n.isExcluded(peer) {
			maxDelay = maxRefusedRedialDelay
		} else if err := n.dial(ctx, peer, record.Address); err == nil {
			continue
		} else if errors.Is(err, failureMismatch) || errors.Is(err, failureDuplicate) {
			maxDelay = maxRefusedRedialDelay
		} else {
			if errors.Is(err, syscall.ECONNREFUSED) {
				maxDelay = discoveryInterval
			}
			n.dialOtherNodes(ctx, peer, d, err)
		}
		endFirstAttempt()
		delay = min(delay, maxDelay)
		pause := delay - rand.N(delay/4) - time.Since(startedAt)
		if delay == maxDelay && pause > 0 {
			pause = alignToPeriod(delay)
		}
		if !sleepUnlessWoken(ctx, pause, d.addressChanged) {
			return
		}
		delay *= 2
	}
}

// dialFormerPeers keeps at most one attempt open for each saved address outside the mesh that Config.NeedsFormerPeer accepts,
// and for all of them while the node is isolated.
func (n *Network) dialFormerPeers() {
	select {
	case <-n.meshInitialized:
	case <-n.ctx.Done():
	}
	var openAttempts sync.Map
	for isFirst := true; n.ctx.Err() == nil; isFirst = false {
		_, disconnected := n.listFormerPeers()
		isIsolated := sync.OnceValue(func() bool { return !isFirst && n.isIsolated() })
		for _, record := range disconnected {
			if needsPeer := n.config.NeedsFormerPeer; (needsPeer == nil || !needsPeer(record.PublicKey)) && !isIsolated() {
				continue
			}
			if _, isOpen := openAttempts.LoadOrStore(record.PublicKey, true); !isOpen {
				n.goroutines.Go(func() {
					defer openAttempts.Delete(record.PublicKey)
					if n.dial(n.ctx, record.PublicKey, record.Address) == nil {
						n.addressesNeeded.Notify()
					}
				})
			}
		}
		ctxtime.Sleep(n.ctx, alignToPeriod(discoveryInterval))
	}
}

// isIsolated reports whether a peer of the mesh has no known address, or the mesh has peers and none is connected.
func (n *Network) isIsolated() bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	hasConnection := len(n.mesh) == 0
	for key := range n.mesh {
		if n.connections[key] != nil {
			hasConnection = true
		} else if _, isKnown := n.addresses.get(key); !isKnown {
			return true
		}
	}
	return !hasConnection
}

// alignToPeriod returns the duration of at least period/2 that ends on a multiple of period. All
// unreachable peers then share one wake-up of the process, which costs more than a dial.
func alignToPeriod(period time.Duration) time.Duration {
	return 3*period/2 - (getMonotonicTime()+period/2)%period
}

func (n *Network) dial(ctx context.Context, peer chain.MemberKey, address string) error {
	// The dialer can thus restore each connection after a crash, also one that a handover has just depended on.
	n.flushAddresses()
	dialCtx, cancel := context.WithTimeout(ctx, alignToPeriod(dialTimeout))
	defer cancel()
	var conn net.Conn
	var err error
	if n.config.Dial != nil {
		conn, err = n.config.Dial(dialCtx, peer, address)
	} else {
		conn, err = new(net.Dialer).DialContext(dialCtx, "tcp", address)
	}
	if err != nil {
		return err
	}
	if n.getConnection(peer) != nil {
		return conn.Close()
	}
	// The handshake gets its own goroutine, so that the long-lived one keeps a small stack.
	result := make(chan error, 1)
	n.goroutines.Go(func() { result <- n.establishOutbound(conn, peer) })
	return <-result
}

func (n *Network) acceptConnections() {
	for {
		conn, err := n.config.Listener.Accept()
		if err == nil {
			handshakeSlot := n.admitHandshake(conn)
			n.goroutines.Go(func() { n.establishInbound(conn, handshakeSlot) })
			continue
		}
		if n.ctx.Err() == nil && n.admission.warnings[failureAdmission].Allow() {
			n.config.Logger.Warn("cannot accept a peer connection", "error", err)
		}
		if !ctxtime.Sleep(n.ctx, acceptRetryDelay) {
			return
		}
	}
}
