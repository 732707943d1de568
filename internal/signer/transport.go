package signer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"

	"github.com/pico-markets/oracle/chain"
)

// UnixPrefix starts the address of a Unix socket. Any other address is host:port.
const UnixPrefix = "unix:"

// Credentials authenticate one end of a TLS connection. Keys are pinned, so there is no authority and no expiry.
type Credentials struct {
	// Key is never the member's key, with which an active node can sign any TLS handshake.
	Key ed25519.PrivateKey
	// IsTrusted reports whether the other end may have key.
	IsTrusted func(key chain.MemberKey) bool
}

func (c *Credentials) newTLSConfig() (*tls.Config, error) {
	template := new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, c.Key.Public(), c.Key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: c.Key}},
		// VerifyConnection pins the key in place of a certificate chain.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			if !isEd25519 || !c.IsTrusted(chain.MemberKey(key)) {
				return fmt.Errorf("TLS key %x is not in the credentials", []byte(key))
			}
			return nil
		},
	}, nil
}

// Listen binds address. A Unix socket admits the owner and the group of its file, and TCP the keys that credentials trusts.
// The caller holds the signer's lock, because Listen replaces the socket of an earlier process.
func Listen(address string, credentials *Credentials) (net.Listener, error) {
	if path, isUnix := strings.CutPrefix(address, UnixPrefix); isUnix {
		return listenUnix(path)
	}
	config, err := credentials.newTLSConfig()
	if err != nil {
		return nil, err
	}
	return tls.Listen("tcp", address, config)
}

func listenUnix(path string) (net.Listener, error) {
	// Linux would bind these in the abstract namespace, which has no permissions.
	if path == "" || path[0] == '@' {
		return nil, fmt.Errorf("socket path is %q, expected a file", path)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			return nil, errors.Join(fmt.Errorf("another process listens on %s", path), conn.Close())
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	// A later chmod would leave the socket open to all users for a moment.
	defer syscall.Umask(syscall.Umask(0o007))
	return net.Listen("unix", path)
}

// newDialer returns a function that connects to the signer at address. credentials may be nil for a Unix socket.
func newDialer(address string, credentials *Credentials) (func(context.Context) (net.Conn, error), error) {
	dialer := &net.Dialer{Timeout: heartbeatTimeout}
	if path, isUnix := strings.CutPrefix(address, UnixPrefix); isUnix {
		return func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "unix", path) }, nil
	}
	config, err := credentials.newTLSConfig()
	if err != nil {
		return nil, err
	}
	tlsDialer := &tls.Dialer{NetDialer: dialer, Config: config}
	return func(ctx context.Context) (net.Conn, error) { return tlsDialer.DialContext(ctx, "tcp", address) }, nil
}
