package signer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// maxHandshakeCount bounds the concurrent signatures of TLS handshakes, which any host can cause. They have their own connections.
	maxHandshakeCount = 8
	// idleTimeout exceeds the default period, so that no signature waits for a new connection.
	idleTimeout = 10 * time.Minute
)

var errNoHeartbeat = errors.New("no heartbeat was sent yet")

// ClientOptions name a signer, and the key that it must have.
type ClientOptions struct {
	Address     string
	Credentials *Credentials
	NetworkID   chain.Hash
	PublicKey   chain.MemberKey
	// Node is the node's advertised address.
	Node   string
	Logger *slog.Logger
}

// Client is a node's connection to its signer. Its methods are safe for concurrent use.
type Client struct {
	options   ClientOptions
	transport http.RoundTripper
	status    atomic.Pointer[Status]
}

// Status is the result of the last heartbeat. LeaseState is zero if Err is not nil.
type Status struct {
	LeaseState
	Err error
}

// NewClient returns a client of the signer in options. It opens no connection before the first request.
func NewClient(options ClientOptions) (*Client, error) {
	dial, err := newDialer(options.Address, options.Credentials)
	if err != nil {
		return nil, err
	}
	c := &Client{options: options, transport: &http.Transport{
		DialContext:         func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) },
		MaxIdleConnsPerHost: 2 * maxHandshakeCount, IdleConnTimeout: idleTimeout, DisableCompression: true,
	}}
	c.status.Store(&Status{Err: errNoHeartbeat})
	return c, nil
}

// Close closes the idle connections.
func (c *Client) Close() { (&http.Client{Transport: c.transport}).CloseIdleConnections() }

// GetStatus returns the last known status of the signer, without I/O.
func (c *Client) GetStatus() Status { return *c.status.Load() }

// FetchLeaseState requests the state of the lease from the signer. It starts no session.
func (c *Client) FetchLeaseState(ctx context.Context) (LeaseState, error) {
	return c.sendHeartbeat(ctx, heartbeat{})
}

// AcquireSession waits as a standby until the signer grants a session, and returns nil if ctx ends first. The session
// outlives ctx, and the caller must close it. getHealth precedes each heartbeat, and must not block. Its calls do not overlap.
func (c *Client) AcquireSession(ctx context.Context, getHealth func() Health) *Session {
	for {
		state, err := c.sendHeartbeat(ctx, heartbeat{Node: c.options.Node, Health: getHealth()})
		c.storeStatus(ctx, state, err)
		if state.SessionID != 0 {
			session := c.newSession(state.SessionID)
			session.loops.Go(func() { session.sendHeartbeats(getHealth) })
			session.loops.Go(session.sendReservations)
			session.loops.Go(session.sendChunks)
			return session
		}
		interval := heartbeatInterval
		if state.ActiveNode != "" && !state.IsActiveHealthy {
			interval = takeoverHeartbeatInterval
		}
		if !ctxtime.Sleep(ctx, interval) {
			return nil
		}
	}
}

// storeStatus ignores a heartbeat that ctx has interrupted, and logs the first of consecutive failures.
func (c *Client) storeStatus(ctx context.Context, state LeaseState, err error) {
	if err != nil && ctx.Err() != nil {
		return
	}
	previous := c.status.Swap(&Status{state, err})
	if err != nil && (previous.Err == nil || errors.Is(previous.Err, errNoHeartbeat)) {
		c.options.Logger.Error("cannot use the signer", "signer", c.options.Address, "error", err)
	}
}

func (c *Client) sendHeartbeat(ctx context.Context, request heartbeat) (state LeaseState, err error) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	request.NetworkID, request.PublicKey = c.options.NetworkID, c.options.PublicKey
	body, err := json.Marshal(request)
	if err != nil {
		return state, err
	}
	if body, _, err = c.post(ctx, pathHeartbeat, 0, body); err != nil {
		// The other connections are likely to be broken too, and each would cost a timeout.
		c.Close()
		return state, err
	}
	if err := json.Unmarshal(body, &state); err != nil {
		return LeaseState{}, err
	}
	return state, nil
}

// post returns the body and the header of a successful response.
func (c *Client) post(ctx context.Context, path string, sessionID uint64, body []byte) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://signer"+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set(sessionHeader, strconv.FormatUint(sessionID, 10))
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	limit := int64(maxMessageBytes)
	if path == pathReadLog || request.URL.Path == pathReadFile {
		limit = maxLogBytes
	}
	if body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, limit)); err != nil {
		return nil, nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("the signer refuses: %.400q", bytes.TrimSpace(body))
	}
	return body, response.Header, nil
}
