package feed

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// probeListing checks a pair that no source has, as a validator does beside its running feed.
func probeListing(t *testing.T, running *Feed, config Config, transport http.RoundTripper) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	options := Options{Period: 30 * time.Second, Transport: transport, RunningFeed: running}
	_, err := Probe(ctx, config, options, []string{"NEW-USD"}, []string{"BTC-USD"})
	require.NoError(t, err)
}

// banningTransport answers every request with a ban of one day.
type banningTransport struct{ requestCount atomic.Int64 }

func (b *banningTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	b.requestCount.Add(1)
	header := http.Header{"Retry-After": {"86400"}}
	return &http.Response{StatusCode: http.StatusTeapot, Header: header, Body: http.NoBody, Request: request}, nil
}

func TestProbeObeysTheBanOfTheRunningFeed(t *testing.T) {
	for name, source := range map[string]SourceConfig{
		"poll": newMockSource("a"), "stream": {Name: "a", Stream: "binance", URL: "ws://127.0.0.1:1/ws"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, transport := Config{Sources: []SourceConfig{source}}, new(banningTransport)
				config.MinSources = 1
				running := StartFeed(t, config, Options{Period: 30 * time.Second, Transport: transport})
				running.SetPairs([]string{"BTC-USD"})
				time.Sleep(time.Minute)
				require.EqualValues(t, 1, transport.requestCount.Load())
				probeListing(t, running, config, transport)
				require.EqualValues(t, 1, transport.requestCount.Load())
			})
		})
	}
}

func TestRunningFeedObeysTheBanThatAProbeHasReceived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var polls pollRecorder
		config := Config{Sources: []SourceConfig{newMockSource("a")}}
		config.MinSources = 1
		running := StartMockFeed(t, 30*time.Second, config, MockVendors{"a": polls.wrap(serveBitcoin(100))})
		SampleNextRound(running, "BTC-USD")
		probeListing(t, running, config, new(banningTransport))
		synctest.Wait()
		polls.takeOffsets(time.Now())
		time.Sleep(time.Hour)
		require.Empty(t, polls.takeOffsets(time.Now()))
	})
}

func TestKnownProbeIgnoresTheMinIntervalOfTheRunningFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minInterval = 20 * time.Second
		var polls pollRecorder
		config, vendors := ParseConfig(t, FormatSources("a\nmin_interval = '20s'")), MockVendors{"a": polls.wrap(serveBitcoin(100))}
		config.MinSources = 1
		startedAt, running := time.Now(), StartMockFeed(t, 30*time.Second, config, vendors)
		time.Sleep(time.Second)
		probeListing(t, running, config, HandlerTransport{vendors})

		offsets := slices.DeleteFunc(polls.takeOffsets(startedAt), func(offset time.Duration) bool { return offset >= minInterval })
		var violation error
		if len(offsets) > 1 {
			violation = fmt.Errorf("requests at %v, expected one per %s", offsets, minInterval)
		}
		knownbug.ExpectFailure(t, "SO707", violation)
		knownbug.ExpectAtMost(t, "SO707", "the number of requests within min_interval", len(offsets), 2)
	})
}
