package schema

import "github.com/pico-markets/oracle/chain"

// The most items in one page.
const (
	MaxCandles       = 10_000
	MaxSeriesResults = 100_000
)

// MaxCandleIntervalMs is 31 days.
const MaxCandleIntervalMs = 31 * 86_400_000

// CandlePrice is a firm price, and the round that certifies it.
type CandlePrice struct {
	Price chain.Price `json:"price"`
	Round uint64      `json:"round"`
}

// CandleGaps names the rounds of a candle that have no firm price.
type CandleGaps struct {
	// NoPrice, NotListed and Skipped are numbers of rounds.
	NoPrice   uint64 `json:"no_price,omitzero"`
	NotListed uint64 `json:"not_listed,omitzero"`
	Skipped   uint64 `json:"skipped,omitzero"`
	// HasUnknown is true if a restart has interrupted or dropped a round of the interval.
	HasUnknown bool `json:"unknown,omitzero"`
}

// Candle summarizes the firm prices of the rounds whose timestamps are in one interval. Without any, its four prices are zero.
type Candle struct {
	StartMs     int64       `json:"start_ms"`
	Open        CandlePrice `json:"open,omitzero"`
	High        CandlePrice `json:"high,omitzero"`
	Low         CandlePrice `json:"low,omitzero"`
	Close       CandlePrice `json:"close,omitzero"`
	PricedCount uint64      `json:"priced_count"`
	Gaps        CandleGaps  `json:"gaps,omitzero"`
	// IsComplete is false while the interval is open, or if the node lacks some of its rounds.
	IsComplete bool `json:"complete"`
}

// ListPrices returns the open, the high, the low and the close.
func (c *Candle) ListPrices() []CandlePrice { return []CandlePrice{c.Open, c.High, c.Low, c.Close} }

// SeriesResult is one pair's result in one round, without a proof. Its status is CodeUnknown for an uncertified base.
type SeriesResult struct {
	Round uint64 `json:"round"`
	// TimestampMs is that of the header.
	TimestampMs int64 `json:"timestamp_ms"`
	// Incarnation is the round number of the newest restart.
	Incarnation uint64 `json:"incarnation,omitzero"`
	PairResult
}

// CandlePage holds consecutive candles.
type CandlePage struct {
	Candles []Candle `json:"candles"`
	// NextFromMs is the from_ms of the next page, or 0 after the last one.
	NextFromMs int64 `json:"next_from_ms,omitzero"`
	// ReachesEnd is true in the last page if no later round can precede to_ms.
	ReachesEnd bool `json:"reaches_end,omitzero"`
}

// SeriesPage holds the results of the rounds that list a pair, in order.
type SeriesPage struct {
	Results []SeriesResult `json:"results"`
	// NextFromMs is as in CandlePage.
	NextFromMs int64 `json:"next_from_ms,omitzero"`
	// ReachesEnd is as in CandlePage.
	ReachesEnd bool `json:"reaches_end,omitzero"`
}
