package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// PairListing is the state of one pair: listed, pending_listing, pending_delisting or delisted.
type PairListing = schema.PairListing

// PairList holds the pairs as of one round, in byte order.
type PairList struct {
	Round uint64        `json:"round"`
	Pairs []PairListing `json:"pairs"`
}

// delistingCache holds the delisted pairs as of one committee.
type delistingCache struct {
	fetches sharedReads[chain.Hash, []PairListing]
	newest  atomic.Pointer[delistings]
}

type delistings struct {
	committeeHash chain.Hash
	pairs         []PairListing
}

// GetPairs returns the pairs as of the latest round, whatever its age. Every entry is verified, but
// a delisted pair is missing if every endpoint that answers promptly leaves it out.
func (c *Client) GetPairs(ctx context.Context) (*PairList, error) {
	latest, err := c.readLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	header := &latest.Header
	current := latest.Committee
	upcomingHash, effectiveRound := findUpcomingCommittee(header)
	upcoming, err := c.GetCommittee(ctx, upcomingHash)
	if err != nil {
		return nil, err
	}
	delisted, err := c.getDelistings(ctx, header)
	if err != nil {
		return nil, err
	}
	list := &PairList{Round: header.Round}
	for _, pair := range current.Pairs {
		listing := PairListing{Pair: pair, Status: schema.StatusListed}
		if upcoming.FindPair(pair) < 0 {
			listing.Status = schema.StatusPendingDelisting
			listing.EffectiveRound = effectiveRound
		}
		list.Pairs = append(list.Pairs, listing)
	}
	for _, pair := range upcoming.Pairs {
		if current.FindPair(pair) < 0 {
			list.Pairs = append(list.Pairs, PairListing{Pair: pair, Status: schema.StatusPendingListing, EffectiveRound: effectiveRound})
		}
	}
	for _, listing := range delisted {
		if current.FindPair(listing.Pair) < 0 && upcoming.FindPair(listing.Pair) < 0 {
			list.Pairs = append(list.Pairs, listing)
		}
	}
	slices.SortFunc(list.Pairs, func(a, b PairListing) int { return strings.Compare(a.Pair, b.Pair) })
	list.Pairs = slices.CompactFunc(list.Pairs, func(a, b PairListing) bool { return a.Pair == b.Pair })
	return list, nil
}

// findUpcomingCommittee returns the next committee that header names with its first round, or else the current one.
func findUpcomingCommittee(header *chain.Header) (hash chain.Hash, firstRound uint64) {
	if header.IsHandover() {
		return header.NextCommitteeHash, header.Round + 1
	}
	return cmp.Or(header.PendingCommitteeHash, header.CommitteeHash), header.ActivationRound
}

// findDelisting lets snapshot tell ErrDelisted from ErrNotListed for pair, if an endpoint can prove
// it. The answer is right without it, so a failure is ignored.
func (c *Client) findDelisting(ctx context.Context, snapshot *Snapshot, pair string) {
	round := snapshot.Header.Round
	if snapshot.Committee.FindPair(pair) >= 0 || c.wasListedBefore(pair, round) {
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

// getDelistings returns pairs that were delisted before the verified header.
func (c *Client) getDelistings(ctx context.Context, header *chain.Header) ([]PairListing, error) {
	if header.CommitteeHash == c.genesis.Committee.Hash() {
		return nil, nil
	}
	if cached := c.delistings.newest.Load(); cached != nil && cached.committeeHash == header.CommitteeHash {
		return cached.pairs, nil
	}
	return c.delistings.fetches.share(ctx, header.CommitteeHash, func(ctx context.Context) ([]PairListing, error) {
		pairs, err := c.collectDelistings(ctx, header.Round)
		if err == nil {
			c.delistings.newest.Store(&delistings{header.CommitteeHash, pairs})
		}
		return pairs, err
	})
}

// collectDelistings merges the first answer with those that the other endpoints give within
// HedgeDelay, because an omission is unverifiable. The result has each pair once, with its last delisting.
func (c *Client) collectDelistings(ctx context.Context, round uint64) ([]PairListing, error) {
	type answer struct {
		source *endpoint
		pairs  []PairListing
	}
	first, err := tryEndpoints(ctx, c, smallRead, func(ctx context.Context, e *endpoint) (answer, error) {
		pairs, err := c.fetchDelistings(ctx, e, round)
		return answer{e, pairs}, err
	})
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, c.options.HedgeDelay)
	defer cancel()
	var requests sync.WaitGroup
	otherPairs := make([][]PairListing, len(c.pool.endpoints))
	for index, e := range c.pool.endpoints {
		if e != first.source {
			requests.Go(func() { otherPairs[index], _ = c.fetchDelistings(ctx, e, round) })
		}
	}
	requests.Wait()

	pairs := slices.Concat(append(otherPairs, first.pairs)...)
	slices.SortFunc(pairs, func(a, b PairListing) int {
		return cmp.Or(strings.Compare(a.Pair, b.Pair), cmp.Compare(b.LastListedRound, a.LastListedRound))
	})
	return slices.CompactFunc(pairs, func(a, b PairListing) bool { return a.Pair == b.Pair }), nil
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
