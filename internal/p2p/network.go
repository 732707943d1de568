// Package p2p connects the nodes of one network: a full mesh of mutually authenticated TLS 1.3
// connections that carry opaque messages. Within one connection no message is lost; a connection
// that cannot keep up is closed and redialed.
package p2p

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// Handler receives a network's events. Calls for one peer never overlap. Receive may block, which
// slows down only that peer.
type Handler interface {
	// Connect reports a new connection. No Disconnect precedes it if it replaces another.
	Connect(peer chain.MemberKey)
	Disconnect(peer chain.MemberKey)
	// SetRoundTrip follows Connect and every significant change.
	SetRoundTrip(peer chain.MemberKey, roundTrip time.Duration)
	// Receive must not retain payload.
	Receive(peer chain.MemberKey, payload []byte)
}

// Config holds a network's identity and dependencies.
type Config struct {
	Key chain.Signer
	// Session, if not 0, is the ID of a separate signer's session; see hasSameSigner. The default is random.
	Session uint64
	// IsKeyTemporary keeps the address of Key out of the files.
	IsKeyTemporary bool
	NetworkID      chain.Hash
	// Release is shown to the operators of the peers. It has at most 64 printable ASCII characters.
	Release string
	// Period is the positive duration of a round, which scales the read rates of members.
	Period   time.Duration
	Listener net.Listener
	// AdvertisedAddress is the host:port at which peers dial this node.
	AdvertisedAddress string
	// Addresses are verified records to start from.
	Addresses []chain.AddressRecord
	// Seeds are verified records of peers that are part of every mesh. A node that starts from
	// genesis needs them once the genesis members have left or moved.
	Seeds []chain.AddressRecord
	// AddressFile keeps the address records across restarts.
	AddressFile string
	// AddressCopyFile, if not empty, keeps them too. If all members lose AddressFile, no peer can resend them.
	AddressCopyFile string
	// DuplicateReports are the result of GetDuplicateReports on an earlier Network of this process.
	DuplicateReports map[chain.MemberKey]*DuplicateReport
	Handler          Handler
	Logger           *slog.Logger
	// NeedsFormerPeer, if not nil, selects the saved addresses outside the mesh that are dialed each second. Its calls do not overlap.
	NeedsFormerPeer func(chain.MemberKey) bool
	// Dial, if not nil, replaces the TCP dialer.
	Dial func(ctx context.Context, peer chain.MemberKey, address string) (net.Conn, error)
	// WrapConn, if not nil, wraps each connection below TLS. Close must unblock Read and Write.
	WrapConn func(conn net.Conn, peer chain.MemberKey) net.Conn

	// protocolVersion replaces ProtocolVersion in tests.
	protocolVersion uint16
}

// Message is one payload for several peers.
type Message struct {
	To []chain.MemberKey
	// Payload is shared by the send queues and must not change after Send.
	Payload []byte
	// IsBulk lets other messages overtake this one.
	IsBulk bool
	// ExpectsLargeReply entitles each recipient to send one message of up to MaxReplyBytes. It must be
	// bulk, and is discarded if the replies to later requests need its memory.
	ExpectsLargeReply bool
	// ReportPairCount is 0 unless Payload ends with a report of that many pairs. The message is then bulk, and travels
	// as its differences from the last such message on each connection.
	ReportPairCount int
	// IsReportCopy means that later reports are not coded against this one, which may have another author.
	IsReportCopy bool
}

