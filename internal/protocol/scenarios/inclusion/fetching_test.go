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
)

// The faulty member sends one commit to the even nodes and another to the odd ones. It announces to
// each half the other half's seal, with a bitmap that includes an absent member, and then crashes.
func TestFalseAnnouncementCannotHaltTheChain(t *testing.T) {
	const memberCount, faultyNode, absentNode, attackedHeight = 12, 11, 10, 3
	for seed := range uint64(3) {
		config, s := scenarios.NewAttack(memberCount, 1)
		config.Seed, config.Rounds = seed, 5
		config.Faults = []sim.Fault{
			{At: time.Second, Nodes: []int{absentNode}, Effect: sim.Crash{}},
			{At: 2*scenarios.Period + 5*time.Second, Nodes: []int{faultyNode}, Effect: sim.Crash{}},
		}
		var commits []chain.Commit
		var ownCommits []*wire.Message
		announceOtherSeals := func() {
			slices.SortFunc(commits, func(a, b chain.Commit) int { return a.Member - b.Member })
			for node := range absentNode {
				otherCommit, _ := chain.DecodeCommit(ownCommits[1-node%2].GetEntry())
				seal, err := s.FindTip(attackedHeight).BuildSeal(append(slices.Clip(commits), *otherCommit))
				require.NoError(t, err)
				hash := seal.Hash()
				s.Send(faultyNode, node, &wire.Message{Height: attackedHeight,
					Body: &wire.Message_Frozen{Frozen: &wire.Block{Hash: hash[:], Members: []byte{0xff, 0x0f}}}})
			}
		}
		s.ObserveMessage = func(from int, message *wire.Message) {
			if commit, _ := chain.DecodeCommit(message.GetEntry()); message.Height == attackedHeight &&
				scenarios.IsCommitOf(from, message) && !slices.Contains(commits, *commit) {
				if commits = append(commits, *commit); len(commits) == absentNode {
					s.Schedule(s.Now()+50*time.Millisecond, announceOtherSeals)
				}
			}
		}
		s.IsDelivered = func(_, to int, message *wire.Message) bool {
			if message.Height == attackedHeight && scenarios.IsCommitOf(faultyNode, message) {
				ownCommits = []*wire.Message{message, s.SignSecondCommit(message)}
				s.Send(faultyNode, to, ownCommits[to%2])
			}
			return message.Height != attackedHeight || message.GetStatus() != nil
		}
		require.GreaterOrEqual(t, len(scenarios.RunAttack(t, config).Rounds), 5)
		require.Len(t, commits, absentNode)
	}
}

// newSecondCommitAttack has a faulty third that appears nearest and serves no block. One of them
// sends a second commit to the first targetCount nodes, which then cannot rebuild the final seal.
func newSecondCommitAttack(targetCount int) (*sim.Config, *scenarios.Script) {
	config, s := scenarios.NewAttack(31, 10)
	config.ForgeRoundTrip = scenarios.ForgeZeroRoundTrip
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		commit, err := chain.DecodeCommit(message.GetEntry())
		if err == nil && commit.Member == s.Faulty[0] && to < targetCount {
			if from == commit.Member {
				s.Send(from, to, s.SignSecondCommit(message))
			}
			return false
		}
		return message.GetBlock() == nil
	}
	return config, s
}

func TestFaultyMembersCannotSelectTheCountedReveals(t *testing.T) {
	for _, targetCount := range []int{5, 10} {
		config, s := newSecondCommitAttack(targetCount)
		config.Rounds = 3
		// The targets have the lowest quotes, and the faulty members the highest.
		// A price at the end of the range has no lower bound, and so is never firm.
		const lowestQuote = (chain.MinPrice + chain.MaxPrice) / 2
		config.EditSample = func(node int, prices []chain.Price) { prices[0] = lowestQuote + chain.Price(node) }
		for _, published := range scenarios.RunAttack(t, config).Rounds {
			for _, node := range s.ListHonestNodes() {
				require.True(t, published.Round.Header.Counted.Has(node), "node %d in round %d", node, published.Round.Header.Round)
			}
			require.LessOrEqual(t, published.Round.Results[0].Price, lowestQuote+15)
		}
	}
}

// All honest operators approve a committee without the faulty members, which needs each of their reveals.
func TestFaultyMembersCannotPreventTheirRemoval(t *testing.T) {
	config, s := newSecondCommitAttack(3)
	config.Rounds, config.EpochRounds = 4, 1
	config.Committees = append(config.Committees, sim.NewCommittee(31, s.ListHonestNodes()))
	config.Faults = []sim.Fault{{Nodes: s.ListHonestNodes(), Effect: sim.Approve{Committee: 1}}}
	hasHandover := slices.ContainsFunc(scenarios.RunAttack(t, config).Rounds, func(published sim.RoundResult) bool {
		return published.Round.Header.IsHandover()
	})
	require.True(t, hasHandover)
}

// Node 0 restarts with an intact disk. From then on the faulty members send only their status, and are the first to.
func TestCatchUpDoesNotWaitForSilentPeers(t *testing.T) {
	const crashAt, restartAt = 40 * time.Second, 110 * time.Second
	config, s := scenarios.NewAttack(31, 10)
	config.ForgeRoundTrip, config.Faults = scenarios.ForgeZeroRoundTrip,
		[]sim.Fault{{At: crashAt, Duration: restartAt - crashAt, Nodes: []int{0}, Effect: sim.Crash{}}}
	s.IsDelivered = func(_, _ int, message *wire.Message) bool { return s.Now() < restartAt || message.GetStatus() != nil }
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.To == 0 && !s.IsFaulty(packet.From) && packet.SentAt >= restartAt && packet.SentAt < restartAt+100*time.Millisecond {
			return 30 * time.Millisecond
		}
		return 0
	}
	result := scenarios.RunAttack(t, config)
	require.Less(t, result.FindRound(3).StoredAt[0]-restartAt, 5*time.Second)
	require.NotNil(t, result.FindRound(4))
}

// The faulty members combine four waits in round 2: they commit late, send a second commit to some nodes,
// reveal late, and keep one reveal from those nodes. One honest member has no source for pair 1.
func TestWaitsDoNotAddUpToAMissedDeadline(t *testing.T) {
	const targetCount, selectiveNode, withholdingNode = 5, 29, 30
	config, s := newSecondCommitAttack(targetCount)
	config.Rounds, config.Faults = 3, []sim.Fault{
		{Nodes: []int{20}, Effect: sim.SourceOutage{Pairs: []int{1}}},
		{At: 2*scenarios.Period - 100*time.Millisecond, Duration: 14500 * time.Millisecond, Nodes: s.Faulty, Effect: sim.Pause{}},
	}
	isDelivered := s.IsDelivered
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		class, view := sim.Classify(message)
		isEarlyStep := class == sim.ClassCommit || class == sim.ClassFrozen || class == sim.ClassNotarize && view == 0
		switch {
		case message.Height < 3 || message.Height > 4 || class == sim.ClassStatus:
		case class == sim.ClassReveal && (from == withholdingNode || from == selectiveNode && to < targetCount), class != sim.ClassReveal &&
			!isEarlyStep:
			return false
		case message.Height == 4:
			s.Schedule(s.Now()+7*time.Second, func() { s.Send(from, to, message) })
			return false
		}
		return isDelivered(from, to, message)
	}
	require.Less(t, scenarios.GetPriceAge(scenarios.RunAttack(t, config).FindRound(2)), 4*time.Second)
}
