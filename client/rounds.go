package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// MaxRangeRounds is the most rounds that GetRounds and GetPriceHistory return.
const MaxRangeRounds = 1000

// GetRound returns a past round, whatever its age. It fails with a *SkippedError, an *UnknownError or ErrNotPublished.
func (c *Client) GetRound(ctx context.Context, round uint64) (_ *Snapshot, err error) {
	if err := checkRoundNumber(round); err != nil {
		return nil, err
	}
	snapshot := c.getCachedRound(round)
	if snapshot != nil {
		err = c.checkHistoryAccess(ctx)
	} else {
		snapshot, err = c.roundReads.ShareOrRepeatFetch(ctx, round, isFinalAnswer, func(ctx context.Context) (*Snapshot, error) {
			return readHistory(ctx, c, failover.SmallRead, round, func(ctx context.Context, e *apiclient.Client) (*Snapshot, error) {
				snapshots, _, err := c.fetchRange(ctx, e, round, 1)
				if err != nil {
					return nil, err
				}
				return snapshots[0], nil
			})
		})
	}
	if err == nil {
		err = checkRound(round, snapshot)
	}
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

// getCachedRound returns nil unless round is in memory, and still proven to be in the chain.
func (c *Client) getCachedRound(round uint64) *Snapshot {
	snapshot, isCached := c.snapshots.Get(round)
	if !isCached || !c.trust.IsVerified(snapshot.hash) {
		return nil
	}
	c.refreshAgingRoot()
	return snapshot
}

// isFinalAnswer reports whether the result of a read of history also holds for a caller that came later.
func isFinalAnswer[T any](_ T, err error) bool {
	return !errors.Is(err, ErrNotPublished) && !errors.Is(err, ErrUnavailable)
}

// GetRounds returns 1 to limit consecutive published rounds from round from on, or ErrNotPublished.
// An endpoint may return fewer than it has. The list omits the base of a restart that has no certificate of its own.
func (c *Client) GetRounds(ctx context.Context, from uint64, limit int) ([]*Snapshot, error) {
	if err := checkRange(from, limit); err != nil {
		return nil, err
	}
	page, err := readShrinkingPage(ctx, new(min(limit, c.computePageLimit())), func(limit int) ([]*Snapshot, error) {
		return readPage(ctx, c, from, limit, func(ctx context.Context, e *apiclient.Client) ([]*Snapshot, bool, error) {
			return c.fetchRange(ctx, e, from, limit)
		})
	})
	if err != nil {
		return nil, err
	}
	nextRound := page[len(page)-1].Header.Round + 1
	if page = c.deleteUndeliverable(page); len(page) == 0 {
		return c.GetRounds(ctx, nextRound, limit)
	}
	return page, nil
}

// fetchRange returns 1 to limit verified rounds from round from on. isFull is false if e had ample room for more.
func (c *Client) fetchRange(ctx context.Context, e *apiclient.Client, from uint64, limit int) (_ []*Snapshot, isFull bool, _ error) {
	rounds, err := e.GetRange(ctx, from, limit)
	if err != nil {
		return nil, false, fmt.Errorf("round %d: %w", from, err)
	}
	if err := trust.CheckFirstRound(&rounds[0].Header, from); err != nil {
		return nil, false, err
	}
	snapshots, err := c.newSource(e).verifyPastRounds(ctx, rounds)
	return snapshots, len(rounds) == limit || len(rounds)*len(rounds[0].Encode()) >= apiclient.MaxPageBytes/2, err
}

// readPage also asks the next endpoint after a page that is not full and ends below a verified round, and then returns
// the longest one. An endpoint could otherwise make a caller spend a timeout on each round.
func readPage[T verifiedRound](
	ctx context.Context, c *Client, from uint64, limit int,
	fetchPage func(context.Context, *apiclient.Client) (page []T, isFull bool, err error),
) ([]T, error) {
	var longest []T // Only a bulk read writes it, whose attempts never overlap.
	kind := failover.BulkRead
	if limit == 1 {
		kind = failover.SmallRead
	}
	page, err := readHistory(ctx, c, kind, from+uint64(limit)-1, func(ctx context.Context, e *apiclient.Client) ([]T, error) {
		newestRound := c.getNewestRound()
		page, isFull, err := fetchPage(ctx, e)
		if err != nil || isFull || len(c.pool.Endpoints) == 1 || page[len(page)-1].getHeader().Round >= newestRound {
			return page, err
		}
		if len(page) > len(longest) {
			longest = page
		}
		return nil, fmt.Errorf("the successor of round %d is %w", page[len(page)-1].getHeader().Round, ErrNotPublished)
	})
	if err != nil && longest != nil && ctx.Err() == nil && cmp.Or(c.trust.CheckRoot(), c.checkTruncation(ctx)) == nil {
		return longest, nil
	}
	return page, err
}

func checkRoundNumber(round uint64) error {
	if round == 0 || round > chain.MaxRound {
		return fmt.Errorf("round is %d, expected 1 to %d", round, uint64(chain.MaxRound))
	}
	return nil
}

func checkRange(from uint64, limit int) error {
	if limit < 1 || limit > MaxRangeRounds {
		return fmt.Errorf("limit is %d, expected 1 to %d", limit, MaxRangeRounds)
	}
	return checkRoundNumber(from)
}

// VerifyRoundJSON verifies a whole round in the API's JSON form that arrived by other means,
// whatever its age. It contacts the endpoints only to refresh a stale checkpoint, for the committees,
// and for the proof that links it to the checkpoint.
func (c *Client) VerifyRoundJSON(ctx context.Context, data []byte) (*Snapshot, error) {
	var decoded schema.Round
	const maxElements = chain.MaxPairs + schema.MaxPairRoundElements + chain.MaxFrontierLength
	if err := schema.Decode(bytes.NewReader(data), &decoded, maxElements); err != nil {
		return nil, trust.MarkUnverifiable(err)
	}
	// Another reader of data could take the other value of a key that is repeated, in any case or with escapes.
	if err := json.Unmarshal(data, new(schema.Round), json.MatchCaseInsensitiveNames(true)); err != nil {
		return nil, trust.NewUnverifiableError("%.300s", err)
	}
	if decoded.Certificate.Kind == chain.Restart {
		return nil, trust.MarkUnverifiable(chain.ErrUncertified)
	}
	return readHistory(ctx, c, failover.SmallRead, decoded.Round, func(ctx context.Context, e *apiclient.Client) (*Snapshot, error) {
		round, _, err := c.decodeRound(ctx, c.newSource(e), &decoded)
		if err != nil {
			return nil, err
		}
		snapshots, err := source{e, c, c.trust, true}.verifyRounds(ctx, []*chain.Round{round}, decoded.History)
		if err != nil {
			return nil, err
		}
		return snapshots[0], nil
	})
}

// GetCommittee returns the document with the given hash.
func (c *Client) GetCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	if committee := c.trust.GetLoadedCommittee(hash); committee != nil {
		return committee, nil
	}
	return tryEndpoints(ctx, c, failover.SmallRead, func(ctx context.Context, e *apiclient.Client) (*chain.Committee, error) {
		return c.trust.LoadCommittee(ctx, c.newSource(e), hash)
	})
}