// Network is one node's side of the mesh. Its methods are safe for concurrent use.
type Network struct {
	config      Config
	self        chain.MemberKey
	certificate atomic.Pointer[tls.Certificate]
	// session distinguishes this process from earlier ones with the same key.
	session   uint64
	limits    limits
	addresses *addressBook
	admission *admission
	counters  counters
	// untrimmedBytes were queued since the last scan of trimQueues.
	untrimmedBytes atomic.Int64
	// meshSize is len(mesh), for readers that hold no lock.
	meshSize atomic.Int64
	// ownStandbyAddress is the last argument of AnnounceStandby, or nil.
	ownStandbyAddress atomic.Pointer[string]
	// activeAddress belongs to AnnounceActiveNode.
	activeAddress string
	// meshInitialized is closed by the first SetMesh.
	meshInitialized chan struct{}
	// addressesNeeded wakes the address requester.
	addressesNeeded wakeup.Signal
	peersChanged    wakeup.Signal
	pauses          pauseDetector
	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup

	mutex       sync.RWMutex
	mesh        map[chain.MemberKey]*dialer
	connections map[chain.MemberKey]*connection
	generation  uint64
	// duplicateReports holds the newest report of each peer that was in the mesh or in the address book.
	duplicateReports map[chain.MemberKey]*DuplicateReport
	// excludesRefusers is the argument of the last ExcludeRefusers, and true before the first.
	excludesRefusers bool
}

// Start accepts connections on config.Listener until Close. It dials after SetMesh.
func Start(config Config) (*Network, error) { return startWithLimits(config, newLimits(config.Period)) }

func startWithLimits(config Config, limits limits) (*Network, error) {
	certificate, err := newCertificate(config.Key, "")
	if err != nil {
		return nil, err
	}
	addresses, err := openAddressBook(config)
	if err != nil {
		return nil, err
	}
	config.protocolVersion, config.Release = cmp.Or(config.protocolVersion, ProtocolVersion), sanitizeRelease(config.Release)
	var session [8]byte
	rand.Read(session[:])
	n := &Network{
		config: config, self: config.Key.PublicKey(),
		session: cmp.Or(config.Session, binary.BigEndian.Uint64(session[:])),
		limits:  limits, addresses: addresses, admission: newAdmission(limits), addressesNeeded: wakeup.New(),
		peersChanged: wakeup.New(), connections: map[chain.MemberKey]*connection{}, meshInitialized: make(chan struct{}),
		duplicateReports: map[chain.MemberKey]*DuplicateReport{}, excludesRefusers: true,
	}
	n.certificate.Store(certificate)
	maps.Copy(n.duplicateReports, config.DuplicateReports)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.goroutines.Go(n.acceptConnections)
	n.goroutines.Go(n.requestAddresses)
	n.goroutines.Go(n.dialFormerPeers)
	n.goroutines.Go(n.saveAddresses)
	n.goroutines.Go(n.monitorPeers)
	return n, nil
}

// Close closes the listener and all connections, and returns after the last call of the handler.
func (n *Network) Close() {
	n.mutex.Lock()
	n.cancel()
	n.mutex.Unlock()
	n.config.Listener.Close()
	n.goroutines.Wait()
}

// SetMesh replaces the peers that this node stays connected to, and that get a member's limits.
// keys need not include this node. A peer that leaves the mesh stays connected as a non-member.
func (n *Network) SetMesh(keys []chain.MemberKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	keys = slices.Clone(keys)
	for _, seed := range n.config.Seeds {
		keys = append(keys, seed.PublicKey)
	}
	mesh := make(map[chain.MemberKey]*dialer, len(keys))
	for _, key := range keys {
		if key != n.self && mesh[key] == nil {
			if mesh[key] = n.mesh[key]; mesh[key] == nil {
				mesh[key] = n.startDialer(key)
			}
		}
	}
	for key, dialer := range n.mesh {
		if mesh[key] == nil {
			dialer.cancel()
		}
	}
	if n.mesh == nil {
		close(n.meshInitialized)
	}
	n.mesh = mesh
	n.meshSize.Store(int64(len(mesh)))
	for key, c := range n.connections {
		if isMember := mesh[key] != nil; c.isMember.Swap(isMember) != isMember {
			n.updateMembership(c)
		}
	}
	n.addressesNeeded.Notify()
	n.peersChanged.Notify()
}

