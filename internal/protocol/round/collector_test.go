package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// waitForFreeze returns why and how long after its start the collector freezes, if no entry arrives.
func waitForFreeze(c *Collector, awaited chain.Bitmap) (string, time.Duration) {
	clock := c.members.Clock
	for startAt := clock.Now; ; clock.Now = clock.WakeAt {
		clock.WakeAt = startAt + time.Hour
		if reason := c.FindFreezeReason(startAt, 0, awaited); reason != "" || clock.Now == startAt+time.Hour {
			return reason, clock.Now - startAt
		}
	}
}

func TestCommitsAreFrozen(t *testing.T) {
	for name, test := range map[string]struct {
		rounds   []uint64
		awaited  chain.Bitmap
		expected string
	}{
		"never below a quorum":                        {[]uint64{1, 1}, chain.Bitmap{0b0011}, ""},
		"at once if nobody is awaited":                {[]uint64{1, 1, 1}, chain.Bitmap{0b0111}, FreezeComplete},
		"after the grace interval":                    {[]uint64{1, 1, 1}, chain.Bitmap{0b1111}, FreezeGrace},
		"at the cutoff if one round can get a quorum": {[]uint64{1, 1, 2}, chain.Bitmap{0b1111}, FreezeCutoff},
		"after the grace interval if none can":        {[]uint64{1, 2, 3}, chain.Bitmap{0b1111}, FreezeGrace},
	} {
		tip := chaintest.NewBuilder(4, 1, 1000).Tip
		commits := pool.NewCommitPool(tip, chain.StandardVerifier{}, nil)
		for member, round := range test.rounds {
			require.NoError(t, commits.AddMissing([][]byte{tip.SignCommit(chaintest.NewKey(member), round,
				&chain.Reveal{Member: member}).Encode()}))
		}
		reason, _ := waitForFreeze(NewCollector(newMembers(tip), commits), test.awaited)
		require.Equal(t, test.expected, reason, name)
	}
}

// Member 3 is sealed and silent, and member 0 abstains on the first pairs.
func TestRevealsWaitForTheCutoffOnlyIfMostPairsDependOnIt(t *testing.T) {
	const pairCount = 4
	for abstentionCount, expected := range []string{FreezeGrace, FreezeGrace, FreezeGrace, FreezeCutoff, FreezeCutoff} {
		tip := chaintest.NewBuilder(4, pairCount, 1000).Tip
		var commits []chain.Commit
		var encoded [][]byte
		for member := range 4 {
			reveal := &chain.Reveal{Member: member, Report: chain.NewExactReport([]chain.Price{1, 1, 1, 1})}
			if member == 0 {
				clear(reveal.Prices[:abstentionCount])
			}
			commits, encoded = append(commits, *tip.SignCommit(chaintest.NewKey(member), 1, reveal)), append(encoded, reveal.Encode())
		}
		seal, err := tip.BuildSeal(commits)
		require.NoError(t, err)
		reveals, members := pool.NewRevealPool(tip, seal), newMembers(tip)
		require.NoError(t, reveals.AddMissing(encoded[:3]))
		reason, elapsed := waitForFreeze(NewCollector(members, reveals), reveals.Possible)
		require.Equal(t, expected, reason, "%d abstentions", abstentionCount)
		require.Equal(t, map[string]time.Duration{FreezeGrace: members.Timing.Grace, FreezeCutoff: members.Timing.Cutoff}[expected],
			elapsed)
	}
}

// Member 3 is sealed and silent. The parent is published long after the grace interval.
func TestRevealsThatArrivedBeforeTheParentAreFrozenAtOnce(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	tip := builder.Tip
	_, transcript := builder.Extend(chaintest.Options{})
	for _, earlyCount := range []int{2, 3} {
		reveals, members := pool.NewRevealPool(tip, transcript.Seal), newMembers(tip)
		collector, startAt := NewCollector(members, reveals), members.Clock.Now
		for member, reveal := range transcript.Reveals[:3] {
			require.NoError(t, reveals.AddMissing([][]byte{reveal.Encode()}))
			if member < earlyCount {
				collector.ObserveReveals()
			}
		}
		members.Clock.Now += 2 * members.Timing.Grace
		require.Equal(t, earlyCount == 3, collector.FindFreezeReason(startAt, 0, reveals.Possible) == FreezeGrace)
	}
}
