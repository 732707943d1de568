package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

const voteOutageEnd = 8*period + period/3

// runVoteOutage drops the votes of height until voteOutageEnd, and then the packets that isDropped accepts.
// The simulator does not count an Intercept as an outage, so this function checks the recovery.
func runVoteOutage(t *testing.T, config sim.Config, height uint64, isDropped func(sim.Packet) bool) *sim.Result {
	t.Helper()
	config.Rounds, config.Liveness = 12, sim.LivenessNone
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		if p.SentAt < voteOutageEnd {
			return isVoteOfHeight(p, height)
		}
		return isDropped != nil && isDropped(p)
	})
	result := runScenario(t, config)
	require.Greater(t, getLastStoreTime(&result.Rounds[height/2-1]), voteOutageEnd)
	requireRecovery(t, result, voteOutageEnd)
	return result
}

func isVoteOfHeight(p sim.Packet, height uint64) bool {
	return p.Message.Height == height && (p.Message.GetVote() != nil || p.Message.GetPartialQuorum() != nil)
}

// Node 3 of 4 does not vote, so the quorum needs every other member.
func TestBareQuorumRecoversFromAnOutageOfPriceVotes(t *testing.T) {
	silent := sim.Fault{At: period / 2, Nodes: []int{3}, Effect: sim.Pause{}}
	newCrash := func(nodes ...int) sim.Fault {
		trigger := sim.Trigger{AfterPublication: true, Height: 4, IsShared: true}
		return sim.Fault{At: voteOutageEnd - time.Second, Duration: time.Second, Nodes: nodes, Effect: sim.Crash{Trigger: trigger}}
	}
	wipe := sim.Fault{At: 4 * period, Duration: time.Second, Nodes: []int{3}, Effect: sim.Crash{Disk: sim.DiskWiped}}
	for name, test := range map[string]struct {
		faults     []sim.Fault
		crashCount int
		isDropped  func(sim.Packet) bool
	}{
		"silent member":             {[]sim.Fault{silent}, 0, nil},
		"one member restarts":       {[]sim.Fault{silent, newCrash(0)}, 1, nil},
		"all members restart":       {[]sim.Fault{silent, newCrash(0, 1, 2)}, 3, nil},
		"member with lost votes":    {[]sim.Fault{wipe}, 1, nil},
		"one member gets the votes": {[]sim.Fault{silent}, 0, func(p sim.Packet) bool { return p.To != 0 && isVoteOfHeight(p, 4) }},
	} {
		t.Run(name, func(t *testing.T) {
			config := newLANConfig(4)
			config.Faults = test.faults
			result := runVoteOutage(t, config, 4, test.isDropped)
			require.Equal(t, test.crashCount, result.CrashCount)
		})
	}
}

func TestDisjointCommitteesRecoverFromAnOutageOfPriceVotesAroundTheirHandover(t *testing.T) {
	for _, height := range []uint64{6, 8} {
		t.Run(fmt.Sprint("height ", height), func(t *testing.T) {
			config := newHandoverConfig(8, sim.ListNodes(0, 4), sim.ListNodes(4, 8))
			config.StopsRetired = true
			requireFinalCommittee(t, runVoteOutage(t, config, height, nil))
		})
	}
}
