package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

func newWorkload(memberCount int, roundCount uint64) *Workload {
	w := &Workload{Base: sim.NewConfig(memberCount), FaultDuration: 12 * time.Second}
	w.Base.Rounds, w.Base.Liveness = roundCount, sim.LivenessNone
	return w
}

func measureWorkload(t *testing.T, w *Workload) *Measurement {
	measurement, err := w.Draw(1).Measure()
	require.NoError(t, err)
	return measurement
}

func TestPriceAgeFollowsDelayAndBandwidth(t *testing.T) {
	w := newWorkload(4, 4)
	w.Base.GetDelay, w.Base.Costs, w.Base.Committees[0].PairCount = sim.NewUniformDelay(50*time.Millisecond), sim.Costs{}, 400
	measurement := measureWorkload(t, w)
	require.Equal(t, []float64{200, 200, 200, 200}, measurement.Samples[PropagationBound], "the healthy path is four one-way delays")
	require.InDelta(t, 200, slices.Max(measurement.Samples[PriceAge]), 1)
	// Three reveals of 1.6 kB take 40 ms at 1 Mbit/s.
	w.Base.BandwidthMbit = 1
	require.Greater(t, slices.Max(measureWorkload(t, w).Samples[PriceAge]), 200+40.0)
}

func TestRotatingFaultsChangeAndStayWithinBudget(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 30 * time.Second} {
		w := newWorkload(40, 50)
		w.Base.Period, w.IsUneven, w.IsRotating = period, true, true
		w.ByzantineCount, w.AbsentCount, w.PausedCount, w.SlowCount, w.CrashedCount = 2, 1, 10, 10, 10
		config, hasFailed := w.Draw(1).Config, map[int]bool{}
		for _, fault := range config.Faults {
			hasFailed[fault.Nodes[0]] = true
			var faultyWeight, totalWeight uint64
			for id, weight := range config.Committees[0].Weights {
				isActive := func(other sim.Fault) bool {
					return slices.Contains(other.Nodes, id) && other.At <= fault.At &&
						(other.Duration == 0 || fault.At < other.At+other.Duration+recoveryTime)
				}
				if totalWeight += weight; slices.Contains(config.Byzantine, id) || slices.ContainsFunc(config.Faults, isActive) {
					faultyWeight += weight
				}
			}
			require.Less(t, 3*faultyWeight, totalWeight, "faulty weight at %v", fault.At)
		}
		require.Greater(t, len(hasFailed), 30)
	}
}

func TestFaultyNodesAreMeasuredOnlyInTheirHealthyRounds(t *testing.T) {
	w := newWorkload(7, 4)
	w.IsRotating, w.PausedCount = true, 1
	measurement := measureWorkload(t, w)
	require.GreaterOrEqual(t, len(measurement.Samples[PriceAge]), 4*6)
	require.Less(t, len(measurement.Samples[PriceAge]), 4*7)
	require.Zero(t, measurement.Counts[ExcludedReports]+measurement.Counts[SkippedRounds])
}

func TestStallsAreShortAndExcludeNoTimelyMember(t *testing.T) {
	w := newWorkload(10, 20)
	w.StalledCount = 2
	faults := w.Draw(1).Config.Faults
	require.Len(t, faults, 2*20)
	for _, fault := range faults {
		require.InDelta(t, (minStall+maxStall)/2, fault.Duration, float64(maxStall-minStall)/2)
	}
	require.Zero(t, measureWorkload(t, w).Counts[ExcludedReports])
}

func TestMassPauseIsMeasuredFromItsEnd(t *testing.T) {
	w := newWorkload(7, 4)
	w.MassPauseShare, w.MassPauseInterval = 0.45, 2
	measurement := measureWorkload(t, w)
	require.Len(t, measurement.Samples[PriceAge], 2*7)
	require.Less(t, slices.Max(measurement.Samples[MassPauseRecovery]), 5000.0)
}

func BenchmarkRotatingFaults(b *testing.B) {
	w := newWorkload(120, 5)
	w.Base.Committees[0].PairCount, w.Base.Jitter, w.IsUneven, w.IsRotating = 400, time.Millisecond, true, true
	w.AbsentCount, w.PausedCount, w.CrashedCount = 3, 15, 5
	for b.Loop() {
		_, err := w.Draw(1).Measure()
		require.NoError(b, err)
	}
}
