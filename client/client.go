// Package client reads prices from untrusted validators and gateways, and verifies every answer
// from the genesis file or a checkpoint. An endpoint that fails, lags or sends invalid data is replaced by the next.
package client

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/pico-markets/oracle/chain"
)

// Defaults of Options.
const (
	DefaultRequestTimeout   = 5 * time.Second
	DefaultHedgeDelay       = 500 * time.Millisecond
	DefaultMaxCheckpointAge = 14 * 24 * time.Hour
)

const idleConnectionsPerEndpoint = 64

// Options configure a Client. Only Genesis and Endpoints are required.
type Options struct {
	Genesis *chain.Genesis
	// Endpoints are base URLs such as "https://oracle.example.com", in order of preference.
	Endpoints []string
	// CheckpointFile keeps the newest verified header and all handovers across restarts. If the
	// file does not exist, the client starts from Genesis and creates it.
	CheckpointFile string
	// MaxCheckpointAge bounds the age of the loaded checkpoint, because members that have retired
	// since then could forge its successors.
	MaxCheckpointAge time.Duration
	// RequestTimeout bounds one HTTP request to one endpoint.
	RequestTimeout time.Duration
	// HedgeDelay is how long a read of the latest value waits for an endpoint before it also asks the next.
	HedgeDelay time.Duration
	// HTTPClient must have no Timeout, which would end subscriptions.
	HTTPClient *http.Client
	// OnEndpointError observes each failure that causes a failover. It may be called concurrently.
	OnEndpointError func(endpoint string, err error)
	// Now is the wall clock for the age of values and checkpoints.
	Now func() time.Time
}

// Client is safe for concurrent use.
type Client struct {
	*verifier
	options   Options
	endpoints []*endpoint
	// preferredIndex is the endpoint that last gave a good answer.
	preferredIndex atomic.Int64
	// transport is nil if the caller supplied the HTTP client.
	transport *http.Transport
}

// LoadGenesis reads and validates a genesis file.
func LoadGenesis(path string) (*chain.Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	genesis, err := chain.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return genesis, nil
}

// New returns a client without contacting any endpoint.
func New(options Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("Options.Endpoints is empty, expected at least one URL")
	}
	verifier, err := newVerifier(options)
	if err != nil {
		return nil, err
	}
	if options.HedgeDelay < 0 {
		return nil, fmt.Errorf("Options.HedgeDelay is %s, expected a positive duration", options.HedgeDelay)
	}
	if path := options.CheckpointFile; path != "" {
		// Found later, this would fail every read as if the endpoints were at fault.
		probe, err := renameio.TempFile(filepath.Dir(path), path)
		if err != nil {
			return nil, fmt.Errorf("checkpoint file %s is not writable: %w", path, err)
		}
		defer probe.Cleanup() //nolint:errcheck // It only removes an empty temporary file.
	}
	c := &Client{verifier: verifier, options: options}
	httpClient := options.HTTPClient
	if httpClient == nil {
		c.transport = &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true,
			MaxIdleConnsPerHost: idleConnectionsPerEndpoint, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxErrorBytes}
		// An untrusted endpoint must not direct requests to other hosts.
		httpClient = &http.Client{Transport: c.transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	}
	for _, baseURL := range options.Endpoints {
		e, err := newEndpoint(baseURL, httpClient, cmp.Or(options.RequestTimeout, DefaultRequestTimeout))
		if err != nil {
			return nil, err
		}
		c.endpoints = append(c.endpoints, e)
	}
	return c, nil
}

// Close writes the checkpoint file and closes idle connections. Subscriptions are closed separately.
func (c *Client) Close() error {
	if c.transport != nil {
		c.transport.CloseIdleConnections()
	}
	return c.trust.saveCheckpoint()
}

// Checkpoint returns what the client has verified so far.
func (c *Client) Checkpoint() Checkpoint { return *c.trust.current.Load() }
