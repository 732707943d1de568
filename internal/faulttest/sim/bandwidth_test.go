package sim_test

import (
	"testing"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Every link has 100 Mbit/s. Just before the targets reveal in round 2, each faulty member sends them one
// request for the reveals of round 1.
func TestRepliesCannotExcludeAReveal(t *testing.T) {
	const memberCount, faultyCount, firstTarget, arrivalAt = 120, 39, 70, 2*period + 250*time.Millisecond
	config, s := newAttack(memberCount, faultyCount)
	config.Rounds, config.BandwidthMbit, config.Committees[0].PairCount = 2, 100, 400
	everyMember := chain.NewBitmap(memberCount)
	for member := range memberCount {
		everyMember.Set(member)
	}
	request := &wire.Message{Height: 2, Body: &wire.Message_EntryRequest{EntryRequest: everyMember}}
	s.onStart = func() {
		for _, node := range s.faulty {
			for _, target := range sim.ListNodes(firstTarget, s.faulty[0]) {
				s.Schedule(arrivalAt-config.GetDelay(node, target), func() { s.Send(node, target, request) })
			}
		}
	}
	requireHonestMembersCounted(t, s, runAttack(t, config))
}
