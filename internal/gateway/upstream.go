package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/support/httpclient"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	// warningInterval limits the log lines about one recurring failure.
	warningInterval = 30 * time.Second
	// upstreamConnectionCount covers the stream and one request of each task.
	upstreamConnectionCount = 6
)

// upstream is one followed node.
type upstream struct {
	historysync.HTTPSource
	// label is its index in gateway.upstreams. Metrics are public, so they hold no URL.
	label string
	// extraSilence grows with each silent stream and decays with each delivery, so that reconnects keep no slow link congested.
	// Only followUpstream uses it.
	extraSilence time.Duration
	// It has lacked the round after gapHeight since gapSince, unless that is zero. Only followUpstream uses them.
	gapHeight uint64
	gapSince  time.Time
	report    atomic.Pointer[statusReport]
	// isUnreachable is true if the last request for its status has failed.
	isUnreachable atomic.Bool
	// prunedHeight is the last height that the gateway needed, and that the upstream had pruned.
	prunedHeight atomic.Uint64
	// failed wakes monitorUpstream.
	failed wakeup.Signal
	// Each reason has its own rate limit, so that timeouts cannot hide the others.
	unavailableWarning, unverifiableWarning, prunedWarning rate.Sometimes
}

func newHTTPClient(dial httpclient.DialFunc) *http.Client {
	options := httpclient.Options{Timeout: apiclient.DefaultTimeout, MaxIdleConnections: upstreamConnectionCount, Dial: dial}
	return httpclient.NewClient(httpclient.NewTransport(options))
}

func (g *gateway) createUpstreams(urls []string, httpClient *http.Client) error {
	for index, url := range urls {
		client, err := apiclient.New(url, apiclient.Options{HTTPClient: httpClient})
		if err != nil {
			return fmt.Errorf("gateway.upstreams[%d]: %w", index, err)
		}
		u := &upstream{HTTPSource: historysync.HTTPSource{Client: client}, label: strconv.Itoa(index), failed: wakeup.New()}
		for _, warning := range []*rate.Sometimes{&u.unavailableWarning, &u.unverifiableWarning, &u.prunedWarning} {
			warning.Interval = warningInterval
		}
		g.upstreams = append(g.upstreams, u)
	}
	return nil
}

func (g *gateway) listSources() (sources []historysync.Source) {
	for _, u := range g.upstreams {
		sources = append(sources, u)
	}
	return sources
}

func (g *gateway) findUpstream(source historysync.Source) *upstream {
	return g.upstreams[slices.IndexFunc(g.upstreams, func(u *upstream) bool { return source == u || source == u.HTTPSource })]
}

// fetchCertificate asks the reachable upstreams for late votes. A failure says nothing about their health.
func (g *gateway) fetchCertificate(ctx context.Context, request latevotes.Request) chain.Certificate {
	reachable := slices.DeleteFunc(slices.Clone(g.upstreams), func(u *upstream) bool { return u.isUnreachable.Load() })
	return latevotes.Fetch(ctx, request, latevotes.GatewayTimeout, reachable,
		func(ctx context.Context, u *upstream) (*chain.Certificate, error) {
			return u.GetCertificate(ctx, request.Header.Round)
		})
}

// reportFetchError reports a failed request for history. An upstream may lack old data, so that is no failure.
func (g *gateway) reportFetchError(source historysync.Source, err error) {
	if !errors.Is(err, trust.ErrPruned) {
		g.reportUpstreamError(g.findUpstream(source), err)
	}
}

func (g *gateway) reportUpstreamError(u *upstream, err error) {
	if errors.Is(err, trust.ErrCheckpointExpired) {
		g.expiryWarning.Do(func() { g.logger.Error("this gateway stores no further round", "error", err) })
		return
	}

	u.failed.Notify()

	report := func(reason string, warning *rate.Sometimes, message string) {
		g.metrics.upstreamErrors.WithLabelValues(u.label, reason).Inc()
		warning.Do(func() { g.logger.Warn(message, "upstream", u.label, "url", u.Name(), "error", err) })
	}
	switch {
	case errors.Is(err, trust.ErrUnverifiable):
		report("unverifiable", &u.unverifiableWarning, "upstream is unverifiable")
	case errors.Is(err, trust.ErrPruned):
		u.prunedHeight.Store(g.root.GetTrustedHeader().Height + 2)
		report("pruned", &u.prunedWarning, "upstream has pruned the round that this gateway needs next; "+
			"add an upstream that has it, or move the data directory away and start from a recent checkpoint")
	default:
		report("unavailable", &u.unavailableWarning, "upstream is unavailable")
	}
}
