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
	client *Client
	// anchorRound starts the oldest term whose certificates the entries rely on.
	anchorRound uint64
	searches    sharedReads[lastPriceKey, *Price]
	mutex       sync.Mutex
	entries     map[string]lastPriceEntry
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

// getLastPriceCache discards the entries once a committee that they rely on has retired.
func (c *Client) getLastPriceCache() *lastPriceCache {
	cache, anchorRound := c.lastPrices.Load(), c.findAnchorTerm().FirstRound
	if cache == nil || cache.anchorRound < anchorRound {
		c.lastPrices.CompareAndSwap(cache, &lastPriceCache{client: c, anchorRound: anchorRound, entries: map[string]lastPriceEntry{}})
	}
	return c.lastPrices.Load()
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
		l.client.pricedRounds.LoadOrStore(pair, entry.price.Round)
	}
	return entry
}

// GetLastPrice returns the newest priced result of pair under its own round and timestamp, also
// after a delisting. A stale one comes inside a *StaleError. The proof that it is the newest takes
// the pair's result in every later round, which a client downloads once for each committee.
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

	price, err := c.getLastPriceCache().findLastPrice(ctx, latest, pair)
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
func (l *lastPriceCache) findLastPrice(ctx context.Context, latest *Snapshot, pair string) (*Price, error) {
	key := lastPriceKey{pair, latest.Header.Round}
	price, _ := latest.GetHistoricalPrice(pair)
	if price == nil && l.update(pair, nil, 0).latestRound < key.latestRound {
		var err error
		price, err = l.searches.share(ctx, key, func(ctx context.Context) (*Price, error) { return l.searchEndpoints(ctx, key) })
		if price == nil {
			return nil, err
		}
	}
	return l.update(pair, price, key.latestRound).price, nil
}

// searchEndpoints returns nil if an endpoint denies that the pair has had a price, and no other shows one.
// Only the first page of a proof is hedged, because copies of the others would compete for the client's link.
func (l *lastPriceCache) searchEndpoints(ctx context.Context, key lastPriceKey) (*Price, error) {
	search := func(kind readKind, maxProofRounds uint64) (*Price, error) {
		return tryEndpoints(ctx, l.client, kind, func(ctx context.Context, e *endpoint) (*Price, error) {
			return l.searchLastPrice(ctx, e, key, maxProofRounds)
		})
	}
	price, err := search(smallRead, minHeaderPageRounds)
	if price == nil && err == nil {
		price, err = search(bulkRead, key.latestRound)
	}
	if !errors.Is(err, errNoLastPrice) || ctx.Err() != nil {
		return price, err
	}
	stored, _ := l.client.pricedRounds.Load(key.pair)
	if round, isKnown := stored.(uint64); isKnown && round <= key.latestRound {
		return nil, fmt.Errorf("%w: round %d prices %s, but %w", ErrUnavailable, round, key.pair, err)
	}
	return nil, nil
}

// searchLastPrice fails with errNoLastPrice if no fresh round has a price, and neither e nor the client knows an older one.
// It returns nil if the proof is incomplete after maxProofRounds rounds.
func (l *lastPriceCache) searchLastPrice(ctx context.Context, e *endpoint, key lastPriceKey, maxProofRounds uint64) (*Price, error) {
	c := l.client
	endRound := min(max(1, c.genesis.RoundAt(c.now().UnixMilli()-c.genesis.MaxPriceAgeMs())), key.latestRound)
	if fresh, err := c.findNewestPrice(ctx, e, key.pair, endRound, key.latestRound); fresh != nil || err != nil {
		return fresh, err
	}

	claimed, err := c.fetchLastPriced(ctx, e, key.pair, key.latestRound)
	if err != nil {
		return nil, err
	}
	if l.update(key.pair, claimed, 0).price == nil {
		return nil, errNoLastPrice
	}
	return l.proveLastPrice(ctx, e, key.pair, endRound, maxProofRounds)
}

// proveLastPrice returns the cached price of pair, once no later round before endRound has one. The cache keeps the progress.
func (l *lastPriceCache) proveLastPrice(ctx context.Context, e *endpoint, pair string, endRound, maxProofRounds uint64) (*Price, error) {
	entry := l.update(pair, nil, 0)
	partEnd := min(entry.latestRound+1+maxProofRounds, endRound)
	for entry.latestRound+1 < endRound {
		if entry.latestRound+1 >= partEnd {
			return nil, nil
		}
		rounds, err := l.fetchProofPage(ctx, e, pair, partEnd)
		if err != nil {
			return nil, err
		}
		results, err := l.client.verifyPairRange(ctx, e, pair, rounds)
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
			nextRound = l.client.trust.current.Load().findTermEnd(last.header.Round)
		}
		entry = l.update(pair, nil, min(nextRound, endRound)-1)
	}
	return entry.price, nil
}

// fetchProofPage continues where any concurrent proof has ended. A short rest does not queue behind other pages.
func (l *lastPriceCache) fetchProofPage(ctx context.Context, e *endpoint, pair string, endRound uint64) ([]schema.Round, error) {
	selectRange := func(roundCount uint64) (from, to uint64) {
		from = min(l.update(pair, nil, 0).latestRound+1, endRound-1)
		return from, min(from+roundCount, endRound) - 1
	}
	if from, to := selectRange(minHeaderPageRounds); to == endRound-1 {
		return e.fetchWholeRange(ctx, pair, from, to)
	}
	return e.fetchAdaptivePage(ctx, pair, selectRange)
}

// findNewestPrice verifies at least the rounds from round from until before latestRound, and returns nil if none prices pair.
func (c *Client) findNewestPrice(ctx context.Context, e *endpoint, pair string, from, latestRound uint64) (newest *Price, err error) {
	for from < latestRound {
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
	return newest, nil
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
