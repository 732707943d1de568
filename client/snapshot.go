package client

import (
	"errors"
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
)

// Snapshot is one verified round. It must not be modified.
type Snapshot struct {
	Header      chain.Header
	Certificate chain.Certificate
	Committee   *chain.Committee

	round  *chain.Round
	hash   chain.Hash
	client *Client
	// rates holds computed rates by the spelling of their pair, because the exact arithmetic takes 18 µs.
	rates spellingCache[*Rate]
}

// Price is one pair's verified price.
type Price struct {
	Pair  string `json:"pair"`
	Round uint64 `json:"round"`
	// TimestampMs is the header's timestamp, or the round's sample time if that is earlier.
	TimestampMs int64 `json:"timestamp_ms"`
	// Value is the weighted median. Low and High also lie within the honest members' reports.
	Value         chain.Decimal `json:"price"`
	Low           chain.Decimal `json:"low"`
	High          chain.Decimal `json:"high"`
	CountedWeight uint64        `json:"counted_weight"`
	TotalWeight   uint64        `json:"total_weight"`
	Bounds
}

func (c *Client) newSnapshot(round *chain.Round, hash chain.Hash, committee *chain.Committee) *Snapshot {
	return &Snapshot{Header: round.Header, Certificate: round.Certificate, Committee: committee, round: round, hash: hash, client: c}
}

// WireRound returns the round as nodes store and send it. Its results hold wire codes, not numbers.
func (s *Snapshot) WireRound() *chain.Round { return s.round }

// TimestampMs returns the timestamp of the round's prices.
func (s *Snapshot) TimestampMs() int64 { return s.client.genesis.QuoteTimeMs(&s.Header) }

// CheckAge returns a *StaleError if the snapshot is stale by now, and a *ForkError if the client has
// seen a fork since.
func (s *Snapshot) CheckAge() error {
	if fork := s.client.trust.GetFork(); fork != nil {
		return fork
	}
	if stale := s.client.checkAge(s.Header.Round, s.TimestampMs()); stale != nil {
		stale.Snapshot = s
		return stale
	}
	return nil
}

// GetPrice returns the current price of pair. It fails as CheckAge does, or else as GetHistoricalPrice.
func (s *Snapshot) GetPrice(pair string) (*Price, error) { return s.readFreshPrice(pair, new(Price)) }

// GetHistoricalPrice returns the price of pair in this round, whatever its age. It fails with a
// *NoPriceError, ErrNotListed or ErrDelisted.
func (s *Snapshot) GetHistoricalPrice(pair string) (*Price, error) {
	return s.readPrice(pair, new(Price))
}

func (s *Snapshot) readFreshPrice(pair string, price *Price) (*Price, error) {
	return s.checkFreshPrice(s.readPrice(pair, price))
}

// checkFreshPrice is checkFreshRead, and puts a stale price inside the error.
func (s *Snapshot) checkFreshPrice(price *Price, readErr error) (*Price, error) {
	err := s.checkFreshRead(readErr)
	if err == nil {
		return price, nil
	}
	if stale, ok := errors.AsType[*StaleError](err); ok && readErr == nil {
		stale.Price = new(*price)
	}
	return nil, err
}

// checkFreshRead puts the error of CheckAge before a certified readErr: that a stale round has no
// price for a pair says nothing about the present.
func (s *Snapshot) checkFreshRead(readErr error) error {
	if readErr != nil && !errors.Is(readErr, ErrNoPrice) && !errors.Is(readErr, ErrNotListed) {
		return readErr
	}
	if err := s.CheckAge(); err != nil {
		return err
	}
	return readErr
}

// readPrice fills and returns price. The exported methods allocate it and are small enough to be
// inlined, so it stays on their caller's stack, which saves a third of the time of a read.
func (s *Snapshot) readPrice(pair string, price *Price) (*Price, error) {
	index, err := s.findPair(pair)
	if err != nil {
		return nil, err
	}
	return s.client.fillPrice(price, &s.Header, s.Committee.Pairs[index], s.round.Results[index], s.Committee.TotalWeight())
}

// findPair caches the spellings of listed pairs, because normalizing one takes longer than the rest of a read.
func (s *Snapshot) findPair(spelling string) (int, error) {
	if index := s.Committee.FindPair(spelling); index >= 0 {
		return index, nil
	}
	if pair, ok := s.client.spellings.get(spelling); ok {
		if index := s.Committee.FindPair(pair); index >= 0 {
			return index, nil
		}
	}
	pair, err := chain.NormalizePair(spelling)
	if err != nil {
		return 0, err
	}
	index := s.Committee.FindPair(pair)
	if index < 0 {
		return 0, s.client.newNotListedError(pair, s.Header.Round, s.Committee)
	}
	s.client.spellings.add(spelling, pair)
	return index, nil
}

// HistoricalPrices yields the priced pairs in the committee's order, whatever the round's age.
func (s *Snapshot) HistoricalPrices() iter.Seq[*Price] {
	return func(yield func(*Price) bool) {
		for _, pair := range s.Committee.Pairs {
			if price, err := s.GetHistoricalPrice(pair); err == nil && !yield(price) {
				return
			}
		}
	}
}

func (c *Client) fillPrice(price *Price, header *chain.Header, pair string, result chain.Result, totalWeight uint64) (*Price, error) {
	timestampMs := c.genesis.QuoteTimeMs(header)
	if !result.IsPriced() {
		return nil, &NoPriceError{pair, header.Round, timestampMs, newBounds(result), result.Reason, result.LastPricedRound}
	}
	*price = Price{
		Pair: pair, Round: header.Round, TimestampMs: timestampMs,
		Value: result.Price.Value(), Low: result.Low.Value(), High: result.High.Value(),
		CountedWeight: result.CountedWeight, TotalWeight: totalWeight, Bounds: newBounds(result),
	}
	return price, nil
}

// maxCachedSpellingBytes is the length of the longest pair.
const maxCachedSpellingBytes = 41

// spellingCache maps pairs as callers spell them to values, and stops growing at chain.MaxPairs
// entries. Unlike an LRU cache, it takes no lock for a read.
type spellingCache[V any] struct {
	values sync.Map
	count  atomic.Int64
}

func (c *spellingCache[V]) get(spelling string) (V, bool) {
	stored, _ := c.values.Load(spelling)
	value, ok := stored.(V)
	return value, ok
}

func (c *spellingCache[V]) add(spelling string, value V) {
	if len(spelling) <= maxCachedSpellingBytes && c.count.Add(1) <= chain.MaxPairs {
		c.values.Store(strings.Clone(spelling), value)
	}
}
