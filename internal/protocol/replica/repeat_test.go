package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/timer"
)

const lastLeaderlessView = pacemaker.FirstLedView - 1

// The union is notarized, and its finalize votes and the first leader's proposal are lost.
func TestNotarizedBlockNeedsNoProposal(t *testing.T) {
	config := newLateEntryConfig(sim.ClassCommit, 4)
	overrideDelay(&config, sim.Drop, func(p sim.Packet) bool {
		isLostVote := p.Class == sim.ClassFinalize && p.View == lastLeaderlessView
		isLostProposal := p.Class == sim.ClassProposal && p.View == pacemaker.FirstLedView
		return p.Message.Height == 1 && (isLostVote || isLostProposal)
	})
	log := recordMessages(&config)
	runScenario(t, config)
	require.EqualValues(t, pacemaker.FirstLedView, log.findMessages(0, 1, sim.ClassFinalization)[0].view)
}

// The votes for the union arrive after every member has nullified that view, and the nullify votes are lost.
func TestLeaderRepeatsALateNotarizationAtOnce(t *testing.T) {
	unit := timer.NewTiming(period, 0, unionMemberCount).Unit
	config := newLateEntryConfig(sim.ClassCommit, 4)
	overrideDelay(&config, 2*unit, func(p sim.Packet) bool { return p.Class == sim.ClassNotarize && p.View == lastLeaderlessView })
	overrideDelay(&config, sim.Drop, func(p sim.Packet) bool { return p.Class == sim.ClassNullify && p.View == lastLeaderlessView })
	log := recordMessages(&config)
	require.EqualValues(t, pacemaker.FirstLedView, runScenario(t, config).FindRound(1).SealView)

	leader := log.findProposer(t, 1)
	notarizations := log.findMessages(leader, 1, sim.ClassNotarization)
	index := slices.IndexFunc(notarizations, func(sent sentMessage) bool { return sent.view == lastLeaderlessView })
	require.GreaterOrEqual(t, index, 0)
	proposedAt := log.findMessages(leader, 1, sim.ClassProposal)[0].at
	require.Less(t, proposedAt-notarizations[index].at, time.Millisecond)
}
