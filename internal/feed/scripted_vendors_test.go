package feed

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

// bookMap has the books of one vendor by symbol.
type bookMap map[string]stream.Quote

// scriptedVendor streams the result of getBooks every gapStep, or serves it to polls. A stream is down while that result is nil.
type scriptedVendor struct {
	isPolled, isConverted, hasTimestamps bool
	// An inverted vendor lists X as the quote currency. latency delays each response to a poll.
	isInverted           bool
	minInterval, latency time.Duration
	getBooks             func(elapsed time.Duration) bookMap
	// getServerTime sets the Date header of each poll, and may be nil.
	getServerTime func() time.Time
}

// scriptedTest passes the books of vendors to successive feeds of one state directory.
type scriptedTest struct {
	t              *testing.T
	feed           *Feed
	pairs          []string
	vendors        []scriptedVendor
	stateDirectory string
	stopPollers    func()
}

// newBook returns a book whose last new order was at orderedAt.
func newBook(midpoint, spreadBps float64, orderedAt time.Duration) stream.Quote {
	quote := newStreamQuote(midpoint, orderedAt)
	quote.Bid, quote.Ask = midpoint*(1-spreadBps/2e4), midpoint*(1+spreadBps/2e4)
	return quote
}

// interpolate changes linearly from first to last, for duration from start.
func interpolate(first, last float64, start, duration, elapsed time.Duration) float64 {
	return first + (last-first)*min(1, max(0, float64(elapsed-start)/float64(duration)))
}

// listBusyPairs returns enough pairs for the rules that compare the pairs of a vendor.
func listBusyPairs() (pairs []string) {
	for index := range 12 {
		pairs = append(pairs, fmt.Sprintf("B%02d-USD", index))
	}
	return pairs
}

// addBusyBooks gives each of listBusyPairs, with suffix, the same book.
func (m bookMap) addBusyBooks(suffix string, book stream.Quote) bookMap {
	for _, pair := range listBusyPairs() {
		m[pair+suffix] = book
	}
	return m
}

// startScriptedTest lists X-USD, USDT-USD and listBusyPairs.
func startScriptedTest(t *testing.T, vendors ...scriptedVendor) *scriptedTest {
	pairs := append([]string{"X-USD", "USDT-USD"}, listBusyPairs()...)
	s := &scriptedTest{t: t, pairs: pairs, vendors: vendors, stateDirectory: t.TempDir()}
	s.startFeed()
	return s
}

func (s *scriptedTest) startFeed() {
	var text string
	handlers := MockVendors{}
	for index, vendor := range s.vendors {
		name := fmt.Sprint("v", index)
		if vendor.isPolled {
			text += FormatSources(name + "\nbid_path = 'bid'\nask_path = 'ask'\nprice_path = 'last'\nactivity_paths = ['size']")
			handlers[name] = vendor.servePolls
		} else {
			text += fmt.Sprintf("[[feed.sources]]\nname = %q\nvendor = %[1]q\nstream = 'okx'\nurl = 'ws://127.0.0.1/%[1]s'\n", name)
		}
		if vendor.minInterval > 0 {
			text += fmt.Sprintf("min_interval = %q\n", vendor.minInterval)
		}
		if vendor.hasTimestamps {
			text += "timestamp_path = 'time'\n"
		}
		if vendor.isConverted {
			text += "convert_via = 'USDT-USD'\n"
		}
		if vendor.isInverted && vendor.isConverted {
			text += "symbols.X-USD = {symbol = 'USDT-X', invert = true, convert_via = 'USDT-USD'}\n"
		} else if vendor.isInverted {
			text += "symbols.X-USD = {symbol = 'USD-X', invert = true}\n"
		}
	}
	options := Options{Period: gapPeriod, StateDirectory: s.stateDirectory, Transport: HandlerTransport{handlers}}
	f, err := New(ParseConfig(s.t, text), options)
	require.NoError(s.t, err)
	f.SetPairs(s.pairs)

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for index, current := range f.sources {
		if s.vendors[index].isPolled {
			running.Go(func() { f.runPoller(ctx, current) })
		}
	}
	s.feed, s.stopPollers = f, func() {
		cancel()
		running.Wait()
	}
	s.t.Cleanup(s.stopPollers)
}

// restartAfter saves the history as a graceful stop does.
func (s *scriptedTest) restartAfter(downtime time.Duration) {
	s.stopPollers()
	SaveState(s.feed, true)
	time.Sleep(downtime)
	s.startFeed()
}

func (v scriptedVendor) servePolls(writer http.ResponseWriter, request *http.Request) {
	if v.getServerTime != nil {
		writer.Header().Set("Date", v.getServerTime().UTC().Format(http.TimeFormat))
	}
	serveQuotes(v.listEntries)(writer, request)
	if v.latency > 0 {
		time.Sleep(v.latency)
	}
}

// listEntries serves a book without a spread as a last trade.
func (v scriptedVendor) listEntries() map[string]any {
	entries := map[string]any{}
	for symbol, book := range v.getBooks(time.Since(virtualStart)) {
		entry := map[string]any{"last": book.Bid, "size": book.BidSize, "time": book.Timestamp.UnixMilli()}
		if book.Bid != book.Ask {
			entry["bid"], entry["ask"] = book.Bid, book.Ask
		}
		entries[symbol] = entry
	}
	return entries
}

// sampleUntil samples every gapPeriod until elapsed, and returns the last price of X-USD.
func (s *scriptedTest) sampleUntil(elapsed time.Duration) (price chain.Price) {
	for time.Since(virtualStart) < elapsed {
		s.feed.ExpectSample(time.Now().Add(gapPeriod))
		for range gapPeriod / gapStep {
			time.Sleep(gapStep)
			for index, vendor := range s.vendors {
				if !vendor.isPolled {
					sendBooks(&s.feed.sources[index].table, vendor.getBooks(time.Since(virtualStart)))
				}
			}
		}
		price = SampleFirmPrices(s.feed, s.pairs)[0]
		s.feed.RecordPublication(time.Now())
	}
	return price
}

func sendBooks(handler stream.Handler, books bookMap) {
	if books == nil {
		return
	}
	for symbol, book := range books {
		book.Symbol, book.ReceivedAt = symbol, time.Now()
		handler.HandleQuote(book)
	}
	handler.HandleHeartbeat(time.Now())
}

// newQuietVendor has an order for X at 100 every 10 s, and the last one 7 s before each sample.
func newQuietVendor() scriptedVendor {
	return newTrackingVendor(newConstantPath(100), getQuietOrderTime)
}

func findAbstention(price chain.Price) error {
	if price == chain.NoPrice {
		return errors.New("the report is an abstention")
	}
	return nil
}
