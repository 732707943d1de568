package sim_test

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The tests of this package script attacks that once succeeded. The simulator checks every invariant,
// and each test adds the outcome that the attack aimed at.

// period is that of sim.NewConfig.
const period = 30 * time.Second

var isLong = flag.Bool("long", false, "also run the controls and the further cases of the attacks on 120 members")

func skipUnlessLong(t *testing.T) {
	t.Helper()
	if !*isLong {
		t.Skip("needs -long")
	}
}

// script is a sim.Adversary with callbacks, which may be nil.
type script struct {
	*sim.Control
	faulty  []int
	onStart func()
	// observeMessage sees the honest members' messages.
	observeMessage func(from int, message *wire.Message)
	// isDelivered decides on each message from a faulty member to an honest one.
	isDelivered func(from, to int, message *wire.Message) bool
}

// newAttack returns a network whose last faultyCount members follow the script.
func newAttack(memberCount, faultyCount int) (*sim.Config, *script) {
	config, s := sim.NewConfig(memberCount), &script{faulty: sim.ListNodes(memberCount-faultyCount, memberCount)}
	config.Byzantine, config.Adversary = s.faulty, s
	return &config, s
}

func (s *script) Start(control *sim.Control) {
	if s.Control = control; s.onStart != nil {
		s.onStart()
	}
}

func (s *script) FilterMessage(from int, to []int, message *wire.Message) []int {
	if !s.isFaulty(from) {
		if s.observeMessage != nil {
			s.observeMessage(from, message)
		}
		return to
	}
	return slices.DeleteFunc(to, func(node int) bool {
		return !s.isFaulty(node) && s.isDelivered != nil && !s.isDelivered(from, node, message)
	})
}

func (s *script) isFaulty(node int) bool { return slices.Contains(s.faulty, node) }

func (s *script) listHonestNodes() []int { return sim.ListNodes(0, s.faulty[0]) }

func (s *script) sendToHonest(from int, messages ...*wire.Message) {
	for _, to := range s.listHonestNodes() {
		for _, message := range messages {
			s.Send(from, to, message)
		}
	}
}

// signSecondCommit returns a valid commit with another digest than the one in message.
func (s *script) signSecondCommit(message *wire.Message) *wire.Message {
	commit, _ := chain.DecodeCommit(message.GetEntry())
	tip := s.FindTip(message.Height)
	commit.Digest[0]++
	commit.Signature = s.GetSigner(commit.Member).Sign(commit.Message(tip.Scope(), message.Height))
	return newEntryMessage(message.Height, commit.Encode())
}

func (s *script) signVote(node int, height uint64, vote chain.Vote) *wire.Message {
	share := s.GetSigner(node).SignShare(vote.Message(s.FindTip(max(height, 1)).Scope(), height))
	return &wire.Message{Height: height, Body: &wire.Message_Vote{Vote: wire.NewVote(vote, share)}}
}

func newEntryMessage(height uint64, entry []byte) *wire.Message {
	return &wire.Message{Height: height, Body: &wire.Message_Entry{Entry: entry}}
}

// isCommitOf reports whether message is a commit of member.
func isCommitOf(member int, message *wire.Message) bool {
	commit, err := chain.DecodeCommit(message.GetEntry())
	return err == nil && commit.Member == member
}

// forgeZeroRoundTrip makes the faulty members appear nearest to everybody.
func forgeZeroRoundTrip(int, int, time.Duration) time.Duration { return time.Microsecond }

func runAttack(t *testing.T, config *sim.Config) *sim.Result {
	t.Helper()
	result, err := sim.Run(*config)
	require.NoError(t, err)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return result
}

// getPriceAge returns the time from the scheduled sample time until the last honest node stored the round.
func getPriceAge(published *sim.RoundResult) time.Duration {
	return slices.Max(slices.Collect(maps.Values(published.StoredAt))) - time.Duration(published.Round.Header.Round)*period
}

// requireEveryRound requires that no round up to the newest one is skipped or unknown.
func requireEveryRound(t *testing.T, result *sim.Result) {
	t.Helper()
	require.Zero(t, result.CountSkippedRounds(), "skipped rounds")
	require.Zero(t, result.CountUnknownRounds(), "unknown rounds")
}
