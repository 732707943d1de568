package load_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// splitAttack fails views 0 and 1 of SplitHeight. The faulty members withhold all their messages of that height. One of
// them sends its reveal to one honest member just before the freeze, and announces a set with a reveal that nobody gets.
type splitAttack struct {
	*scenarios.Script
	config *sim.Config
	// reveals is indexed by faulty member.
	reveals    map[int]*wire.Message
	hasStarted bool
	// onMessage sees the honest members' messages of SplitHeight.
	onMessage func(from int, message *wire.Message)
}

func newSplitAttack(faultyCount int) *splitAttack {
	config, s := scenarios.NewCappedAttack(faultyCount)
	config.Liveness = sim.LivenessNone
	a := &splitAttack{Script: s, config: config, reveals: map[int]*wire.Message{}, onMessage: func(int, *wire.Message) {}}
	s.IsDelivered = func(from, _ int, message *wire.Message) bool {
		if message.Height == scenarios.SplitHeight && message.GetEntry() != nil && a.reveals[from] == nil {
			a.reveals[from] = message
		}
		return message.Height < scenarios.SplitHeight
	}
	s.ObserveMessage = func(from int, message *wire.Message) {
		if message.Height == scenarios.SplitHeight {
			a.startSplit(from, message)
			a.onMessage(from, message)
		}
	}
	return a
}

func (a *splitAttack) startSplit(from int, message *wire.Message) {
	const target = 1
	if from != target || message.GetEntry() == nil || a.hasStarted {
		return
	}
	a.hasStarted = true
	transferTime := timer.NewTiming(scenarios.Period, 0, scenarios.CappedMemberCount).GetRevealTransferTime(scenarios.CappedMemberCount,
		a.config.Committees[0].PairCount)
	a.Schedule(a.Now()+transferTime+255*time.Millisecond, func() {
		a.Send(a.findNearestFaulty(target), target, a.reveals[a.Faulty[0]])
		a.announce(a.Faulty[0], append(a.ListHonestNodes(), a.Faulty[1]))
	})
}

func (a *splitAttack) findNearestFaulty(node int) int {
	return slices.MinFunc(a.Faulty, func(x, y int) int { return cmp.Compare(a.config.GetDelay(x, node), a.config.GetDelay(y, node)) })
}

func (a *splitAttack) announce(node int, members []int) {
	frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: scenarios.NewMemberBitmap(members)}
	a.SendToHonest(node, &wire.Message{Height: scenarios.SplitHeight, Body: &wire.Message_Frozen{Frozen: frozen}})
}

// findFirstHonestCandidate follows the public draws of view, which are by weight.
func (a *splitAttack) findFirstHonestCandidate(view uint32) int {
	var owners []int
	for node, weight := range a.config.Committees[0].Weights {
		owners = append(owners, slices.Repeat([]int{node}, int(weight))...)
	}
	for index := byte(0); ; index++ {
		candidate := owners[scenarios.DrawCandidate(a.Result().Genesis.NetworkID(), len(owners), scenarios.SplitHeight, view, index)]
		if !a.IsFaulty(candidate) {
			return candidate
		}
	}
}

// publicRevealCount faulty members reveal to everyone, so that a block can have more reveals than there are announcers.
const publicRevealCount = 5

// relayAttack keeps a reveal of each proposal from the voters.
//
//  1. emptyAnnouncerCount faulty members announce empty sets, so every reveal counts as missing and the leaders use relays.
//  2. The leaders of the first viewCount led views get revealsPerView unannounced reveals of the members with the highest indices.
//  3. One voter per view gets a new reveal more often than Timing.Idle, which defers its block request.
//  4. The faulty members request reveals from the leader, whose answers to the voters queue behind those.
type relayAttack struct {
	*splitAttack
	emptyAnnouncerCount, viewCount, revealsPerView int

	hasAnnounced bool
	// firstView and attackedView are the lowest and the highest view with an honest proposal.
	firstView, attackedView uint32
	targets                 []int
}

