package feed_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market"
)

const committeeStep = 200 * time.Millisecond

// committeeTest passes the simulator's books to the stream handlers of several feeds, without the cost of sockets and JSON.
type committeeTest struct {
	market  *market.Market
	period  time.Duration
	views   []*market.View
	sent    [][]market.Quote
	members []*member
	model   *safetyModel
	// unpricedCount includes the abstentions on pairs without a safe price.
	unpricedCount int
}

type member struct {
	feed    *feed.Feed
	vendors []int
	// isSubscribed is false until the member has received its snapshots.
	isSubscribed   bool
	stateDirectory string
	// hasCrashed means that the last downtime began with a power loss.
	hasCrashed bool
	// stoppedAt and restartedAt bound the last downtime, or are zero.
	stoppedAt, restartedAt time.Time
}

// markUnobservedOrders marks the orders that the member can only date by the start of its downtime.
func (m *member) markUnobservedOrders(books bookSet) {
	for index := range books {
		if book := &books[index]; book.orderedAt.After(m.stoppedAt) && !book.orderedAt.After(m.restartedAt.Add(committeeStep)) {
			book.unobservedTime = book.orderedAt.Sub(m.stoppedAt)
		}
	}
}

// awaitsOrders reports whether a vendor without snapshots may have shown a move that the member has not saved or observed,
// and no book has had an order since. After a power loss, those orders must bound the price.
func (m *member) awaitsOrders(books bookSet) bool {
	if m.restartedAt.IsZero() {
		return false
	}
	subscribedAt := m.restartedAt.Add(committeeStep)
	for index := range books {
		if _, protocol, _ := feed.GetStream(m.feed, index); protocol == "binance" && books[index].orderedAt.Before(subscribedAt) {
			if !m.hasCrashed {
				return !slices.ContainsFunc(books, func(book servedBook) bool { return !book.orderedAt.Before(subscribedAt) })
			}
			return !books.boundsPrice(books.findMedian(), maxErrorBps-safetyMarginBps, subscribedAt)
		}
	}
	return false
}

func newCommitteeTest(t *testing.T, config market.Config, period time.Duration) *committeeTest {
	simulator, err := market.New(config)
	require.NoError(t, err)
	c := &committeeTest{market: simulator, period: period, sent: make([][]market.Quote, config.Vendors)}
	c.model = newSafetyModel(config.Vendors, config.Pairs, period)
	for vendor := range config.Vendors {
		c.views = append(c.views, simulator.NewView(vendor, 0))
		c.sent[vendor] = slices.Clone(c.views[vendor].ComputeQuotes(time.Now()))
	}
	return c
}

func (c *committeeTest) startMember(t *testing.T, validatorIndex int, stateDirectory string) *member {
	options := feed.Options{Period: c.period, StateDirectory: stateDirectory}
	started, err := feed.New(c.market.FeedConfig("http://127.0.0.1", validatorIndex), options)
	require.NoError(t, err)
	started.SetPairs(c.market.Pairs())
	return &member{feed: started, stateDirectory: stateDirectory, vendors: c.market.ValidatorVendors(validatorIndex)}
}

func (c *committeeTest) runUntil(end time.Time) {
	for time.Now().Before(end) {
		time.Sleep(committeeStep)
		for vendor := range c.views {
			c.publishQuotes(vendor)
		}
		for _, receiver := range c.members {
			receiver.isSubscribed = true
		}
	}
}

func (c *committeeTest) publishQuotes(vendor int) {
	now := time.Now()
	quotes := c.views[vendor].ComputeQuotes(now)
	var allIndexes, changedIndexes []int
	for index, quote := range quotes {
		c.model.recordBook(vendor, index, &quotes[index])
		allIndexes = append(allIndexes, index)
		if sent := c.sent[vendor][index]; quote.Bid != sent.Bid || quote.Ask != sent.Ask || quote.BidSize != sent.BidSize {
			changedIndexes = append(changedIndexes, index)
		}
	}
	copy(c.sent[vendor], quotes)

	for _, receiver := range c.members {
		sourceIndex := slices.Index(receiver.vendors, vendor)
		if sourceIndex < 0 {
			continue
		}
		handler, protocol, getSymbol := feed.GetStream(receiver.feed, sourceIndex)
		indexes := changedIndexes
		if !receiver.isSubscribed && protocol != "binance" {
			indexes = allIndexes
		}
		for _, index := range indexes {
			quote := &quotes[index]
			message := stream.Quote{
				Symbol: getSymbol(index), Bid: quote.Bid, Ask: quote.Ask, BidSize: quote.BidSize, AskSize: quote.AskSize, ReceivedAt: now,
			}
			if protocol != "binance" {
				message.Timestamp = time.UnixMilli(quote.TimestampMs)
			}
			handler.HandleQuote(message)
		}
		handler.HandleHeartbeat(now)
	}
}

