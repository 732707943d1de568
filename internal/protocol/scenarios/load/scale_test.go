package load_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

var largeCatalogs = []scenarios.NetworkSize{{MemberCount: 120, PairCount: 4000, FaultyCount: 39},
	{MemberCount: 120, PairCount: 4000, FaultyCount: 99}}

// runSelectiveReveals has the faulty members appear nearest, and from SplitHeight on send only the messages that IsDelivered accepts.
func runSelectiveReveals(t *testing.T, size scenarios.NetworkSize, isDelivered func(from, to int, message *wire.Message) bool) {
	config, s := size.NewAttack()
	config.ForgeRoundTrip = scenarios.ForgeZeroRoundTrip
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if message.GetSyncResponse() != nil || message.Height > scenarios.SplitHeight {
			return false
		}
		return message.Height < scenarios.SplitHeight || isDelivered(from, to, message)
	}

	published := scenarios.RunAttack(t, config).FindRound(2)
	t.Logf("price age %v", scenarios.GetPriceAge(published))
	require.Less(t, scenarios.GetPriceAge(published), 3*time.Second)
}

// The quorum needs the holder, which votes only for a block with every faulty reveal.
func TestRevealsOfOneHolderCannotDelayARound(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const holder = 1
	for _, size := range largeCatalogs {
		t.Run(size.String(), func(t *testing.T) {
			t.Parallel()
			runSelectiveReveals(t, size, func(from, to int, message *wire.Message) bool {
				return to == holder && scenarios.IsRevealOf(from, message)
			})
		})
	}
}

// The quorum needs the target, which lacks 30 reveals. At 4,000 pairs they exceed one proposal, and are too few for relays.
func TestRevealsThatOneVoterLacksCannotDelayARound(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const target, withheldCount = 1, 30
	for _, size := range largeCatalogs {
		t.Run(size.String(), func(t *testing.T) {
			t.Parallel()
			runSelectiveReveals(t, size, func(from, to int, message *wire.Message) bool {
				return scenarios.IsRevealOf(from, message) && (to != target || from < size.MemberCount-withheldCount)
			})
		})
	}
}

// Just before the target reveals, each faulty member requests the whole seal, within its own limits.
func TestSealRequestsCannotExcludeARevealOf300Members(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const sealHeight, target = scenarios.SplitHeight - 1, 17
	size := scenarios.NetworkSize{MemberCount: 300, PairCount: 400, FaultyCount: 250}
	config, s := size.NewAttack()
	config.Liveness = sim.LivenessNone
	isScheduled := false
	s.ObserveMessage = func(from int, message *wire.Message) {
		if message.Height != sealHeight || message.GetVote() == nil || isScheduled || from != target {
			return
		}
		isScheduled = true
		hash := message.GetVote().GetBlockHash()
		holdings := &wire.Block{Hash: hash, Members: chain.NewBitmap(size.MemberCount), Fingerprints: make([]byte, 8)}
		request := &wire.Message{Height: sealHeight, Body: &wire.Message_BlockRequest{BlockRequest: holdings}}
		sendFromAllFaulty(s, config, target, s.Now()+120*time.Millisecond, slices.Repeat([]*wire.Message{request}, 3))
	}
	voteForFirstFrozenSet(s, scenarios.SplitHeight)
	scenarios.RequireHonestMembersCounted(t, s, scenarios.RunAttack(t, config))
}

// The target lacks the faulty reveals of the decided block, and gets one more often than Timing.Idle, which defers its block request.
func TestTrickledRevealsCannotDelayADecidedBlock(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const target, interval = 1, 32 * time.Millisecond
	config, s := scenarios.NetworkSize{MemberCount: 120, PairCount: 400, FaultyCount: 99}.NewAttack()
	config.ForgeRoundTrip = scenarios.ForgeZeroRoundTrip
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if to != target || message.Height < scenarios.SplitHeight && message.GetSyncResponse() == nil {
			return true
		}
		if message.Height == scenarios.SplitHeight && scenarios.IsRevealOf(from, message) {
			sendAt := s.Now() + time.Duration(from-s.Faulty[0])*interval
			s.Schedule(sendAt, func() { s.Send(s.Faulty[from%2], target, message) })
		}
		return false
	}

	priceAge := scenarios.GetPriceAge(scenarios.RunAttack(t, config).FindRound(2))
	t.Logf("price age %v", priceAge)
	require.Less(t, priceAge, 3*time.Second)
}

// Each relay also sends its reveals to the faulty members that announce empty sets.
func TestEmptyAnnouncementsCannotDisplaceRevealsOf4000Pairs(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	a := newRelayAttack(39, 0)
	a.config.Committees[0].PairCount = 4000
	a.emptyAnnouncerCount = 38
	a.requireFirstHonestLeader(t)
}
