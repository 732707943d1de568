package market

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/feed"
)

// ValidatorVendors returns the distinct generated vendors of a validator. Within each block of
// c.Vendors validators, every vendor is used equally often.
func (c Config) ValidatorVendors(validatorIndex int) []int {
	order := key(c.Seed).derive(streamVendors).derive(uint64(validatorIndex / c.Vendors)).toPermutation(c.Vendors)
	vendors := make([]int, c.SourcesPerValidator)
	for index := range vendors {
		vendors[index] = order[(validatorIndex+index)%c.Vendors]
	}
	return vendors
}

// ValidatorVendors returns the vendors of a validator. In a replay each validator reads all of them.
func (m *Market) ValidatorVendors(validatorIndex int) (vendors []int) {
	if len(m.config.Recordings) == 0 {
		return m.config.ValidatorVendors(validatorIndex)
	}
	for index := range m.vendors {
		vendors = append(vendors, index)
	}
	return vendors
}

// FeedConfig is Market.FeedConfig for a valid c without recordings.
func (c Config) FeedConfig(marketURL string, validatorIndex int) feed.Config {
	m := &Market{config: c}
	m.generate()
	return m.FeedConfig(marketURL, validatorIndex)
}

// FeedConfig returns the sources of a validator that reads the simulator at marketURL.
func (m *Market) FeedConfig(marketURL string, validatorIndex int) feed.Config {
	var config feed.Config
	for _, index := range m.ValidatorVendors(validatorIndex) {
		described := &m.vendors[index]
		vendorURL := fmt.Sprintf("%s/vendors/%d", strings.TrimSuffix(marketURL, "/"), index)
		source := m.newPolledSource(&shapes[described.shapeIndex], vendorURL, validatorIndex)
		isRateVendor := slices.Contains(m.config.RateVendors, index)
		if m.config.Streams && described.protocol != "" && !isRateVendor {
			source = feed.SourceConfig{Stream: described.protocol, URL: GetStreamURL(vendorURL, described.protocol)}
			if len(m.config.APIs) > 0 {
				source.ListingURL = vendorURL + shapes[described.shapeIndex].bookPath
			}
		}
		source.Name = described.name
		source.Pairs = described.pairs
		if isRateVendor {
			source.Pairs = []string{ratePair, "USDC-USD"}
		}
		if shapes[described.shapeIndex].currencies != nil {
			source.APIKeyEnv, source.Schedule = APIKeyVariable, alwaysOpen
			config.Schedules = map[string]feed.ScheduleConfig{alwaysOpen: {TimeZone: "UTC", Open: []string{"Sun-Sat 00:00-24:00"}}}
		}
		if described.quotesUSDT {
			source.ConvertVia = ratePair
		}
		config.Sources = append(config.Sources, source)
	}
	for index, pair := range m.pairs {
		if m.IsPegged(index) && !isStablecoin(index) {
			config.PeggedPairs = append(config.PeggedPairs, pair)
		}
	}
	if len(config.Sources) == 1 {
		config.MinSources = 1
	}
	return config
}

func (m *Market) newPolledSource(polled *shape, vendorURL string, validatorIndex int) feed.SourceConfig {
	path := polled.tradePath
	if m.config.hasBooks() || path == "" {
		path = polled.bookPath
	}
	source := feed.SourceConfig{Preset: polled.preset, URL: fmt.Sprintf("%s%s?node=%d", vendorURL, path, validatorIndex)}
	if polled.preset == "" {
		source.ResponseFormat = feed.ResponseFormat{
			QuotesPath: "quotes", SymbolPath: "symbol", PricePath: "price", TimestampPath: "timestamp_ms",
			BidPath: "bid", AskPath: "ask", ActivityPaths: []string{"bid_size", "ask_size"},
		}
	}
	// The simulator has no rate limit, and the exchanges' limits would not suit short periods.
	source.MinInterval.Duration = max(tickMs*time.Millisecond, polled.snapshotInterval)
	return source
}
