package client

import (
	"cmp"
	"context"
	"iter"

	"github.com/pico-markets/oracle/chain/trust"
)

// countTruncations returns the argument of findTruncationSince for a read that starts now.
func (c *Client) countTruncations() int { return len(c.trust.GetTruncationLog().Proven) }

// findTruncationSince returns the truncations that the client has proven after its first truncationCount, acknowledged or not, or nil.
func (c *Client) findTruncationSince(truncationCount int) *TruncatedError {
	return trust.TruncationSet(c.trust.GetTruncationLog().Proven[truncationCount:]).Merge()
}

// readOneBranch repeats a read of several requests if a truncation was proven meanwhile, which may have dropped some of its rounds.
// read must fail while a truncation is not acknowledged.
func readOneBranch[T any](ctx context.Context, c *Client, read func() (T, error)) (zero T, _ error) {
	for {
		truncationCount := c.countTruncations()
		value, err := read()
		if c.findTruncationSince(truncationCount) == nil {
			return value, err
		}
		if err := ctx.Err(); err != nil {
			return zero, err
		}
	}
}

// iterateOneBranch ends items with a truncation that is proven after its first item, even an acknowledged one: the items that
// were yielded or read ahead may belong to dropped rounds. Before the first item, it starts items again instead.
func iterateOneBranch[T any](c *Client, items iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for hasYielded := false; ; {
			truncationCount := c.countTruncations()
			for item, err := range items {
				if c.findTruncationSince(truncationCount) != nil {
					break
				}
				if hasYielded = true; !yield(item, err) || err != nil {
					return
				}
			}
			if truncation := c.findTruncationSince(truncationCount); truncation == nil {
				return
			} else if hasYielded {
				yieldError[T](cmp.Or[error](c.trust.GetFork(), truncation))(yield)
				return
			}
		}
	}
}
