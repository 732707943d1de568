package p2p

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/slotpool"
)

// A connection starts in three steps:
//  1. The dialer sends preambleMagic and its key in the clear, so that the listener can apply its
//     limits before it spends CPU on TLS.
//  2. TLS 1.3 proves both keys. Only the key of a certificate is trusted. A standby's also names its active node.
//  3. The side with the higher key sends a hello. The other side accepts the connection with its own.
//
// docs/internals/transport.md has the specification.
const preambleMagic = "PICO"

// newCertificate puts activeAddress, which is empty except at a standby, into the subject's common name.
func newCertificate(key chain.Signer, activeAddress string) (*tls.Certificate, error) {
	// No peer checks the issuer, and a separate signer signs no certificate.
	issuerKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template, privateKey := &x509.Certificate{Subject: pkix.Name{CommonName: activeAddress}}, handshakeSigner{key}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), issuerKey)
	if err != nil {
		return nil, fmt.Errorf("create the peer certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey}, nil
}

// wrongKeyError ends a handshake whose certificate has another key than the dialed or announced one.
type wrongKeyError struct {
	key         ed25519.PublicKey
	expectedKey chain.MemberKey
	// activeAddress is the certificate's unverified common name.
	activeAddress string
}

func (e *wrongKeyError) Error() string {
	return fmt.Sprintf("the peer proves key %x, expected %s", []byte(e.key), e.expectedKey)
}

// handshakeSigner implements crypto.Signer.
type handshakeSigner struct{ key chain.Signer }

func (s handshakeSigner) Public() crypto.PublicKey {
	publicKey := s.key.PublicKey()
	return ed25519.PublicKey(publicKey[:])
}

func (s handshakeSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature := s.key.Sign(message)
	if signature == (chain.Signature{}) {
		return nil, errors.New("the signer has not signed the handshake")
	}
	return signature[:], nil
}

// admitHandshake runs on the accepting goroutine, and an eviction closes its socket before it returns.
// So the slots bound the open files, however fast connections arrive.
func (n *Network) admitHandshake(conn net.Conn) *slotpool.Slot {
	handshakeSlot := &slotpool.Slot{Source: slotpool.GetSource(conn), Evict: func() { conn.Close() }}
	n.admission.handshakes.Acquire(handshakeSlot, n.limits.handshakeCount+int(n.meshSize.Load()))
	return handshakeSlot
}

func (n *Network) establishInbound(conn net.Conn, handshakeSlot *slotpool.Slot) {
	defer n.admission.handshakes.Release(handshakeSlot)
	var peer chain.MemberKey
	err := n.runHandshake(conn, func(ctx context.Context) (err error) {
		if peer, err = n.readPreamble(conn, handshakeSlot); err != nil {
			return err
		}
		err = n.authenticate(ctx, conn, peer, false)
		if err == nil && n.getDialer(peer) != nil {
			n.admission.keys.takeToken(peer)
		} else {
			n.admission.sources.takeToken(handshakeSlot.Source)
		}
		return err
	})
	if err != nil {
		n.reportFailure(peer, conn.RemoteAddr(), err)
	}
}

func (n *Network) establishOutbound(conn net.Conn, peer chain.MemberKey) error {
	err := n.runHandshake(conn, func(ctx context.Context) error {
		if _, err := conn.Write(append([]byte(preambleMagic), n.self[:]...)); err != nil {
			return err
		}
		return n.authenticate(ctx, conn, peer, true)
	})
	if err != nil {
		n.reportFailure(peer, conn.RemoteAddr(), err)
	}
	return err
}

// runHandshake calls handshake under the handshake timeout, and closes conn if it fails.
func (n *Network) runHandshake(conn net.Conn, handshake func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(n.ctx, n.limits.handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	configureSocket(conn)
	err := handshake(ctx)
	if err == nil {
		return nil
	}

	conn.Close()
	// Port probes and redundant dials end in EOF, which is no failure.
	_, isFailure := errors.AsType[failure](err)
	if isFailure || errors.Is(err, errSuperseded) || errors.Is(err, errExcluded) || errors.Is(err, io.EOF) {
		return err
	}
	return failureHandshake.wrap("%w", err)
}

// readPreamble returns the key that the dialer claims, if the rate limits admit its handshake.
func (n *Network) readPreamble(conn net.Conn, handshakeSlot *slotpool.Slot) (peer chain.MemberKey, err error) {
	var preamble [len(preambleMagic) + len(peer)]byte
	if _, err := io.ReadFull(conn, preamble[:]); err != nil {
		return peer, err
	}
	if magic := string(preamble[:len(preambleMagic)]); magic != preambleMagic {
		return peer, fmt.Errorf("connection starts with %q, which is not the peer protocol", magic)
	}
	switch peer = chain.MemberKey(preamble[len(preambleMagic):]); {
	case peer == n.self:
		return peer, errors.New("the dialer claims this node's own key")
	case n.isExcluded(peer):
		return peer, errExcluded
	case !n.admission.sources.hasToken(handshakeSlot.Source) || !n.admission.keys.hasToken(peer):
		return peer, failureAdmission.wrap("too many handshakes")
	}
	return peer, nil
}

// authenticate runs TLS and the hello exchange until ctx ends, and registers the connection.
func (n *Network) authenticate(ctx context.Context, conn net.Conn, peer chain.MemberKey, isOutbound bool) (err error) {
	source := slotpool.GetSource(conn)
	if conn = newDirectConn(conn); n.config.WrapConn != nil {
		conn = n.config.WrapConn(conn, peer)
	}
	c := n.newConnection(conn, peer, source)
	keepOpen := context.AfterFunc(ctx, func() { conn.Close() })
	startedAt := time.Now()
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		// The signatures are not post-quantum either, and reports are public a second later.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// VerifyConnection pins the key in place of a certificate chain.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			if !key.Equal(ed25519.PublicKey(peer[:])) {
				return &wrongKeyError{key, peer, state.PeerCertificates[0].Subject.CommonName}
			}
			return nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil },
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			// From here the listener's side of the handshake takes one round trip, as the dialer's does in all.
			startedAt = time.Now()
			return n.certificate.Load(), nil
		},
	}
	if c.tls = tls.Server(&c.socket, config); isOutbound {
		c.tls = tls.Client(&c.socket, config)
	}
	if err := c.tls.Handshake(); err != nil {
		return err
	}
	c.clock.addProvenSample(getMonotonicTime(), time.Since(startedAt))
	peerHello, err := n.exchangeHellos(c)
	if err != nil {
		return err
	}
	c.socket.startBuffering()
	if !isOutbound {
		n.waitForFirstDial(ctx, &peerHello.address)
	}
	if err := n.admitSession(ctx, c, peerHello); err != nil {
		return err
	}
	keepOpen()
	return nil
}

