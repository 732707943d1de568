package inclusion_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/faulttest/topology"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	announcementMemberCount = 120
	// faultyRegionNode is a node of us-west, where all faulty members of a announcementAttack run.
	faultyRegionNode = 1
)

// announcementAttack makes view 1 of a price height omit an honest reveal that few honest members lack, which leaves every
// pair without a price.
// It delays and drops no honest message, and reacts to one only after its link delay.
//
//  1. The faulty members are sealed. They abstain, appear nearest to everybody and answer no request, which disables the repair of entries.
//  2. withholdingMember never reveals, so no frozen set is complete. It claims to be distant from all but the early members,
//
// and the others freeze 110 ms later.
//  3. pricingMember reveals prices to the early members only. These have enough reveals even if an honest one is missing.
//  4. An early member announces a set without an honest reveal. The faulty members announce a set without that one and that of
//
// pricingMember, and vote for it in view 1.
//  5. Each early member votes before most announcements have arrived, and sees a majority for both omissions. The others follow the third.
type announcementAttack struct {
	*scenarios.Script
	config                           *sim.Config
	isEarly                          func(node int) bool
	withholdingMember, pricingMember int
	// sendsAnnouncements is false in the control run, which omits step 4.
	sendsAnnouncements bool
	// keepsPricingMember makes the faulty members vote for the early members' own set, which omits only the honest reveal.
	keepsPricingMember bool

	commits map[uint64]map[int]chain.Commit
	reveals map[uint64]map[int]*chain.Reveal
	// frozenSets is indexed by height and honest member.
	frozenSets     map[uint64]map[int]chain.Bitmap
	attackedHeight uint64
}

func setNested[V any](values map[uint64]map[int]V, height uint64, member int, value V) {
	if values[height] == nil {
		values[height] = map[int]V{}
	}
	values[height][member] = value
}

func newAnnouncementAttack(faulty []int, isEarly func(node int) bool) *announcementAttack {
	config, s := scenarios.NewAttack(announcementMemberCount, len(faulty))
	copy(s.Faulty, faulty)
	a := &announcementAttack{Script: s, config: config, isEarly: isEarly, withholdingMember: faulty[len(faulty)-1],
		pricingMember: faulty[len(faulty)-2], sendsAnnouncements: true,
		commits: map[uint64]map[int]chain.Commit{}, reveals: map[uint64]map[int]*chain.Reveal{},
		frozenSets: map[uint64]map[int]chain.Bitmap{}}
	getLocation := func(node int) int {
		if s.IsFaulty(node) {
			return faultyRegionNode
		}
		return node
	}
	config.Liveness, config.Rounds = sim.LivenessNone, 10
	config.GetDelay = func(from, to int) time.Duration { return topology.WAN5.GetDelay(getLocation(from), getLocation(to)) }
	config.ForgeRoundTrip = func(node, peer int, _ time.Duration) time.Duration {
		if peer == a.withholdingMember && !isEarly(node) {
			return 330 * time.Millisecond
		}
		return time.Microsecond
	}
	s.ObserveMessage = a.observeMessage
	s.IsDelivered = func(_, _ int, message *wire.Message) bool { return message.GetStatus() != nil }
	s.OnStart = func() {
		for round := uint64(1); round <= config.Rounds; round++ {
			a.Schedule(config.GetSampleTime(round)-2*time.Second, func() { a.sendCommits(round) })
		}
	}
	return a
}

func (a *announcementAttack) listHonestMembers() []int {
	return slices.DeleteFunc(sim.ListNodes(0, announcementMemberCount), a.IsFaulty)
}

func (a *announcementAttack) sendCommits(round uint64) {
	height := 2*round - 1
	tip := a.FindTip(height)
	for _, node := range a.Faulty {
		reveal := &chain.Reveal{Member: node, SampledAtMs: tip.Genesis.SampleTimeMs(round),
			Report: chain.NewExactReport(slices.Repeat([]chain.Price{chain.NoPrice}, len(tip.Committee.Pairs)))}
		if node == a.pricingMember {
			reveal.Prices = a.GetTruePrices(tip.Committee.Pairs)
		}
		commit := tip.SignCommit(a.GetSigner(node), round, reveal)
		setNested(a.commits, height, node, *commit)
		setNested(a.reveals, height+1, node, reveal)
		for _, to := range a.listHonestMembers() {
			// The recipient buffers the reveal until the seal is final.
			if a.Send(node, to, scenarios.NewEntryMessage(height, commit.Encode())); node != a.withholdingMember &&
				(node != a.pricingMember || a.isEarly(to)) {
				a.Send(node, to, scenarios.NewEntryMessage(height+1, reveal.Encode()))
			}
		}
	}
}

