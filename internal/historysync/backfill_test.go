package historysync_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var genesisTime = time.Now()

// newNetwork returns a chain whose rounds equal those of every other call.
func newNetwork(roundCount int) *apitest.Network {
	network := apitest.NewNetwork(4, 3, genesisTime)
	network.AddRounds(roundCount)
	return network
}

func startNode(t *testing.T, network *apitest.Network, firstRound uint64) *apitest.Node {
	return network.StartNode(t, apitest.NodeOptions{FirstRound: firstRound, WithoutTranscripts: true})
}

func getMinPrice(int, int) chain.Price { return chain.MinPrice }

// addTerms adds two handovers, and then rounds up to lastRound.
func addTerms(network *apitest.Network, lastRound uint64) {
	network.HandOver(1, chaintest.NewPairs(4))
	network.HandOver(2, chaintest.NewPairs(2))
	network.AddRounds(int(lastRound - network.Tip.Header.Round))
}

func TestLeavesAndHandoversAreBackfilledBesideLyingHungAndPrunedSources(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, connect func(*apitest.Node) historysync.Source) {
		network, forged := newNetwork(3), newNetwork(40)
		addTerms(network, 40)
		node := startNode(t, network, 30)
		faulty := []historysync.Source{connect(startNode(t, forged, 0)), connect(startNode(t, network, 35))}
		d := newDestination(t, network, node, faulty...)
		require.Error(t, d.BackfillLeaves(t.Context()))
		require.Error(t, d.BackfillHandovers(t.Context()))

		d = newDestination(t, network, node, append(faulty, connect(nil), connect(startNode(t, network, 0)))...)
		require.NoError(t, d.BackfillLeaves(t.Context()))
		require.NoError(t, d.BackfillHandovers(t.Context()))
		require.NoError(t, d.BackfillRounds(t.Context()))
		require.EqualValues(t, 30, d.store.FirstRound(), "rounds before the checkpoint are not fetched")
		proof, err := d.store.ProveHistory(network.Tip.Header.HistorySize(), 0)
		require.NoError(t, err)
		_, err = network.Tip.Header.VerifyAncestor(&network.Rounds[1].Header, proof)
		require.NoError(t, err)
		handovers, err := connect(node).FetchHandovers(t.Context(), network.Genesis.Committee.Hash(), 10)
		require.NoError(t, err)
		require.Len(t, handovers, 2)
	})
}

func TestValidatorFromAFormat1CheckpointGetsItsHistory(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, connect func(*apitest.Node) historysync.Source) {
		network := newNetwork(0)
		network.Builder = chaintest.NewFormat1Builder(4, 3, genesisTime.UnixMilli())
		network.Genesis = network.Tip.Genesis
		addTerms(network, 60)
		node, pruned := startNode(t, network, 55), connect(startNode(t, network, 20))
		d := newDestination(t, network, node, pruned)
		require.ErrorContains(t, d.BackfillRounds(t.Context()), "the 19 rounds up to round 19 stay missing")
		d.requireRounds(t, network, 20)
		_, err := d.store.LoadTip(t.Context())
		require.ErrorIs(t, err, store.ErrHistoryMissing)

		d = newDestination(t, network, node, pruned, connect(nil), connect(startNode(t, network, 0)))
		require.NoError(t, d.BackfillRounds(t.Context()))
		d.requireRounds(t, network, 1)
		tip, err := d.store.LoadTip(t.Context())
		require.NoError(t, err)
		require.Equal(t, network.Tip.History, tip.History)
	})
}

func TestJumpStoresTheNewestRoundBeforeTheOthers(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, connect func(*apitest.Node) historysync.Source) {
		network := newNetwork(3)
		node := startNode(t, network, 0)
		addTerms(network, verification.MinJumpRounds+10)
		current := startNode(t, network, 0)
		d := newDestination(t, network, node, connect(current))
		require.NoError(t, d.Jump(t.Context(), newHTTPSource(t, current.URL), network.Tip.Header.Round))
		require.Equal(t, network.Tip.Header, d.store.LatestHeader())
		_, err := d.store.Round(50)
		require.ErrorIs(t, err, store.ErrMissing)
		require.NoError(t, d.BackfillRounds(t.Context()))
		d.requireRounds(t, network, 1)
	})
}

