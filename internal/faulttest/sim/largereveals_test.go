package sim_test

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
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// revealAttack has the faulty members appear nearest, send some honest members their reveals of round 2, announce false
// sets and cast no vote, so that the quorum needs every honest member. All clocks are 15 s behind.
type revealAttack struct {
	size networkSize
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
	clockLag   = 15 * time.Second
	lightVoter = 2
)

func isForOneHolder(_, to int) bool { return to == 1 }

func (a revealAttack) newConfig() *sim.Config {
	config, s := a.size.newAttack()
	config.Seed += a.seed
	config.ForgeRoundTrip = forgeZeroRoundTrip
	config.MaxClockOffset = clockLag
	config.ClockOffsets = slices.Repeat([]time.Duration{-clockLag}, a.size.memberCount)
	if a.hasLightVoter {
		weights := slices.Concat(slices.Repeat([]uint64{78}, 81), slices.Repeat([]uint64{80}, 39))
		weights[lightVoter] = 1
		config.Committees[0].Weights = weights
	}

	s.isDelivered = func(from, to int, message *wire.Message) bool {
		isEarlier := message.Height < splitHeight && message.GetSyncResponse() == nil
		return isEarlier || message.Height == splitHeight && a.isRevealDelivered(from, to) && isRevealOf(from, message)
	}

	startAttack := sync.OnceFunc(func() {
		a.announceFalseSets(s)
		if a.requestInterval > 0 {
			a.repeatRequests(s, stateBurst)
		}
	})
	s.observeMessage = func(from int, message *wire.Message) {
		switch nomination := message.GetNomination(); {
		case message.Height != splitHeight:
		case message.GetFrozen() != nil:
			startAttack()
		case a.requestsRelays && nomination != nil && s.isFaulty(int(nomination.GetMember())):
			s.Send(int(nomination.GetMember()), from, newLargestRelayRequest(s, from, nomination.GetView()))
		}
	}
	return config
}

// newLargestRelayRequest names other reveals in each view, starting with those of the faulty members.
func newLargestRelayRequest(s *script, relay int, view uint32) *wire.Message {
	const relayCount = 8
	committee := s.Result().Genesis.Committee
	count := int(relayCount * cappedMemberCount * committee.Members[relay].Weight / committee.TotalWeight())
	var authors []int
	for offset := range count {
		authors = append(authors, cappedMemberCount-1-(int(view-pacemaker.FirstLedView)*count+offset)%cappedMemberCount)
	}
	request := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: newMemberBitmap(authors)}
	return &wire.Message{Height: splitHeight, Body: &wire.Message_RelayRequest{RelayRequest: request}}
}

func (a revealAttack) announceFalseSets(s *script) {
	frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: newMemberBitmap(nil)}
	if a.announcesHonestSet {
		frozen.Members = newMemberBitmap(s.listHonestNodes())
	}
	for _, node := range s.faulty {
		s.sendToHonest(node, &wire.Message{Height: splitHeight, Body: &wire.Message_Frozen{Frozen: frozen}})
	}
}

func (a revealAttack) repeatRequests(s *script, stateRequestCount int) {
	if published := s.Result().FindRound(2); published != nil && len(published.StoredAt) == len(s.listHonestNodes()) {
		return
	}
	requests := slices.Concat(newEntryRequests(splitHeight, sim.ListNodes(0, a.size.memberCount)),
		newStateRequests(splitHeight, stateRequestCount), []*wire.Message{newHistoryRequest()})
	for _, node := range s.faulty {
		s.sendToHonest(node, requests...)
	}
	s.Schedule(s.Now()+a.requestInterval, func() { a.repeatRequests(s, stateRate) })
}

// requireTimelyRound relies on the simulator's checks: the deadline, inclusion, and at most 2 failed honest leaders.
func (a revealAttack) requireTimelyRound(t *testing.T) {
	result := runAttack(t, a.newConfig())
	published := result.FindRound(2)
	t.Logf("view %d, %d failed honest leaders, price age %v",
		published.Round.Certificate.View, result.Peaks[sim.PeakFailedHonestViews], getPriceAge(published)-clockLag)
	require.Less(t, getPriceAge(published), period)
}

// This adds empty announcements to TestRevealsOfOneHolderCannotDelayARound.
func TestOneHolderAndEmptyAnnouncementsCannotCauseAMissedDeadline(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	revealAttack{size: networkSize{cappedMemberCount, 4000, 99}, isRevealDelivered: isForOneHolder}.requireTimelyRound(t)
}

// This also adds requests for reveals, for the state and for stored rounds.
func TestRequestsForLargeRevealsCannotCauseAMissedDeadline(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			size := networkSize{cappedMemberCount, 4000, 99}
			revealAttack{size: size, seed: seed, isRevealDelivered: isForOneHolder, requestInterval: time.Second}.requireTimelyRound(t)
		})
	}
}

// The light voter has the least share of each uplink. The faulty leaders have the relays send what nobody needs.
func TestLargeRevealsReachALightVoterBesideFalseRelayRequests(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	revealAttack{
		size: networkSize{cappedMemberCount, 4000, 39}, isRevealDelivered: isForOneHolder, announcesHonestSet: true,
		requestInterval: time.Second, hasLightVoter: true, requestsRelays: true,
	}.requireTimelyRound(t)
}

// The quorum needs 18 voters that have only the least share of each uplink, and nearly all honest relays are the 3 heavy members.
func TestLargeRevealsReachManyLightVoters(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const heavyCount, lightCount, faultyCount, faultyWeight = 3, 18, 99, 600
	size := networkSize{cappedMemberCount, 4000, faultyCount}
	config := revealAttack{size: size, isRevealDelivered: isForOneHolder, requestInterval: time.Second}.newConfig()
	config.Committees[0].Weights = slices.Concat(
		slices.Repeat([]uint64{2 * faultyCount * faultyWeight / heavyCount}, heavyCount),
		slices.Repeat([]uint64{1}, lightCount),
		slices.Repeat([]uint64{faultyWeight}, faultyCount),
	)
	require.Less(t, getPriceAge(runAttack(t, config).FindRound(2)), period)
}

// This is TestLargeRevealsReachManyLightVoters with nearly all faulty weight on 15 members.
func TestWithheldRevealsFailAtMostTwoHonestLeaders(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	size := networkSize{cappedMemberCount, 4000, 99}
	config := revealAttack{size: size, seed: 7, isRevealDelivered: isForOneHolder, requestInterval: time.Second}.newConfig()
	config.Committees[0].Weights = slices.Concat(slices.Repeat([]uint64{39951}, 3), slices.Repeat([]uint64{1}, 18),
		slices.Repeat([]uint64{3990}, 15), slices.Repeat([]uint64{1}, 84))
	require.Less(t, getPriceAge(runAttack(t, config).FindRound(2)), period)
}
