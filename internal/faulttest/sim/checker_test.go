package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func newIdleSimulation(t *testing.T) *simulation {
	s, err := newSimulation(NewConfig(4))
	require.NoError(t, err)
	s.openRound(s.genesis.Tip())
	return s
}

func TestThirdCrowdedOutRoundOfAWindowIsAViolation(t *testing.T) {
	s := newIdleSimulation(t)
	for _, round := range []uint64{1, 60, 60, 121} {
		require.NotPanics(t, func() { s.countCrowdedOutRound(round) })
	}
	require.Panics(t, func() { s.countCrowdedOutRound(179) })
}

func TestThirdFailedViewOfAnHonestLeaderIsAViolation(t *testing.T) {
	s := newIdleSimulation(t)
	state := s.head.seal
	state.finalView = 7
	check := func() { s.checkHonestLeaders(&chain.Header{Height: 2}, s.nodes[:3]) }

	// Views 1 and 2 count. View 3 has a faulty leader, view 4 a disputed one, view 5 no proposal, and view 7 decides.
	for view, node := range map[uint32]int{1: 0, 2: 1, 3: 3, 4: 0, 7: 2} {
		state.noteLeader(view, node, true)
	}
	state.noteLeader(4, 1, false)
	state.noteLeader(5, 0, false)
	require.NotPanics(t, check)

	state.noteLeader(6, 2, true)
	require.Panics(t, check)
}

func TestOnlyAQuorumOfFastClocksExemptsLaterRounds(t *testing.T) {
	const step = 24 * time.Hour
	s := newIdleSimulation(t)
	s.config.Faults = []Fault{{Nodes: ListNodes(0, 2), Effect: ClockStep{Min: step, Max: step}}}
	require.Equal(t, time.Minute, s.findLatestTickQuorumTime())

	s.nodes[3].isByzantine = true
	require.Equal(t, step+time.Minute, s.findLatestTickQuorumTime())
}

func TestWithheldFirmPriceIsAViolation(t *testing.T) {
	const estimate, outlier = chain.MinPrice, chain.MaxPrice
	s := newIdleSimulation(t)
	checkUnpriced := func(prices ...chain.Price) func() {
		var reveals []*chain.Reveal
		for member, price := range prices {
			reveals = append(reveals, &chain.Reveal{Member: member, Report: chain.NewExactReport([]chain.Price{price})})
		}
		return func() { s.checkResults(s.head, &chain.Round{Results: []chain.Result{{Estimate: estimate}}}, reveals) }
	}
	require.NotPanics(t, checkUnpriced(estimate, estimate, outlier, outlier))
	require.Panics(t, checkUnpriced(estimate, estimate, estimate, outlier))
}