func newRelayAttack(faultyCount int, seed uint64) *relayAttack {
	a := &relayAttack{splitAttack: newSplitAttack(faultyCount), viewCount: 13, revealsPerView: 1}
	a.config.Seed = seed

	isDelivered := a.IsDelivered
	a.IsDelivered = func(from, to int, message *wire.Message) bool {
		isPublic := message.Height == scenarios.SplitHeight && slices.Contains(a.Faulty[2:2+publicRevealCount], from)
		return isDelivered(from, to, message) || isPublic && message == a.reveals[from]
	}

	a.onMessage = func(from int, message *wire.Message) {
		if message.GetFrozen() != nil {
			a.supplyLeader(from)
		}
		if view := message.GetProposal().GetView(); view > a.attackedView {
			a.firstView = cmp.Or(a.firstView, view)
			a.attackedView = view
			a.delayFetch(from)
		}
	}
	return a
}

// supplyLeader performs steps 1 and 2.
func (a *relayAttack) supplyLeader(announcer int) {
	if !a.hasAnnounced {
		a.hasAnnounced = true
		for _, node := range a.Faulty[1 : 1+a.emptyAnnouncerCount] {
			a.announce(node, nil)
		}
	}

	for offset := range a.viewCount * a.revealsPerView {
		if a.findFirstHonestCandidate(uint32(pacemaker.FirstLedView+offset/a.revealsPerView)) == announcer {
			author := scenarios.CappedMemberCount - 1 - offset
			a.Send(author, announcer, a.reveals[author])
		}
	}
}

// delayFetch performs steps 3 and 4.
func (a *relayAttack) delayFetch(leader int) {
	const interval = 32 * time.Millisecond
	sendFromAllFaulty(a.Script, a.config, leader, a.Now(), scenarios.NewEntryRequests(scenarios.SplitHeight, a.ListHonestNodes()))

	candidates := slices.DeleteFunc(a.ListHonestNodes(), func(node int) bool { return slices.Contains(a.targets, node) })
	target := slices.MaxFunc(candidates, func(x, y int) int {
		return cmp.Compare(a.config.GetDelay(leader, x), a.config.GetDelay(leader, y))
	})
	a.targets = append(a.targets, target)

	sender := a.findNearestFaulty(target)
	startAt := a.Now() + a.config.GetDelay(leader, target) - 2*time.Millisecond
	for index, author := range a.Faulty[2+publicRevealCount : len(a.Faulty)-a.viewCount*a.revealsPerView] {
		a.Schedule(startAt+time.Duration(index)*interval, func() { a.Send(sender, target, a.reveals[author]) })
	}
}

// requireFirstHonestLeader runs the attack, and expects a decision in the view of the first honest proposal.
func (a *relayAttack) requireFirstHonestLeader(t *testing.T) {
	published := scenarios.RunAttack(t, a.config).FindRound(2)
	require.NotNil(t, published, "round 2 is unpublished at its deadline")
	t.Logf("view %d, price age %v", published.Round.Certificate.View, scenarios.GetPriceAge(published))
	require.NotZero(t, a.firstView, "no honest member has proposed")
	require.Equal(t, a.firstView, published.Round.Certificate.View)
}

// With 4 empty announcements, 87 reveals count as missing and there are 85 relays.
func TestEmptyAnnouncementsCannotDisplaceRelayedReveals(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			if seed > 0 {
				scenarios.SkipUnlessLong(t)
			}
			t.Parallel()
			a := newRelayAttack(39, seed)
			a.emptyAnnouncerCount = 4
			a.requireFirstHonestLeader(t)
		})
	}
}

// 100 of the 120 members are faulty and have 31% of the weight, so all relays of a reveal are often faulty.
func TestManyLightRelaysCannotFailHonestLeaders(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			a := newRelayAttack(100, seed)
			a.emptyAnnouncerCount = 99
			a.revealsPerView = 5
			a.requireFirstHonestLeader(t)
		})
	}
}
