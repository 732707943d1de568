package inclusion_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Nodes 0 to 4 share a region with the faulty members, which send their ticks only to them. The clock of
// node 0 is ahead. The other nodes see the tick quorum two delays later, and their commits take a third.
func TestSelectiveTicksCannotExcludeDistantMembers(t *testing.T) {
	const memberCount, faultyCount, nearCount = 13, 4, 5
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	isNear := func(node int) bool { return node < nearCount || s.IsFaulty(node) }
	config.GetDelay = func(from, to int) time.Duration {
		if isNear(from) && isNear(to) {
			return time.Millisecond
		}
		return 100 * time.Millisecond
	}
	config.ClockOffsets = make([]time.Duration, memberCount)
	for _, node := range append([]int{0}, s.Faulty...) {
		config.ClockOffsets[node] = time.Second
	}
	s.IsDelivered = func(_, to int, message *wire.Message) bool { return isNear(to) || message.GetStatus() == nil }
	scenarios.RequireHonestMembersCounted(t, s, scenarios.RunAttack(t, config))
}

// One faulty member sends a second commit to the targets, which then lack the notarized seal. Every faulty member
// describes that seal to them twice, with a wrong bitmap and with as many signed commits as a description may have.
func TestCostlyDescriptionsCannotExcludeAReveal(t *testing.T) {
	const memberCount, faultyCount, firstTarget, targetCount = 120, 39, 70, 11
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.Rounds = 2
	equivocator, commits, describedHeight := s.Faulty[0], map[uint64][]byte{}, uint64(0)
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if to < firstTarget || !scenarios.IsCommitOf(equivocator, message) {
			return true
		}
		if from == equivocator {
			commits[message.Height] = message.GetEntry()
			s.Send(from, to, s.SignSecondCommit(message))
		}
		return false
	}
	s.ObserveMessage = func(from int, message *wire.Message) {
		if from >= firstTarget || message.GetVote() == nil || !wire.IsSealHeight(message.Height) || message.Height <= describedHeight {
			return
		}
		describedHeight = message.Height
		block := &wire.Block{Hash: message.GetVote().GetBlockHash(), Members: chain.NewBitmap(memberCount),
			Entries: slices.Repeat([][]byte{commits[message.Height]}, memberCount)}
		for _, node := range s.Faulty {
			for _, target := range sim.ListNodes(firstTarget, firstTarget+targetCount) {
				s.Send(node, target, &wire.Message{Height: message.Height, Body: &wire.Message_Block{Block: block}})
				s.Send(node, target, &wire.Message{Height: message.Height,
					Body: &wire.Message_Proposal{Proposal: &wire.Proposal{View: 1, Block: block}}})
			}
		}
	}
	scenarios.RequireHonestMembersCounted(t, s, scenarios.RunAttack(t, config))
}

// A pause of 500 ms at the sample time of round 2 models a saturated core. No member is Byzantine.
func TestKnownShortProcessStallExcludesAMember(t *testing.T) {
	const target = 0
	config := sim.NewConfig(10)
	config.GetDelay = sim.NewUniformDelay(10 * time.Millisecond)
	config.Faults = []sim.Fault{{At: 2*scenarios.Period - 50*time.Millisecond, Duration: 500 * time.Millisecond,
		Nodes: []int{target}, Effect: sim.Pause{}}}
	result := scenarios.RunAttack(t, &config)
	require.NoError(t, scenarios.CheckNodeCounted(t, result.FindRound(3), result.Committees[0], target))
	scenarios.RequirePricedRounds(t, result, 1, 3)
	uncounted := scenarios.CountUncounted(result.FindRound(2), result.Committees[0], sim.ListNodes(0, 10))
	knownbug.ExpectAtMost(t, "KP14", "the number of uncounted members", uncounted, 1)
	knownbug.ExpectFailure(t, "KP14", scenarios.CheckNodeCounted(t, result.FindRound(2), result.Committees[0], target))
}

// Every link has 100 Mbit/s. Just before the target ticks round 2, while it still answers every request, each
// faulty member requests round 1, its reveals and the committee document.
func TestBacklogFromBeforeTheTickCannotExcludeAReveal(t *testing.T) {
	const memberCount, faultyCount, target, tickAt = 120, 39, 70, 2*scenarios.Period - 300*time.Millisecond
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.Rounds, config.BandwidthMbit, config.Committees[0].PairCount = 2, 100, 400
	everyMember := chain.NewBitmap(memberCount)
	for member := range memberCount {
		everyMember.Set(member)
	}
	s.OnStart = func() {
		hash := s.Result().Genesis.Committee.Hash()
		requests := append(slices.Repeat([]*wire.Message{{Height: 3, Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}}}, 3),
			&wire.Message{Height: 2, Body: &wire.Message_EntryRequest{EntryRequest: everyMember}})
		syncRequest := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}}
		for _, node := range s.Faulty {
			sendAt := tickAt - config.GetDelay(node, target)
			s.Schedule(sendAt-200*time.Millisecond, func() { s.Send(node, target, syncRequest) })
			for _, request := range requests {
				s.Schedule(sendAt-10*time.Millisecond, func() { s.Send(node, target, request) })
			}
		}
	}
	scenarios.RequireHonestMembersCounted(t, s, scenarios.RunAttack(t, config))
}

// Every link has 100 Mbit/s. Just before the targets reveal in round 2, each faulty member sends them one
// request for the reveals of round 1.
func TestRepliesCannotExcludeAReveal(t *testing.T) {
	const memberCount, faultyCount, firstTarget, arrivalAt = 120, 39, 70, 2*scenarios.Period + 250*time.Millisecond
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.Rounds, config.BandwidthMbit, config.Committees[0].PairCount = 2, 100, 400
	everyMember := chain.NewBitmap(memberCount)
	for member := range memberCount {
		everyMember.Set(member)
	}
	request := &wire.Message{Height: 2, Body: &wire.Message_EntryRequest{EntryRequest: everyMember}}
	s.OnStart = func() {
		for _, node := range s.Faulty {
			for _, target := range sim.ListNodes(firstTarget, s.Faulty[0]) {
				s.Schedule(arrivalAt-config.GetDelay(node, target), func() { s.Send(node, target, request) })
			}
		}
	}
	scenarios.RequireHonestMembersCounted(t, s, scenarios.RunAttack(t, config))
}
