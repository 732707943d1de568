package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// delistingCache merges the verified delistings of all endpoints, because an omission is unverifiable.
type delistingCache struct {
	searches sharedReads[chain.Hash, struct{}]
	// hasSkippedTerms is set if committees lie between that of genesis and that of the first checkpoint. The client loads all others.
	hasSkippedTerms bool

	mutex sync.Mutex
	// pairs has each pair once, with its last delisting.
	pairs []PairListing
	// answeredHashes has the committee as of which each endpoint has answered.
	answeredHashes map[*endpoint]chain.Hash
	// These describe the last search.
	searchedHash chain.Hash
	searchedAt   time.Time
	// firstAnswer belongs to the first search as of searchedHash. endFirstWait closes its channel.
	firstAnswer  poll
	endFirstWait func()
}

func (d *delistingCache) addAnswer(e *endpoint, committeeHash chain.Hash, pairs []PairListing) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	pairs = slices.Concat(pairs, d.pairs)
	slices.SortFunc(pairs, func(a, b PairListing) int {
		return cmp.Or(strings.Compare(a.Pair, b.Pair), cmp.Compare(b.LastListedRound, a.LastListedRound))
	})
	d.pairs = slices.CompactFunc(pairs, func(a, b PairListing) bool { return a.Pair == b.Pair })
	d.answeredHashes[e] = committeeHash
	if d.searchedHash == committeeHash {
		d.endFirstWait()
	}
}

// listMissingEndpoints returns those of endpoints that have not answered as of committeeHash.
func (d *delistingCache) listMissingEndpoints(endpoints []*endpoint, committeeHash chain.Hash) []*endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(endpoints), func(e *endpoint) bool { return d.answeredHashes[e] == committeeHash })
}

// beginSearch returns nil if a search as of committeeHash has begun within interval, and else the function to call at its end.
func (d *delistingCache) beginSearch(committeeHash chain.Hash, interval, maxWait time.Duration) (endSearch func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.searchedHash != committeeHash {
		done := make(chan struct{})
		d.firstAnswer, d.endFirstWait = poll{done, time.Now().Add(maxWait)}, sync.OnceFunc(func() { close(done) })
	} else if time.Since(d.searchedAt) < interval {
		return nil
	}
	d.searchedHash, d.searchedAt = committeeHash, time.Now()
	return d.endFirstWait
}

func (d *delistingCache) getFirstAnswer() poll {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.firstAnswer
}

func (d *delistingCache) getPairs() []PairListing {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.pairs
}

// findDelisting tells ErrDelisted from ErrNotListed for pair in round, if an endpoint can prove
// it. The answer is right without it, so a failure is ignored.
func (c *Client) findDelisting(ctx context.Context, committee *chain.Committee, round uint64, pair string) {
	if committee.FindPair(pair) >= 0 || c.wasListedBefore(pair, round) {
		return
	}
	checkpoint := c.trust.current.Load()
	delisted, _ := c.getDelistings(ctx, &checkpoint.Header)
	if c.wasListedBefore(pair, round) {
		return
	}

	// An endpoint reports only a pair's last listing, so an earlier one needs a search of the committees.
	isDelistedLater := slices.ContainsFunc(delisted, func(listing PairListing) bool { return listing.Pair == pair })
	if !isDelistedLater && !c.isListedNowOrNext(ctx, &checkpoint.Header, pair) {
		return
	}
	for _, term := range slices.Backward(checkpoint.Terms[:checkpoint.findTermIndex(round)]) {
		committee, err := c.GetCommittee(ctx, term.CommitteeHash)
		if err != nil {
			return
		}
		if committee.FindPair(pair) >= 0 {
			c.recordListing(term.FirstRound, pair)
			return
		}
	}
}

func (c *Client) isListedNowOrNext(ctx context.Context, header *chain.Header, pair string) bool {
	upcomingHash, _ := findUpcomingCommittee(header)
	return slices.ContainsFunc([]chain.Hash{header.CommitteeHash, upcomingHash}, func(hash chain.Hash) bool {
		committee, err := c.GetCommittee(ctx, hash)
		return err == nil && committee.FindPair(pair) >= 0
	})
}

