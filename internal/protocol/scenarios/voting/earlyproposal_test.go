package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The earlier rounds of an earlyAnnouncementAttack need leaders, so its last one skips view 1.
const (
	earlyAttackRound  = 8
	earlyAttackHeight = 2 * earlyAttackRound
	nearMemberCount   = 4
)

// earlyAnnouncementAttack has 4 near, 3 distant and 3 faulty members. The faulty ones reveal to the near ones only, announce,
// and nullify every view in advance. With the near members they are a quorum before any distant member has announced.
type earlyAnnouncementAttack struct {
	*scenarios.Script
	reveals     map[int]*wire.Message
	isAnnounced map[uint64]bool
	hasRevealed bool
	// delaysProposal makes the leader wait for the start of its view: one reveal and all announcements of the faulty members are withheld.
	delaysProposal bool
	// leader has proposed in the first led view of earlyAttackHeight, or is -1.
	leader int
}

func newEarlyAnnouncementAttack(seed uint64, distantDelay time.Duration) (*sim.Config, *earlyAnnouncementAttack) {
	config, s := scenarios.NewAttack(10, 3)
	a := &earlyAnnouncementAttack{Script: s, reveals: map[int]*wire.Message{}, isAnnounced: map[uint64]bool{}, leader: -1}
	config.Seed, config.Rounds, config.ForgeRoundTrip = seed, earlyAttackRound, scenarios.ForgeZeroRoundTrip
	config.GetDelay = func(from, to int) time.Duration {
		if a.isDistant(from) != a.isDistant(to) {
			return distantDelay
		}
		return 5 * time.Millisecond
	}
	config.Intercept = func(p sim.Packet) time.Duration {
		isEarlierVote := p.Message.Height < earlyAttackHeight-1 && p.View < pacemaker.FirstLedView
		// The faulty members' replicas must not decide the attacked height, and serve that round.
		isVoteToFaulty := p.Message.Height == earlyAttackHeight && s.IsFaulty(p.To)
		if p.Class == sim.ClassNotarize && (isEarlierVote || isVoteToFaulty) {
			return sim.Drop
		}
		return 0
	}
	s.IsDelivered = func(from, _ int, message *wire.Message) bool {
		if message.Height == earlyAttackHeight && message.GetEntry() != nil && a.reveals[from] == nil {
			a.reveals[from] = message
		}
		class, _ := sim.Classify(message)
		return class == sim.ClassStatus || class == sim.ClassCommit || message.Height == earlyAttackHeight-1
	}
	s.ObserveMessage = a.answerMessage
	return config, a
}

func (a *earlyAnnouncementAttack) isDistant(node int) bool {
	return node >= nearMemberCount && !a.IsFaulty(node)
}

func (a *earlyAnnouncementAttack) revealToNearMembers() {
	for _, node := range a.Faulty {
		for to := range nearMemberCount {
			if !a.delaysProposal || node != a.Faulty[0] {
				a.Send(node, to, a.reveals[node])
			}
		}
	}
}

func (a *earlyAnnouncementAttack) answerMessage(from int, message *wire.Message) {
	switch height := message.Height; {
	case height == earlyAttackHeight && message.GetEntry() != nil && !a.isDistant(from) && !a.hasRevealed:
		a.hasRevealed = true
		a.Schedule(a.Now()+225*time.Millisecond, a.revealToNearMembers)
	case height == earlyAttackHeight && message.GetProposal().GetView() == pacemaker.FirstLedView:
		a.leader = from
	case message.GetFrozen() != nil && !a.isAnnounced[height]:
		a.isAnnounced[height] = true
		for _, node := range a.Faulty {
			a.SendToHonest(node, a.SignVote(node, height, chain.Vote{Kind: chain.Nullify}))
			if height == earlyAttackHeight {
				empty := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: make(chain.Bitmap, len(message.GetFrozen().Members))}
				if !a.delaysProposal {
					a.SendToHonest(node, &wire.Message{Height: height, Body: &wire.Message_Frozen{Frozen: empty}})
				}
				a.SendToHonest(node, a.SignVote(node, height, chain.Vote{Kind: chain.Nullify, View: 1}),
					a.SignVote(node, height, chain.Vote{Kind: chain.Nullify, View: pacemaker.FirstLedView}))
			}
		}
	}
}

func TestEarlyAnnouncementsCannotFailAnHonestLeader(t *testing.T) {
	t.Parallel()
	requireFirstLeaderSucceeds(t, 92*time.Millisecond, false)
}

// The votes of the distant members follow the proposal by a round trip of over 3T/4.
func TestEarlyNullifyVotesCannotFailAnHonestLeader(t *testing.T) {
	t.Parallel()
	requireFirstLeaderSucceeds(t, 108*time.Millisecond, true)
}

func requireFirstLeaderSucceeds(t *testing.T, distantDelay time.Duration, delaysProposal bool) {
	t.Helper()
	nearLeaderCount := 0
	for seed := range uint64(8) {
		config, attack := newEarlyAnnouncementAttack(seed, distantDelay)
		attack.delaysProposal = delaysProposal
		published := scenarios.RunAttack(t, config).FindRound(earlyAttackRound)
		t.Logf("seed %d: leader %d, view %d, price age %v", seed, attack.leader, published.Round.Certificate.View,
			scenarios.GetPriceAge(published))
		require.EqualValues(t, pacemaker.FirstLedView, published.Round.Certificate.View, "seed %d", seed)
		if attack.leader >= 0 && !attack.isDistant(attack.leader) {
			nearLeaderCount++
		}
	}
	require.NotZero(t, nearLeaderCount)
}
