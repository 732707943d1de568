package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store/ingest"
	"github.com/pico-markets/oracle/internal/support/httpclient"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	// warningInterval limits the log lines about one recurring failure.
	warningInterval = 30 * time.Second
	// upstreamConnectionCount covers the stream and one request of each task.
	upstreamConnectionCount = 6
)

// upstream is one followed node. Each has its own clients, so that none can mislead another's.
type upstream struct {
	// label is its index in gateway.upstreams. Metrics are public, so they hold no URL.
	label   string
	options client.Options
	source  ingest.Source
	// streamClient follows the rounds, and client reads all else. Only for the first is pruned data a failure.
	streamClient, client atomic.Pointer[client.Client]
	report               atomic.Pointer[statusReport]
	// isUnreachable is true if the last request for its status has failed.
	isUnreachable atomic.Bool
	// lastFetch describes its last fetch of history, or is nil.
	lastFetch atomic.Pointer[fetchTiming]
	// prunedHeight is the last height that the gateway needed, and that the upstream had pruned.
	prunedHeight atomic.Uint64
	// failed wakes monitorUpstream.
	failed wakeup.Signal
	// Each reason has its own rate limit, so that timeouts cannot hide the others.
	unavailableWarning, unverifiableWarning, prunedWarning rate.Sometimes
}

func (u *upstream) getClient() *client.Client { return u.client.Load() }

// resetClients replaces clients that may have seen a fork, and then refuse all further rounds. The
// store decides what is a fork, and the upstream may return to the stored chain.
func (u *upstream) resetClients() error {
	streamClient, err := client.New(u.options)
	if err != nil {
		return err
	}
	historyOptions := u.options
	historyOptions.OnEndpointError = func(endpoint string, err error) {
		if !errors.Is(err, client.ErrPruned) {
			u.options.OnEndpointError(endpoint, err)
		}
	}
	historyClient, err := client.New(historyOptions)
	if err != nil {
		return err
	}

	u.streamClient.Store(streamClient)
	u.client.Store(historyClient)
	return nil
}

func newHTTPClient(dial httpclient.DialFunc) *http.Client {
	options := httpclient.Options{Timeout: client.DefaultRequestTimeout, MaxIdleConnections: upstreamConnectionCount, Dial: dial}
	return httpclient.NewClient(httpclient.NewTransport(options))
}

func (g *gateway) createUpstreams(urls []string, httpClient *http.Client) error {
	for index, url := range urls {
		u := &upstream{label: strconv.Itoa(index), source: ingest.Source{BaseURL: url, HTTPClient: httpClient}, failed: wakeup.New()}
		for _, warning := range []*rate.Sometimes{&u.unavailableWarning, &u.unverifiableWarning, &u.prunedWarning} {
			warning.Interval = warningInterval
		}
		u.options = client.Options{
			Genesis: g.genesis, Now: g.now, Endpoints: []string{url}, HTTPClient: httpClient,
			// The root of trust is the stored chain or the checkpoint, whose age storeBatch checks.
			TrustExpiredCheckpoint: true,
			OnEndpointError:        func(endpoint string, err error) { g.reportUpstreamError(u, fmt.Errorf("%s: %w", endpoint, err)) },
		}
		if err := u.resetClients(); err != nil {
			return fmt.Errorf("gateway.upstreams[%d]: %w", index, err)
		}
		g.upstreams = append(g.upstreams, u)
	}
	return nil
}

func (g *gateway) reportUpstreamError(u *upstream, err error) {
	if errors.Is(err, client.ErrCheckpointExpired) {
		g.expiryWarning.Do(func() { g.logger.Error("this gateway stores no further round", "error", err) })
		return
	}

	_ = ingest.RecordProvenFork(g.store, err) // The store logs a fork.
	u.failed.Notify()

	report := func(reason string, warning *rate.Sometimes, message string) {
		g.metrics.upstreamErrors.WithLabelValues(u.label, reason).Inc()
		warning.Do(func() { g.logger.Warn(message, "upstream", u.label, "error", err) })
	}
	switch {
	case errors.Is(err, client.ErrUnverifiable):
		report("unverifiable", &u.unverifiableWarning, "upstream is unverifiable")
	case errors.Is(err, client.ErrPruned):
		u.prunedHeight.Store(g.getTrustedHeader().Height + 2)
		report("pruned", &u.prunedWarning, "upstream has pruned the round that this gateway needs next; "+
			"add an upstream that has it, or move the data directory away and start from a recent checkpoint")
	default:
		report("unavailable", &u.unavailableWarning, "upstream is unavailable")
	}
}