// getDelistings returns the known delistings, once an endpoint has reported those before the verified header.
func (c *Client) getDelistings(ctx context.Context, header *chain.Header) ([]PairListing, error) {
	if header.CommitteeHash == c.genesis.Committee.Hash() {
		return nil, nil
	}
	_, err := c.delistings.searches.share(ctx, header.CommitteeHash, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, c.collectDelistings(ctx, header)
	})
	return c.delistings.getPairs(), err
}

// collectDelistings waits for one answer, and then for HedgeDelay. Later answers serve later
// calls, and an endpoint that has failed is asked again after RequestTimeout.
func (c *Client) collectDelistings(ctx context.Context, header *chain.Header) error {
	if len(c.delistings.listMissingEndpoints(c.pool.endpoints, header.CommitteeHash)) == len(c.pool.endpoints) {
		_, err := tryEndpoints(ctx, c, smallRead, func(ctx context.Context, e *endpoint) (struct{}, error) {
			return struct{}{}, c.loadDelistings(ctx, e, header)
		})
		if err != nil {
			return err
		}
	}
	if done := c.startDelistingSearch(header); done != nil {
		waitForTask(ctx, done, c.options.HedgeDelay)
	}
	return nil
}

// waitForDelistings precedes the return of a snapshot, which makes no request itself. It waits up to HedgeDelay, once per committee.
func (c *Client) waitForDelistings(ctx context.Context) {
	if !c.delistings.hasSkippedTerms {
		return
	}
	c.startDelistingSearch(&c.trust.current.Load().Header)
	if first := c.delistings.getFirstAnswer(); time.Now().Before(first.deadline) {
		waitForTask(ctx, first.done, time.Until(first.deadline))
	}
}

// startDelistingSearch asks the endpoints that have not answered as of header. It returns nil if no search is due.
func (c *Client) startDelistingSearch(header *chain.Header) <-chan struct{} {
	missing := c.delistings.listMissingEndpoints(c.pool.endpoints, header.CommitteeHash)
	if len(missing) == 0 {
		return nil
	}
	endSearch := c.delistings.beginSearch(header.CommitteeHash, c.options.RequestTimeout, c.options.HedgeDelay)
	if endSearch == nil {
		return nil
	}
	return c.tasks.start(func(ctx context.Context) {
		defer endSearch()
		ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
		defer cancel()
		var requests sync.WaitGroup
		for _, e := range missing {
			requests.Go(func() { _ = c.loadDelistings(ctx, e, header) })
		}
		requests.Wait()
	})
}

func (c *Client) loadDelistings(ctx context.Context, e *endpoint, header *chain.Header) error {
	pairs, err := c.fetchDelistings(ctx, e, header.Round)
	if err == nil {
		c.delistings.addAnswer(e, header.CommitteeHash, pairs)
	}
	return err
}

// fetchDelistings checks each delisting before round against the committees on both sides of its handover.
func (c *Client) fetchDelistings(ctx context.Context, e *endpoint, round uint64) (pairs []PairListing, err error) {
	list, err := getJSON[schema.PairList](ctx, e, fmt.Sprintf("/v1/pairs?min_round=%d", round), schema.MaxReportElements)
	if err != nil {
		return nil, err
	}
	// In this order each committee is fetched once, whatever the size of the cache.
	slices.SortFunc(list.Pairs, func(a, b PairListing) int { return cmp.Compare(a.LastListedRound, b.LastListedRound) })
	checkpoint := c.trust.current.Load()
	for _, claim := range list.Pairs {
		if claim.Status != schema.CodeDelisted || claim.LastListedRound >= round {
			continue
		}
		lastTerm := checkpoint.findTerm(claim.LastListedRound)
		last, err := c.loadCommittee(ctx, e, lastTerm.CommitteeHash)
		if err != nil {
			return nil, err
		}
		next, err := c.loadCommittee(ctx, e, checkpoint.findTerm(claim.LastListedRound+1).CommitteeHash)
		if err != nil {
			return nil, err
		}
		if last.FindPair(claim.Pair) < 0 || next.FindPair(claim.Pair) >= 0 {
			return nil, newUnverifiableError("pair %.50q was not delisted after round %d", claim.Pair, claim.LastListedRound)
		}
		c.recordListing(lastTerm.FirstRound, claim.Pair)
		pairs = append(pairs, PairListing{Pair: claim.Pair, Status: schema.CodeDelisted, LastListedRound: claim.LastListedRound})
	}
	return pairs, nil
}
