package feed

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/market/markettest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const slowClockSampleAt = 2 * time.Minute

// newLateStream serves getPrice after lag. Its timestamps are right, and the local clock is slow by clockLag.
func newLateStream(getPrice pricePath, lag, clockLag time.Duration) scriptedVendor {
	return newDirectVendor(func(elapsed time.Duration) bookMap {
		book := newStreamQuote(getPrice(elapsed-lag), elapsed)
		book.Timestamp = virtualStart.Add(elapsed + clockLag - lag)
		return bookMap{"X-USD": book}
	})
}

// newUndatedVendor is polled, and has no timestamps. Its Date header is ahead of the local clock by serverLead.
func newUndatedVendor(getPrice pricePath, serverLead time.Duration) scriptedVendor {
	vendor := toPolled(newTrackingVendor(getPrice, getBusyOrderTime))
	vendor.getServerTime = func() time.Time { return time.Now().Add(serverLead) }
	return vendor
}

// KE6. Two streams are as late as the local clock is slow, so they have yet to show a fall.
func TestSlowClockHidesNoLagFromAVendorWithoutTimestamps(t *testing.T) {
	for _, lag := range []time.Duration{2900 * time.Millisecond, 15 * time.Second, 29 * time.Second} {
		for _, fallAge := range []time.Duration{time.Second, lag - 100*time.Millisecond} {
			falling := newConstantPath(100).stepTo(85, slowClockSampleAt-fallAge)
			late := newLateStream(falling, lag, lag)
			for name, right := range map[string]scriptedVendor{
				"with Date": newUndatedVendor(falling, lag), "without Date": newTrackingVendor(falling, getBusyOrderTime),
			} {
				t.Run(fmt.Sprintf("%s/lag=%s/fall=%s", name, lag, fallAge), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						s := startScriptedTest(t, late, late, right)
						requirePrice(t, 100, s.sampleUntil(slowClockSampleAt-gapPeriod))
						requirePrice(t, 0, s.sampleUntil(slowClockSampleAt))
						requireBounds(t, s.feed, 85, 2000)
						requirePrice(t, 85, s.sampleUntil(slowClockSampleAt+2*gapPeriod))
					})
				})
			}
		}
	}
}

// KE6. The market falls, and then reverses every 2 s within the hidden lag, so the right vendor looks erratic.
func TestKnownReversalsWithinAHiddenLagLeaveTheOldPriceFirm(t *testing.T) {
	const lag, fallAt = 15 * time.Second, slowClockSampleAt - 13*time.Second
	getPrice := func(elapsed time.Duration) float64 {
		if elapsed < fallAt {
			return 100
		}
		return 90 - 2*float64((elapsed-fallAt)/(2*time.Second)%2)
	}
	synctest.Test(t, func(t *testing.T) {
		late := newLateStream(getPrice, lag, lag)
		s := startScriptedTest(t, late, late, newTrackingVendor(getPrice, getBusyOrderTime))
		var violation error
		if price := s.sampleUntil(slowClockSampleAt); price != chain.NoPrice {
			requirePrice(t, 100, price)
			violation = fmt.Errorf("the price is %s, and the market is at %v", price, getPrice(slowClockSampleAt))
		}
		knownbug.ExpectFailure(t, "KE6", violation)
	})
}

// The third vendor turns wrong 10 s before the sample.
func TestTimelyStreamsOutvoteAVendorWhoseDateHeaderAgreesWithThem(t *testing.T) {
	wrong := newConstantPath(100).stepTo(85, slowClockSampleAt-10*time.Second)
	for _, clockLag := range []time.Duration{0, 900 * time.Millisecond, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			timely := newLateStream(newConstantPath(100), 0, clockLag)
			requirePrice(t, 100, startScriptedTest(t, timely, timely, newUndatedVendor(wrong, clockLag)).sampleUntil(slowClockSampleAt))
		})
	}
}

func TestWrongOrMissingDateHeaderDelaysAPriceByAtMostHalfAMinute(t *testing.T) {
	wrong := newConstantPath(100).stepTo(85, slowClockSampleAt-35*time.Second)
	for _, hasDate := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			timely := newLateStream(newConstantPath(100), 0, 0)
			s := startScriptedTest(t, timely, timely, newTrackingVendor(wrong, getBusyOrderTime))
			if hasDate {
				SetServerTime(s.feed, 2, time.Now().Add(24*time.Hour))
			}
			requirePrice(t, 100, s.sampleUntil(slowClockSampleAt))
		})
	}
}

func TestHandshakeOfAStreamShowsTheClockOfItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := markettest.NewTransport(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Date", time.Now().Add(15*time.Second).UTC().Format(http.TimeFormat))
			if socket, err := websocket.Accept(writer, request, nil); err == nil {
				defer func() { _ = socket.CloseNow() }()
				for err == nil {
					_, _, err = socket.Read(t.Context())
				}
			}
		}))
		source := SourceConfig{Name: "a", Stream: "binance", URL: "ws://127.0.0.1/a"}
		f := StartFeed(t, Config{Sources: []SourceConfig{source}}, Options{Period: time.Second, Transport: transport})
		f.SetPairs([]string{"BTC-USDT"})
		time.Sleep(10 * time.Second)

		f.mutex.Lock()
		defer f.mutex.Unlock()
		lead, isKnown := f.sources[0].serverClock.MeasureLead(time.Now())
		require.True(t, isKnown)
		require.InDelta(t, 14.5, lead.Seconds(), 0.5)
	})
}

// SO1313. The market rises by 30 bps every 30 s, and the third vendor has noise of 1 to 3%.
func TestNoisyVendorWithoutADateHeaderLeavesBusyBooksPriced(t *testing.T) {
	getPrice := func(elapsed time.Duration) float64 { return 100 + 0.3*float64((elapsed+25*time.Second)/gapPeriod) }
	getNoisyPrice := func(elapsed time.Duration) float64 {
		if elapsed < time.Minute {
			return getPrice(elapsed)
		}
		return getPrice(elapsed) * (1.01 + 0.02*float64(elapsed/gapStep%2))
	}
	synctest.Test(t, func(t *testing.T) {
		timely := newLateStream(getPrice, 0, 0)
		s := startScriptedTest(t, timely, timely, newTrackingVendor(getNoisyPrice, getBusyOrderTime))
		requirePrice(t, getPrice(slowClockSampleAt), s.sampleUntil(slowClockSampleAt))
	})
}
