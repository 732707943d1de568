package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestSampleCombinesLiveSources(t *testing.T) {
	for name, test := range map[string]struct {
		limits   Limits
		quotes   []float64
		expected float64
	}{
		"no source":                   {Limits{}, nil, 0},
		"one source":                  {Limits{}, []float64{100}, 100},
		"two agree":                   {Limits{}, []float64{100, 100.7}, 100.35},
		"two agree across a decade":   {Limits{}, []float64{99.98, 100.01}, 99.995},
		"two disagree":                {Limits{}, []float64{100, 101.2}, 0},
		"two within a wider bound":    {Limits{MaxDisagreementBps: 200}, []float64{100, 101.2}, 0},
		"outlier at a first start":    {Limits{}, []float64{1e9, 100, 100.5}, 0},
		"three dispersed":             {Limits{}, []float64{100, 101, 104}, 0},
		"three disagree":              {Limits{}, []float64{100, 103, 106}, 0},
		"last one left":               {Limits{}, []float64{0, 0, 100}, 0},
		"last one left, permitted":    {Limits{MinSources: 1}, []float64{0, 0, 100}, 100},
		"two of five agree":           {Limits{}, []float64{50, 100, 100, 150, 200}, 0},
		"four split evenly":           {Limits{}, []float64{100, 100, 200, 200}, 0},
		"invalid quote among three":   {Limits{}, []float64{-1, 100, 100.2}, 100.1},
		"fewer than min_sources":      {Limits{MinSources: 3}, []float64{0, 100, 100}, 0},
		"as many as min_sources":      {Limits{MinSources: 2}, []float64{100, 100}, 100},
		"smallest supported decade":   {Limits{}, []float64{2e-18}, 2e-18},
		"above the largest supported": {Limits{}, []float64{2e18}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				vendors := MockVendors{}
				for index, price := range test.quotes {
					vendors[fmt.Sprint(index)] = serveBitcoin(price)
				}
				prices := SampleNextRound(StartMockFeed(t, 2*time.Second, Config{Rules: Rules{Limits: test.limits}}, vendors), "BTC-USD",
					"ETH-USD")
				requirePrice(t, test.expected, prices[0])
				requirePrice(t, 0, prices[1])
			})
		})
	}
}

func TestSupersededQuoteConfirmsOnlyASmallMove(t *testing.T) {
	for laterPrice, expected := range map[float64]float64{99.5: 99.75, 99.4: 99.7, 98.9: 0} {
		synctest.Test(t, func(t *testing.T) {
			const period = 30 * time.Second
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": switchAfter(2*period, serveBitcoin(100), serveBitcoin(laterPrice)),
				"b": switchAfter(period*3/4, serveConstant("BTC-USD", 99.999), serveConstant("BTC-USD", 100)),
			})
			requireRounds(t, f, "BTC-USD", 100, 100, expected)
			require.Equal(t, "superseded", listStates(f)[1].String())
		})
	}
}

// The quote of b may have frozen before the start.
func TestSupersededQuoteWithoutATradeConfirmsNoMove(t *testing.T) {
	for _, laterPrice := range []float64{99.5, 99.4} {
		synctest.Test(t, func(t *testing.T) {
			const period = 30 * time.Second
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": switchAfter(2*period, serveBitcoin(100), serveBitcoin(laterPrice)), "b": serveConstant("BTC-USD", 100),
			})
			requireRounds(t, f, "BTC-USD", 0, 0, 0)
		})
	}
}

const conversionConfig = `
[feed]
pegged_pairs = ["usdt/usd"]
min_sources = 1

[[feed.sources]]
name = "tether"
url = "http://127.0.0.1/tether"
symbol_format = "{BASE}{QUOTE}"
convert_via = "USDT-USD"
exclude_pairs = ["LUNA-USD", "USDT-USD"]
[feed.sources.symbols]
"usd/jpy" = { symbol = "jpyusd", invert = true }
"TRY-USD" = { symbol = "USDTTRY", invert = true, convert_via = "USDT-USD" }
"XAU-EUR" = { symbol = "gold", market = "XAU-EUR" }

[[feed.sources]]
name = "dollar"
url = "http://127.0.0.1/dollar"
symbol_format = "{base}_{quote}"
pairs = ["USDT-USD"]
`