func (a *announcementAttack) recordEntry(from int, message *wire.Message) {
	if wire.IsSealHeight(message.Height) && scenarios.IsCommitOf(from, message) {
		commit, _ := chain.DecodeCommit(message.GetEntry())
		setNested(a.commits, message.Height, from, *commit)
	} else if reveal, err := chain.DecodeReveal(message.GetEntry()); err == nil && reveal.Member == from {
		setNested(a.reveals, message.Height, from, reveal)
	}
}

func (a *announcementAttack) observeMessage(from int, message *wire.Message) {
	a.recordEntry(from, message)
	height, members := message.Height, chain.Bitmap(message.GetFrozen().GetMembers())
	if members == nil || wire.IsSealHeight(height) {
		return
	}
	setNested(a.frozenSets, height, from, members)
	target := slices.IndexFunc(sim.ListNodes(0, announcementMemberCount), func(author int) bool {
		return !a.IsFaulty(author) && !members.Has(author)
	})
	if target >= 0 && a.isEarly(from) && a.sendsAnnouncements {
		a.Schedule(a.Now()+a.config.GetDelay(from, a.pricingMember), func() { a.announceAndVote(height, target) })
	}
}

func listInMemberOrder[V any](values map[int]V) (ordered []V) {
	for _, member := range slices.Sorted(maps.Keys(values)) {
		ordered = append(ordered, values[member])
	}
	return ordered
}

func (a *announcementAttack) announceAndVote(height uint64, target int) {
	tip := a.FindTip(height)
	seal, err := tip.BuildSeal(listInMemberOrder(a.commits[height-1]))
	if height <= a.attackedHeight || err != nil {
		return
	}
	a.attackedHeight = height
	reveals, members := maps.Clone(a.reveals[height]), chain.NewBitmap(announcementMemberCount)
	maps.DeleteFunc(reveals, func(member int, _ *chain.Reveal) bool {
		return member == target || member == a.pricingMember && !a.keepsPricingMember || member == a.withholdingMember
	})
	for member := range reveals {
		members.Set(member)
	}
	hash := tip.BuildRound(seal, listInMemberOrder(reveals)).Header.Hash()
	for _, node := range a.Faulty {
		messages := []*wire.Message{{Height: height, Body: &wire.Message_Frozen{Frozen: &wire.Block{Hash: hash[:], Members: members}}},
			a.SignVote(node, height, chain.Vote{Kind: chain.Notarize, View: 0, BlockHash: hash}),
			a.SignVote(node, height, chain.Vote{Kind: chain.Notarize, View: 1, BlockHash: hash}),
			a.SignVote(node, height, chain.Vote{Kind: chain.Finalize, View: 1, BlockHash: hash})}
		for _, to := range a.listHonestMembers() {
			for _, message := range messages {
				a.Send(node, to, message)
			}
		}
	}
}

// assertHonestRevealsCount runs the attack, and expects every round to count each honest member and to have prices.
func (a *announcementAttack) assertHonestRevealsCount(t *testing.T) {
	var omissions []string
	var unpricedCount int
	result := scenarios.RunAttack(t, a.config)
	for _, published := range result.Rounds {
		header := &published.Round.Header
		for author := range announcementMemberCount {
			if a.IsFaulty(author) || header.Counted.Has(author) {
				continue
			}
			lacking := slices.DeleteFunc(listInMemberOrder(a.frozenSets[header.Height]), func(members chain.Bitmap) bool {
				return members.Has(author)
			})
			omissions = append(omissions, fmt.Sprintf("round %d omits node %d, missing from %d honest sets",
				header.Round, author, len(lacking)))
		}
		if published.HasNoPrice() {
			unpricedCount++
		}
	}
	t.Logf("of %d rounds, %d have no price; %d omissions: %q", len(result.Rounds), unpricedCount, len(omissions), omissions)
	assert.Zero(t, unpricedCount+len(omissions))
}

// Every link loses packets, which TCP repeats.
func TestFalseAnnouncementsCannotTurnPacketLossIntoOmissions(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	for _, test := range []struct {
		variant         string
		lossProbability float64
	}{{"control", 0.01}, {"attack", 0.01}, {"attack", 0.001}} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%s/loss %v/seed %d", test.variant, test.lossProbability, seed), func(t *testing.T) {
				t.Parallel()
				a := newAnnouncementAttack(sim.ListNodes(81, announcementMemberCount), func(node int) bool { return node < 10 })
				a.config.Seed, a.config.LossProbability, a.sendsAnnouncements = seed, test.lossProbability, test.variant == "attack"
				a.assertHonestRevealsCount(t)
			})
		}
	}
}

// forger returns an invalid message of node about vote.
type forger func(node int, height uint64, vote chain.Vote) *wire.Message

// newInvalidShare uses a share for another height, which is well formed.
func (a *announcementAttack) newInvalidShare(node int, height uint64, vote chain.Vote) *wire.Message {
	return wire.NewVoteMessage(height, a.SignVote(node, 0, vote).GetVote())
}

