package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// errNoLastPrice is unsigned, so the next endpoint is asked too. It is no failure of the endpoint.
var errNoLastPrice = errors.New("the endpoint has no priced result of the pair")

// lastPriceCache holds, for each pair that GetLastPrice has found a price of, the newest one.
type lastPriceCache struct {
	searches sharedReads[lastPriceKey, *Price]
	mutex    sync.Mutex
	entries  map[string]lastPriceEntry
}

type lastPriceKey struct {
	pair        string
	latestRound uint64
}

// lastPriceEntry is the result for the rounds up to latestRound.
type lastPriceEntry struct {
	price       *Price
	latestRound uint64
}

// update merges price, which may be nil, as the result for the rounds up to latestRound, which may be 0.
func (l *lastPriceCache) update(pair string, price *Price, latestRound uint64) lastPriceEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := l.entries[pair]
	if entry.price == nil || price != nil && price.Round > entry.price.Round {
		entry.price = price
	}
	if entry.price != nil {
		entry.latestRound = max(entry.latestRound, entry.price.Round, latestRound)
		l.entries[pair] = entry
	}
	return entry
}

// GetLastPrice returns the newest priced result of pair under its own round and timestamp, also
// after a delisting. A stale one comes inside a *StaleError. The proof that it is the newest takes
// the pair's result in every later round, which a client downloads once.
func (c *Client) GetLastPrice(ctx context.Context, pair string) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	latest, err := c.readLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	if stale := latest.CheckAge(); errors.Is(stale, ErrFuture) {
		// On this clock an older price could pass as fresh.
		return latest.GetPrice(pair)
	}

	price, err := c.findLastPrice(ctx, latest, pair)
	if err != nil {
		return nil, err
	}
	if price == nil {
		c.findDelisting(ctx, latest.Committee, latest.Header.Round, pair)
		return latest.GetPrice(pair)
	}
	price = new(*price)
	if stale := c.checkAge(price.Round, price.TimestampMs); stale != nil {
		stale.Price = price
		return nil, stale
	}
	return price, nil
}

// findLastPrice returns the shared newest price of pair up to the round latest, or nil if there is none.
func (c *Client) findLastPrice(ctx context.Context, latest *Snapshot, pair string) (*Price, error) {
	key := lastPriceKey{pair, latest.Header.Round}
	price, _ := latest.GetHistoricalPrice(pair)
	cached := c.lastPrices.update(pair, nil, 0)
	if price == nil && cached.latestRound < key.latestRound {
		var err error
		price, err = c.lastPrices.searches.share(ctx, key, func(ctx context.Context) (*Price, error) {
			return c.searchEndpoints(ctx, pair, key.latestRound)
		})
		if price == nil {
			return nil, err
		}
	}
	return c.lastPrices.update(pair, price, key.latestRound).price, nil
}

// searchEndpoints returns nil if an endpoint denies that pair has had a price, and no other proves one.
func (c *Client) searchEndpoints(ctx context.Context, pair string, latestRound uint64) (*Price, error) {
	price, err := tryEndpoints(ctx, c, smallRead, func(ctx context.Context, e *endpoint) (*Price, error) {
		return c.searchLastPrice(ctx, e, pair, latestRound)
	})
	if errors.Is(err, errNoLastPrice) && ctx.Err() == nil {
		return nil, nil
	}
	return price, err
}

// searchLastPrice fails with errNoLastPrice if no fresh round has a price, and neither e nor the client knows an older one.
func (c *Client) searchLastPrice(ctx context.Context, e *endpoint, pair string, latestRound uint64) (*Price, error) {
	var newest *Price
	firstFreshRound := max(1, c.genesis.RoundAt(c.now().UnixMilli()-c.genesis.MaxPriceAgeMs()))
	for from := firstFreshRound; from < latestRound; {
		results, err := c.fetchPairPage(ctx, e, pair, from, latestRound)
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			price, _ := c.getPairPrice(pair, result)
			newest = cmp.Or(price, newest)
			from = result.header.Round + 1
		}
	}
	if newest != nil {
		return newest, nil
	}

	claimed, err := c.fetchLastPriced(ctx, e, pair, latestRound)
	if err != nil {
		return nil, err
	}
	if c.lastPrices.update(pair, claimed, 0).price == nil {
		return nil, errNoLastPrice
	}
	return c.proveLastPrice(ctx, e, pair, min(firstFreshRound, latestRound))
}

// proveLastPrice returns the cached price of pair, once no later round before endRound has one. The cache keeps the progress.
func (c *Client) proveLastPrice(ctx context.Context, e *endpoint, pair string, endRound uint64) (*Price, error) {
	entry := c.lastPrices.update(pair, nil, 0)
	for entry.latestRound+1 < endRound {
		from := entry.latestRound + 1
		results, err := c.fetchPairPage(ctx, e, pair, from, endRound)
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			if result.header.Round < endRound && result.result.IsPriced() {
				return nil, newUnverifiableError("round %d has a newer price of %s than the last_priced result", result.header.Round, pair)
			}
		}
		last := results[len(results)-1]
		nextRound := last.header.Round + 1
		if last.committee.FindPair(pair) < 0 {
			nextRound = c.trust.current.Load().findTermEnd(last.header.Round)
		}
		entry = c.lastPrices.update(pair, nil, min(nextRound, endRound)-1)
	}
	return entry.price, nil
}

// fetchPairPage returns a full page of results, or at least those before endRound.
func (c *Client) fetchPairPage(ctx context.Context, e *endpoint, pair string, from, endRound uint64) ([]pairResult, error) {
	results, err := c.fetchPairRange(ctx, e, pair, from, int(min(endRound-from, MaxRangeRounds)))
	if err != nil {
		return nil, err
	}
	if next := results[len(results)-1].header.Round + 1; next < endRound && len(results) < MaxRangeRounds {
		return nil, fmt.Errorf("%w: the range ends before round %d, expected the rounds before %d", ErrUnavailable, next, endRound)
	}
	return results, nil
}

// fetchLastPriced returns the authentic price that e calls the newest, or nil if e has none.
func (c *Client) fetchLastPriced(ctx context.Context, e *endpoint, pair string, latestRound uint64) (*Price, error) {
	path := fmt.Sprintf("/v1/prices/%s?last_priced=true&min_round=%d", pair, latestRound)
	decoded, err := getJSON[schema.Price](ctx, e, path, schema.MaxPairRoundElements)
	if slices.Contains([]string{schema.CodeDelisted, schema.CodeUnknownPair, schema.CodeNeverPriced}, getErrorCode(err)) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	round := schema.Round{CertifiedHeader: decoded.CertifiedHeader, Prices: []schema.PairResult{decoded.PairResult}}
	results, err := c.verifyPairRange(ctx, e, pair, []schema.Round{round})
	if err != nil {
		return nil, err
	}
	price, reason := c.getPairPrice(pair, results[0])
	if reason != nil {
		return nil, newUnverifiableError("last_priced result has no price: %s", reason.Error())
	}
	return price, nil
}
