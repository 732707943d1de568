package sync_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Node 0 restarts 20 rounds behind, when stalledRound is due. The quorum needs it, because the faulty members then send only
// their status and single rounds. With sendsRequests, they also keep a bulk request queued at every honest member.
func TestFaultyMembersCannotStarveTheCatchUpOfANeededMember(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const stalledRound, requestInterval = 22, 10 * time.Second
	const crashAt, restartAt = scenarios.Period + 5*time.Second, stalledRound * scenarios.Period
	for name, attack := range map[string]struct {
		faultyCount   int
		sendsRequests bool
	}{"99 ignore bulk requests": {99, false}, "39 fill the bulk queues": {39, true}, "99 fill the bulk queues": {99, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, s := scenarios.NewCappedAttack(attack.faultyCount)
			config.Rounds = stalledRound + 6
			config.Liveness = sim.LivenessNone
			config.Faults = []sim.Fault{{At: crashAt, Duration: restartAt - crashAt, Nodes: []int{0}, Effect: sim.Crash{}}}
			s.IsDelivered = func(_, _ int, message *wire.Message) bool {
				return s.Now() < restartAt-scenarios.Period/2 || message.GetStatus() != nil ||
					len(message.GetSyncResponse().GetRounds()) == 1
			}

			var sendRequests func(height uint64)
			sendRequests = func(height uint64) {
				if s.Result().FindRound(stalledRound+1) != nil {
					return
				}
				request := scenarios.NewHistoryRequest()
				request.Height = height
				for _, node := range s.Faulty {
					s.SendToHonest(node, request)
				}
				s.Schedule(s.Now()+requestInterval, func() { sendRequests(height + 2) })
			}
			if attack.sendsRequests {
				s.OnStart = func() { s.Schedule(restartAt, func() { sendRequests(2) }) }
			}

			// The new process is fenced out of stalledRound.
			result := scenarios.RunAttack(t, config)
			published := result.FindRound(stalledRound + 1)
			require.NotNil(t, published, "round %d is unpublished after 6 periods", stalledRound+1)
			catchUpTime := result.FindRound(stalledRound - 1).StoredAt[0] - restartAt
			t.Logf("catch-up time %v, price age %v", catchUpTime, scenarios.GetPriceAge(published))
			require.Less(t, catchUpTime, scenarios.Period)
			require.Less(t, scenarios.GetPriceAge(published), scenarios.Period)
		})
	}
}

// Without the jump, this takes two periods.
func TestNeededMemberCatchesUp1500RoundsWithinAPeriod(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRecoveryWithLaggingMember(t, 1500))
}

func TestNeededMemberCatchesUp600RoundsWithinAPeriod(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRecoveryWithLaggingMember(t, 600))
}

// checkRecoveryWithLaggingMember restarts node 0 missedRoundCount rounds behind, just after node 1 has crashed, so the quorum
// needs it. No member is Byzantine. It returns an error unless node 0 catches up within the period of 3 s,
// and the first round after its fence meets its deadline.
func checkRecoveryWithLaggingMember(t *testing.T, missedRoundCount uint64) error {
	const shortPeriod = 3 * time.Second
	config := sim.NewConfig(4)
	config.Period, config.Rounds, config.Liveness = shortPeriod, missedRoundCount+30, sim.LivenessNone
	config.BandwidthMbit = sim.OrdinaryBandwidthMbit
	config.Committees[0].PairCount = 400
	restartAt := config.GetSampleTime(missedRoundCount + 1)
	config.Faults = []sim.Fault{
		{At: time.Second, Duration: restartAt - time.Second, Nodes: []int{0}, Effect: sim.Crash{}},
		{At: restartAt - time.Second, Nodes: []int{1}, Effect: sim.Crash{}},
	}
	result := scenarios.RunAttack(t, &config)
	require.Greater(t, uint64(len(result.Rounds)), missedRoundCount, "the chain does not resume")
	catchUpTime := result.Rounds[missedRoundCount-1].StoredAt[0] - restartAt
	priceAge := result.Rounds[missedRoundCount].StoredAt[2] - config.GetSampleTime(missedRoundCount+2)
	t.Logf("catch-up time %v, price age %v", catchUpTime, priceAge)
	return errors.Join(scenarios.CheckDuration("the catch-up time", catchUpTime, shortPeriod),
		scenarios.CheckDuration("the price age", priceAge, shortPeriod))
}

// Five members, one in each region, restart 120 rounds behind. Another five have crashed and the faulty members send no votes,
// so the round in progress cannot end, and every server limits its responses to 64 KiB.
// With isDisrupted, the first request of each member is lost, and the faulty members answer only probes.
func TestCatchUpDuringAStalledRound(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const storedRound, restartedCount, faultyCount, shortPeriod = 120, 5, 34, 3 * time.Second
	const stalledAt, restartAt = (storedRound + 1) * shortPeriod, (storedRound + 3) * shortPeriod
	for name, isDisrupted := range map[string]bool{"all requests are answered": false, "bulk requests are lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restarted := sim.ListNodes(0, restartedCount)
			crashed := sim.ListNodes(restartedCount, 2*restartedCount)
			config, s := scenarios.NewAttack(120, faultyCount)
			config.Period = shortPeriod
			config.Rounds = storedRound + 10
			config.Liveness = sim.LivenessNone
			config.BandwidthMbit = 100
			config.Committees[0].PairCount = 400
			config.Faults = []sim.Fault{
				{At: time.Second, Duration: restartAt - time.Second, Nodes: restarted, Effect: sim.Crash{}},
				{At: stalledAt - time.Millisecond, Duration: 8 * shortPeriod, Nodes: crashed, Effect: sim.Crash{}},
			}
			s.IsDelivered = func(_, _ int, message *wire.Message) bool {
				if response := message.GetSyncResponse(); response != nil {
					return !isDisrupted || len(response.GetRounds()) == 1
				}
				return s.Now() < stalledAt || message.GetStatus() != nil
			}
			hasRequested := map[int]bool{}
			config.Intercept = func(packet sim.Packet) time.Duration {
				if !isDisrupted || s.Now() < restartAt || packet.Message.GetSyncRequest() == nil || hasRequested[packet.From] {
					return 0
				}
				hasRequested[packet.From] = true
				return sim.Drop
			}
			servedRoundCount := 0
			s.ObserveMessage = func(_ int, message *wire.Message) {
				if s.Now() >= restartAt {
					servedRoundCount += len(message.GetSyncResponse().GetRounds())
				}
			}

			result := scenarios.RunAttack(t, config)
			copyCount := float64(servedRoundCount) / (restartedCount * storedRound)
			t.Logf("honest members send %.1f copies of each round", copyCount)
			assert.Less(t, copyCount, 10.0)
			for _, node := range restarted {
				storedAt, isStored := result.FindRound(storedRound).StoredAt[node]
				require.True(t, isStored, "node %d lacks round %d", node, storedRound)
				t.Logf("node %d stores round %d after %v", node, storedRound, storedAt-restartAt)
				assert.Less(t, storedAt-restartAt, 4*time.Second)
			}
		})
	}
}
