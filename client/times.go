package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// GetRoundAtTime returns the newest round whose header's timestamp is at most at, which its
// successor proves. It fails with ErrBeforeFirstRound, with ErrNotPublished until that successor exists, with an *UnknownError
// if a restart may have dropped that round, and with a *StaleError that carries the round if that was already stale at that time.
func (c *Client) GetRoundAtTime(ctx context.Context, at time.Time) (*Snapshot, error) {
	snapshot, err := readAtTime(ctx, c, at, func(ctx context.Context, e *apiclient.Client, query string) ([]*Snapshot, error) {
		rounds, err := e.GetRounds(ctx, "/v1/rounds?format=binary&limit=2&"+query, 2)
		if err != nil {
			return nil, err
		}
		return c.newSource(e).verifyPastRounds(ctx, rounds)
	})
	if err != nil {
		return nil, err
	}
	if stale := c.checkAgeAt(&snapshot.Header, at); stale != nil {
		stale.Snapshot = snapshot
		return nil, stale
	}
	return snapshot, nil
}

// GetPriceAtTime returns the price of pair in the round of GetRoundAtTime. It fails as that method
// and Snapshot.GetHistoricalPrice do.
func (c *Client) GetPriceAtTime(ctx context.Context, pair string, at time.Time) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	result, err := readAtTime(ctx, c, at, func(ctx context.Context, e *apiclient.Client, query string) ([]pairResult, error) {
		return c.fetchPairResults(ctx, e, pair, query, 2)
	})
	if err != nil {
		return nil, err
	}
	price, err := c.getPairPrice(ctx, pair, result)
	if stale := c.checkAgeAt(result.header, at); stale != nil {
		stale.Price = price
		return nil, stale
	}
	return price, err
}

func (c *Client) checkAgeAt(header *chain.Header, at time.Time) *StaleError {
	quoteTimeMs := c.genesis.QuoteTimeMs(header)
	if !c.genesis.IsStale(quoteTimeMs, at.UnixMilli()) {
		return nil
	}
	return &StaleError{Round: header.Round, Age: convertMs(at.UnixMilli() - quoteTimeMs)}
}

// readAtTime returns the newest round up to at. fetchRange returns the one or two verified rounds that query selects.
func readAtTime[T verifiedRound](
	ctx context.Context, c *Client, at time.Time, fetchRange func(ctx context.Context, e *apiclient.Client, query string) ([]T, error),
) (zero T, _ error) {
	timeMs := at.UnixMilli()
	attempt := func(ctx context.Context, e *apiclient.Client) ([]T, error) {
		rounds, err := fetchRange(ctx, e, fmt.Sprintf("from_ms=%d&to_ms=%[1]d", max(timeMs, 1)))
		if err != nil {
			return nil, err
		}
		switch first, last := rounds[0].getHeader(), rounds[len(rounds)-1].getHeader(); {
		case first.TimestampMs > timeMs:
			return rounds, checkStart(first, timeMs)
		case last.TimestampMs <= timeMs && last != first:
			return nil, newNotNewestError(first, timeMs)
		case last.TimestampMs < timeMs:
			return nil, newUnprovenError(last, timeMs)
		}
		return rounds, nil
	}
	rounds, err := readHistory(ctx, c, failover.SmallRead, c.genesis.RoundAt(timeMs)+1, attempt)
	if err != nil {
		return zero, err
	}

	first, last := rounds[0].getHeader(), rounds[len(rounds)-1].getHeader()
	gapErr := checkRound(first.Round+1, rounds[len(rounds)-1])
	switch {
	case first.TimestampMs > timeMs:
		return zero, fmt.Errorf("%s is %w, whose timestamp is %s", formatTime(timeMs), ErrBeforeFirstRound, formatTime(first.TimestampMs))
	case !rounds[0].hasCertificate():
		return zero, &UnknownError{Round: first.Round}
	case last.Round > first.Round+1 && timeMs >= first.TimestampMs+c.genesis.PeriodMs && errors.Is(gapErr, ErrUnknown):
		return zero, gapErr
	}
	return rounds[0], nil
}

// checkStart checks that no round before first can have been the newest at timeMs.
func checkStart(first *chain.Header, timeMs int64) error {
	if first.TimestampMs > timeMs && first.PreviousRound != 0 {
		return fmt.Errorf("the round at %s is %w: the answer starts with round %d", formatTime(timeMs), ErrPruned, first.Round)
	}
	return nil
}

func newNotNewestError(header *chain.Header, timeMs int64) error {
	return trust.NewUnverifiableError("round %d is not the newest at %s", header.Round, formatTime(timeMs))
}

func newUnprovenError(last *chain.Header, timeMs int64) error {
	return fmt.Errorf("the first round after %s is %w, so the answer is not final; the newest is round %d at %s",
		formatTime(timeMs), ErrNotPublished, last.Round, formatTime(last.TimestampMs))
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }
