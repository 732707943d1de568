package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rollBackWithSlowClocks stops the members after round 2, returns their disks to round 1, and sets the clock to lead before round 2.
// It returns a disk that holds round 2.
func rollBackWithSlowClocks(t *testing.T, lead time.Duration) (*diskNetwork, *diskNode) {
	n := newDiskNetwork(t)
	restore := n.backUpDisks(0, 1, 2, 3)
	n.requireHeight(4, 2*period)
	witness := &diskNode{rounds: slices.Clone(n.nodes[0].rounds)}
	restore()
	n.now.Wall = time.UnixMilli(n.genesis.SampleTimeMs(2)).Add(-lead)
	return n, witness
}

func TestGatewayKeepsOldDisksWithSlowClocksFromSigningARoundAgain(t *testing.T) {
	for _, lead := range []time.Duration{time.Second, 20 * time.Second} {
		n, witness := rollBackWithSlowClocks(t, lead)
		n.gateway, witness.isPaused = witness, true
		n.startNodes(0, 1, 2, 3)
		n.runFor(2 * time.Second)
		witness.isPaused = false
		n.requireHeight(6, 2*period)
		require.NoError(t, n.findFork(), "lead %v", lead)
	}
}

func TestNonMemberKeepsOldDisksWithSlowClocksFromSigningARoundAgain(t *testing.T) {
	n, witness := rollBackWithSlowClocks(t, 20*time.Second)
	n.startNodes(0, 1, 2, 3)
	n.runFor(2 * time.Second)
	n.nodes = append(n.nodes, witness)
	n.startNodes(4)
	n.requireHeight(6, 2*period)
	require.NoError(t, n.findFork())
}

func TestSilentGatewayDelaysTheFirstRoundAfterAPowerLossByAtMostFourSeconds(t *testing.T) {
	n := newDiskNetwork(t)
	n.stopNodes(0, 1, 2, 3)
	n.runFor(time.UnixMilli(n.genesis.SampleTimeMs(2)).Sub(n.now.Wall) - time.Second)
	n.gateway = &diskNode{isPaused: true}
	n.startNodes(0, 1, 2, 3)
	n.requireHeight(4, 4*time.Second+20*linkDelay)
	require.EqualValues(t, 2, n.nodes[0].rounds[1].Header.Round)
}
