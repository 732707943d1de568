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
}

const clockLag = 15 * time.Second

func isForOneHolder(_, to int) bool { return to == 1 }

func (a revealAttack) newConfig() *sim.Config {
	config, s := a.size.newAttack()
	config.Seed += a.seed
	config.ForgeRoundTrip = forgeZeroRoundTrip
	config.MaxClockOffset = clockLag
	config.ClockOffsets = slices.Repeat([]time.Duration{-clockLag}, a.size.memberCount)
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
	s.observeMessage = func(_ int, message *wire.Message) {
		if message.Height == splitHeight && message.GetFrozen() != nil {
			startAttack()
		}
	}
	return config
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
	if s.Result().FindRound(2) != nil {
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
