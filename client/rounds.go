package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// MaxRangeRounds is the most rounds that GetRounds returns.
const MaxRangeRounds = 1000

// GetLatestRound returns the newest round, never one older than the client has seen. If no
// endpoint has a fresh round, a *StaleError carries the newest one.
func (c *Client) GetLatestRound(ctx context.Context) (*Snapshot, error) {
	snapshot, err := findLatest(ctx, c, c.fetchLatestRound)
	if err == nil {
		err = snapshot.CheckAge()
	}
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

// latestAnswer is a verified answer to a request for the latest value.
type latestAnswer[T any] struct {
	value  T
	header *chain.Header
	// isFlaggedStale is unsigned, so it only makes the client ask the other endpoints too.
	isFlaggedStale bool
}

// findLatest returns the first fresh answer, or else the newest stale one.
func findLatest[T any](ctx context.Context, c *Client, fetch func(ctx context.Context, e *endpoint, minRound uint64) (latestAnswer[T], error)) (T, error) {
	var newest latestAnswer[T]
	var newestMutex sync.Mutex
	value, err := hedgeEndpoints(ctx, c, cmp.Or(c.options.HedgeDelay, DefaultHedgeDelay), func(ctx context.Context, e *endpoint) (T, error) {
		answer, err := fetch(ctx, e, c.trust.current.Load().Header.Round)
		if err != nil {
			return answer.value, err
		}
		newestMutex.Lock()
		defer newestMutex.Unlock()
		if newest.header == nil || answer.header.Round > newest.header.Round {
			newest = answer
		}
		if answer.isFlaggedStale || c.checkAge(answer.header) != nil {
			return answer.value, fmt.Errorf("round %d is %w", answer.header.Round, ErrStale)
		}
		return newest.value, nil
	})
	if err != nil && newest.header != nil {
		return newest.value, nil
	}
	return value, err
}

func (c *Client) fetchLatestRound(ctx context.Context, e *endpoint, minRound uint64) (answer latestAnswer[*Snapshot], err error) {
	rounds, isFlaggedStale, err := e.getRounds(ctx, fmt.Sprintf("/v1/rounds/latest?format=binary&min_round=%d", minRound), 1)
	if err != nil {
		return answer, err
	}
	if len(rounds) == 0 {
		return answer, newUnverifiableError("response has no round")
	}
	if err := checkMinRound(&rounds[0].Header, minRound); err != nil {
		return answer, err
	}
	snapshot, err := c.verifyRound(ctx, e, rounds[0])
	return latestAnswer[*Snapshot]{snapshot, &rounds[0].Header, isFlaggedStale}, err
}

func checkMinRound(header *chain.Header, minRound uint64) error {
	if header.Round < minRound {
		return newUnverifiableError("round %d is a replay: round %d is already verified", header.Round, minRound)
	}
	return nil
}

// GetRound returns a past round, whatever its age. It fails with a *SkippedError or ErrNotPublished.
func (c *Client) GetRound(ctx context.Context, round uint64) (*Snapshot, error) {
	snapshots, err := c.GetRounds(ctx, round, 1)
	if err != nil {
		return nil, err
	}
	if next := snapshots[0].Header.Round; next != round {
		return nil, &SkippedError{round, next}
	}
	return snapshots[0], nil
}

// GetRounds returns 1 to limit consecutive published rounds from round from on, or ErrNotPublished.
// An endpoint may return fewer than it has.
func (c *Client) GetRounds(ctx context.Context, from uint64, limit int) ([]*Snapshot, error) {
	if err := checkRoundNumber("round", from); err != nil {
		return nil, err
	}
	if limit < 1 || limit > MaxRangeRounds {
		return nil, fmt.Errorf("limit is %d, expected 1 to %d", limit, MaxRangeRounds)
	}
	return tryEndpoints(ctx, c, func(e *endpoint) ([]*Snapshot, error) { return c.fetchRounds(ctx, e, from, limit) })
}

func (c *Client) fetchRounds(ctx context.Context, e *endpoint, from uint64, limit int) ([]*Snapshot, error) {
	rounds, _, err := e.getRounds(ctx, formatRangePath(from, limit), limit)
	if err != nil {
		return nil, err
	}
	if len(rounds) == 0 {
		return nil, fmt.Errorf("round %d is %w", from, ErrNotPublished)
	}
	return c.verifyRange(ctx, e, from, rounds)
}

func formatRangePath(from uint64, limit int) string {
	return fmt.Sprintf("/v1/rounds?format=binary&from=%d&limit=%d", from, limit)
}

// VerifyRoundJSON verifies a whole round in the API's JSON form that arrived by other means,
// whatever its age. It contacts the endpoints only for handovers and committees that it lacks.
func (c *Client) VerifyRoundJSON(ctx context.Context, data []byte) (*Snapshot, error) {
	var decoded schema.Round
	if err := json.Unmarshal(data, &decoded); err != nil {
		return nil, markUnverifiable(err)
	}
	return tryEndpoints(ctx, c, func(e *endpoint) (*Snapshot, error) { return c.verifyDecodedRound(ctx, e, &decoded) })
}

// GetCommittee returns the document with the given hash.
func (c *Client) GetCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	return tryEndpoints(ctx, c, func(e *endpoint) (*chain.Committee, error) { return c.loadCommittee(ctx, e, hash) })
}
