package sim_test

import (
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
				if s.Result().FindRound(stalledRound) != nil {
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

			published := runAttack(t, config).FindRound(stalledRound)
			require.NotNil(t, published, "round %d is unpublished after 7 periods", stalledRound)
			t.Logf("price age %v", getPriceAge(published))
			require.Less(t, getPriceAge(published), period)
		})
	}
}
