package feed

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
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

// probeBesideRounds checks pair while a feed of source samples otherPair. It returns the least time between two requests, and the result.
func probeBesideRounds(t *testing.T, source SourceConfig, period time.Duration, vendor http.HandlerFunc, pair, otherPair string) (
	leastInterval time.Duration, status PairStatus,
) {
	var polls pollRecorder
	config, transport := Config{Sources: []SourceConfig{source}}, HandlerTransport{polls.wrap(vendor)}
	config.MinSources = 1
	startedAt, running := time.Now(), StartFeed(t, config, Options{Period: period, Transport: transport})
	running.SetPairs([]string{otherPair})
	var probing sync.WaitGroup
	probing.Go(func() {
		time.Sleep(4*period - 2050*time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		inspection, err := Probe(ctx, config, Options{Period: period, Transport: transport, RunningFeed: running}, []string{pair}, nil)
		if assert.NoError(t, err) {
			status = inspection.Pairs[0]
		}
	})
	for round := range 5 {
		price := SampleNextRound(running, otherPair)[0]
		require.True(t, round < 2 || price != chain.NoPrice, "round %d has no firm price at a period of %s", round, period)
	}
	probing.Wait()

	leastInterval = time.Hour
	offsets := polls.takeOffsets(startedAt)
	for index, offset := range offsets[1:] {
		leastInterval = min(leastInterval, offset-offsets[index])
	}
	return leastInterval, status
}

// SO707. With an interval of 20 s, no check of 10 s can see a change.
func TestProbeSharesTheMinIntervalOfTheRunningFeed(t *testing.T) {
	for _, test := range []struct{ period, minInterval time.Duration }{
		{30 * time.Second, 20 * time.Second}, {30 * time.Second, time.Second}, {5 * time.Second, time.Second}, {time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := newMockSource("a")
			source.MinInterval.Duration = test.minInterval
			vendor := serveQuotes(func() map[string]any { return map[string]any{"BTC-USD": addJitter(100), "NEW-USD": addJitter(5)} })
			leastInterval, status := probeBesideRounds(t, source, test.period, vendor, "NEW-USD", "BTC-USD")
			require.GreaterOrEqual(t, leastInterval, test.minInterval, "%+v", test)
			require.Equal(t, test.minInterval == time.Second, status.HasEstimate(), "%+v", test)
		})
	}
}

// Massive answers only for the requested symbols. At a period of 1 s, the running feed leaves no gap.
func TestKnownProbeWithItsOwnSymbolsExceedsMinIntervalAtAShortPeriod(t *testing.T) {
	t.Setenv("TEST_API_KEY", "key")
	source := SourceConfig{Name: "a", Preset: "massive", URL: "http://127.0.0.1/a", APIKeyEnv: "TEST_API_KEY"}
	source.Pairs = []string{"EUR-USD", "GBP-USD"}
	vendor := func(writer http.ResponseWriter, request *http.Request) {
		price := addJitter(1.2)
		fmt.Fprintf(writer, `{"status":"OK","tickers":[{"ticker":%q,"lastQuote":{"b":%v,"a":%v,"t":%d}}]}`,
			request.URL.Query().Get("tickers"), price, price*1.0001, time.Now().UnixMilli())
	}
	for _, period := range []time.Duration{30 * time.Second, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			// The virtual time starts on a Saturday.
			time.Sleep(72 * time.Hour)
			leastInterval, status := probeBesideRounds(t, source, period, vendor, "GBP-USD", "EUR-USD")
			require.True(t, status.HasEstimate())
			var violation error
			if leastInterval < time.Second {
				violation = fmt.Errorf("two requests are %s apart, expected at least 1s", leastInterval)
			}
			if period > time.Second {
				require.NoError(t, violation)
			} else {
				knownbug.ExpectFailure(t, "SO707", violation)
				knownbug.ExpectAtMost(t, "SO707", "shortfall of the least interval", time.Second-leastInterval, 900*time.Millisecond)
			}
		})
	}
}
