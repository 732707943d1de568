package load_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// sendFromAllFaulty has each faulty member send messages so that they reach target at arrivalAt, or as soon as possible.
func sendFromAllFaulty(s *scenarios.Script, config *sim.Config, target int, arrivalAt time.Duration, messages []*wire.Message) {
	for _, node := range s.Faulty {
		s.Schedule(arrivalAt-config.GetDelay(node, target), func() {
			for _, message := range messages {
				s.Send(node, target, message)
			}
		})
	}
}

// Just before the target reveals in round 2, each faulty member requests the seal, the commits and the reveals of round 1.
// The limits are per peer, so the replies grow with the number of faulty members, which the weight budget does not bound.
func TestRequestsOfManyLightMembersCannotExcludeAReveal(t *testing.T) {
	t.Parallel()
	const sealHeight, target = scenarios.SplitHeight - 1, 17
	for _, faultyCount := range []int{39, 60, 80, 100} {
		t.Run(fmt.Sprintf("%d faulty", faultyCount), func(t *testing.T) {
			if faultyCount != 100 {
				scenarios.SkipUnlessLong(t)
			}
			t.Parallel()
			config, s := scenarios.NewCappedAttack(faultyCount)
			config.Liveness = sim.LivenessNone
			isScheduled := false
			s.ObserveMessage = func(_ int, message *wire.Message) {
				if message.Height != sealHeight || message.GetVote() == nil || isScheduled {
					return
				}
				isScheduled = true
				hash := message.GetVote().GetBlockHash()
				holdings := &wire.Block{Hash: hash, Members: scenarios.NewMemberBitmap(nil), Fingerprints: make([]byte, 8)}
				blockRequest := &wire.Message{Height: sealHeight, Body: &wire.Message_BlockRequest{BlockRequest: holdings}}
				requests := slices.Repeat([]*wire.Message{blockRequest}, 3)
				requests = append(requests, scenarios.NewEntryRequests(sealHeight, s.ListHonestNodes())...)
				requests = append(requests, scenarios.NewEntryRequests(sealHeight-1, s.ListHonestNodes())...)
				sendFromAllFaulty(s, config, target, 2*scenarios.Period+250*time.Millisecond, requests)
			}
			voteForFirstFrozenSet(s, scenarios.SplitHeight)
			result := scenarios.RunAttack(t, config)
			t.Logf("price age %v", scenarios.GetPriceAge(result.FindRound(2)))
			scenarios.RequireHonestMembersCounted(t, s, result)
		})
	}
}
