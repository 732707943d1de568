package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// pastRead returns the price of BTC-USD in the round with the number and time of round.
type pastRead func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error)

var pastReads = map[string]pastRead{
	"round": func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error) {
		return oracle.GetPriceAt(ctx, "BTC-USD", round.Header.Round)
	},
	"time": func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error) {
		return oracle.GetPriceAtTime(ctx, "BTC-USD", time.UnixMilli(round.Header.TimestampMs))
	},
	"pair history": func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error) {
		entries, err := oracle.GetPriceHistory(ctx, "BTC-USD", round.Header.Round, 1)
		if err != nil {
			return nil, err
		}
		return entries[0].Price, nil
	},
	"subscription": func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		subscription := oracle.Subscribe(ctx, round.Header.Round)
		defer subscription.Close()
		batch, err := subscription.NextBatch(ctx)
		if err != nil {
			return nil, err
		}
		return batch[0].GetHistoricalPrice("BTC-USD")
	},
}

// latestRead returns the newest round within a minute.
type latestRead func(*testing.T, *client.Client) (*client.Snapshot, error)

var latestReads = map[string]latestRead{
	"latest": func(t *testing.T, oracle *client.Client) (*client.Snapshot, error) {
		return oracle.GetLatestRound(newContext(t))
	},
	"subscription": func(t *testing.T, oracle *client.Client) (*client.Snapshot, error) {
		subscription := oracle.Subscribe(t.Context(), 0)
		defer subscription.Close()
		return subscription.Next(newContext(t))
	},
	"view": func(t *testing.T, oracle *client.Client) (*client.Snapshot, error) {
		view := oracle.OpenView(t.Context())
		defer view.Close()
		for ctx := newContext(t); ; {
			if snapshot, err := view.WaitForRound(ctx, 0); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
				return snapshot, err
			}
		}
	},
}

// runEach runs test for each of cases as a subtest in virtual time.
func runEach[T any](t *testing.T, cases map[string]T, test func(*testing.T, T)) {
	for name, value := range cases {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, value) }) })
	}
}

// runInEachFormat builds a chain with extend in format 1, in format 2, and in format 1 before a switch, and passes each to test.
func runInEachFormat(t *testing.T, extend func(*apitest.Network), test func(*testing.T, *apitest.Network)) {
	for name, network := range map[string]*apitest.Network{"format 1": newFormat1Network(0), "format 2": newNetwork(0),
		"both": newFormat1Network(0)} {
		t.Run(name, func(t *testing.T) {
			extend(network)
			network.IsFormat1 = name == "format 1"
			unpriced := newConstantPrices(chain.NoPrice)
			unpriced.Round = network.Tip.Header.Round + 100
			network.AddRound(unpriced)
			test(t, network)
		})
	}
}

// requireLatestRound reads the latest round, whatever its age.
func requireLatestRound(t *testing.T, oracle *client.Client, expectedRound uint64) {
	t.Helper()
	snapshot, err := oracle.GetLatestRound(newContext(t))
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		snapshot = stale.Snapshot
	} else {
		require.NoError(t, err)
	}
	require.Equal(t, expectedRound, snapshot.Header.Round)
}

// requireAuthenticPrice checks that read returns the price of the given round of network.
func requireAuthenticPrice(t *testing.T, network *apitest.Network, oracle *client.Client, read pastRead, round uint64) {
	t.Helper()
	price, err := read(t.Context(), oracle, network.Rounds[round])
	require.NoError(t, err)
	require.Equal(t, network.Rounds[round].Results[0].Price.Value(), price.Value)
}

// requireFork checks that err holds a proof that anyone can verify.
func requireFork(t *testing.T, network *apitest.Network, err error) client.ForkError {
	t.Helper()
	var fork *client.ForkError
	require.ErrorAs(t, err, &fork)
	require.ErrorIs(t, err, client.ErrFork)
	if earlier, later := &fork.Trusted.Header, &fork.Conflicting.Header; chain.CheckSameChain(earlier, later) == nil {
		if earlier.Height > later.Height {
			earlier, later = later, earlier
		}
		require.NotNil(t, fork.Proof)
		_, err := later.VerifyAncestor(earlier, *fork.Proof)
		require.ErrorIs(t, err, chain.ErrNotAncestor)
	}
	for _, header := range []chain.CertifiedHeader{fork.Trusted, fork.Conflicting} {
		require.NoError(t, header.Verify(network.Genesis.NetworkID(), network.Committees[header.CommitteeHash], &header.Certificate))
	}
	return *fork
}

// requireRefusal checks that the read with the given name has refused an answer without an alarm. A stream retries until its deadline.
func requireRefusal(t *testing.T, err error, readName string) {
	t.Helper()
	require.NotErrorIs(t, err, client.ErrFork, readName)
	isRetrying := errors.Is(err, context.DeadlineExceeded) && (strings.HasSuffix(readName, "subscription") || readName == "view")
	require.True(t, isRetrying || errors.Is(err, client.ErrUnverifiable) || errors.Is(err, client.ErrUnavailable), "%s: %v", readName, err)
}

// requireRoundsFrom receives the network's rounds from round from to its newest.
func requireRoundsFrom(t *testing.T, network *apitest.Network, subscription *client.Subscription, from uint64) {
	t.Helper()
	for ctx := newContext(t); from <= network.Tip.Header.Round; {
		batch, err := subscription.NextBatch(ctx)
		require.NoError(t, err)
		for _, snapshot := range batch {
			for network.Rounds[from] == nil {
				from++
			}
			require.Equal(t, network.Rounds[from], snapshot.WireRound())
			require.Equal(t, snapshot.Header.CommitteeHash, snapshot.Committee.Hash())
			from++
		}
	}
}

// waitForRound ignores the reports of a halt, which a loaded machine can cause.
func waitForRound(t testing.TB, view *client.View, after uint64) *client.Snapshot {
	t.Helper()
	for ctx := newContext(t); ; {
		snapshot, err := view.WaitForRound(ctx, after)
		if !errors.Is(err, client.ErrStale) && !errors.Is(err, client.ErrUnavailable) {
			require.NoError(t, err)
			return snapshot
		}
	}
}

func verifyRoundJSON(t *testing.T, oracle *client.Client, round *chain.Round) error {
	data, err := json.Marshal(schema.NewRound(round, chaintest.NewPairs(3)))
	require.NoError(t, err)
	_, err = oracle.VerifyRoundJSON(t.Context(), data)
	return err
}

// retryFirstRound reads round 1 up to attemptCount times, each with a deadline of 2 s.
func retryFirstRound(t *testing.T, oracle *client.Client, attemptCount int) (err error) {
	for range attemptCount {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err = oracle.GetPriceAt(ctx, "BTC-USD", 1)
		cancel()
		if err == nil {
			break
		}
	}
	return err
}
