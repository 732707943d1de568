package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// The served chain restarts from round 4. One reader's chain has that round, and the other's has forked in round 3.
// Both readers have the same endpoint, and only the dropped rounds would open the hashes in which their checkpoints differ.
func TestCheckpointsBeforeATruncationAndAHiddenForkDifferOnlyInHashes(t *testing.T) {
	t.Parallel()
	served, truncated, forked := buildChain("rrRe"), buildChain("rrrrrr"), buildChain("xrrrrr")
	require.Equal(t, "fork", relateChains(listChain(forked), listChain(served)))
	require.Contains(t, relateChains(listChain(truncated), listChain(served)), "has dropped rounds 5 to 8")
	truncatedHeader, forkedHeader := truncated.Tip.Header, *forked.Tip.Header
	for _, round := range listChain(served) {
		require.NotContains(t, []chain.Hash{truncatedHeader.PreviousHash, forkedHeader.PreviousHash}, round.Header.Hash())
	}
	forkedHeader.PreviousHash, forkedHeader.HistoryRoot = truncatedHeader.PreviousHash, truncatedHeader.HistoryRoot
	forkedHeader.SealHash = truncatedHeader.SealHash
	require.Equal(t, *truncatedHeader, forkedHeader)
}

func TestKnownUncertifiedRivalHandoverRaisesTheForkAlarm(t *testing.T) {
	t.Parallel()
	served, trusted := newNetwork(2), newNetwork(2)
	base := served.HandOver(4, chaintest.NewPairs(3)).Header.Round
	trusted.AddRound(chaintest.Options{Approve: trusted.NewCommittee(4, len(trusted.Tip.Committee.Members), chaintest.NewPairs(3))})
	for trusted.Tip.Header.Round < base {
		trusted.AddRound(chaintest.Options{IsHandoverRefused: trusted.Tip.Header.Round+1 == base})
	}
	require.False(t, trusted.Tip.Header.IsHandover())
	require.Equal(t, served.Tip.Header.PreviousHash, trusted.Tip.Header.PreviousHash)
	served.AddRestart(100, false)

	options := newOptionsWithCheckpoint(t, trusted)
	options.OnTruncation = func(*client.TruncatedError) {}
	_, err := newMemoryClient(t, served, options, newMemoryHost(served)).GetLatestRound(newContext(t))
	knownbug.ExpectFailure(t, "KN10", err)
	require.ErrorIs(t, err, client.ErrFork)
}
