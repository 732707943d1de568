package voting_test

import (
	"fmt"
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

const (
	closureDelay = 50 * time.Millisecond
	// closureHeight is the seal height of closureRound.
	closureRound, closureHeight = 2, 3
)

func newClosureAttack(memberCount, faultyCount int) (*sim.Config, *scenarios.Script) {
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.GetDelay, config.Rounds = sim.NewUniformDelay(closureDelay), closureRound+1
	return config, s
}

func dropPackets(config *sim.Config, isDropped func(sim.Packet) bool) {
	config.Intercept = func(packet sim.Packet) time.Duration {
		if isDropped(packet) {
			return sim.Drop
		}
		return 0
	}
}

// sendOnlyCommits makes the faulty members silent at closureHeight, except for a commit that differs for each of targets.
func sendOnlyCommits(s *scenarios.Script, targets ...int) {
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if message.Height != closureHeight || message.GetStatus() != nil {
			return true
		}
		if scenarios.IsCommitOf(from, message) && slices.Contains(targets, to) {
			s.Send(from, to, s.SignSecondCommit(message))
			return false
		}
		return scenarios.IsCommitOf(from, message)
	}
}

func TestRoundTakesFourDelaysAlsoWithMembersDown(t *testing.T) {
	for _, downCount := range []int{0, 1, 3} {
		config := sim.NewConfig(10)
		config.GetDelay, config.Rounds = sim.NewUniformDelay(closureDelay), closureRound
		if downCount > 0 {
			down := sim.ListNodes(0, downCount)
			config.Faults = []sim.Fault{{At: scenarios.Period + 5*time.Second, Duration: 2 * scenarios.Period, Nodes: down,
				Effect: sim.Crash{}}}
		}
		published := scenarios.RunAttack(t, &config).FindRound(closureRound)
		require.Equal(t, 10-downCount, published.Round.Header.Counted.Count())
		require.InDelta(t, 4, float64(published.StoredAt[9]-config.GetSampleTime(closureRound))/float64(closureDelay), 0.5)
	}
}

func TestLeaderOmitsAnEquivocatorOnWhoseCommitsMembersHaveClosed(t *testing.T) {
	for name, test := range map[string]struct {
		isLost  func(sim.Packet) bool
		maxView uint32
	}{
		"with offers":    {func(sim.Packet) bool { return false }, 2},
		"without offers": {func(p sim.Packet) bool { return p.Message.GetBlock() != nil }, 6},
	} {
		t.Run(name, func(t *testing.T) {
			config, s := newClosureAttack(10, 3)
			sendOnlyCommits(s, 0)
			// Forwarded commits would prove the equivocation too.
			dropPackets(config, func(p sim.Packet) bool {
				isEarlyCopy := p.Class == sim.ClassCommit && !scenarios.IsCommitOf(p.From, p.Message) &&
					p.SentAt < 2*scenarios.Period+1200*time.Millisecond
				return p.Message.Height == closureHeight && (isEarlyCopy || test.isLost(p))
			})
			result := scenarios.RunAttack(t, config)
			published := result.FindRound(closureRound)
			require.Equal(t, chain.Bitmap{0x7f, 0}, published.Round.Header.Counted)
			require.GreaterOrEqual(t, published.SealView, uint32(2))
			require.LessOrEqual(t, published.SealView, test.maxView)
			require.Positive(t, result.EvidenceCount)
		})
	}
}

// Node 0 holds the commit of the absent member, and loses the notices that waive it. The others have closed without that commit.
func TestLostNoticesAreRepeated(t *testing.T) {
	const faulty = 3
	config, s := newClosureAttack(4, 1)
	s.IsDelivered = func(int, int, *wire.Message) bool { return false }
	s.OnStart = func() {
		s.Schedule(config.GetSampleTime(closureRound), func() {
			commit := s.FindTip(closureHeight).SignCommit(s.GetSigner(faulty), closureRound, &chain.Reveal{Member: faulty})
			s.Send(faulty, 0, scenarios.NewEntryMessage(closureHeight, commit.Encode()))
		})
	}
	dropPackets(config, func(p sim.Packet) bool {
		return p.Class == sim.ClassAbsence && p.Message.Height == closureHeight && p.To == 0 && p.SentAt < 2*scenarios.Period+closureDelay*4
	})
	config.Liveness = sim.LivenessNone
	published := scenarios.RunAttack(t, config).FindRound(closureRound)
	require.NotNil(t, published)
	require.Greater(t, published.SealView, uint32(2))
	require.Less(t, scenarios.GetPriceAge(published), 4*time.Second)
}

