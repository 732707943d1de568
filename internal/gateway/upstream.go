package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/httpclient"
	"github.com/pico-markets/oracle/internal/wakeup"
)

const (
	// warningInterval limits the log lines about one recurring failure.
	warningInterval = 30 * time.Second
	// upstreamConnectionCount covers the stream and one request of each task.
	upstreamConnectionCount = 6
)

// upstream is one followed node. Each has its own client, so that none can mislead another's.
type upstream struct {
	// label is its index in gateway.upstreams. Metrics are public, so they hold no URL.
	label   string
	options client.Options
	client  atomic.Pointer[client.Client]
	report  atomic.Pointer[statusReport]
	// failed wakes monitorUpstream.
	failed wakeup.Signal
	// Unverifiable answers have their own warning rate limit, so that timeouts cannot hide them.
	unavailableWarning, unverifiableWarning rate.Sometimes
}

func (u *upstream) getClient() *client.Client { return u.client.Load() }

// resetClient replaces a client that has seen a fork, which refuses all further rounds. The store
// decides what is a fork, and the upstream may return to the stored chain.
func (u *upstream) resetClient() error {
	replacement, err := client.New(u.options)
	if err == nil {
		u.client.Store(replacement)
	}
	return err
}

// fetchUnverified bypasses the client, which rejects the rounds of another branch.
func (u *upstream) fetchUnverified(ctx context.Context, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(u.options.Endpoints[0], "/")+path, nil)
	if err != nil {
		return err
	}
	response, err := u.options.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s has status %d", path, response.StatusCode)
	}
	return read(response.Body)
}

func newHTTPClient(dial httpclient.DialFunc) *http.Client {
	options := httpclient.Options{Timeout: client.DefaultRequestTimeout, MaxIdleConnections: upstreamConnectionCount, Dial: dial}
	return httpclient.NewClient(httpclient.NewTransport(options))
}

func (g *gateway) createUpstreams(urls []string, httpClient *http.Client) error {
	for index, url := range urls {
		u := &upstream{label: strconv.Itoa(index), failed: wakeup.New()}
		u.unavailableWarning.Interval, u.unverifiableWarning.Interval = warningInterval, warningInterval
		// The root of trust is the stored chain or the checkpoint, whose age Run has checked.
		u.options = client.Options{Genesis: g.genesis, Now: g.now, Endpoints: []string{url}, HTTPClient: httpClient, TrustExpiredCheckpoint: true}
		u.options.OnEndpointError = func(endpoint string, err error) { g.reportUpstreamError(u, fmt.Errorf("%s: %w", endpoint, err)) }
		if err := u.resetClient(); err != nil {
			return fmt.Errorf("gateway.upstreams[%d]: %w", index, err)
		}
		g.upstreams = append(g.upstreams, u)
	}
	return nil
}

func (g *gateway) reportUpstreamError(u *upstream, err error) {
	if fork, ok := errors.AsType[*client.ForkError](err); ok {
		g.recordFork(fork.Trusted, fork.Conflicting)
	}
	reason, warning := "unavailable", &u.unavailableWarning
	if errors.Is(err, client.ErrUnverifiable) {
		reason, warning = "unverifiable", &u.unverifiableWarning
	} else if errors.Is(err, client.ErrPruned) {
		return
	}
	u.failed.Notify()
	g.metrics.upstreamErrors.WithLabelValues(u.label, reason).Inc()
	warning.Do(func() { g.logger.Warn("upstream is "+reason, "upstream", u.label, "error", err) })
}
