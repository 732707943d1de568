package client

import (
	"context"
	"fmt"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// priceOutcome is a verified answer for one pair: a price, or the reason that there is none.
type priceOutcome struct {
	header *chain.Header
	price  *Price
	reason error
}

// GetPrice returns the price of pair in the newest round, never one older than the client has
// seen. It fails with a *NoPriceError, a *StaleError, ErrDelisted or ErrNotListed.
func (c *Client) GetPrice(ctx context.Context, pair string) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	outcome, err := findLatest(ctx, c, func(ctx context.Context, e *endpoint, minRound uint64) (latestAnswer[priceOutcome], error) {
		return c.fetchLatestPrice(ctx, e, pair, minRound)
	})
	if err != nil {
		return nil, err
	}
	return c.checkPriceAge(outcome)
}

func (c *Client) fetchLatestPrice(ctx context.Context, e *endpoint, pair string, minRound uint64) (latestAnswer[priceOutcome], error) {
	answer, err := c.fetchPrice(ctx, e, pair, fmt.Sprintf("min_round=%d", minRound))
	if err == nil {
		return answer, checkMinRound(answer.header, minRound)
	}
	code := getErrorCode(err)
	if code != schema.CodeDelisted && code != schema.CodeUnknownPair {
		return answer, err
	}
	round, err := c.fetchLatestRound(ctx, e, minRound)
	if err != nil {
		return answer, err
	}
	return latestAnswer[priceOutcome]{proveRefusal(round.value, pair, code), round.header, round.isFlaggedStale}, nil
}

// GetLastPrice returns the newest priced result of pair, under its own round and timestamp, or a
// *StaleError that carries it. The result is certified, but nothing proves that no newer one exists.
func (c *Client) GetLastPrice(ctx context.Context, pair string) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	outcome, err := findLatest(ctx, c, func(ctx context.Context, e *endpoint, minRound uint64) (latestAnswer[priceOutcome], error) {
		answer, err := c.fetchPrice(ctx, e, pair, fmt.Sprintf("last_priced=true&min_round=%d", minRound))
		switch code := getErrorCode(err); {
		case code == schema.CodeDelisted || code == schema.CodeUnknownPair || code == schema.CodeNeverPriced:
			return c.fetchLatestPrice(ctx, e, pair, minRound)
		case err == nil && answer.value.price == nil:
			return answer, newUnverifiableError("last_priced result of round %d is no_price", answer.header.Round)
		}
		return answer, err
	})
	if err != nil {
		return nil, err
	}
	return c.checkPriceAge(outcome)
}

// GetPriceAt returns the price of pair in a past round, whatever its age. It fails with a
// *NoPriceError, a *SkippedError, ErrNotPublished, ErrDelisted or ErrNotListed.
func (c *Client) GetPriceAt(ctx context.Context, pair string, round uint64) (*Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	if err := checkRoundNumber("round", round); err != nil {
		return nil, err
	}
	outcome, err := tryEndpoints(ctx, c, func(e *endpoint) (priceOutcome, error) { return c.fetchPastPrice(ctx, e, pair, round) })
	if err != nil {
		return nil, err
	}
	return outcome.price, outcome.reason
}

func (c *Client) fetchPastPrice(ctx context.Context, e *endpoint, pair string, round uint64) (priceOutcome, error) {
	answer, err := c.fetchPrice(ctx, e, pair, fmt.Sprintf("round=%d", round))
	if err == nil && answer.header.Round != round {
		return priceOutcome{}, newUnverifiableError("answer is for round %d, expected %d", answer.header.Round, round)
	}
	code := getErrorCode(err)
	if code != schema.CodeDelisted && code != schema.CodeUnknownPair && code != schema.CodeSkipped {
		return answer.value, err
	}
	snapshots, err := c.fetchRounds(ctx, e, round, 1)
	if err != nil {
		return priceOutcome{}, err
	}
	if next := snapshots[0].Header.Round; next != round {
		return priceOutcome{reason: &SkippedError{round, next}}, nil
	}
	return proveRefusal(snapshots[0], pair, code), nil
}

// proveRefusal answers from the whole round, because the refusal is unsigned. Its code only
// refines a proven ErrNotListed to ErrDelisted.
func proveRefusal(snapshot *Snapshot, pair, code string) priceOutcome {
	price, reason := snapshot.GetPrice(pair)
	if code == schema.CodeDelisted && snapshot.Committee.FindPair(pair) < 0 {
		reason = newNotListedError(pair, snapshot.Header.Round, true)
	}
	return priceOutcome{&snapshot.Header, price, reason}
}

func (c *Client) fetchPrice(ctx context.Context, e *endpoint, pair, query string) (answer latestAnswer[priceOutcome], err error) {
	decoded, err := getJSON[schema.Price](ctx, e, "/v1/prices/"+pair+"?"+query)
	if err != nil {
		return answer, err
	}
	committee, err := c.findCommittee(ctx, e, &decoded.Header)
	if err != nil {
		return answer, err
	}
	result, err := decoded.ToResult()
	if err == nil {
		err = decoded.VerifyResult(committee, pair, result, decoded.MerklePath)
	}
	if err != nil {
		return answer, markUnverifiable(err)
	}
	if err := c.verifyHeader(committee, &decoded.CertifiedHeader); err != nil {
		return answer, err
	}
	price, reason := newPrice(&decoded.Header, committee, pair, result)
	return latestAnswer[priceOutcome]{priceOutcome{&decoded.Header, price, reason}, &decoded.Header, decoded.Stale != nil && *decoded.Stale}, nil
}

func (c *Client) checkPriceAge(outcome priceOutcome) (*Price, error) {
	if stale := c.checkAge(outcome.header); stale != nil && outcome.price != nil {
		stale.Price = outcome.price
		return nil, stale
	}
	return outcome.price, outcome.reason
}