// register makes c the connection to its peer, unless a newer one exists, and starts it. If a session of another
// signer holds the connection, and that is not replaceable, it returns that one and changes nothing.
//
// The side with the lower key arbitrates: it numbers connections as it accepts them, and the other
// side keeps the highest number. So simultaneous dials converge on one connection, and a redial
// replaces a half-open one, whichever side dialed.
func (n *Network) register(c, replaceable *connection) (existingConnection *connection, err error) {
	n.mutex.Lock()
	previous := n.connections[c.peer]
	if previous != nil && previous != replaceable && !hasSameSigner(previous.session, c.session) {
		n.mutex.Unlock()
		return previous, nil
	}
	if n.isArbiter(c.peer) {
		n.generation++
		c.generation = n.generation
	}
	if n.ctx.Err() != nil || previous != nil && previous.supersedes(c) {
		n.mutex.Unlock()
		return nil, errSuperseded
	}
	c.isMember.Store(n.mesh[c.peer] != nil)
	if previous != nil {
		previous.close(errSuperseded)
		n.admission.nonMembers.Release(&previous.slot)
	}
	c.registeredAt = time.Now()
	n.connections[c.peer] = c
	n.updateMembership(c)
	n.peersChanged.Notify()
	isClaimed := n.isArbiter(c.peer) && c.enqueue(queuedFrame{frame: frame{frameHello, n.newHello(c.generation).encode()}})
	n.mutex.Unlock()
	if isClaimed {
		c.flush(false)
	}
	// A new goroutine leaves the large stack of the handshake behind.
	n.goroutines.Go(func() { n.serve(c, previous) })
	return nil, nil
}

func (n *Network) isArbiter(peer chain.MemberKey) bool { return slices.Compare(n.self[:], peer[:]) < 0 }

// updateMembership stores a member's address, and gives a non-member a slot or closes it. An
// non-member's address lives only as long as its connection, so non-members cannot grow the book.
func (n *Network) updateMembership(c *connection) {
	if c.isMember.Load() {
		n.addresses.put(&c.address)
		if address := c.standbyAddress.Load(); address != nil {
			n.addresses.putStandby(c.peer, *address)
		}
		n.admission.nonMembers.Release(&c.slot)
	} else {
		n.admission.nonMembers.Acquire(&c.slot, n.limits.nonMemberCount)
	}
}

// serve reports c to the handler, after the last event of the connection that it replaces.
func (n *Network) serve(c, previous *connection) {
	defer close(c.finished)
	defer context.AfterFunc(n.ctx, func() { c.close(net.ErrClosed) })()
	if previous != nil {
		<-previous.finished
	}
	n.config.Logger.Debug("peer connected", "peer", c.peer, "address", c.socket.RemoteAddr())
	c.sendStandbyAddress()
	n.config.Handler.Connect(c.peer)
	c.close(c.readMessages())
	n.reportFailure(c.peer, c.socket.RemoteAddr(), c.getCloseCause())
	if n.getConnection(c.peer) != c {
		return
	}
	n.config.Handler.Disconnect(c.peer)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.connections[c.peer] == c {
		n.admission.nonMembers.Release(&c.slot)
		delete(n.connections, c.peer)
		if d := n.mesh[c.peer]; d != nil {
			d.record.release, d.record.lastAnswerAt, d.record.refusedVersion = c.release, time.Duration(c.receivedAt.Load()), 0
		}
		n.addressesNeeded.Notify()
		n.peersChanged.Notify()
	}
}

func (n *Network) getConnection(peer chain.MemberKey) *connection {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.connections[peer]
}

func (n *Network) getDialer(peer chain.MemberKey) *dialer {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.mesh[peer]
}

// sleepUnlessWoken waits for duration or a signal on wake, and returns false if ctx ends first.
func sleepUnlessWoken(ctx context.Context, duration time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-wake:
	case <-time.After(duration):
	}
	return true
}
