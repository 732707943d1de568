package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/timer"
)

const (
	unionMemberCount = 10
	lateAuthor       = 9
	unionLinkDelay   = 50 * time.Millisecond
)

// newLateEntryConfig lets the entry of lateAuthor reach nodes 0 to holderCount-1 just before they freeze, and the others just after.
// Node 8 is down, and the quorum needs seven of the others.
func newLateEntryConfig(class sim.Class, holderCount int) sim.Config {
	config := sim.NewConfig(unionMemberCount)
	config.GetDelay, config.Rounds, config.Liveness = sim.NewUniformDelay(unionLinkDelay), 1, sim.LivenessNone
	config.Faults = []sim.Fault{{At: period / 2, Nodes: []int{8}, Effect: sim.Crash{}}}
	arrivalAfterSend := timer.NewTiming(period, 0, unionMemberCount).Grace - 10*time.Millisecond
	if class == sim.ClassCommit {
		// The commits' grace interval starts one delay after the sample.
		arrivalAfterSend += unionLinkDelay
	}
	config.Intercept = func(p sim.Packet) time.Duration {
		switch {
		case p.Class != class || p.From != lateAuthor:
			return 0
		case p.To < holderCount:
			return arrivalAfterSend - unionLinkDelay
		default:
			return arrivalAfterSend - unionLinkDelay + 30*time.Millisecond
		}
	}
	// A repair would deliver the entry before the freeze.
	overrideDelay(&config, sim.Drop, func(p sim.Packet) bool { return p.Message.GetEntryRequest() != nil && p.SentAt < period+time.Second })
	return config
}

func TestLateEntryCostsOneDelayAndNoLeader(t *testing.T) {
	for _, class := range []sim.Class{sim.ClassCommit, sim.ClassReveal} {
		unsplit := runScenario(t, newLateEntryConfig(class, 0)).FindRound(1)
		require.False(t, unsplit.Round.Header.Counted.Has(lateAuthor), class)

		config := newLateEntryConfig(class, 4)
		log := recordMessages(&config)
		published := runScenario(t, config).FindRound(1)
		require.EqualValues(t, 1, published.SealView+published.Round.Certificate.View, class)
		require.True(t, published.Round.Header.Counted.Has(lateAuthor), class)
		require.Less(t, getPriceAge(published), getPriceAge(unsplit)+3*unionLinkDelay/2, class)
		for _, sent := range *log {
			require.NotEqual(t, sim.ClassProposal, sent.class, class)
		}
	}
}

// Node 7 never gets the commit from its author, and the author stops, so the quorum needs node 7.
func TestAnnouncedEntryIsRepairedAfterTheFreeze(t *testing.T) {
	config := newLateEntryConfig(sim.ClassCommit, 4)
	config.Faults = append(config.Faults,
		sim.Fault{At: period / 2, Nodes: []int{lateAuthor, 6},
			Effect: sim.Crash{IsSilent: true, Trigger: sim.Trigger{After: sim.ClassCommit}}})
	intercept := config.Intercept
	config.Intercept = func(p sim.Packet) time.Duration {
		switch {
		case p.From == lateAuthor && p.To == 7, p.Message.GetBlockRequest() != nil:
			return sim.Drop
		case p.Message.GetEntryRequest() != nil && p.SentAt > period+300*time.Millisecond:
			return 0
		default:
			return intercept(p)
		}
	}
	require.EqualValues(t, 1, runScenario(t, config).FindRound(1).SealView)
}
