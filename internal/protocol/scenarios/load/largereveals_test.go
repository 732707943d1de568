package load_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// revealAttack has the faulty members appear nearest, send some honest members their reveals of round 2, announce false
// sets and cast no vote, so that the quorum needs every honest member. All clocks are 15 s behind.
type revealAttack struct {
	size scenarios.NetworkSize
	seed uint64
	// isRevealDelivered selects the honest members that get the reveal of a faulty one.
	isRevealDelivered func(from, to int) bool
	// announcesHonestSet replaces the empty sets with that of the honest members, which an honest member could announce.
	announcesHonestSet bool
	// requestInterval, if not 0, separates each faulty member's requests for all reveals, the state and stored rounds.
	requestInterval time.Duration
	// hasLightVoter gives lightVoter almost no weight, although the quorum needs it. It needs 39 faulty members of 120.
	hasLightVoter bool
	// requestsRelays has each faulty leader ask each honest member to relay as many reveals as its weight allows.
	requestsRelays bool
}

const (
	lightVoter = 2
)

func isForOneHolder(_, to int) bool { return to == 1 }

func (a revealAttack) newConfig() *sim.Config {
	config, s := a.size.NewAttack()
	config.Seed += a.seed
	config.ForgeRoundTrip = scenarios.ForgeZeroRoundTrip
	config.MaxClockOffset = scenarios.ClockLag
	config.ClockOffsets = slices.Repeat([]time.Duration{-scenarios.ClockLag}, a.size.MemberCount)
	if a.hasLightVoter {
		weights := slices.Concat(slices.Repeat([]uint64{78}, 81), slices.Repeat([]uint64{80}, 39))
		weights[lightVoter] = 1
		config.Committees[0].Weights = weights
	}

	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		isEarlier := message.Height < scenarios.SplitHeight && message.GetSyncResponse() == nil
		return isEarlier || message.Height == scenarios.SplitHeight && a.isRevealDelivered(from, to) && scenarios.IsRevealOf(from, message)
	}

	startAttack := sync.OnceFunc(func() {
		a.announceFalseSets(s)
		if a.requestInterval > 0 {
			a.repeatRequests(s, stateBurst)
		}
	})
	s.ObserveMessage = func(from int, message *wire.Message) {
		switch nomination := message.GetNomination(); {
		case message.Height != scenarios.SplitHeight:
		case message.GetFrozen() != nil:
			startAttack()
		case a.requestsRelays && nomination != nil && s.IsFaulty(int(nomination.GetMember())):
			s.Send(int(nomination.GetMember()), from, newLargestRelayRequest(s, from, nomination.GetView()))
		}
	}
	return config
}

// newLargestRelayRequest names other reveals in each view, starting with those of the faulty members.
func newLargestRelayRequest(s *scenarios.Script, relay int, view uint32) *wire.Message {
	const relayCount = 8
	committee := s.Result().Genesis.Committee
	count := int(relayCount * scenarios.CappedMemberCount * committee.Members[relay].Weight / committee.TotalWeight())
	var authors []int
	for offset := range count {
		authors = append(authors, scenarios.CappedMemberCount-1-(int(view-pacemaker.FirstLedView)*count+offset)%scenarios.CappedMemberCount)
	}
	request := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: scenarios.NewMemberBitmap(authors)}
	return &wire.Message{Height: scenarios.SplitHeight, Body: &wire.Message_RelayRequest{RelayRequest: request}}
}

func (a revealAttack) announceFalseSets(s *scenarios.Script) {
	frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: scenarios.NewMemberBitmap(nil)}
	if a.announcesHonestSet {
		frozen.Members = scenarios.NewMemberBitmap(s.ListHonestNodes())
	}
	for _, node := range s.Faulty {
		s.SendToHonest(node, &wire.Message{Height: scenarios.SplitHeight, Body: &wire.Message_Frozen{Frozen: frozen}})
	}
}

func (a revealAttack) repeatRequests(s *scenarios.Script, stateRequestCount int) {
	if published := s.Result().FindRound(2); published != nil && len(published.StoredAt) == len(s.ListHonestNodes()) {
		return
	}
	requests := slices.Concat(scenarios.NewEntryRequests(scenarios.SplitHeight, sim.ListNodes(0, a.size.MemberCount)),
		newStateRequests(scenarios.SplitHeight, stateRequestCount), []*wire.Message{scenarios.NewHistoryRequest()})
	for _, node := range s.Faulty {
		s.SendToHonest(node, requests...)
	}
	s.Schedule(s.Now()+a.requestInterval, func() { a.repeatRequests(s, stateRate) })
}

