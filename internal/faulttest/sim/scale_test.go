package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// networkSize is a committee and a catalog on links of 100 Mbit/s.
type networkSize struct{ memberCount, pairCount, faultyCount int }

func (n networkSize) String() string {
	return fmt.Sprintf("%dx%d with %d faulty", n.memberCount, n.pairCount, n.faultyCount)
}

// newAttack has 2 rounds. It gives faulty members weight 1, and honest members the least weight
// that keeps the faulty weight below a third.
func (n networkSize) newAttack() (*sim.Config, *script) {
	config, s := newAttack(n.memberCount, n.faultyCount)
	config.Rounds = 2
	config.BandwidthMbit = sim.OrdinaryBandwidthMbit
	config.Committees[0].PairCount = n.pairCount
	for _, node := range s.listHonestNodes() {
		config.Committees[0].Weights[node] = uint64(2*n.faultyCount/(n.memberCount-n.faultyCount) + 1)
	}
	return config, s
}

var largeCatalogs = []networkSize{{120, 4000, 39}, {120, 4000, 99}}

// runSelectiveReveals has the faulty members appear nearest, and from splitHeight on send only the messages that isDelivered accepts.
func runSelectiveReveals(t *testing.T, size networkSize, isDelivered func(from, to int, message *wire.Message) bool) {
	config, s := size.newAttack()
	config.ForgeRoundTrip = forgeZeroRoundTrip
	s.isDelivered = func(from, to int, message *wire.Message) bool {
		if message.GetSyncResponse() != nil || message.Height > splitHeight {
			return false
		}
		return message.Height < splitHeight || isDelivered(from, to, message)
	}

	published := runAttack(t, config).FindRound(2)
	t.Logf("price age %v", getPriceAge(published))
	require.Less(t, getPriceAge(published), 3*time.Second)
}

func isRevealOf(member int, message *wire.Message) bool {
	reveal, err := chain.DecodeReveal(message.GetEntry())
	return err == nil && reveal.Member == member
}

// The quorum needs the holder, which votes only for a block with every faulty reveal.
func TestRevealsOfOneHolderCannotDelayARound(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const holder = 1
	for _, size := range largeCatalogs {
		t.Run(size.String(), func(t *testing.T) {
			t.Parallel()
			runSelectiveReveals(t, size, func(from, to int, message *wire.Message) bool {
				return to == holder && isRevealOf(from, message)
			})
		})
	}
}

// The quorum needs the target, which lacks 30 reveals. At 4,000 pairs they exceed one proposal, and are too few for relays.
func TestRevealsThatOneVoterLacksCannotDelayARound(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const target, withheldCount = 1, 30
	for _, size := range largeCatalogs {
		t.Run(size.String(), func(t *testing.T) {
			t.Parallel()
			runSelectiveReveals(t, size, func(from, to int, message *wire.Message) bool {
				return isRevealOf(from, message) && (to != target || from < size.memberCount-withheldCount)
			})
		})
	}
}

// Just before the target reveals, each faulty member requests the whole seal, within its own limits.
func TestSealRequestsCannotExcludeARevealOf300Members(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const sealHeight, target = splitHeight - 1, 17
	size := networkSize{300, 400, 250}
	config, s := size.newAttack()
	config.Liveness = sim.LivenessNone
	isScheduled := false
	s.observeMessage = func(from int, message *wire.Message) {
		if message.Height != sealHeight || message.GetVote() == nil || isScheduled || from != target {
			return
		}
		isScheduled = true
		hash := message.GetVote().GetBlockHash()
		holdings := &wire.Block{Hash: hash, Members: chain.NewBitmap(size.memberCount), Fingerprints: make([]byte, 8)}
		request := &wire.Message{Height: sealHeight, Body: &wire.Message_BlockRequest{BlockRequest: holdings}}
		s.sendFromAllFaulty(config, target, s.Now()+120*time.Millisecond, slices.Repeat([]*wire.Message{request}, 3))
	}
	s.voteForFirstFrozenSet(splitHeight)
	requireHonestMembersCounted(t, s, runAttack(t, config))
}

// The target lacks the faulty reveals of the decided block, and gets one more often than Timing.Idle, which defers its block request.
func TestTrickledRevealsCannotDelayADecidedBlock(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const target, interval = 1, 32 * time.Millisecond
	config, s := networkSize{120, 400, 99}.newAttack()
	config.ForgeRoundTrip = forgeZeroRoundTrip
	s.isDelivered = func(from, to int, message *wire.Message) bool {
		if to != target || message.Height < splitHeight && message.GetSyncResponse() == nil {
			return true
		}
		if message.Height == splitHeight && isRevealOf(from, message) {
			sendAt := s.Now() + time.Duration(from-s.faulty[0])*interval
			s.Schedule(sendAt, func() { s.Send(s.faulty[from%2], target, message) })
		}
		return false
	}

	priceAge := getPriceAge(runAttack(t, config).FindRound(2))
	t.Logf("price age %v", priceAge)
	require.Less(t, priceAge, 3*time.Second)
}

// Each relay also sends its reveals to the faulty members that announce empty sets.
func TestEmptyAnnouncementsCannotDisplaceRevealsOf4000Pairs(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	a := newRelayAttack(39, 0)
	a.config.Committees[0].PairCount = 4000
	a.emptyAnnouncerCount = 38
	a.requireFirstHonestLeader(t)
}