func TestJumpToAForgeryOfRetiredKeysRaisesTheAlarmBesideAnHonestNode(t *testing.T) {
	t.Parallel()
	network, forged := newNetwork(3), newNetwork(verification.MinJumpRounds+10)
	d := newDestination(t, network, startNode(t, network, 0))
	addTerms(network, 50)
	require.NoError(t, d.Jump(t.Context(), newHTTPSource(t, startNode(t, forged, 0).URL), forged.Tip.Header.Round))
	err, _ := d.followNode(t, startNode(t, network, 0))
	require.ErrorIs(t, err, store.ErrFork)
}

func TestJumpToAnotherBranchIsRefused(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(2), newNetwork(verification.MinJumpRounds+10)
	network.AddRound(chaintest.Options{Price: getMinPrice})
	d := newDestination(t, network, startNode(t, network, 0))
	require.ErrorIs(t, d.Jump(t.Context(), newHTTPSource(t, startNode(t, branch, 0).URL), branch.Tip.Header.Round), chain.ErrNotAncestor)
	require.Equal(t, network.Tip.Header, d.store.LatestHeader())
}

func TestCheckpointRoundIsVerified(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	d := newDestination(t, network, startNode(t, network, 0))
	round, forked := network.AddRound(chaintest.Options{}), newNetwork(0).AddRound(chaintest.Options{Round: 2})
	d.root.Checkpoint.Header = round.Header
	repriced, uncertified := *round, *round
	repriced.Results = slices.Clone(round.Results)
	repriced.Results[0].High++
	uncertified.Certificate = forked.Certificate
	bootstrap := func(answer *chain.Round) error {
		return d.Bootstrap(t.Context(), roundSource{getRound: func(uint64) (*chain.Round, error) { return answer, nil }})
	}
	for expectedError, answer := range map[string]*chain.Round{"is neither": forked, "results_root": &repriced, "signature": &uncertified} {
		require.ErrorContains(t, bootstrap(answer), expectedError)
		require.True(t, d.NeedsBootstrap())
	}
	require.NoError(t, bootstrap(round))
	require.False(t, d.NeedsBootstrap())
}

func TestCheckpointRoundIsNotStoredWithoutItsCommittee(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	d := newDestination(t, network, startNode(t, network, 0))
	addTerms(network, 20)
	d.root.Checkpoint.Header = *network.Tip.Header
	source := newHTTPSource(t, startNode(t, network, 0).URL)
	require.ErrorContains(t, d.Bootstrap(t.Context(), sourceWithoutCommittees{source}), "committee "+network.Tip.Committee.Hash().String())
	require.True(t, d.NeedsBootstrap())
	require.NoError(t, d.Bootstrap(t.Context(), source))
	require.False(t, d.NeedsBootstrap())
}

type sourceWithoutCommittees struct{ historysync.Source }

func (sourceWithoutCommittees) FetchCommittee(context.Context, chain.Hash) (*chain.Committee, error) {
	return nil, trust.ErrUnavailable
}

// rateLimitedSource sends one round at a time, and ignores ignoredCount requests after each.
type rateLimitedSource struct {
	historysync.Source
	requestCount, sentCount int
}

const ignoredCount = 40

func (s *rateLimitedSource) FetchRoundsUpTo(ctx context.Context, last historysync.Position, _ int) ([]*chain.Round, error) {
	if s.requestCount++; s.requestCount%(ignoredCount+1) != 1 {
		return nil, context.DeadlineExceeded
	}
	rounds, err := s.Source.FetchRoundsUpTo(ctx, last, 1)
	s.sentCount += len(rounds)
	return rounds, err
}

func TestBackfillKeepsItsRoundsWhileTheOnlyHolderLimitsItsRate(t *testing.T) {
	t.Parallel()
	const firstHeldRound, missingCount = 4, 8
	network := newNetwork(0)
	network.Builder = chaintest.NewFormat1Builder(4, 3, genesisTime.UnixMilli())
	network.Genesis = network.Tip.Genesis
	network.AddRounds(firstHeldRound + missingCount)
	holder := &rateLimitedSource{Source: newHTTPSource(t, startNode(t, network, firstHeldRound).URL)}
	d := newDestination(t, network, startNode(t, network, firstHeldRound+missingCount), holder)
	for holder.requestCount <= missingCount*(ignoredCount+1) {
		require.Error(t, d.BackfillRounds(t.Context()))
	}
	require.Equal(t, missingCount, holder.sentCount)
	d.requireRounds(t, network, firstHeldRound)
}
