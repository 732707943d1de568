// Package node runs one validator: it drives a replica.Machine with the peer network, the disk,
// the price feed and the clocks, and serves the API, metrics and admin listeners.
package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// Options configure Run. The zero value is the production node, and the functions are hooks for
// tests and fault injection.
type Options struct {
	// CheckpointFile is a checkpoint of the client SDK, which is only read. An empty store starts
	// at its round instead of genesis, and a round that contradicts it stops the node. The default is the home's.
	CheckpointFile string
	// TrustExpiredCheckpoint lifts the age limit of the genesis file and the stored history, until a round within it is stored.
	TrustExpiredCheckpoint bool
	// Logger defaults to text on standard error.
	Logger *slog.Logger
	// Collectors are exported beside the node's own metrics.
	Collectors []prometheus.Collector
	// Reloads signals that the files which can change at run time should be read again.
	Reloads <-chan struct{}
	// Now replaces the wall clock. Timers stay on the monotonic clock.
	Now func() time.Time
	// NewMachine replaces replica.New.
	NewMachine func(replica.Config, replica.Instant) (replica.Machine, error)
	// Dial replaces the TCP dialer for peer connections.
	Dial func(ctx context.Context, peer chain.MemberKey, address string) (net.Conn, error)
	// WrapConn wraps every inbound and outbound peer connection before its TLS handshake. TLS then
	// proves that the other side is peer. The result must unblock on Close. It saves a
	// goroutine per write if it implements p2p.NonblockingWriter, as conn does on Linux.
	WrapConn func(conn net.Conn, peer chain.MemberKey) net.Conn
	// WrapHandler wraps the handler of the API listener.
	WrapHandler func(http.Handler) http.Handler
}
