package scenarios

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Script is a sim.Adversary with callbacks, which may be nil.
type Script struct {
	*sim.Control
	Faulty  []int
	OnStart func()
	// ObserveMessage sees the honest members' messages.
	ObserveMessage func(from int, message *wire.Message)
	// IsDelivered decides on each message from a faulty member to an honest one.
	IsDelivered func(from, to int, message *wire.Message) bool
}

// NewAttack returns a network whose last faultyCount members follow the script.
func NewAttack(memberCount, faultyCount int) (*sim.Config, *Script) {
	config, s := sim.NewConfig(memberCount), &Script{Faulty: sim.ListNodes(memberCount-faultyCount, memberCount)}
	config.Byzantine, config.Adversary = s.Faulty, s
	return &config, s
}

// Start implements sim.Adversary, and calls OnStart.
func (s *Script) Start(control *sim.Control) {
	if s.Control = control; s.OnStart != nil {
		s.OnStart()
	}
}

// FilterMessage implements sim.Adversary with ObserveMessage and IsDelivered.
func (s *Script) FilterMessage(from int, to []int, message *wire.Message) []int {
	if !s.IsFaulty(from) {
		if s.ObserveMessage != nil {
			s.ObserveMessage(from, message)
		}
		return to
	}
	return slices.DeleteFunc(to, func(node int) bool {
		return !s.IsFaulty(node) && s.IsDelivered != nil && !s.IsDelivered(from, node, message)
	})
}

// IsFaulty reports whether node follows the script.
func (s *Script) IsFaulty(node int) bool { return slices.Contains(s.Faulty, node) }

// ListHonestNodes returns the nodes before the first faulty one. Faulty must not be empty.
func (s *Script) ListHonestNodes() []int { return sim.ListNodes(0, s.Faulty[0]) }

// SendToHonest sends messages from the faulty node from to every honest node.
func (s *Script) SendToHonest(from int, messages ...*wire.Message) {
	for _, to := range s.ListHonestNodes() {
		for _, message := range messages {
			s.Send(from, to, message)
		}
	}
}

// SignSecondCommit returns a valid commit with another digest than the one in message.
func (s *Script) SignSecondCommit(message *wire.Message) *wire.Message {
	commit, _ := chain.DecodeCommit(message.GetEntry())
	tip := s.FindTip(message.Height)
	commit.Digest[0]++
	commit.Signature = s.GetSigner(commit.Member).Sign(commit.Message(tip.Scope(), message.Height))
	return NewEntryMessage(message.Height, commit.Encode())
}

// SignVote returns the message with vote at height, signed by the faulty node.
func (s *Script) SignVote(node int, height uint64, vote chain.Vote) *wire.Message {
	share := s.GetSigner(node).SignShare(vote.Message(s.FindTip(max(height, 1)).Scope(), height))
	return &wire.Message{Height: height, Body: &wire.Message_Vote{Vote: wire.NewVote(vote, share)}}
}

// ForgeZeroRoundTrip makes the faulty members appear nearest to everybody.
func ForgeZeroRoundTrip(int, int, time.Duration) time.Duration { return time.Microsecond }

// RepeatFromAllFaulty has each faulty member send target the messages every interval, from startAt to endAt.
func (s *Script) RepeatFromAllFaulty(target int, startAt, endAt, interval time.Duration, messages ...*wire.Message) {
	for sendAt := startAt; sendAt < endAt; sendAt += interval {
		s.Schedule(sendAt, func() {
			for _, node := range s.Faulty {
				for _, message := range messages {
					s.Send(node, target, message)
				}
			}
		})
	}
}

// SendRandomTicks sends each honest node a tick from all faulty nodes, between 2 rounds before and 3 after the current one.
func (s *Script) SendRandomTicks(random *rand.Rand) {
	for _, to := range s.ListHonestNodes() {
		tick := max(int(s.Now()/Period)+random.IntN(6)-2, 0)
		for _, from := range s.Faulty {
			s.Send(from, to, &wire.Message{Body: &wire.Message_Status{Status: &wire.Status{Tick: uint64(tick)}}})
		}
	}
}