// requireTimelyRound relies on the simulator's checks: the deadline, inclusion, and at most 2 failed honest leaders.
func (a revealAttack) requireTimelyRound(t *testing.T) {
	result := scenarios.RunAttack(t, a.newConfig())
	published := result.FindRound(2)
	t.Logf("view %d, %d failed honest leaders, price age %v",
		published.Round.Certificate.View, result.Peaks[sim.PeakFailedHonestViews], scenarios.GetPriceAge(published)-scenarios.ClockLag)
	require.Less(t, scenarios.GetPriceAge(published), scenarios.Period)
}

// This adds empty announcements to TestRevealsOfOneHolderCannotDelayARound.
func TestOneHolderAndEmptyAnnouncementsCannotCauseAMissedDeadline(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	revealAttack{size: scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 4000, FaultyCount: 99},
		isRevealDelivered: isForOneHolder}.requireTimelyRound(t)
}

// This also adds requests for reveals, for the state and for stored rounds.
func TestRequestsForLargeRevealsCannotCauseAMissedDeadline(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			size := scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 4000, FaultyCount: 99}
			revealAttack{size: size, seed: seed, isRevealDelivered: isForOneHolder, requestInterval: time.Second}.requireTimelyRound(t)
		})
	}
}

// The light voter has the least share of each uplink. The faulty leaders have the relays send what nobody needs.
func TestLargeRevealsReachALightVoterBesideFalseRelayRequests(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	revealAttack{
		size:              scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 4000, FaultyCount: 39},
		isRevealDelivered: isForOneHolder, announcesHonestSet: true,
		requestInterval: time.Second, hasLightVoter: true, requestsRelays: true,
	}.requireTimelyRound(t)
}

// The quorum needs 18 voters that have only the least share of each uplink, and nearly all honest relays are the 3 heavy members.
func TestLargeRevealsReachManyLightVoters(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const heavyCount, lightCount, faultyCount, faultyWeight = 3, 18, 99, 600
	size := scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 4000, FaultyCount: faultyCount}
	config := revealAttack{size: size, isRevealDelivered: isForOneHolder, requestInterval: time.Second}.newConfig()
	config.Committees[0].Weights = slices.Concat(
		slices.Repeat([]uint64{2 * faultyCount * faultyWeight / heavyCount}, heavyCount),
		slices.Repeat([]uint64{1}, lightCount),
		slices.Repeat([]uint64{faultyWeight}, faultyCount),
	)
	require.Less(t, scenarios.GetPriceAge(scenarios.RunAttack(t, config).FindRound(2)), scenarios.Period)
}

// This is TestLargeRevealsReachManyLightVoters with nearly all faulty weight on 15 members.
func TestWithheldRevealsFailAtMostTwoHonestLeaders(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	size := scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 4000, FaultyCount: 99}
	config := revealAttack{size: size, seed: 7, isRevealDelivered: isForOneHolder, requestInterval: time.Second}.newConfig()
	config.Committees[0].Weights = slices.Concat(slices.Repeat([]uint64{39951}, 3), slices.Repeat([]uint64{1}, 18),
		slices.Repeat([]uint64{3990}, 15), slices.Repeat([]uint64{1}, 84))
	require.Less(t, scenarios.GetPriceAge(scenarios.RunAttack(t, config).FindRound(2)), scenarios.Period)
}

// A faulty leader makes every honest member a relay. The copies for 99 empty announcers outlast the decision,
// while a node outside the committee fetches the round.
func TestRelaysToEmptyAnnouncersCannotStarveAFollower(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const follower = scenarios.CappedMemberCount
	size := scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 4000, FaultyCount: 99}
	config := revealAttack{size: size, seed: 1, isRevealDelivered: isForOneHolder, requestsRelays: true}.newConfig()
	config.ClockOffsets = append(config.ClockOffsets, -scenarios.ClockLag)
	config.Committees[0].Weights = append(config.Committees[0].Weights, 0)

	published := scenarios.RunAttack(t, config).FindRound(2)
	require.Contains(t, published.StoredAt, follower)
	delay := published.StoredAt[follower] - published.StoredAt[0]
	t.Logf("view %d, price age %v, of which %v at the follower", published.Round.Certificate.View,
		scenarios.GetPriceAge(published)-scenarios.ClockLag, delay)
	require.Less(t, delay, 4*time.Second)
}
