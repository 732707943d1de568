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

// GetPrice returns the price of pair in the newest round, never one older than the client had seen
// before the call. It fails with a *StaleError, or else a *NoPriceError, ErrDelisted or ErrNotListed.
func (c *Client) GetPrice(ctx context.Context, pair string) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.readLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	c.findDelisting(ctx, snapshot.Committee, snapshot.Header.Round, pair)
	return snapshot.GetPrice(pair)
}

// GetPriceAt returns the price of pair in a past round, whatever its age. It fails with a
// *NoPriceError, a *SkippedError, ErrNotPublished, ErrDelisted or ErrNotListed.
func (c *Client) GetPriceAt(ctx context.Context, pair string, round uint64) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.GetRound(ctx, round)
	if err != nil {
		return nil, err
	}
	c.findDelisting(ctx, snapshot.Committee, snapshot.Header.Round, pair)
	return snapshot.GetHistoricalPrice(pair)
}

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
		entry.latestRound = max(entry.latestRound, latestRound)
		l.entries[pair] = entry
	}
	return entry
}

// GetLastPrice returns the newest priced result of pair under its own round and timestamp, also
// after a delisting. A fresh result is proven to be the newest up to the latest round. A stale one
// comes inside a *StaleError, and is only known not to precede an earlier result of this method.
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
		if err != nil {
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

// searchLastPrice fails with errNoLastPrice if e finds no price. It verifies every round that
// may still be fresh, and takes the endpoint's word only for the older ones.
func (c *Client) searchLastPrice(ctx context.Context, e *endpoint, pair string, latestRound uint64) (*Price, error) {
	var newest *Price
	for from := max(1, c.genesis.RoundAt(c.now().UnixMilli()-c.genesis.MaxPriceAgeMs())); from < latestRound; {
		results, err := c.fetchPairRange(ctx, e, pair, from, int(min(latestRound-from, MaxRangeRounds)))
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			price, _ := c.getPairPrice(pair, result)
			newest = cmp.Or(price, newest)
			from = result.header.Round + 1
		}
		if from < latestRound && len(results) < MaxRangeRounds {
			return nil, fmt.Errorf("%w: the range ends before round %d, and round %d is verified", ErrUnavailable, from, latestRound)
		}
	}
	if newest != nil {
		return newest, nil
	}

	path := fmt.Sprintf("/v1/prices/%s?last_priced=true&min_round=%d", pair, latestRound)
	decoded, err := getJSON[schema.Price](ctx, e, path, schema.MaxPairRoundElements)
	if slices.Contains([]string{schema.CodeDelisted, schema.CodeUnknownPair, schema.CodeNeverPriced}, getErrorCode(err)) {
		return nil, errNoLastPrice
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
