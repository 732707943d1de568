package voting_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// lateFreezerCount honest members are 110 ms from the other honest ones.
const lateFreezerCount = 5

// newLateFreezeAttack lets the faulty members claim to be distant from some honest members, which therefore freeze later.
func newLateFreezeAttack() (*sim.Config, *scenarios.Script) {
	config, s := scenarios.NewAttack(31, 10)
	config.GetDelay = func(from, to int) time.Duration {
		if s.IsFaulty(from) || s.IsFaulty(to) || (from < lateFreezerCount) == (to < lateFreezerCount) {
			return time.Millisecond
		}
		return 110 * time.Millisecond
	}
	config.ForgeRoundTrip = func(node, _ int, roundTrip time.Duration) time.Duration {
		if node < lateFreezerCount {
			return time.Second
		}
		return roundTrip
	}

	withheldEntries := map[int]*wire.Message{}
	s.IsDelivered = func(from, _ int, message *wire.Message) bool {
		if scenarios.IsCommitOf(from, message) || scenarios.IsRevealOf(from, message) {
			withheldEntries[from] = message
		}
		return message.GetStatus() != nil || message.GetFenceAnswer() != nil || message.GetFenceRequest() != 0
	}
	var attackedHeight uint64
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if message.GetVote() != nil && message.Height > attackedHeight {
			attackedHeight = message.Height
			failLeaderlessViews(s, message.Height, withheldEntries)
		}
	}
	return config, s
}

// failLeaderlessViews shows every second faulty entry to one late freezer, and nullifies the views without a leader at once.
// The announcement of an entry that nobody has keeps the late freezers from taking the announced sets.
func failLeaderlessViews(s *scenarios.Script, height uint64, withheldEntries map[int]*wire.Message) {
	// Only members with an even index are sealed.
	absentAuthor := 30
	announcement := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: chain.NewBitmap(absentAuthor + 1)}
	if wire.IsSealHeight(height) {
		absentAuthor = 29
		announcement.Fingerprints = make([]byte, 8+2)
	}
	chain.Bitmap(announcement.Members).Set(absentAuthor)
	for node := range lateFreezerCount {
		s.Send(absentAuthor, node, &wire.Message{Height: height, Body: &wire.Message_Frozen{Frozen: announcement}})
	}

	for _, node := range s.Faulty {
		if entry := withheldEntries[node]; entry != nil && node%2 == 0 && node != absentAuthor {
			s.Schedule(s.Now()+60*time.Millisecond, func() { s.Send(node, node%lateFreezerCount, entry) })
		}
		s.SendToHonest(node, s.SignVote(node, height, chain.Vote{Kind: chain.Notarize, BlockHash: chain.Hash{1}}))
		for view := range uint32(pacemaker.FirstLedView) {
			s.SendToHonest(node, s.SignVote(node, height, chain.Vote{Kind: chain.Nullify, View: view}))
		}
	}
}

// The quorum of a led view needs every honest member, so the leader must wait for the sets of the late freezers.
func TestLateFreezesCannotFailAnHonestPreviousLeader(t *testing.T) {
	t.Parallel()
	const lastRound = 10
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			config, _ := newLateFreezeAttack()
			config.Seed += seed
			config.Rounds = lastRound
			result := scenarios.RunAttack(t, config)
			require.Zero(t, result.Peaks[sim.PeakFailedHonestViews])

			var slowestAge time.Duration
			for _, published := range result.Rounds {
				slowestAge = max(slowestAge, scenarios.GetPriceAge(&published))
			}
			require.Less(t, scenarios.GetPriceAge(result.FindRound(lastRound)), slowestAge-50*time.Millisecond,
				"the union view must be skipped")
		})
	}
}

// One honest clock is fast, and the faulty members announce to all but the late freezers. The other members then follow
// that one to the slow path before their own grace interval ends, and a leader among them counts its collection from there.
func TestEarlySlowPathCannotFailAnHonestLeader(t *testing.T) {
	t.Parallel()
	const fastMember = lateFreezerCount
	for seed, offset := range []time.Duration{50 * time.Millisecond, 120 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			t.Parallel()
			config, s := newLateFreezeAttack()
			config.Seed += uint64(seed)
			config.Rounds = 8
			config.MaxClockOffset = offset
			config.ClockOffsets = make([]time.Duration, len(config.Committees[0].Weights))
			config.ClockOffsets[fastMember] = offset

			failLeaderlessViews := s.ObserveMessage
			var announcedHeight uint64
			s.ObserveMessage = func(from int, message *wire.Message) {
				failLeaderlessViews(from, message)
				if message.GetFrozen() != nil && message.Height > announcedHeight {
					announcedHeight = message.Height
					announceToEarlyFreezers(s, message.Height)
				}
			}
			require.Zero(t, scenarios.RunAttack(t, config).Peaks[sim.PeakFailedHonestViews])
		})
	}
}

func announceToEarlyFreezers(s *scenarios.Script, height uint64) {
	honest := s.ListHonestNodes()
	announcement := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: chain.NewBitmap(len(honest) + len(s.Faulty))}
	if wire.IsSealHeight(height) {
		announcement.Fingerprints = make([]byte, 8)
	}
	for _, node := range s.Faulty {
		for _, recipient := range honest[lateFreezerCount:] {
			s.Send(node, recipient, &wire.Message{Height: height, Body: &wire.Message_Frozen{Frozen: announcement}})
		}
	}
}
