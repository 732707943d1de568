package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Every link has 100 Mbit/s. Just before the target ticks round 2, while it still answers every request, each
// faulty member requests round 1, its reveals and the committee document.
func TestBacklogFromBeforeTheTickCannotExcludeAReveal(t *testing.T) {
	const memberCount, faultyCount, target, tickAt = 120, 39, 70, 2*period - 300*time.Millisecond
	config, s := newAttack(memberCount, faultyCount)
	config.Rounds, config.BandwidthMbit, config.Committees[0].PairCount = 2, 100, 400
	everyMember := chain.NewBitmap(memberCount)
	for member := range memberCount {
		everyMember.Set(member)
	}
	s.onStart = func() {
		hash := s.Result().Genesis.Committee.Hash()
		requests := append(slices.Repeat([]*wire.Message{{Height: 3, Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}}}, 3),
			&wire.Message{Height: 2, Body: &wire.Message_EntryRequest{EntryRequest: everyMember}})
		syncRequest := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}}
		for _, node := range s.faulty {
			sendAt := tickAt - config.GetDelay(node, target)
			s.Schedule(sendAt-200*time.Millisecond, func() { s.Send(node, target, syncRequest) })
			for _, request := range requests {
				s.Schedule(sendAt-10*time.Millisecond, func() { s.Send(node, target, request) })
			}
		}
	}
	requireHonestMembersCounted(t, s, runAttack(t, config))
}