// exchangeHellos returns the peer's hello. The arbiter's own follows in register, or here on a
// mismatch, so that both operators see the reason.
func (n *Network) exchangeHellos(c *connection) (*hello, error) {
	writeHello := func() error {
		_, err := c.tls.Write(c.appendFrame(nil, frame{frameHello, n.newHello(0).encode()}, getMonotonicTime()))
		return err
	}
	if !n.isArbiter(c.peer) {
		if err := writeHello(); err != nil {
			return nil, err
		}
	}
	kind, size, err := c.readHeader()
	if err != nil {
		return nil, err
	}
	if kind != frameHello && kind != frameDuplicateRefusal || size > maxHelloBytes {
		return nil, failureMalformed.wrap("first frame has kind %d and %d bytes, expected a hello", kind, size)
	}
	data, err := c.readPayload(nil, size)
	if err != nil {
		return nil, err
	}
	if kind == frameDuplicateRefusal {
		return nil, c.receiveDuplicateReport(kind, data)
	}
	peerHello, err := decodeHello(data, n.config.protocolVersion, n.config.NetworkID)
	if version, isRefused := errors.AsType[versionError](err); isRefused {
		n.updatePeerRecord(c.peer, func(record *peerRecord) {
			record.release, record.refusedVersion, record.versionRefusedAt = "", uint16(version), getMonotonicTime()
		})
	}
	if err != nil {
		if n.isArbiter(c.peer) {
			err = errors.Join(err, writeHello())
		}
		return nil, err
	}
	if err := peerHello.address.Verify(); err != nil || peerHello.address.PublicKey != c.peer {
		return nil, failureMalformed.wrap("hello does not hold a valid address record of the peer")
	}
	return peerHello, nil
}
