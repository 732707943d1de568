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
	"github.com/pico-markets/oracle/internal/failover"
)

// PairListing is the state of one pair: listed, pending_listing, pending_delisting or delisted.
type PairListing = schema.PairListing

// PairList holds the pairs as of one round, in byte order.
type PairList struct {
	Round uint64        `json:"round"`
	Pairs []PairListing `json:"pairs"`
}

// GetPairs returns the pairs as of the latest round, whatever its age. The committees prove that the list is complete.
func (c *Client) GetPairs(ctx context.Context) (*PairList, error) {
	latest, err := c.readLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	header, current := &latest.Header, latest.Committee
	upcomingHash, effectiveRound := cmp.Or(header.PendingCommitteeHash, header.CommitteeHash), header.ActivationRound
	if header.IsHandover() {
		upcomingHash, effectiveRound = header.NextCommitteeHash, header.Round+1
	}
	upcoming, err := c.GetCommittee(ctx, upcomingHash)
	if err != nil {
		return nil, err
	}
	lastRounds, err := c.listLastListedRounds(ctx, current)
	if err != nil {
		return nil, err
	}
	list := &PairList{Round: header.Round}
	for _, pair := range current.Pairs {
		listing := PairListing{Pair: pair, Status: schema.StatusListed}
		if upcoming.FindPair(pair) < 0 {
			listing.Status, listing.EffectiveRound = schema.StatusPendingDelisting, effectiveRound
		}
		list.Pairs = append(list.Pairs, listing)
	}
	for _, pair := range upcoming.Pairs {
		if current.FindPair(pair) < 0 {
			list.Pairs = append(list.Pairs, PairListing{Pair: pair, Status: schema.StatusPendingListing, EffectiveRound: effectiveRound})
		}
	}
	for pair, lastRound := range lastRounds {
		if 0 < lastRound && lastRound < header.Round && current.FindPair(pair) < 0 && upcoming.FindPair(pair) < 0 {
			list.Pairs = append(list.Pairs, PairListing{Pair: pair, Status: schema.CodeDelisted, LastListedRound: lastRound})
		}
	}
	slices.SortFunc(list.Pairs, func(a, b PairListing) int { return strings.Compare(a.Pair, b.Pair) })
	return list, nil
}

// format1Listings indexes the committees of version 1, whose delistings no later committee records.
type format1Listings struct {
	mutex sync.Mutex
	// pairs covers the first termCount terms. isComplete is set once the next one has a later version.
	pairs      map[string]termRange
	termCount  int
	isComplete bool
	loads      failover.RecurringTask
}

// termRange holds the indexes of the first and the last term that list a pair.
type termRange struct{ first, last int }

// indexFormat1Listings indexes the next committees that are in memory. It returns the hash of the first missing one, or zero.
func (c *Client) indexFormat1Listings() (missingHash chain.Hash) {
	l := &c.listings
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for terms := c.trust.GetCheckpoint().Terms; !l.isComplete && l.termCount < len(terms); l.termCount++ {
		committee := c.trust.GetLoadedCommittee(terms[l.termCount].CommitteeHash)
		if committee == nil {
			return terms[l.termCount].CommitteeHash
		}
		if l.isComplete = committee.ProtocolVersion != chain.Format1; l.isComplete {
			break
		}
		for _, pair := range committee.Pairs {
			listing, isKnown := l.pairs[pair]
			if !isKnown {
				listing.first = l.termCount
			}
			l.pairs[pair] = termRange{listing.first, l.termCount}
		}
	}
	return chain.Hash{}
}

// loadFormat1Listings downloads each committee of version 1 once per client.
func (c *Client) loadFormat1Listings(ctx context.Context) error {
	for hash := c.indexFormat1Listings(); !hash.IsZero(); hash = c.indexFormat1Listings() {
		if _, err := c.GetCommittee(ctx, hash); err != nil {
			return err
		}
	}
	return nil
}

// findFormat1Listing answers from the committees that are indexed so far. If others could change the answer, it loads
// those in the background, at most once per RequestTimeout, and loadDone is closed at the end of that.
func (c *Client) findFormat1Listing(pair string) (listing termRange, isKnown bool, loadDone <-chan struct{}) {
	l, missingHash := &c.listings, c.indexFormat1Listings()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if listing, isKnown = l.pairs[pair]; isKnown || missingHash.IsZero() || len(c.pool.Endpoints) == 0 {
		return listing, isKnown, nil
	}
	loadDone, _ = l.loads.StartIfDue(c.tasks, time.Now(), c.options.RequestTimeout, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
		defer cancel()
		_ = c.loadFormat1Listings(ctx) // ErrNotListed is right without it.
	})
	return listing, false, loadDone
}

func (c *Client) waitForFormat1Listing(ctx context.Context, pair string) {
	if _, _, loadDone := c.findFormat1Listing(pair); loadDone != nil {
		failover.WaitForTask(ctx, loadDone, c.options.RequestTimeout)
	}
}

// newNotListedError takes the committee of round, which does not list pair. It does not wait for a request.
func (c *Client) newNotListedError(pair string, round uint64, committee *chain.Committee) error {
	cause := ErrDelisted
	if committee.FindFormerPair(pair) == nil {
		if listing, isKnown, _ := c.findFormat1Listing(pair); !isKnown || c.trust.GetCheckpoint().Terms[listing.first].FirstRound > round {
			cause = ErrNotListed
		}
	}
	return fmt.Errorf("pair %s is %w in round %d", pair, cause, round)
}

// listLastListedRounds maps each pair that committee or an earlier one has delisted to its last round. It may hold relisted pairs too.
func (c *Client) listLastListedRounds(ctx context.Context, committee *chain.Committee) (map[string]uint64, error) {
	if err := c.loadFormat1Listings(ctx); err != nil {
		return nil, err
	}
	c.listings.mutex.Lock()
	defer c.listings.mutex.Unlock()
	checkpoint, lastRounds := c.trust.GetCheckpoint(), map[string]uint64{}
	for pair, listing := range c.listings.pairs {
		lastRounds[pair] = checkpoint.FindHandoverRound(checkpoint.Terms[listing.last].CommitteeHash)
	}
	for _, former := range committee.FormerPairs {
		lastRounds[former.Pair] = checkpoint.FindHandoverRound(former.CommitteeHash)
	}
	return lastRounds, nil
}
