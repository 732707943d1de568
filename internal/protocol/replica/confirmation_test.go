package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// outageEnd is when the votes for an overdue round arrive.
const outageEnd = 8*period + period/3

// delayDecision drops the votes of height until outageEnd, and then the packets that isDropped accepts.
func delayDecision(config *sim.Config, height uint64, isDropped func(sim.Packet) bool) {
	// The simulator does not count an Intercept as an outage, so requireConfirmedRound checks the recovery.
	config.Rounds, config.Liveness = 12, sim.LivenessNone
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		if p.SentAt < outageEnd {
			return p.Message.Height == height && (p.Message.GetVote() != nil || p.Message.GetPartialQuorum() != nil)
		}
		return isDropped(p)
	})
}

func requireConfirmedRound(t *testing.T, config sim.Config, height uint64) {
	t.Helper()
	log := recordMessages(&config)
	result := runScenario(t, config)
	requestCount := 0
	for _, sent := range *log {
		if sent.Height == height && sent.GetRecoveryRequest() != 0 && sent.at >= outageEnd {
			requestCount++
		}
	}
	require.Positive(t, requestCount)
	require.Greater(t, getLastStoreTime(&result.Rounds[height/2-1]), outageEnd)
	requireRecovery(t, result, outageEnd)
}

// Node 3 of 4 does not vote, so the round needs the confirmation of every other member.
func TestOverdueRoundIsConfirmedByABareQuorum(t *testing.T) {
	silent := sim.Fault{At: period / 2, Nodes: []int{3}, Effect: sim.Pause{}}
	newRestart := func(nodes ...int) sim.Fault {
		trigger := sim.Trigger{After: sim.ClassRecovery, Height: 4, IsShared: true}
		return sim.Fault{At: outageEnd - time.Second, Duration: time.Second, Nodes: nodes, Effect: sim.Crash{Trigger: trigger}}
	}
	dropNothing := func(sim.Packet) bool { return false }
	for name, test := range map[string]struct {
		faults    []sim.Fault
		isDropped func(sim.Packet) bool
	}{
		"silent member":       {[]sim.Fault{silent}, dropNothing},
		"one member restarts": {[]sim.Fault{silent, newRestart(0)}, dropNothing},
		"all members restart": {[]sim.Fault{silent, newRestart(0, 1, 2)}, dropNothing},
		"member with lost votes": {
			[]sim.Fault{{At: 4 * period, Duration: time.Second, Nodes: []int{3}, Effect: sim.Crash{Disk: sim.DiskWiped}}}, dropNothing,
		},
		"lost requests and answers": {[]sim.Fault{silent}, func(p sim.Packet) bool {
			return p.Class == sim.ClassRecovery && p.SentAt < outageEnd+period
		}},
		"one member gets the votes": {[]sim.Fault{silent}, func(p sim.Packet) bool {
			return p.To != 0 && p.Message.Height == 4 && (p.Message.GetVote() != nil || p.Message.GetPartialQuorum() != nil)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			config := newLANConfig(4)
			config.Faults = test.faults
			delayDecision(&config, 4, test.isDropped)
			requireConfirmedRound(t, config, 4)
		})
	}
}

// Members of release 4f00945 name no round in their answers, and store a decided round at once.
func TestOverdueRoundIsSyncedFromMembersThatConfirmNothing(t *testing.T) {
	config := newLANConfig(4)
	delayDecision(&config, 4, func(p sim.Packet) bool {
		if answer := p.Message.GetRecoveryResponse(); answer != nil && p.To != 3 {
			answer.RoundHash = nil
		}
		return false
	})
	requireConfirmedRound(t, config, 4)
}

func TestOverdueRoundsAroundAHandoverAreConfirmedByTheirSigners(t *testing.T) {
	for _, height := range []uint64{6, 8} {
		t.Run(fmt.Sprint("height ", height), func(t *testing.T) {
			config := newHandoverConfig(8, sim.ListNodes(0, 4), sim.ListNodes(4, 8))
			config.StopsRetired = true
			delayDecision(&config, height, func(sim.Packet) bool { return false })
			requireConfirmedRound(t, config, height)
		})
	}
}

func TestWaitReasonNamesAMissingConfirmation(t *testing.T) {
	config := newLANConfig(4)
	delayDecision(&config, 4, func(p sim.Packet) bool { return p.Class == sim.ClassRecovery })
	result := runScenario(t, config)
	require.Len(t, result.Rounds, 1)
	require.Contains(t, result.Nodes[0].Status.WaitReason, "round 2 is overdue")
}

func TestWaitReasonNamesAMissingCommitteeDocument(t *testing.T) {
	config := newHandoverConfig(4, sim.ListNodes(0, 4), sim.ListNodes(0, 4))
	config.Liveness = sim.LivenessNone
	config.Faults[0].Nodes = []int{1, 2, 3}
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		return p.Message.GetCommittee() != nil || p.Message.GetSyncResponse() != nil
	})
	result := runScenario(t, config)
	require.Contains(t, result.Nodes[0].Status.WaitReason, "hands over to committee "+result.Committees[1].Hash().String())
}
