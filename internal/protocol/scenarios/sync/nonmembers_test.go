package sync_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The faulty members keep requesting the reveals of the last round, and 255 non-members have a request waiting at each honest member.
func TestRequestsOfMembersAndNonMembersCannotStarveAFollower(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const follower, nonMemberCount, requestInterval = scenarios.CappedMemberCount, 255, 1200 * time.Millisecond
	config, s := scenarios.NewCappedAttack(99)
	config.Committees[0].Weights = append(config.Committees[0].Weights, 0)
	s.IsDelivered = func(_, _ int, message *wire.Message) bool { return message.GetSyncResponse() == nil }

	var sendRequests func()
	sendRequests = func() {
		if published := s.Result().FindRound(2); published != nil && published.StoredAt[follower] != 0 ||
			s.Now() > 2*scenarios.Period+scenarios.Period/2 {
			return
		}
		for _, node := range s.Faulty {
			s.SendToHonest(node, scenarios.NewEntryRequests(scenarios.SplitHeight, sim.ListNodes(0, scenarios.CappedMemberCount))...)
		}
		s.Schedule(s.Now()+requestInterval, sendRequests)
	}
	s.OnStart = func() {
		s.Schedule(2*scenarios.Period+400*time.Millisecond, sendRequests)
		s.Schedule(2*scenarios.Period+600*time.Millisecond, func() {
			for _, node := range s.ListHonestNodes() {
				for range nonMemberCount {
					s.SendAsNonMember(node, scenarios.Period, scenarios.NewHistoryRequest())
				}
			}
		})
	}

	priceAge := scenarios.GetPriceAge(scenarios.RunAttack(t, config).FindRound(2))
	t.Logf("price age %v", priceAge)
	require.Less(t, priceAge, 5*time.Second)
}

// newProbe requests round 1 alone.
func newProbe(withTranscripts bool) *wire.Message {
	request := &wire.SyncRequest{IsProbe: true, WithTranscripts: withTranscripts}
	return &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: request}}
}

// The faulty members repeat probes, and 255 non-members have one waiting at each honest member. All clocks are 15 s behind.
func TestProbesOfMembersAndNonMembersCannotMakeAFollowerMissItsDeadline(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const follower, nonMemberCount = scenarios.CappedMemberCount, 255
	const startAt, duration = 2*scenarios.Period + scenarios.ClockLag + 400*time.Millisecond, 12 * time.Second
	// The next request replaces one that is still waiting.
	for withTranscripts, interval := range map[bool]time.Duration{false: 500 * time.Millisecond, true: duration} {
		t.Run(fmt.Sprintf("transcripts %t", withTranscripts), func(t *testing.T) {
			t.Parallel()
			config, s := scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 4000, FaultyCount: 99}.NewAttack()
			config.Committees[0].Weights = append(config.Committees[0].Weights, 0)
			config.MaxClockOffset = scenarios.ClockLag
			config.ClockOffsets = slices.Repeat([]time.Duration{-scenarios.ClockLag}, scenarios.CappedMemberCount+1)
			s.IsDelivered = func(_, _ int, message *wire.Message) bool { return message.GetSyncResponse() == nil }
			s.OnStart = func() {
				for _, node := range s.ListHonestNodes() {
					s.RepeatFromAllFaulty(node, startAt, startAt+duration, interval, newProbe(withTranscripts))
					s.Schedule(startAt, func() { probeAsNonMembers(s, node, nonMemberCount) })
				}
			}

			published := scenarios.RunAttack(t, config).FindRound(2)
			require.Contains(t, published.StoredAt, follower)
			t.Logf("price age %v", scenarios.GetPriceAge(published)-scenarios.ClockLag)
			require.Less(t, scenarios.GetPriceAge(published), scenarios.Period)
		})
	}
}

func probeAsNonMembers(s *scenarios.Script, target, nonMemberCount int) {
	for range nonMemberCount {
		s.SendAsNonMember(target, scenarios.Period, newProbe(false))
	}
}

// Node 0 misses 8 rounds, and node 3 crashes when it returns. From then on, 10 non-members a second
// connect to nodes 1 and 2 with new keys, and each request the stored rounds once.
func TestNonMembersCannotStarveCatchUp(t *testing.T) {
	const restartAt, interval, lifetime = 12*scenarios.Period + 10*time.Second, 100 * time.Millisecond, 20 * time.Second
	config, s := scenarios.NewAttack(4, 1)
	config.Committees[0].PairCount, config.Rounds = 400, 20
	config.Faults = []sim.Fault{
		{At: 4*scenarios.Period + 10*time.Second, Duration: 8*scenarios.Period + 25*time.Second, Nodes: []int{0}, Effect: sim.Crash{}},
		{At: restartAt, Nodes: s.Faulty, Effect: sim.Crash{}},
	}
	request := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}}
	var connectNonMembers func()
	connectNonMembers = func() {
		s.SendAsNonMember(1, lifetime, request)
		s.SendAsNonMember(2, lifetime, request)
		s.Schedule(s.Now()+interval, connectNonMembers)
	}
	s.OnStart = func() { s.Schedule(restartAt, connectNonMembers) }
	scenarios.RunAttack(t, config)
}
