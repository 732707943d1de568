package historysync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// maxPageResults fit in one response. They also bound the memory of a page that several responses add up to.
	maxPageResults = 1 << 20
	// overloadDelay is a node's Retry-After. A page is requested up to maxPageAttempts times.
	overloadDelay   = time.Second
	maxPageAttempts = 3
)

func isOverload(err error) bool { return apiclient.GetErrorCode(err) == schema.CodeOverloaded }

// HTTPSource is a Source over a node's HTTP API.
type HTTPSource struct{ *apiclient.Client }

// FetchRounds implements Source. After a timeout or an abort, it returns the rounds that have arrived.
func (s HTTPSource) FetchRounds(ctx context.Context, first Position, limit int) ([]*chain.Round, error) {
	rounds, err := s.GetRange(ctx, first.Round, limit)
	for count := 1; count < maxPageAttempts && isOverload(err) && ctxtime.Sleep(ctx, overloadDelay); count++ {
		rounds, err = s.GetRange(ctx, first.Round, limit)
	}
	if len(rounds) == 0 {
		return nil, err
	}
	return rounds, nil
}

// FetchRoundsUpTo implements Source. The API only reads forwards, so the start moves past any round that the node lacks.
func (s HTTPSource) FetchRoundsUpTo(ctx context.Context, last Position, limit int) (page []*chain.Round, _ error) {
	for from := last.Round - min(last.Round, uint64(limit)) + 1; from <= last.Round; {
		rounds, err := s.FetchRounds(ctx, Position{Round: from}, int(last.Round-from+1))
		if err != nil {
			if page, from = nil, skipRefusedRounds(err, from, last.Round); from > last.Round {
				return nil, err
			}
			continue
		}
		rounds = slices.DeleteFunc(rounds, func(round *chain.Round) bool { return round.Header.Round > last.Round })
		if len(rounds) == 0 || rounds[len(rounds)-1].Header.Round < from+uint64(len(rounds)-1) {
			return nil, trust.NewUnverifiableError("the range from round %d does not lead to round %d", from, last.Round)
		}
		page = keepNewestRounds(append(page, rounds...))
		from = page[len(page)-1].Header.Round + 1
	}
	return page, nil
}

// FetchOldestRound implements Source.
func (s HTTPSource) FetchOldestRound(ctx context.Context) (*chain.Round, error) {
	round, err := fetchRound(ctx, s, Position{Round: 1})
	if refusal, isRefusal := errors.AsType[*schema.Error](err); isRefusal && refusal.Code == schema.CodePruned {
		return fetchRound(ctx, s, Position{Round: refusal.NextRound})
	}
	return round, err
}

// skipRefusedRounds returns the next round to request after err for round from. It exceeds lastRound if no request can help.
func skipRefusedRounds(err error, from, lastRound uint64) uint64 {
	refusal, _ := errors.AsType[*schema.Error](err)
	switch apiclient.GetErrorCode(err) {
	case schema.CodePruned:
		if refusal.NextRound > from {
			return refusal.NextRound
		}
	case schema.CodeUnavailable, schema.CodeSyncing:
		return (from+lastRound)/2 + 1
	}
	return lastRound + 1
}

// keepNewestRounds returns the longest suffix of page within maxPageResults.
func keepNewestRounds(page []*chain.Round) []*chain.Round {
	resultCount := 0
	for index, round := range slices.Backward(page) {
		if resultCount += len(round.Results); resultCount > maxPageResults {
			return slices.Delete(page, 0, index+1)
		}
	}
	return page
}

// FetchCommittee implements Source.
func (s HTTPSource) FetchCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	return s.GetCommittee(ctx, hash)
}

// FetchHandovers implements Source.
func (s HTTPSource) FetchHandovers(ctx context.Context, committeeHash chain.Hash, limit int) ([]chain.CertifiedHeader, error) {
	handovers, err := s.GetHandovers(ctx, committeeHash)
	return handovers[:min(limit, len(handovers))], err
}

// FetchRestarts implements Source.
func (s HTTPSource) FetchRestarts(ctx context.Context, afterRound uint64) ([]chain.CertifiedHeader, error) {
	path := fmt.Sprintf("/v1/restarts?after=%d", afterRound)
	list, err := apiclient.GetJSON[schema.RestartList](ctx, s.Client, path, schema.MaxHandoverElements)
	return list.Restarts, err
}

// FetchLeaves implements Source.
func (s HTTPSource) FetchLeaves(ctx context.Context, end uint64, limit int) (*chain.HistoryWindow, error) {
	path := fmt.Sprintf("/v1/history/leaves?to=%d&limit=%d", end, limit)
	return apiclient.GetJSON[chain.HistoryWindow](ctx, s.Client, path, schema.MaxHistoryElements)
}

// FetchStatus returns the status of the node, which must belong to the given network.
func (s HTTPSource) FetchStatus(ctx context.Context, networkID chain.Hash) (*schema.Status, error) {
	status, err := s.GetStatus(ctx)
	if err == nil && status.NetworkID != networkID {
		err = trust.NewUnverifiableError("the node has network_id %s, the genesis file has %s", status.NetworkID, networkID)
	}
	return status, err
}