// Beyond the budget: node 0 is cut off until the others have closed, and the faulty member equivocates. No seal of
// quorum weight then has only commits that nodes 1 and 2 have both frozen.
func TestBlockedSealEndsInARestart(t *testing.T) {
	config, s := newClosureAttack(4, 1)
	config.Liveness, config.Rounds = sim.LivenessNone, closureRound+3
	config.Faults = []sim.Fault{{At: scenarios.Period + 5*time.Second, Duration: scenarios.Period - 4*time.Second, Nodes: []int{0},
		Effect: sim.Partition{}}}
	sendOnlyCommits(s, 1)
	isDelivered := s.IsDelivered
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		return message.GetAbsent() != nil || message.Incarnation > 0 || isDelivered(from, to, message)
	}

	result := scenarios.RunAttack(t, config)
	require.Len(t, result.Restarts, 1)
	require.Nil(t, result.FindRound(closureRound))
	scenarios.RequirePricedRounds(t, result, closureRound+2, config.Rounds)
}

// Beyond the budget: nodes 0 and 1 are not connected, and the faulty members list node 0 and abstain.
func TestFaultyMembersAndOneFailedLinkCannotWaiveAMember(t *testing.T) {
	config, s := newClosureAttack(10, 3)
	config.Liveness = sim.LivenessNone
	dropPackets(config, func(p sim.Packet) bool { return p.From == 0 && p.To == 1 && p.SentAt > scenarios.Period/2 })
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if scenarios.IsCommitOf(from, message) {
			s.Send(from, to, &wire.Message{Height: message.Height, Body: &wire.Message_Absent{Absent: []byte{1, 0}}})
		}
		return true
	}
	s.ObserveMessage = func(from int, message *wire.Message) {
		require.False(t, chain.Bitmap(message.GetAbsent()).Has(0), "node %d lists node 0", from)
	}
	for _, published := range scenarios.RunAttack(t, config).Rounds {
		require.True(t, published.Round.Header.Sealed.Has(0))
	}
}

// The quorum needs the vote of the member that loses the proposal, and with it the proofs against the omitted members.
func TestMemberThatLosesAProposalFetchesItsProofs(t *testing.T) {
	config, s := newClosureAttack(10, 3)
	sendOnlyCommits(s, 0)
	victim := -1
	dropPackets(config, func(p sim.Packet) bool {

		if p.Class == sim.ClassProposal && p.Message.Height == closureHeight && victim < 0 && p.To != 0 && !s.IsFaulty(p.To) {
			victim = p.To
		}
		// Forwarded commits would prove the equivocation too.
		isCopy := p.Class == sim.ClassCommit && !scenarios.IsCommitOf(p.From, p.Message)
		return p.Message.Height == closureHeight && (isCopy || p.Class == sim.ClassProposal && p.To == victim)
	})
	require.EqualValues(t, 2, scenarios.RunAttack(t, config).FindRound(closureRound).SealView)
	require.Positive(t, victim)
}

// The faulty members reveal nothing after their two commits. The header of a round that seals such a member lists it as suspected.
func TestKnownHeaderOmitsAMemberThatWithdrawsItsCommit(t *testing.T) {
	config, s := newClosureAttack(10, 3)
	sendOnlyCommits(s, 0)
	result := scenarios.RunAttack(t, config)
	header := result.FindRound(closureRound).Round.Header
	require.Equal(t, chain.Bitmap{0x7f, 0}, header.Counted)
	require.Positive(t, result.EvidenceCount)
	var violation error
	if count := header.Suspected.Count(); count < len(s.Faulty) {
		violation = fmt.Errorf("the header suspects %d of the %d members that withdrew a commit", count, len(s.Faulty))
	}
	knownbug.ExpectFailure(t, "CO402", violation)
}
