package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The faulty members keep requesting the reveals of the last round, and 255 outsiders have a request waiting at each honest member.
func TestRequestsOfMembersAndOutsidersCannotStarveAFollower(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const follower, outsiderCount, requestInterval = cappedMemberCount, 255, 1200 * time.Millisecond
	config, s := newCappedAttack(99)
	config.Committees[0].Weights = append(config.Committees[0].Weights, 0)
	s.isDelivered = func(_, _ int, message *wire.Message) bool { return message.GetSyncResponse() == nil }

	var sendRequests func()
	sendRequests = func() {
		if published := s.Result().FindRound(2); published != nil && published.StoredAt[follower] != 0 || s.Now() > 2*period+period/2 {
			return
		}
		for _, node := range s.faulty {
			s.sendToHonest(node, newEntryRequests(splitHeight, sim.ListNodes(0, cappedMemberCount))...)
		}
		s.Schedule(s.Now()+requestInterval, sendRequests)
	}
	s.onStart = func() {
		s.Schedule(2*period+400*time.Millisecond, sendRequests)
		s.Schedule(2*period+600*time.Millisecond, func() {
			for _, node := range s.listHonestNodes() {
				for range outsiderCount {
					s.SendAsOutsider(node, period, newHistoryRequest())
				}
			}
		})
	}

	priceAge := getPriceAge(runAttack(t, config).FindRound(2))
	t.Logf("price age %v", priceAge)
	require.Less(t, priceAge, 5*time.Second)
}
