package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/faulttest/topology"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// This is the attack of TestFalseAnnouncementsCannotTurnADelayedRevealIntoAnOmission with one forged finalization
// per faulty member in place of the invalid shares. A valid one that arrives just after them waits for 39 pairings.
func TestForgedCertificatesCannotTurnADelayedRevealIntoAnOmission(t *testing.T) {
	skipUnlessLong(t)
	const usEastRegion, euRegion = 0, 2
	var faulty []int
	for index := range 39 {
		faulty = append(faulty, 3*index+5)
	}
	isEarly := func(node int) bool {
		return !slices.Contains([]int{usEastRegion, euRegion}, topology.WAN5.GetRegion(node))
	}

	for delay := 20 * time.Millisecond; delay <= 180*time.Millisecond; delay += 40 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			a := newAnnouncementAttack(faulty, isEarly)
			a.config.Rounds = 3
			a.keepsPricingMember = true
			a.isDelivered = func(int, int, *wire.Message) bool { return false }
			a.delayAggregatorReveals(euRegion, delay, a.newForgedFinalization)
			a.assertHonestRevealsCount(t)
		})
	}
}

func (a *announcementAttack) newForgedFinalization(_ int, height uint64, vote chain.Vote) *wire.Message {
	signers := chain.NewBitmap(announcementMemberCount)
	for _, member := range sim.ListNodes(0, announcementMemberCount) {
		signers.Set(member)
	}
	return wire.NewCertificateMessage(height, wire.NewCertificate(&chain.Certificate{Kind: vote.Kind, Signers: signers}, vote.BlockHash))
}
