package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func requireHonestMembersCounted(t *testing.T, s *script, result *sim.Result) {
	t.Helper()
	for _, published := range result.Rounds {
		for _, node := range s.listHonestNodes() {
			require.True(t, published.Round.Header.Counted.Has(node), "node %d in round %d", node, published.Round.Header.Round)
		}
	}
}

// Nodes 0 to 4 share a region with the faulty members, which send their ticks only to them. The clock of
// node 0 is ahead. The other nodes pulse two delays later, and their commits take a third.
func TestSelectiveTicksCannotExcludeDistantMembers(t *testing.T) {
	const memberCount, faultyCount, nearCount = 13, 4, 5
	config, s := newAttack(memberCount, faultyCount)
	isNear := func(node int) bool { return node < nearCount || s.isFaulty(node) }
	config.GetDelay = func(from, to int) time.Duration {
		if isNear(from) && isNear(to) {
			return time.Millisecond
		}
		return 100 * time.Millisecond
	}
	config.ClockOffsets = make([]time.Duration, memberCount)
	for _, node := range append([]int{0}, s.faulty...) {
		config.ClockOffsets[node] = time.Second
	}
	s.isDelivered = func(_, to int, message *wire.Message) bool { return isNear(to) || message.GetStatus() == nil }
	requireHonestMembersCounted(t, s, runAttack(t, config))
}

// One faulty member sends a second commit to the targets, which then lack the notarized seal. Every faulty member
// describes that seal to them twice, with a wrong bitmap and with as many signed commits as a description may have.
func TestCostlyDescriptionsCannotExcludeAReveal(t *testing.T) {
	const memberCount, faultyCount, firstTarget, targetCount = 120, 39, 70, 11
	config, s := newAttack(memberCount, faultyCount)
	config.Rounds = 2
	equivocator, commits, describedHeight := s.faulty[0], map[uint64][]byte{}, uint64(0)
	s.isDelivered = func(from, to int, message *wire.Message) bool {
		if to < firstTarget || !isCommitOf(equivocator, message) {
			return true
		}
		if from == equivocator {
			commits[message.Height] = message.GetEntry()
			s.Send(from, to, s.signSecondCommit(message))
		}
		return false
	}
	s.observeMessage = func(from int, message *wire.Message) {
		if from >= firstTarget || message.GetVote() == nil || !wire.IsSealHeight(message.Height) || message.Height <= describedHeight {
			return
		}
		describedHeight = message.Height
		block := &wire.Block{Hash: message.GetVote().GetBlockHash(), Members: chain.NewBitmap(memberCount),
			Entries: slices.Repeat([][]byte{commits[message.Height]}, memberCount)}
		for _, node := range s.faulty {
			for _, target := range sim.ListNodes(firstTarget, firstTarget+targetCount) {
				s.Send(node, target, &wire.Message{Height: message.Height, Body: &wire.Message_Block{Block: block}})
				s.Send(node, target, &wire.Message{Height: message.Height,
					Body: &wire.Message_Proposal{Proposal: &wire.Proposal{View: 1, Block: block}}})
			}
		}
	}
	requireHonestMembersCounted(t, s, runAttack(t, config))
}
