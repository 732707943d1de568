package sim_test

import (
	"fmt"
	"slices"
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

// newProbe requests round 1 alone.
func newProbe(withTranscripts bool) *wire.Message {
	request := &wire.SyncRequest{IsProbe: true, WithTranscripts: withTranscripts}
	return &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: request}}
}

// The faulty members repeat probes, and 255 outsiders have one waiting at each honest member. All clocks are 15 s behind.
func TestProbesOfMembersAndOutsidersCannotMakeAFollowerMissItsDeadline(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const follower, outsiderCount = cappedMemberCount, 255
	const startAt, duration = 2*period + clockLag + 400*time.Millisecond, 12 * time.Second
	// The next request replaces one that is still waiting.
	for withTranscripts, interval := range map[bool]time.Duration{false: 500 * time.Millisecond, true: duration} {
		t.Run(fmt.Sprintf("transcripts %t", withTranscripts), func(t *testing.T) {
			t.Parallel()
			config, s := networkSize{cappedMemberCount, 4000, 99}.newAttack()
			config.Committees[0].Weights = append(config.Committees[0].Weights, 0)
			config.MaxClockOffset = clockLag
			config.ClockOffsets = slices.Repeat([]time.Duration{-clockLag}, cappedMemberCount+1)
			s.isDelivered = func(_, _ int, message *wire.Message) bool { return message.GetSyncResponse() == nil }
			s.onStart = func() {
				for _, node := range s.listHonestNodes() {
					s.repeatFromAllFaulty(node, startAt, startAt+duration, interval, newProbe(withTranscripts))
					s.Schedule(startAt, func() { s.probeAsOutsiders(node, outsiderCount) })
				}
			}

			published := runAttack(t, config).FindRound(2)
			require.Contains(t, published.StoredAt, follower)
			t.Logf("price age %v", getPriceAge(published)-clockLag)
			require.Less(t, getPriceAge(published), period)
		})
	}
}

func (s *script) probeAsOutsiders(target, outsiderCount int) {
	for range outsiderCount {
		s.SendAsOutsider(target, period, newProbe(false))
	}
}
