package feed_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market"
)

const (
	networkMemberCount = 120
	networkVendorCount = 5
	networkPeriod      = 30 * time.Second
)

var clockSkews = []time.Duration{-15 * time.Second, -7500 * time.Millisecond, 0, 7500 * time.Millisecond, 15 * time.Second}

// network is a committee whose members with the same vendor and clock share that source's history.
type network struct {
	market  *market.Market
	views   []*market.View
	sent    [][]market.Quote
	symbols [][]string
	// receivers is indexed like clockSkews. Each has all vendors.
	receivers, members []*feed.Feed
}

func startNetwork(t *testing.T, config market.Config, hasSameVendors bool) *network {
	simulator, err := market.New(config)
	require.NoError(t, err)
	n := &network{market: simulator}
	for vendor := range config.Vendors {
		n.views = append(n.views, simulator.NewView(vendor, 0))
		n.sent = append(n.sent, make([]market.Quote, config.Pairs))
		symbols := slices.Clone(simulator.Pairs())
		for index, pair := range symbols {
			if slices.Contains(config.USDTVendors, vendor) && strings.HasSuffix(pair, "-USD") {
				symbols[index] += "T"
			}
		}
		n.symbols = append(n.symbols, symbols)
	}
	peggedPairs := simulator.FeedConfig("http://127.0.0.1", 0).PeggedPairs
	newFeed := func(vendors []int) *feed.Feed {
		feedConfig := feed.Config{Rules: feed.Rules{PeggedPairs: peggedPairs}}
		for _, vendor := range vendors {
			name := fmt.Sprint("v", vendor)
			source := feed.SourceConfig{Name: name, Vendor: name, Stream: "okx", URL: "ws://127.0.0.1/" + name}
			if slices.Contains(config.USDTVendors, vendor) {
				source.ConvertVia = "USDT-USD"
			}
			feedConfig.Sources = append(feedConfig.Sources, source)
		}
		created, err := feed.New(feedConfig, feed.Options{Period: networkPeriod})
		require.NoError(t, err)
		return created
	}
	for index := range clockSkews {
		n.receivers = append(n.receivers, newFeed(allVendors))
		n.receivers[index].SetPairs(simulator.Pairs())
	}
	random := rand.New(rand.NewPCG(uint64(config.Seed), 1))
	for index := range networkMemberCount {
		vendors := random.Perm(config.Vendors)[:networkVendorCount]
		if hasSameVendors {
			vendors = allVendors[:networkVendorCount]
		}
		created := newFeed(vendors)
		for sourceIndex, vendor := range vendors {
			feed.ShareSource(created, sourceIndex, n.receivers[index%len(n.receivers)], vendor)
		}
		created.SetPairs(simulator.Pairs())
		n.members = append(n.members, created)
	}
	return n
}

// sampleRound streams for one period, and returns the report of each member.
func (n *network) sampleRound() (reports []chain.Report) {
	for range networkPeriod / committeeStep {
		time.Sleep(committeeStep)
		for vendor := range n.views {
			n.publishQuotes(vendor)
		}
	}
	for _, sampled := range n.members {
		reports = append(reports, sampled.Sample(n.market.Pairs()))
	}
	return reports
}

func (n *network) publishQuotes(vendor int) {
	now := time.Now()
	quotes := n.views[vendor].ComputeQuotes(now)
	for clockIndex, receiver := range n.receivers {
		handler, _, _ := feed.GetStream(receiver, vendor)
		for index := range quotes {
			quote, sent := &quotes[index], &n.sent[vendor][index]
			if quote.Bid != sent.Bid || quote.Ask != sent.Ask || quote.BidSize != sent.BidSize {
				handler.HandleQuote(stream.Quote{
					Symbol: n.symbols[vendor][index], Bid: quote.Bid, Ask: quote.Ask, BidSize: quote.BidSize, AskSize: quote.AskSize,
					ReceivedAt: now, Timestamp: time.UnixMilli(quote.TimestampMs).Add(-clockSkews[clockIndex]),
				})
			}
		}
		handler.HandleHeartbeat(now)
	}
	copy(n.sent[vendor], quotes)
}