// countAbstentions samples every member in each of roundCount rounds. It omits the pairs without a safe price.
func (c *committeeTest) countAbstentions(t *testing.T, roundCount int) (abstentionCount int) {
	for range roundCount {
		c.runUntil(time.Now().Add(c.period))
		for _, sampled := range c.members {
			prices := feed.SampleFirmPrices(sampled.feed, c.market.Pairs())
			c.unpricedCount += len(prices) - countPriced(prices)
			for index, price := range prices {
				books := c.model.listBooks(index, sampled.vendors)
				books.requireSafeOrUnpriced(t, price)
				sampled.markUnobservedOrders(books)
				if price == chain.NoPrice && books.hasSafePrice(books) && !sampled.awaitsOrders(books) {
					abstentionCount++
				}
			}
		}
	}
	return abstentionCount
}

// startCommitteeTest starts four members on the market of oracle-check, at a period of 3 s. A round has 1,600 reports.
func startCommitteeTest(t *testing.T) *committeeTest {
	config := market.NewStreamingConfig()
	config.Vendors = 10
	config.SourcesPerValidator = 5
	c := newCommitteeTest(t, config, 3*time.Second)
	for index := range 4 {
		c.members = append(c.members, c.startMember(t, index, t.TempDir()))
	}
	return c
}

// requirePricesAcrossARestart restarts every member 27 s after a save, which isFinal after a clean stop.
func requirePricesAcrossARestart(t *testing.T, isFinal bool) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCommitteeTest(t)
		c.countAbstentions(t, 5)
		require.Greater(t, c.unpricedCount, 200, "abstentions in the first five rounds without history")
		c.countAbstentions(t, 15)
		c.unpricedCount = 0
		abstentionCount := c.countAbstentions(t, 60)
		t.Logf("%d of 96,000 reports were abstentions in minutes 2 to 4, and %d with unsafe pairs", abstentionCount, c.unpricedCount)
		feed.ExpectExcessAbstentions(t, "SO280", abstentionCount, 95, 307)
		feed.ExpectExcessAbstentions(t, "SO280", c.unpricedCount, 1999, 3200)

		for _, saved := range c.members {
			feed.SaveState(saved.feed, isFinal)
		}
		stoppedAt := time.Now()
		c.runUntil(stoppedAt.Add(27 * time.Second))
		for index, stopped := range c.members {
			c.members[index] = c.startMember(t, index, stopped.stateDirectory)
			c.members[index].stoppedAt, c.members[index].restartedAt = stoppedAt, time.Now()
			c.members[index].hasCrashed = !isFinal
		}
		c.unpricedCount = 0
		abstentionCount = c.countAbstentions(t, 5)
		t.Logf("%d of 8,000 reports were abstentions after the restart, and %d with unsafe pairs", abstentionCount, c.unpricedCount)
		feed.ExpectExcessAbstentions(t, "SO280", abstentionCount, 39, map[bool]int{true: 88, false: 66}[isFinal])
		feed.ExpectExcessAbstentions(t, "SO280", c.unpricedCount,
			map[bool]int{true: 279, false: 799}[isFinal], map[bool]int{true: 640, false: 890}[isFinal])
	})
}

// The last save precedes the restart by a whole save interval and 12 s of downtime.
func TestQuietPairsStayPricedAcrossAPowerLoss(t *testing.T) { requirePricesAcrossARestart(t, false) }

func TestQuietPairsStayPricedAcrossACleanRestart(t *testing.T) { requirePricesAcrossARestart(t, true) }

// Every stream freezes every pair shortly before a sample, and still answers pings.
func TestStreamsThatFreezeShortlyBeforeASamplePriceNothing(t *testing.T) {
	for _, freezeAge := range []time.Duration{2 * time.Second, 9 * time.Second, 23 * time.Second} {
		t.Run(freezeAge.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const period = 30 * time.Second
				config := market.NewStreamingConfig()
				config.Vendors = 10
				config.SourcesPerValidator = 5
				config.Faults = []market.Fault{{
					Kind: market.KindVendorFreeze, Vendors: allVendors, Timestamps: market.TimestampsFresh,
					Start: time.Now().Add(3*period - freezeAge),
				}}
				c := newCommitteeTest(t, config, period)
				for index := range 4 {
					c.members = append(c.members, c.startMember(t, index, ""))
				}

				require.Less(t, c.countAbstentions(t, 2), 40, "abstentions in 3,200 reports before the freeze")
				feed.ExpectExcessAbstentions(t, "KE22", c.unpricedCount, 39, 154)
				c.runUntil(time.Now().Add(period))
				for _, sampled := range c.members {
					require.Zero(t, countPriced(feed.SampleFirmPrices(sampled.feed, c.market.Pairs())))
				}
			})
		})
	}
}
