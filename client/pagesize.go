package client

import (
	"cmp"
	"context"
	"errors"
)

const (
	// maxPageResults bounds the results of all pairs in the rounds of one request. A node reads them all, also for one pair.
	maxPageResults = 1 << 20
	// pageShrinkFactor divides the rounds of a page after a timeout.
	pageShrinkFactor = 8
	// minShrinkableRounds leaves two rounds, with which the first page of a time range proves its start.
	minShrinkableRounds = 2 * pageShrinkFactor
)

// computePageLimit returns the number of rounds that a node can read well within the request timeout.
func (c *Client) computePageLimit() int {
	committee := cmp.Or(c.trust.GetLoadedCommittee(c.trust.GetCheckpoint().Header.CommitteeHash), c.genesis.Committee)
	return min(MaxRangeRounds, maxPageResults/len(committee.Pairs))
}

// readShrinkingPage calls read with *limit. After a timeout it lowers *limit, and calls read once more.
// A hung endpoint therefore costs two timeouts.
func readShrinkingPage[T any](ctx context.Context, limit *int, read func(limit int) (T, error)) (T, error) {
	value, err := read(*limit)
	if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrNotPublished) || *limit < minShrinkableRounds {
		return value, err
	}
	*limit /= pageShrinkFactor
	return read(*limit)
}
