package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Node 0 restarts 20 rounds behind, when stalledRound is due. The quorum needs it, because the faulty members then send only
// their status and single rounds. With sendsRequests, they also keep a bulk request queued at every honest member.
func TestFaultyMembersCannotStarveTheCatchUpOfANeededMember(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const stalledRound, requestInterval = 22, 10 * time.Second
	const crashAt, restartAt = period + 5*time.Second, stalledRound * period
	for name, attack := range map[string]struct {
		faultyCount   int
		sendsRequests bool
	}{"99 ignore bulk requests": {99, false}, "39 fill the bulk queues": {39, true}, "99 fill the bulk queues": {99, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, s := newCappedAttack(attack.faultyCount)
			config.Rounds = stalledRound + 6
			config.Liveness = sim.LivenessNone
			config.Faults = []sim.Fault{{At: crashAt, Duration: restartAt - crashAt, Nodes: []int{0}, Effect: sim.Crash{}}}
			s.isDelivered = func(_, _ int, message *wire.Message) bool {
				return s.Now() < restartAt-period/2 || message.GetStatus() != nil || len(message.GetSyncResponse().GetRounds()) == 1
			}

			var sendRequests func(height uint64)
			sendRequests = func(height uint64) {
				if s.Result().FindRound(stalledRound+1) != nil {
					return
				}
				request := newHistoryRequest()
				request.Height = height
				for _, node := range s.faulty {
					s.sendToHonest(node, request)
				}
				s.Schedule(s.Now()+requestInterval, func() { sendRequests(height + 2) })
			}
			if attack.sendsRequests {
				s.onStart = func() { s.Schedule(restartAt, func() { sendRequests(2) }) }
			}

			// The new process is fenced out of stalledRound.
			result := runAttack(t, config)
			published := result.FindRound(stalledRound + 1)
			require.NotNil(t, published, "round %d is unpublished after 6 periods", stalledRound+1)
			catchUpTime := result.FindRound(stalledRound - 1).StoredAt[0] - restartAt
			t.Logf("catch-up time %v, price age %v", catchUpTime, getPriceAge(published))
			require.Less(t, catchUpTime, period)
			require.Less(t, getPriceAge(published), period)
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
	result := runAttack(t, &config)
	require.Greater(t, uint64(len(result.Rounds)), missedRoundCount, "the chain does not resume")
	catchUpTime := result.Rounds[missedRoundCount-1].StoredAt[0] - restartAt
	priceAge := result.Rounds[missedRoundCount].StoredAt[2] - config.GetSampleTime(missedRoundCount+2)
	t.Logf("catch-up time %v, price age %v", catchUpTime, priceAge)
	return errors.Join(checkDuration("the catch-up time", catchUpTime, shortPeriod), checkDuration("the price age", priceAge, shortPeriod))
}