func TestSampleMapsInvertsAndConverts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pairs := []string{"BTC-USD", "TRY-USD", "USD-JPY", "XAU-EUR", "ETH-BTC", "LUNA-USD", "SOL-USD"}
		serveDollar := func(rate float64) func() map[string]any {
			return func() map[string]any { return map[string]any{"usdt_usd": addJitter(rate), "sol_usd": addJitter(200)} }
		}
		f := StartMockFeed(t, 10*time.Second, ParseConfig(t, conversionConfig), MockVendors{
			"tether": serveMoving(map[string]float64{
				"BTCUSDT": 1e5, "USDTTRY": 40, "JPYUSD": 0.00625, "gold": 2500, "ETHBTC": 0.04, "LUNAUSDT": 1,
			}),
			"dollar": switchAfter(15*time.Second, serveQuotes(serveDollar(1)),
				switchAfter(25*time.Second, serveQuotes(serveDollar(0.8)), serveHang)),
		})
		for _, expected := range [][]float64{
			{1e5, 0.025, 160, 2500, 0.04, 0, 0},
			// The depeg of USDT moves the converted pairs only.
			{8e4, 0.02, 160, 2500, 0.04, 0, 0},
			// Without a live rate they have no price.
			{0, 0, 160, 2500, 0.04, 0, 0},
		} {
			for index, price := range SampleNextRound(f, pairs...) {
				requirePrice(t, expected[index], price)
			}
		}
	})
}

func TestConvertedQuoteIsStaleAlthoughItsRateMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := StartMockFeed(t, 10*time.Second, ParseConfig(t, conversionConfig), MockVendors{
			"tether": serveText(`{"BTCUSDT": 100000}`),
			"dollar": serveMoving(map[string]float64{"usdt_usd": 1}),
		})
		prices := SampleNextRound(f, "BTC-USD", "USDT-USD")
		requirePrice(t, 0, prices[0])
		requirePrice(t, 1, prices[1])
	})
}

func TestNewPairIsPricedWithoutAnotherPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := StartMockFeed(t, 30*time.Second, Config{}, MockVendors{"a": serveMoving(map[string]float64{"BTC-USD": 1e5, "NEW-USD": 7})})
		f.SetPairs([]string{"BTC-USD"})
		requirePrice(t, 7, SampleNextRound(f, "BTC-USD", "NEW-USD")[1])
	})
}

// Until their ninth book, the two right vendors may be frozen replicas.
func TestOutlierAtAFirstStartIsIgnoredAfterNineBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vendors := MockVendors{"a": serveBitcoin(1e9), "b": serveBitcoin(100), "c": serveBitcoin(100.5)}
		requireRounds(t, StartMockFeed(t, 2*time.Second, Config{}, vendors), "BTC-USD", 0, 0, 100.25, 100.25)
	})
}

func TestBidAndAskGiveTheMidpointWithinTheSpreadLimit(t *testing.T) {
	for name, test := range map[string]struct {
		keys               string
		bid, ask, expected float64
	}{
		"narrow":           {"", 620.9, 622.9, 621.9},
		"wide":             {"", 620.9, 692.9, 656.9},
		"wide, permitted":  {"max_spread_bps = 1200", 620.9, 692.9, 656.9},
		"wide, excluded":   {"max_spread_bps = 1000", 620.9, 692.9, 0},
		"slightly crossed": {"", 621, 620.8, 620.9},
		"far crossed":      {"", 692.9, 620.9, 0},
		"empty side":       {"", 620.9, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := ParseConfig(t, FormatSources("a\nbid_path = 'b'\nask_path = 'a'\nactivity_paths = ['size']\n"+test.keys))
				f := StartMockFeed(t, time.Second, config, MockVendors{"a": serveQuotes(func() map[string]any {
					return map[string]any{"X-USD": map[string]any{"b": test.bid, "a": test.ask, "size": time.Now().UnixMilli()}}
				})})
				for range 2 {
					report := SampleNextReport(f, "X-USD")
					requirePrice(t, test.expected, report.Prices[0])
					isFirm := test.expected != 0 && test.ask/test.bid < 1.01
					require.Equal(t, isFirm, ListFirmPrices(report)[0] != chain.NoPrice)
				}
			})
		})
	}
}
