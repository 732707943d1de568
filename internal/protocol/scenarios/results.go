package scenarios

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// GetPriceAge returns the time from the scheduled sample time until the last honest node stored the round.
func GetPriceAge(published *sim.RoundResult) time.Duration {
	return slices.Max(slices.Collect(maps.Values(published.StoredAt))) - time.Duration(published.Round.Header.Round)*Period
}

// RequireEveryRound requires that no round up to the newest one is skipped or unknown.
func RequireEveryRound(t *testing.T, result *sim.Result) {
	t.Helper()
	require.Zero(t, result.CountSkippedRounds(), "skipped rounds")
	require.Zero(t, result.CountUnknownRounds(), "unknown rounds")
}

// CheckNodeCounted returns an error if published, a round of committee, does not count the report of node.
func CheckNodeCounted(t *testing.T, published *sim.RoundResult, committee *chain.Committee, node int) error {
	t.Helper()
	require.NotNil(t, published, "the round is unpublished")
	if header := published.Round.Header; !header.Counted.Has(committee.FindMember(sim.NewMemberKey(node))) {
		return fmt.Errorf("round %d does not count node %d", header.Round, node)
	}
	return nil
}

// CheckDuration returns an error that starts with name if actual exceeds limit.
func CheckDuration(name string, actual, limit time.Duration) error {
	if actual > limit {
		return fmt.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
	return nil
}

// FindHandover returns the first handover round of result, and fails the test if there is none.
func FindHandover(t *testing.T, result *sim.Result) *sim.RoundResult {
	t.Helper()
	for index := range result.Rounds {
		if result.Rounds[index].Round.Header.IsHandover() {
			return &result.Rounds[index]
		}
	}
	t.Fatal("no round is a handover")
	return nil
}

// RequireHonestMembersCounted requires that every round of result counts every honest node of s.
func RequireHonestMembersCounted(t *testing.T, s *Script, result *sim.Result) {
	t.Helper()
	for _, published := range result.Rounds {
		for _, node := range s.ListHonestNodes() {
			require.True(t, published.Round.Header.Counted.Has(node), "node %d in round %d", node, published.Round.Header.Round)
		}
	}
}

// RequirePricedRounds requires every round from first to last, with prices.
func RequirePricedRounds(t *testing.T, result *sim.Result, first, last uint64) {
	t.Helper()
	for round := first; round <= last; round++ {
		published := result.FindRound(round)
		require.NotNil(t, published, "round %d", round)
		require.False(t, published.HasNoPrice(), "round %d", round)
	}
}

// ListUnpricedRounds returns the numbers of the rounds in result that have a pair without a price.
func ListUnpricedRounds(result *sim.Result) (rounds []uint64) {
	for _, published := range result.Rounds {
		if published.HasNoPrice() {
			rounds = append(rounds, published.Round.Header.Round)
		}
	}
	return rounds
}

// CountUncounted returns how many of nodes, members of committee, have no counted report in published.
func CountUncounted(published *sim.RoundResult, committee *chain.Committee, nodes []int) (count int) {
	for _, node := range nodes {
		if !published.Round.Header.Counted.Has(committee.FindMember(sim.NewMemberKey(node))) {
			count++
		}
	}
	return count
}
