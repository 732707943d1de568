package sim

import (
	"bytes"
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
)

func runSweep(t *testing.T, sweep Sweep) map[string]int {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	sweep.WorkerCount, sweep.MaxFailures = runtime.GOMAXPROCS(0), 5
	result, err := sweep.Run(t.Context())
	require.NoError(t, err)
	for _, failure := range result.Failures {
		t.Errorf("seed %d: %v", failure.Seed, failure.Violation)
	}
	if t.Failed() {
		t.Fatalf("replay with: go run ./cmd/oracle-sim trace %d --members %d --period %v", result.Failures[0].Seed, sweep.MemberCount,
			sweep.Period)
	}
	return result.Totals
}

// TestFixedSeeds is also the test that `oracle-sim mutate` runs against each mutation.
func TestFixedSeeds(t *testing.T) {
	totals := runSweep(t, Sweep{SeedCount: 2000})
	exercised := []string{"seeds with twins", "crashes with a disk fault", "evidence", "rounds skipped", "rounds with a handover",
		"rounds with a no_price", "rounds decided after view 0", "checks of a deadline", "jumps",
		"restarts", "rounds unknown", "bases without a certificate", "orphans", "truncations"}
	for _, behavior := range byzantine.Behaviors {
		exercised = append(exercised, "behavior "+string(behavior))
	}
	for _, name := range exercised {
		require.Greater(t, totals[name], 20, name)
	}
}

// In this seed, two members that have entered restart 8 adopt restart 6, which drops the base of restart 8.
func TestMemberLeavesAnEarlierRestartThatDroppedTheBaseOfItsOwn(t *testing.T) {
	result, err := Run(Generate(64281, 0))
	require.NoError(t, err)
	require.Nil(t, result.Violation)
	require.Len(t, result.Restarts, 2, "the workload has changed: find another seed")
	require.Less(t, result.Restarts[0].BaseRound, result.Restarts[1].BaseRound)
	require.Greater(t, result.TruncationCount, 3)
}

func TestFixedSeedsWithOverlappingRounds(t *testing.T) {
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second} {
		totals := runSweep(t, Sweep{SeedCount: 300, Period: period})
		for _, name := range []string{"rounds with a handover", "restarts", "checks of a deadline", "seeds with Byzantine nodes"} {
			require.Greater(t, totals[name], 20, name)
		}
	}
}

// The promised deadline is 5 s, but releases without overlapping rounds met one period.
func TestFixedSeedsMeetADeadlineOfOnePeriodAtThreeSeconds(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(25) {
		config := GenerateWithPeriod(seed, 5, 3*time.Second)
		config.Deadline = config.Period
		result, err := Run(config)
		require.NoError(t, err)
		require.Nil(t, result.Violation, "seed %d", seed)
		checkedCount += result.CheckedRoundCount
	}
	require.Greater(t, checkedCount, 100)
}

func TestFixedSeedsWithRetentions(t *testing.T) {
	totals := runSweep(t, Sweep{FirstSeed: FirstRetentionSeed, SeedCount: 400})
	for _, name := range []string{"jumps", "truncations", "restarts", "rounds with a handover"} {
		require.Greater(t, totals[name], 20, name)
	}
}

func TestFixedSeedsWithLargerCommittees(t *testing.T) {
	runSweep(t, Sweep{SeedCount: 8, MemberCount: 31})
}

func TestSeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(30) {
		var traces [2]bytes.Buffer
		untraced, err := Run(Generate(seed, 5))
		require.NoError(t, err)
		for index := range traces {
			config := Generate(seed, 5)
			config.Trace = &traces[index]
			traced, err := Run(config)
			require.NoError(t, err)
			require.Equal(t, untraced.Digest, traced.Digest, "seed %d", seed)
		}
		require.True(t, bytes.Equal(traces[0].Bytes(), traces[1].Bytes()), "seed %d gives two different traces", seed)
		digests[untraced.Digest] = true
	}
	require.Len(t, digests, 30)
}

func BenchmarkSeeds(b *testing.B) {
	for _, memberCount := range []int{4, 7, 13, 40} {
		b.Run(fmt.Sprintf("members=%d", memberCount), func(b *testing.B) {
			for seed := uint64(0); b.Loop(); seed++ {
				_, err := Run(Generate(seed, memberCount))
				require.NoError(b, err)
			}
		})
	}
}