// delayAggregatorReveals has each faulty member send a message of forge to one aggregator of region per round, delay after the
// first finalize vote for the seal. The early members get the finalization as soon as it can be assembled.
func (a *announcementAttack) delayAggregatorReveals(region int, delay time.Duration, forge forger) {
	// The first three honest members of a region are its aggregators.
	targets := slices.DeleteFunc(a.listHonestMembers(), func(node int) bool { return topology.WAN5.GetRegion(node) != region })
	shares := map[uint64]map[int]chain.Share{}
	receiveShare := func(from int, height uint64, vote chain.Vote, share chain.Share) {
		if _, isKnown := shares[height][from]; isKnown {
			return
		}
		setNested(shares, height, from, share)

		switch len(shares[height]) {
		case 1:
			a.Schedule(a.Now()+delay, func() {
				for _, node := range a.Faulty {
					a.Send(node, targets[height/2], forge(node, height, vote))
				}
			})
		case 2*announcementMemberCount/3 + 1 - len(a.Faulty):
			a.sendEarlyCertificate(height, vote, shares[height])
		}
	}

	a.ObserveMessage = func(from int, message *wire.Message) {
		a.observeMessage(from, message)
		if vote, ok := message.GetVote().Parse(); ok && vote.Kind == chain.Finalize && wire.IsSealHeight(message.Height) {
			a.Schedule(a.Now()+a.config.GetDelay(from, a.pricingMember), func() {
				receiveShare(from, message.Height, vote, chain.Share(message.GetVote().GetShare()))
			})
		}
	}
}

// sendEarlyCertificate adds the faulty shares to the honest ones.
func (a *announcementAttack) sendEarlyCertificate(height uint64, vote chain.Vote, honestShares map[int]chain.Share) {
	shares := listInMemberOrder(honestShares)
	for _, node := range a.Faulty {
		shares = append(shares, chain.Share(a.SignVote(node, height, vote).GetVote().GetShare()))
	}
	signers := chain.NewBitmap(announcementMemberCount)
	for _, node := range slices.AppendSeq(slices.Clone(a.Faulty), maps.Keys(honestShares)) {
		signers.Set(node)
	}

	certificate := &chain.Certificate{Kind: vote.Kind, View: vote.View, Signers: signers, Signature: sim.AggregateShares(shares...)}
	for _, to := range a.listHonestMembers() {
		if a.isEarly(to) {
			a.Send(a.pricingMember, to, wire.NewCertificateMessage(height, wire.NewCertificate(certificate, vote.BlockHash)))
		}
	}
}

// No packet is lost, so all of this is within budget. In each round the faulty members send one aggregator of eu invalid
// shares for the seal. Its search for them delays its reveal, which only distant early members miss.
func TestFalseAnnouncementsCannotTurnADelayedRevealIntoAnOmission(t *testing.T) {
	const usWestRegion, euRegion, apNortheastRegion, apSoutheastRegion = 1, 2, 3, 4
	var faulty []int
	for index := range 39 {
		faulty = append(faulty, 3*index+5)
	}
	isFirstOfRegion := func(node int) bool { return slices.Contains([]int{0, 1, 22, 3, 4}, node) }
	selectRegions := func(regions ...int) func(int) bool {
		return func(node int) bool { return slices.Contains(regions, topology.WAN5.GetRegion(node)) }
	}
	for name, test := range map[string]struct {
		isEarly                                func(node int) bool
		sendsAnnouncements, keepsPricingMember bool
	}{
		"control":   {isFirstOfRegion, false, false},
		"5 members": {isFirstOfRegion, true, false},
		"2 regions": {selectRegions(usWestRegion, apNortheastRegion), true, false},
		"3 regions": {selectRegions(usWestRegion, apNortheastRegion, apSoutheastRegion), true, true},
	} {
		t.Run(name, func(t *testing.T) {
			if !test.keepsPricingMember {
				scenarios.SkipUnlessLong(t)
			}
			t.Parallel()
			a := newAnnouncementAttack(faulty, test.isEarly)
			a.config.Rounds, a.sendsAnnouncements, a.keepsPricingMember = 3, test.sendsAnnouncements, test.keepsPricingMember
			a.IsDelivered = func(int, int, *wire.Message) bool { return false }
			a.delayAggregatorReveals(euRegion, 65*time.Millisecond, a.newInvalidShare)
			a.assertHonestRevealsCount(t)
		})
	}
}

// This is the attack of TestFalseAnnouncementsCannotTurnADelayedRevealIntoAnOmission with one forged finalization
// per faulty member in place of the invalid shares. A valid one that arrives just after them waits for 39 pairings.
func TestForgedCertificatesCannotTurnADelayedRevealIntoAnOmission(t *testing.T) {
	scenarios.SkipUnlessLong(t)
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
			a.IsDelivered = func(int, int, *wire.Message) bool { return false }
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
