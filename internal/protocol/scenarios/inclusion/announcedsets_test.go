package inclusion_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Node 0 has no connection to neededMember, so it does not await that commit. With the faulty members it makes a third of announcers.
func TestDisconnectedAnnouncerDoesNotEndTheExtraGraceOfTheOthers(t *testing.T) {
	t.Parallel()
	config, s := newSlowMemberAttack(func(int) bool { return true })
	config.Faults = []sim.Fault{{Nodes: []int{0}, Effect: sim.Partition{Others: []int{neededMember}}}}
	supportSealsWithout(s, neededMember)

	result := scenarios.RunAttack(t, config)
	require.EqualValues(t, config.Rounds, len(result.Rounds), "published rounds")
	require.LessOrEqual(t, len(scenarios.ListUnpricedRounds(result)), maxUnpricedRounds, "no_price in rounds %v",
		scenarios.ListUnpricedRounds(result))
}

// newEarlyAnnouncerAttack makes node 0 the first honest announcer. The faulty members send their entries only to it, or
// a second commit to the others, announce empty sets at once, and claim to be distant so that the others freeze late.
func newEarlyAnnouncerAttack(faultyCount int, isEquivocating bool) (*sim.Config, *scenarios.Script) {
	const memberCount = 13
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.MaxClockOffset = scenarios.Period / 2
	config.ForgeRoundTrip = func(node, _ int, roundTrip time.Duration) time.Duration {
		if node == 0 {
			return roundTrip
		}
		return time.Second
	}

	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if isEquivocating && to != 0 && from%2 == 0 && scenarios.IsCommitOf(from, message) {
			s.Send(from, to, s.SignSecondCommit(message))
		}
		return message.GetFrozen() == nil && (message.GetEntry() == nil || to == 0)
	}
	var announcedHeight uint64
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if frozen := message.GetFrozen(); frozen != nil && message.Height > announcedHeight {
			announcedHeight = message.Height
			announceEmptySets(s, message.Height, len(frozen.GetMembers()))
		}
	}
	return config, s
}

// The simulator requires every round on time, with the report of each timely honest member.
func TestEarlyAnnouncerExcludesNoTimelyMember(t *testing.T) {
	t.Parallel()
	announcedFreezeCount := 0
	for seed := range uint64(8) {
		config, s := newEarlyAnnouncerAttack(4, seed%2 == 0)
		config.Seed = seed
		result := scenarios.RunAttack(t, config)
		scenarios.RequireHonestMembersCounted(t, s, result)
		announcedFreezeCount += result.Events["freeze "+round.FreezeAnnounced]
	}
	require.Positive(t, announcedFreezeCount)
}

// Node 0 counts against the budget here, and so there is one faulty member fewer.
func TestRestartedAnnouncerExcludesNoTimelyMember(t *testing.T) {
	t.Parallel()
	for offset := -time.Second; offset <= 400*time.Millisecond; offset += 200 * time.Millisecond {
		for _, effect := range []sim.Effect{sim.Crash{}, sim.Disconnect{}} {
			config, s := newEarlyAnnouncerAttack(3, false)
			config.MaxClockOffset = 0
			config.Faults = []sim.Fault{{At: 2*scenarios.Period + offset, Duration: 100 * time.Millisecond, Nodes: []int{0},
				Effect: effect}}

			counted := scenarios.RunAttack(t, config).FindRound(2).Round.Header.Counted
			for _, node := range s.ListHonestNodes()[1:] {
				require.True(t, counted.Has(node), "node %d after %T at %v", node, effect, offset)
			}
		}
	}
}

// The faulty members have just below a third, and announce a bare quorum as soon as the first entry is sent.
func TestFaultyAnnouncersAloneExcludeNobody(t *testing.T) {
	t.Parallel()
	const memberCount, faultyCount, omittedCount, saltSize, fingerprintSize = 13, 4, 4, 8, 2
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	members := chain.NewBitmap(memberCount)
	for member := omittedCount; member < memberCount; member++ {
		members.Set(member)
	}

	var announcedHeight uint64
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if message.GetEntry() == nil || message.Height <= announcedHeight {
			return
		}
		announcedHeight = message.Height
		frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: members}
		if wire.IsSealHeight(message.Height) {
			frozen.Fingerprints = make([]byte, saltSize+fingerprintSize*members.Count())
		}
		for _, node := range s.Faulty {
			s.SendToHonest(node, &wire.Message{Height: message.Height, Body: &wire.Message_Frozen{Frozen: frozen}})
		}
	}

	result := scenarios.RunAttack(t, config)
	scenarios.RequireHonestMembersCounted(t, s, result)
	require.Zero(t, result.Events["freeze "+round.FreezeAnnounced])
}
