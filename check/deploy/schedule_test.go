package deploy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func buildFullDeployment(t *testing.T, seed uint64) *Deployment {
	t.Helper()
	deployment, err := buildDeployment(Options{
		Addresses: make([]string, 165), StandbyCount: 40, GatewayCount: 5, RecorderCount: 3,
		Periods: []time.Duration{30 * time.Second, 3 * time.Second}, GenesisTime: time.UnixMilli(1_000_000), Seed: seed,
	})
	require.NoError(t, err)
	return deployment
}

// sumShare returns the share of the genesis weight that faults of the kinds hit at timeMs.
func sumShare(deployment *Deployment, timeMs int64, kinds ...Kind) float64 {
	var weight, totalWeight int64
	for index, host := range deployment.Hosts[:120] {
		totalWeight += host.Weight
		if slices.ContainsFunc(deployment.Faults, func(fault Fault) bool {
			return slices.Contains(kinds, fault.Kind) && fault.BeginMs <= timeMs && timeMs <= fault.EndMs && slices.Contains(fault.Hosts, index)
		}) {
			weight += host.Weight
		}
	}
	return float64(weight) / float64(totalWeight)
}

func TestByzantineMembersOverlapWipesAndRotationBelowAThird(t *testing.T) {
	for seed := range uint64(10) {
		deployment, overlapCount := buildFullDeployment(t, seed), 0
		for _, fault := range deployment.Faults {
			if fault.Kind == Wipe || fault.Kind == Rotation {
				overlapCount++
				require.Greater(t, sumShare(deployment, fault.BeginMs, Byzantine), 0.24, "seed %d, %s", seed, fault.Name)
				require.Less(t, sumShare(deployment, fault.BeginMs, Byzantine, Wipe, Replacement), 1.0/3, "seed %d, %s", seed, fault.Name)
			}
		}
		require.Equal(t, 3, overlapCount)
	}
}

func TestRandomMixHasEveryKindUnderAUniqueName(t *testing.T) {
	for seed := range uint64(10) {
		var kinds []Kind
		var names []string
		for _, fault := range buildFullDeployment(t, seed).Faults {
			require.NotContains(t, names, fault.Name)
			names = append(names, fault.Name)
			if fault.BeginMs >= 1000*mixBegin {
				kinds = append(kinds, fault.Kind)
			}
		}
		require.Subset(t, kinds, []Kind{PacketLoss, Reordering, Duplication, PowerLoss, Partition, OneWayPartition, SlowLink, Pause, Crash}, "seed %d", seed)
	}
}

func TestLastFaultStepsTheClocksOfAQuorum(t *testing.T) {
	deployment := buildFullDeployment(t, 1)
	step := deployment.Faults[len(deployment.Faults)-1]
	var steppedWeight, otherWeight int64
	for index, host := range deployment.Hosts {
		if slices.Contains(step.Hosts, index) {
			steppedWeight += host.Weight
		} else if !host.IsDeparting {
			otherWeight += host.Weight
		}
	}
	require.Equal(t, ClockAhead, step.Kind)
	require.Greater(t, steppedWeight, 2*otherWeight)
}

func TestTooFewValidatorsAreRefused(t *testing.T) {
	_, err := buildDeployment(Options{Addresses: make([]string, 10), StandbyCount: 1, GatewayCount: 1, RecorderCount: 1})
	require.ErrorContains(t, err, "got 8 validators")
}
