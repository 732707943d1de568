package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/client"
)

// warningInterval limits the log lines about one recurring failure.
const warningInterval = 30 * time.Second

// upstream is one followed node.
type upstream struct {
	// label is its index in gateway.upstreams. Metrics are public, so they hold no URL.
	label  string
	client *client.Client
	// Unverifiable answers have their own warning rate limit, so that timeouts cannot hide them.
	unavailableWarning, unverifiableWarning rate.Sometimes
}

func (g *gateway) createClients(urls []string, dial func(context.Context, string, string) (net.Conn, error)) (err error) {
	options := client.Options{Genesis: g.genesis, Now: g.now, TrustExpiredCheckpoint: true}
	if dial != nil {
		options.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: dial}}
	}
	for index, url := range urls {
		u := &upstream{label: strconv.Itoa(index)}
		u.unavailableWarning.Interval, u.unverifiableWarning.Interval = warningInterval, warningInterval
		options.Endpoints = []string{url}
		options.OnEndpointError = func(endpoint string, err error) { g.reportUpstreamError(u, fmt.Errorf("%s: %w", endpoint, err)) }
		if u.client, err = client.New(options); err != nil {
			return fmt.Errorf("gateway.upstreams[%d]: %w", index, err)
		}
		g.upstreams = append(g.upstreams, u)
	}
	options.Endpoints = urls
	options.OnEndpointError = func(endpoint string, err error) {
		g.logger.Debug("background request failed", "endpoint", endpoint, "error", err)
	}
	g.anyUpstream, err = client.New(options)
	return err
}

func (g *gateway) closeClients() error {
	err := g.anyUpstream.Close()
	for _, u := range g.upstreams {
		err = errors.Join(err, u.client.Close())
	}
	return err
}

func (g *gateway) reportUpstreamError(u *upstream, err error) {
	reason, warning := "unavailable", &u.unavailableWarning
	if errors.Is(err, client.ErrUnverifiable) {
		reason, warning = "unverifiable", &u.unverifiableWarning
	} else if errors.Is(err, client.ErrPruned) {
		return
	}
	g.metrics.upstreamErrors.WithLabelValues(u.label, reason).Inc()
	warning.Do(func() { g.logger.Warn("upstream is "+reason, "upstream", u.label, "error", err) })
}
