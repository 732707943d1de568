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

// Every link has 100 Mbit/s. Just before the targets reveal in round 2, each faulty member sends them
// every kind of request, each within its own limit.
func TestRepliesOfAllKindsCannotExcludeAReveal(t *testing.T) {
	const memberCount, faultyCount, firstTarget, arrivalAt = 120, 39, 70, 2*scenarios.Period + 250*time.Millisecond
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.Rounds, config.BandwidthMbit, config.Committees[0].PairCount = 2, 100, 400
	isScheduled := false
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if message.Height != 3 || message.GetVote() == nil || isScheduled {
			return
		}
		isScheduled = true
		hash := s.Result().Genesis.Committee.Hash()
		holdings := &wire.Block{Hash: message.GetVote().GetBlockHash(), Members: chain.NewBitmap(memberCount),
			Fingerprints: make([]byte, 8)}
		requests := slices.Repeat([]*wire.Message{
			{Height: 3, Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}},
			{Height: 3, Body: &wire.Message_BlockRequest{BlockRequest: holdings}},
		}, 3)
		for _, node := range s.Faulty {
			for _, target := range sim.ListNodes(firstTarget, s.Faulty[0]) {
				for _, request := range requests {
					s.Schedule(arrivalAt-config.GetDelay(node, target), func() { s.Send(node, target, request) })
				}
			}
		}
	}
	scenarios.RequireHonestMembersCounted(t, s, scenarios.RunAttack(t, config))
}

// In round 2 the faulty members send their reveals only to one honest member, just before it freezes, and cast
// no vote. Each announces an empty set, so every leader attaches a full description to 39 proposals.
func TestEmptyAnnouncementsCannotFailHonestLeaders(t *testing.T) {
	const memberCount, faultyCount, attackedHeight, target = 120, 39, 4, 1
	for name, test := range map[string]struct {
		lateCount, announcerCount int
	}{"38 late reveals": {38, 0}, "both": {38, faultyCount}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, s := scenarios.NewAttack(memberCount, faultyCount)
			config.Rounds, config.BandwidthMbit, config.Committees[0].PairCount = 2, 100, 400
			relay := s.Faulty[0]
			reveals, isScheduled := map[int]*wire.Message{}, false
			s.ObserveMessage = func(from int, message *wire.Message) {
				if from != target || message.Height != attackedHeight || message.GetEntry() == nil || isScheduled {
					return
				}
				isScheduled = true
				s.Schedule(s.Now()+255*time.Millisecond, func() {
					for _, node := range s.Faulty[1 : 1+test.lateCount] {
						s.Send(relay, target, reveals[node])
					}
					empty := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: chain.NewBitmap(memberCount)}
					for _, node := range s.Faulty[:test.announcerCount] {
						s.SendToHonest(node, &wire.Message{Height: attackedHeight, Body: &wire.Message_Frozen{Frozen: empty}})
					}
				})
			}
			s.IsDelivered = func(from, _ int, message *wire.Message) bool {
				if message.Height == attackedHeight && message.GetEntry() != nil && reveals[from] == nil {
					reveals[from] = message
				}
				return message.Height < attackedHeight
			}
			result := scenarios.RunAttack(t, config)
			require.Zero(t, result.Peaks[sim.PeakFailedHonestViews], "failed views with honest leaders")
			require.Less(t, scenarios.GetPriceAge(result.FindRound(2)), 3*time.Second)
		})
	}
}
