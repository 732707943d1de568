package client

import (
	"cmp"
	"context"
	"slices"
	"strings"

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

// GetPairs returns the pairs as of the latest round, whatever its age. The committees prove that the list is complete.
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
	lastRounds, err := c.listLastListedRounds(ctx, current)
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
	for pair, lastRound := range lastRounds {
		if 0 < lastRound && lastRound < header.Round && current.FindPair(pair) < 0 && upcoming.FindPair(pair) < 0 {
			list.Pairs = append(list.Pairs, PairListing{Pair: pair, Status: schema.CodeDelisted, LastListedRound: lastRound})
		}
	}
	slices.SortFunc(list.Pairs, func(a, b PairListing) int { return strings.Compare(a.Pair, b.Pair) })
	return list, nil
}

// findUpcomingCommittee returns the next committee that header names with its first round, or else the current one.
func findUpcomingCommittee(header *chain.Header) (hash chain.Hash, firstRound uint64) {
	if header.IsHandover() {
		return header.NextCommitteeHash, header.Round + 1
	}
	return cmp.Or(header.PendingCommitteeHash, header.CommitteeHash), header.ActivationRound
}
