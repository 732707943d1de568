package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// MaxRangeRounds is the most rounds that GetRounds and GetPriceHistory return.
const MaxRangeRounds = 1000

const latestRoundKey = 0

// GetLatestRound returns the newest round, never one older than the client had seen before the
// call. If no endpoint has a fresh round, a *StaleError carries the newest one.
func (c *Client) GetLatestRound(ctx context.Context) (*Snapshot, error) {
	snapshot, err := c.readLatestRound(ctx)
	if err == nil {
		c.waitForDelistings(ctx)
		err = snapshot.CheckAge()
	}
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

// readLatestRound returns the latest round, whatever its age. All concurrent callers share one
// request, so the load on the endpoints does not depend on the rate of reads.
func (c *Client) readLatestRound(ctx context.Context) (*Snapshot, error) {
	// A halt may have ended between the start of a running request and this call.
	isFinal := func(snapshot *Snapshot, err error) bool { return err != nil || !c.isStale(&snapshot.Header) }
	for minRound := c.trust.newestRound.Load(); ; {
		snapshot, err := c.roundReads.shareOrRepeat(ctx, latestRoundKey, isFinal, c.findLatestRound)
		// A request that began before this call may have asked for less.
		if err != nil || snapshot.Header.Round >= minRound {
			return snapshot, err
		}
	}
}

// findLatestRound returns the first fresh answer, or else the newest stale one.
func (c *Client) findLatestRound(ctx context.Context) (*Snapshot, error) {
	if err := c.trust.checkRoot(nil); err != nil {
		return nil, err
	}
	var newest *Snapshot
	var newestMutex sync.Mutex
	source, err := tryEndpoints(ctx, c, latestRead, func(ctx context.Context, e *endpoint) (*endpoint, error) {
		snapshot, isFresh, err := c.fetchLatestRound(ctx, e)
		if err != nil {
			return nil, err
		}
		newestMutex.Lock()
		defer newestMutex.Unlock()
		newest = selectNewer(newest, snapshot)
		// A node also flags a current round as stale for a while after its start.
		if c.isStale(&snapshot.Header) || !isFresh && c.isOverdue(snapshot.Header.Round+1) {
			return nil, newStaleAnswerError(snapshot)
		}
		return e, nil
	})
	if err == nil {
		newest = c.compareWithOtherEndpoints(ctx, source, newest)
	}
	if fork := c.trust.getFork(); fork != nil {
		return nil, fork
	}
	if newest == nil {
		return nil, err
	}
	c.views.storeSnapshot(newest)
	return newest, nil
}

// compareWithOtherEndpoints looks for a newer round than answer, if source has flagged it or its successor is overdue.
func (c *Client) compareWithOtherEndpoints(ctx context.Context, source *endpoint, answer *Snapshot) *Snapshot {
	isFlagged := source.latest.Load().isFlaggedStale
	if !isFlagged && !c.isOverdue(answer.Header.Round+1) {
		return answer
	}
	newest := c.findNewerRound(ctx, source, answer)
	if isFlagged && newest != answer {
		_ = c.reportFailure(source, newStaleAnswerError(answer))
	}
	return newest
}

func newStaleAnswerError(answer *Snapshot) error {
	return fmt.Errorf("round %d is %w", answer.Header.Round, ErrStale)
}

func (c *Client) fetchLatestRound(ctx context.Context, e *endpoint) (snapshot *Snapshot, isFresh bool, err error) {
	minRound := c.trust.newestRound.Load()
	answer, err := e.getLatestRound(ctx, minRound)
	if err != nil {
		return nil, false, c.findHiddenFork(ctx, e, err)
	}
	if err := c.checkMinRound(ctx, e, answer.round, minRound); err != nil {
		return nil, false, err
	}
	snapshot, err = c.verifyRound(ctx, e, answer.round)
	if err != nil {
		return nil, false, err
	}
	e.latest.Store(answer)
	return snapshot, !answer.isFlaggedStale && !c.isStale(&snapshot.Header), nil
}

// probeEndpoint reports whether e is fit to be asked first again.
func (c *Client) probeEndpoint(ctx context.Context, e *endpoint) bool {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	start := time.Now()
	_, isFresh, _ := c.fetchLatestRound(ctx, e)
	return isFresh && time.Since(start) < c.options.HedgeDelay
}

// checkMinRound rejects an unverified latest round below minRound, with the *ForkError if it proves one.
func (c *Client) checkMinRound(ctx context.Context, e *endpoint, round *chain.Round, minRound uint64) error {
	if round.Header.Round >= minRound {
		return nil
	}
	if fork := c.findFork(ctx, e, new(chain.NewCertifiedHeader(round))); fork != nil {
		return fork
	}
	return newUnverifiableError("round %d is a replay, expected at least round %d", round.Header.Round, minRound)
}

// GetRound returns a past round, whatever its age. It fails with a *SkippedError or ErrNotPublished.
func (c *Client) GetRound(ctx context.Context, round uint64) (*Snapshot, error) {
	if err := checkRoundNumber("round", round); err != nil {
		return nil, err
	}
	if snapshot, ok := c.snapshots.Get(round); ok && c.trust.getFork() == nil {
		c.startRootRefresh()
		// The round may have been verified before the client knew of its committee's retirement.
		if !c.trust.ancestors.Load().hasFinalLink(snapshot.hash) || c.trust.checkRoot(nil) != nil {
			if err := c.prepareAncestryCheck(ctx, round); err != nil {
				return nil, err
			}
		}
		if !c.needsAncestry(&snapshot.Header) || c.trust.ancestors.Load().hashes.Contains(snapshot.hash) {
			c.waitForDelistings(ctx)
			return snapshot, nil
		}
	}
	isFinal := func(_ *Snapshot, err error) bool {
		return !errors.Is(err, ErrNotPublished) && !errors.Is(err, ErrUnavailable)
	}
	return c.roundReads.shareOrRepeat(ctx, round, isFinal, func(ctx context.Context) (*Snapshot, error) {
		snapshots, err := c.GetRounds(ctx, round, 1)
		if err != nil {
			return nil, err
		}
		if next := snapshots[0].Header.Round; next != round {
			return nil, &SkippedError{round, next}
		}
		return snapshots[0], nil
	})
}

// GetRounds returns 1 to limit consecutive published rounds from round from on, or ErrNotPublished.
// An endpoint may return fewer than it has.
func (c *Client) GetRounds(ctx context.Context, from uint64, limit int) ([]*Snapshot, error) {
	if err := checkRange(from, limit); err != nil {
		return nil, err
	}
	getHeader := func(snapshot *Snapshot) *chain.Header { return &snapshot.Header }
	page, err := readPage(ctx, c, limit, getHeader, func(ctx context.Context, e *endpoint) ([]*Snapshot, bool, error) {
		rounds, err := e.getRounds(ctx, formatRangePath(from, limit), limit)
		if err != nil {
			return nil, false, fmt.Errorf("round %d: %w", from, err)
		}
		snapshots, err := c.verifyPastRange(ctx, e, from, rounds)
		return snapshots, len(rounds) == limit || reachesPageBytes(rounds), err
	})
	if err == nil {
		c.waitForDelistings(ctx)
	}
	return page, err
}

// readPage also asks the next endpoint after a page that is not full and ends below a verified round, and then returns
// the longest one. An endpoint could otherwise make a caller spend a timeout on each round.
func readPage[T any](
	ctx context.Context, c *Client, limit int, getHeader func(T) *chain.Header,
	fetchPage func(context.Context, *endpoint) (page []T, isFull bool, err error),
) ([]T, error) {
	var longest []T // Only a bulkRead writes it, whose attempts never overlap.
	page, err := readHistory(ctx, c, selectReadKind(limit), func(ctx context.Context, e *endpoint) ([]T, error) {
		newestRound := c.trust.newestRound.Load()
		page, isFull, err := fetchPage(ctx, e)
		if err != nil || isFull || len(c.pool.endpoints) == 1 || getHeader(page[len(page)-1]).Round >= newestRound {
			return page, err
		}
		if len(page) > len(longest) {
			longest = page
		}
		return nil, fmt.Errorf("the successor of round %d is %w", getHeader(page[len(page)-1]).Round, ErrNotPublished)
	})
	if err != nil && longest != nil && ctx.Err() == nil && c.trust.checkRoot(nil) == nil {
		return longest, nil
	}
	return page, err
}

func readHistory[T any](ctx context.Context, c *Client, kind readKind, attempt attemptFunc[T]) (value T, err error) {
	if err := c.prepareHistoryRead(ctx); err != nil {
		return value, err
	}
	return tryEndpoints(markHistoryRead(ctx), c, kind, attempt)
}

func selectReadKind(roundCount int) readKind {
	if roundCount == 1 {
		return smallRead
	}
	return bulkRead
}

func checkRange(from uint64, limit int) error {
	if limit < 1 || limit > MaxRangeRounds {
		return fmt.Errorf("limit is %d, expected 1 to %d", limit, MaxRangeRounds)
	}
	return checkRoundNumber("round", from)
}

func formatRangePath(from uint64, limit int) string {
	return fmt.Sprintf("/v1/rounds?format=binary&from=%d&limit=%d", from, limit)
}

// VerifyRoundJSON verifies a whole round in the API's JSON form that arrived by other means,
// whatever its age. It contacts the endpoints only to refresh a stale checkpoint, for the committees,
// and for the headers that link it to the checkpoint.
func (c *Client) VerifyRoundJSON(ctx context.Context, data []byte) (*Snapshot, error) {
	var decoded schema.Round
	if err := schema.Decode(bytes.NewReader(data), &decoded, chain.MaxPairs); err != nil {
		return nil, markUnverifiable(err)
	}
	// Another reader of data could take the other value of a key that is repeated, in any case or with escapes.
	if err := json.Unmarshal(data, new(schema.Round), json.MatchCaseInsensitiveNames(true)); err != nil {
		return nil, newUnverifiableError("%.300s", err)
	}
	if err := c.prepareAncestryCheck(ctx, decoded.Round); err != nil {
		return nil, err
	}
	return tryEndpoints(markHistoryRead(ctx), c, smallRead, func(ctx context.Context, e *endpoint) (*Snapshot, error) {
		return c.verifyDecodedRound(ctx, e, &decoded)
	})
}

// GetCommittee returns the document with the given hash.
func (c *Client) GetCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	return tryEndpoints(ctx, c, smallRead, func(ctx context.Context, e *endpoint) (*chain.Committee, error) {
		return c.loadCommittee(ctx, e, hash)
	})
}
