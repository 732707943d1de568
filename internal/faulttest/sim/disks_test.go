package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// Node 0 signs round 1 with node 1 and the faulty node 3. It loses its disk, and restarts on the other side
// of a partition with node 2, which has seen nothing, and node 3, which pretends the same.
func TestLostDiskCannotForkARound(t *testing.T) {
	const wipeAt = period + 5*time.Second
	config, _ := newAttack(4, 1)
	config.Liveness, config.Faults = sim.LivenessNone, []sim.Fault{
		{At: 10 * time.Second, Duration: wipeAt - 10*time.Second, Nodes: []int{2}, Effect: sim.Partition{Others: []int{0, 3}}},
		{At: 10 * time.Second, Nodes: []int{1}, Effect: sim.Partition{Others: []int{2}}},
		{At: wipeAt - 2*time.Second, Nodes: []int{1}, Effect: sim.Partition{Others: []int{0, 3}}},
		{At: wipeAt - time.Second, Duration: 2 * time.Second, Nodes: []int{0}, Effect: sim.Crash{Disk: sim.DiskWiped}},
		{At: 5 * time.Second, Duration: 2 * time.Second, Nodes: []int{3},
			Effect: sim.Crash{Disk: sim.DiskRolledBack, Trigger: sim.Trigger{Delay: wipeAt - 6*time.Second}}},
	}
	result := runAttack(t, config)
	require.Equal(t, 2, result.DiskFaultCount)
	require.Len(t, result.Rounds, 1)
	require.NotEmpty(t, result.Nodes[0].Status.WaitReason)
}

func TestWipingEveryMemberStartsNoSecondChain(t *testing.T) {
	config := sim.NewConfig(4)
	config.Liveness = sim.LivenessNone
	config.Faults = []sim.Fault{{At: period + 5*time.Second, Duration: time.Second, Nodes: sim.ListNodes(0, 4),
		Effect: sim.Crash{Disk: sim.DiskWiped}}}
	result := runAttack(t, &config)
	require.Len(t, result.Rounds, 1)
	for _, node := range result.Nodes {
		require.NotEmpty(t, node.Status.WaitReason)
	}
}
