package deploy

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newOptions(schedule string, seed uint64) Options {
	return Options{
		Addresses: make([]string, 165), StandbyCount: 40, GatewayCount: 5, RecorderCount: 3, PairCount: 400,
		Schedule: schedule, HasOldRelease: true,
		Periods: []time.Duration{30 * time.Second, 3 * time.Second}, GenesisTime: time.UnixMilli(1_000_000), Seed: seed,
	}
}

func buildFullDeployment(t *testing.T, schedule string, seed uint64) *Deployment {
	t.Helper()
	deployment, _, err := buildDeployment(newOptions(schedule, seed))
	require.NoError(t, err)
	return deployment
}

// sumShare returns the share of the weight, before or after the handover, that faults of the kinds hit in network at timeMs.
func sumShare(deployment *Deployment, isAfterHandover bool, network string, timeMs int64, kinds ...Kind) float64 {
	var weight, totalWeight int64
	for index, host := range deployment.Hosts {
		if isAfterHandover && host.IsDeparting || !isAfterHandover && host.Role != Validator {
			continue
		}
		totalWeight += host.Weight
		if slices.ContainsFunc(deployment.Faults, func(fault Fault) bool {
			return fault.BeginMs <= timeMs && timeMs <= fault.EndMs && slices.Contains(kinds, fault.Kind) &&
				fault.AppliesTo(network) && slices.Contains(fault.Hosts, index)
		}) {
			weight += host.Weight
		}
	}
	return float64(weight) / float64(totalWeight)
}

func TestScheduledWeights(t *testing.T) {
	for seed := range uint64(3) {
		deployment := buildFullDeployment(t, "short", seed)
		require.Less(t, deployment.EndMs, 11*time.Minute.Milliseconds())
		for _, fault := range deployment.Faults {
			switch {
			case fault.Network != "":
				for _, isAfterHandover := range []bool{false, true} {
					require.Greater(t, sumShare(deployment, isAfterHandover, fault.Network, fault.BeginMs, Byzantine), 0.19, fault.Name)
					require.Less(t, sumShare(deployment, isAfterHandover, fault.Network, fault.BeginMs, Byzantine, Pause, Starvation),
						1.0/3, fault.Name)
				}
			case fault.Kind == Wipe:
				require.Greater(t, sumShare(deployment, true, "3s", fault.BeginMs, Byzantine, Wipe), 1.0/3, fault.Name)
			}
		}
		require.Greater(t, sumShare(deployment, true, "3s", deployment.EndMs, ClockStep), 2.0/3)
	}
}

// A host accepts the loss of data after such a fault, which must not hide a halt within the budget.
func TestOnlyTheByzantinePhaseBeyondTheBudgetOverlapsAWipe(t *testing.T) {
	deployment := buildFullDeployment(t, "full", 1)
	var names []string
	for _, fault := range deployment.Faults {
		if (fault.Kind == Byzantine || fault.Kind == NonMember) && deployment.OverlapsWipe(fault) {
			names = append(names, fault.Name)
			require.Contains(t, fault.Behaviors, "withhold_certificates")
		}
	}
	require.Equal(t, []string{"byzantine@345"}, names)
}

func TestSlowSubscriberRunsBesideWrongClocksAndByzantineMembers(t *testing.T) {
	deployment := buildFullDeployment(t, "short", 1)
	const roundTimeMs = 90_000
	require.Greater(t, sumShare(deployment, false, "30s", roundTimeMs, SlowSubscriber), 0.35)
	require.Greater(t, sumShare(deployment, false, "30s", roundTimeMs, ClockStep), 0.4)
	require.Greater(t, sumShare(deployment, false, "30s", roundTimeMs, Byzantine), 0.2)
}

func TestFullScheduleHasEveryKindUnderAUniqueName(t *testing.T) {
	missing, names := maps.Clone(kinds), map[string]bool{}
	for _, fault := range buildFullDeployment(t, "full", 1).Faults {
		require.NotContains(t, names, fault.Name)
		names[fault.Name] = true
		delete(missing, fault.Kind)
	}
	require.Empty(t, missing)
}

func TestTooFewValidatorsAreRefused(t *testing.T) {
	options := newOptions("short", 1)
	options.Addresses = options.Addresses[:48]
	_, _, err := buildDeployment(options)
	require.ErrorContains(t, err, "network.validators is 3")
}
