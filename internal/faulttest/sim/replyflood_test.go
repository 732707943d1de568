package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	cappedMemberCount = 120
	// splitHeight is the price height of round 2.
	splitHeight = 4
)

// newCappedAttack has 120 members, 400 pairs and links of 100 Mbit/s.
func newCappedAttack(faultyCount int) (*sim.Config, *script) {
	return networkSize{cappedMemberCount, 400, faultyCount}.newAttack()
}

func newMemberBitmap(members []int) chain.Bitmap {
	bitmap := chain.NewBitmap(cappedMemberCount)
	for _, member := range members {
		bitmap.Set(member)
	}
	return bitmap
}

func newEntryRequests(height uint64, authors []int) []*wire.Message {
	const entryBurst = 80
	request := &wire.Message{Height: height, Body: &wire.Message_EntryRequest{EntryRequest: newMemberBitmap(authors)}}
	return slices.Repeat([]*wire.Message{request}, (entryBurst+len(authors)-1)/len(authors))
}

// sendFromAllFaulty has each faulty member send messages so that they reach target at arrivalAt, or as soon as possible.
func (s *script) sendFromAllFaulty(config *sim.Config, target int, arrivalAt time.Duration, messages []*wire.Message) {
	for _, node := range s.faulty {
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
	const sealHeight, target = splitHeight - 1, 17
	for _, faultyCount := range []int{39, 60, 80, 100} {
		t.Run(fmt.Sprintf("%d faulty", faultyCount), func(t *testing.T) {
			if faultyCount != 100 {
				skipUnlessLong(t)
			}
			t.Parallel()
			config, s := newCappedAttack(faultyCount)
			config.Liveness = sim.LivenessNone
			isScheduled := false
			s.observeMessage = func(_ int, message *wire.Message) {
				if message.Height != sealHeight || message.GetVote() == nil || isScheduled {
					return
				}
				isScheduled = true
				hash := message.GetVote().GetBlockHash()
				holdings := &wire.Block{Hash: hash, Members: newMemberBitmap(nil), Fingerprints: make([]byte, 8)}
				blockRequest := &wire.Message{Height: sealHeight, Body: &wire.Message_BlockRequest{BlockRequest: holdings}}
				requests := slices.Repeat([]*wire.Message{blockRequest}, 3)
				requests = append(requests, newEntryRequests(sealHeight, s.listHonestNodes())...)
				requests = append(requests, newEntryRequests(sealHeight-1, s.listHonestNodes())...)
				s.sendFromAllFaulty(config, target, 2*period+250*time.Millisecond, requests)
			}
			s.voteForFirstFrozenSet(splitHeight)
			result := runAttack(t, config)
			t.Logf("price age %v", getPriceAge(result.FindRound(2)))
			requireHonestMembersCounted(t, s, result)
		})
	}
}
