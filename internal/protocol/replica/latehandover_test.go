package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newInterruptedHandover has nodes 0 to 3 log their votes for round 4, which hands over to nodes 4 to 7. No vote arrives.
// restoreBackups returns the former to their disks from before that round.
func newInterruptedHandover(t *testing.T) (n *diskNetwork, restoreBackups func()) {
	builder := newDiskBuilder()
	options := chaintest.Options{Approve: builder.NewCommittee(4, 4, []string{"ETH-USD"})}
	n = newNetworkWithRounds(t, builder, nil)
	for range 3 {
		round, _ := builder.Extend(options)
		n.nodes[0].rounds = append(n.nodes[0].rounds, round)
	}
	template := *n.nodes[0]
	n.nodes, n.now.Wall = nil, time.UnixMilli(n.genesis.SampleTimeMs(4)).Add(-period/2)
	for id := range 8 {
		n.nodes = append(n.nodes, &diskNode{rounds: slices.Clone(template.rounds), committees: slices.Clone(template.committees)})
		n.startNodes(id)
	}
	n.runFor(period / 4)
	restoreBackups = n.backUpDisks(0, 1, 2, 3)

	voters := map[int]bool{}
	n.isDropped = func(from, _ int, message *wire.Message) bool {
		isHandoverVote := message.GetVote() != nil && message.GetHeight() == 8
		if isHandoverVote {
			voters[from] = true
		}
		return isHandoverVote
	}
	require.True(t, n.runUntil(period, func() bool { return len(voters) == 4 }))
	n.isDropped = nil
	return n, restoreBackups
}

// The former committee serves rounds from its backups while the next one is cut off, and then returns to the disks with its votes.
func TestVotesForADroppedHandoverGiveNoRoundTwoValues(t *testing.T) {
	for _, servedCount := range []uint64{1, 3} {
		t.Run(fmt.Sprint(servedCount, " rounds"), func(t *testing.T) {
			n, restoreBackups := newInterruptedHandover(t)
			restoreOriginals := n.backUpDisks(0, 1, 2, 3)
			restoreBackups()
			n.isDropped = func(from, to int, _ *wire.Message) bool { return from/4 != to/4 }
			n.startNodes(0, 1, 2, 3)
			require.True(t, n.runUntil(4*period, func() bool { return n.certified[4+servedCount] != nil }))

			restoreOriginals()
			n.isDropped = nil
			n.startNodes(0, 1, 2, 3)
			n.requireHeight(10, 2*period)
			require.NoError(t, n.findFork())
			require.True(t, n.nodes[4].rounds[3].Header.IsHandover())
			require.True(t, n.nodes[4].rounds[4].Header.IsUnknown(4+servedCount))
		})
	}
}

func TestPowerLossWithinTheRoundOfAHandoverNeedsNoRestart(t *testing.T) {
	n, _ := newInterruptedHandover(t)
	n.stopNodes(0, 1, 2, 3)
	n.startNodes(0, 1, 2, 3)
	n.requireHeight(8, time.Second)
	n.requireHeight(10, period)
	header := &n.nodes[4].rounds[4].Header
	require.EqualValues(t, 5, header.Round)
	require.Zero(t, header.Incarnation)
}
