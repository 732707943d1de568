package voting_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/faulttest/topology"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// notarizationAttack alternates two notarized seals at the first seal height whose view 2 has a faulty first candidate.
// It delays and drops no honest message. One faulty member per region times its messages by the nullify votes that have reached it.
//
//  1. The targets, nodes 0 to targetCount-1, get one faulty commit. They freeze a superset of the other members' set.
//  2. View 0 gives the faulty members enough shares for a notarization of seals[0], the honest commits.
//     A faulty member announces a commit that does not exist, so nobody can build the union, and view 1 fails.
//  3. The faulty leader of view 2 publishes that notarization, and proposes seals[1], which adds another faulty commit.
//     The targets refuse it by the inclusion rule, and the faulty members keep the notarization.
//  4. In each later view v the honest leader proposes the seal that view v-1 did not, its highest notarization. The targets
//     get the notarization of view v-1 as the leader enters view v, and refuse the proposal. The other votes give the next one.
type notarizationAttack struct {
	*scenarios.Script
	config      *sim.Config
	targetCount int
	// sendsNotarizations is false in the control run, which omits step 4.
	sendsNotarizations bool
	// minHeight is the lowest height to attack.
	minHeight uint64

	height  uint64
	leader  int
	commits []chain.Commit
	seals   [2]*wire.Block
	shares  map[chain.Vote]map[int]chain.Share
	// nullifyCounts is indexed by region and view.
	nullifyCounts map[[2]int]int
	// onNullification is called once node holds enough honest nullify votes for a nullification of view.
	onNullification func(node int, view uint32)
}

func newNotarizationAttack(memberCount, faultyCount, targetCount int) *notarizationAttack {
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	a := &notarizationAttack{Script: s, config: config, targetCount: targetCount, sendsNotarizations: true, minHeight: 3,
		shares: map[chain.Vote]map[int]chain.Share{}, nullifyCounts: map[[2]int]int{}}
	// The targets await the faulty members. Those would otherwise be absent, and the union would omit the commit that does not exist.
	s.IsDelivered = func(_, to int, message *wire.Message) bool {
		class, _ := sim.Classify(message)
		return class == sim.ClassStatus && to < targetCount || class == sim.ClassFence || class == sim.ClassSync
	}
	s.OnStart, s.ObserveMessage, a.onNullification = a.scheduleCommits, a.observeMessage, a.sendCertificates
	return a
}

func (a *notarizationAttack) getMemberCount() int { return len(a.config.Committees[0].Weights) }

func (a *notarizationAttack) getRound() uint64 { return (a.height + 1) / 2 }

// chooseHeight reads the network ID from a run that ends before round 1.
func (a *notarizationAttack) chooseHeight(t *testing.T) {
	probe := *a.config
	probe.Rounds, probe.Adversary, probe.Byzantine = 0, nil, nil
	networkID := scenarios.RunAttack(t, &probe).Genesis.NetworkID()
	for a.height = a.minHeight - 2; !a.IsFaulty(a.leader); {
		a.height += 2
		a.leader = scenarios.DrawCandidate(networkID, a.getMemberCount(), a.height, pacemaker.FirstLedView, 0)
	}
}

func (a *notarizationAttack) scheduleCommits() {
	a.Schedule(a.config.GetSampleTime(a.getRound())-time.Second, func() {
		for target := range a.targetCount {
			a.Send(a.Faulty[0], target, scenarios.NewEntryMessage(a.height, a.signCommit(a.Faulty[0]).Encode()))
		}

		members := chain.NewBitmap(a.getMemberCount())
		members.Set(a.Faulty[2])
		frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: members, Fingerprints: make([]byte, 8+2)}
		a.SendToHonest(a.leader, &wire.Message{Height: a.height, Body: &wire.Message_Frozen{Frozen: frozen}})
	})
}

func (a *notarizationAttack) signCommit(node int) *chain.Commit {
	return a.FindTip(a.height).SignCommit(a.GetSigner(node), a.getRound(), &chain.Reveal{Member: node})
}

func (a *notarizationAttack) observeMessage(from int, message *wire.Message) {
	if message.Height != a.height {
		return
	}
	if commit, _ := chain.DecodeCommit(message.GetEntry()); scenarios.IsCommitOf(from, message) && !slices.Contains(a.commits, *commit) {
		if a.commits = append(a.commits, *commit); len(a.commits) == len(a.ListHonestNodes()) {
			a.seals = [2]*wire.Block{a.describeSeal(), a.describeSeal(*a.signCommit(a.Faulty[1]))}
		}
	}
	vote, ok := message.GetVote().Parse()
	if _, isKnown := a.shares[vote][from]; !ok || isKnown {
		return
	}
	if a.shares[vote] == nil {
		a.shares[vote] = map[int]chain.Share{}
	}
	a.shares[vote][from] = chain.Share(message.GetVote().GetShare())
	if vote.Kind == chain.Nullify {
		// One faulty member per region counts the nullify votes as they arrive there.
		for _, node := range a.Faulty[:len(topology.WAN5.Regions)] {
			a.Schedule(a.Now()+a.config.GetDelay(from, node), func() { a.countNullify(node, vote.View) })
		}
	}
}

func (a *notarizationAttack) describeSeal(attached ...chain.Commit) *wire.Block {
	commits := slices.SortedFunc(slices.Values(slices.Concat(a.commits, attached)), func(x, y chain.Commit) int {
		return x.Member - y.Member
	})
	seal, err := a.FindTip(a.height).BuildSeal(commits)
	if err != nil {
		panic(err)
	}
	hash := seal.Hash()
	block := &wire.Block{Hash: hash[:], Members: seal.SealedMembers(a.getMemberCount())}
	for _, commit := range attached {
		block.Entries = append(block.Entries, commit.Encode())
	}
	return block
}

// findLeader returns the first candidate of view that has announced a frozen set.
func (a *notarizationAttack) findLeader(view uint32) int {
	for index := byte(0); ; index++ {
		if candidate := scenarios.DrawCandidate(a.Result().Genesis.NetworkID(), a.getMemberCount(), a.height, view,
			index); candidate == a.leader ||
			!a.IsFaulty(candidate) {
			return candidate
		}
	}
}

func (a *notarizationAttack) countNullify(node int, view uint32) {
	key := [2]int{topology.WAN5.GetRegion(node), int(view)}
	if a.nullifyCounts[key]++; a.nullifyCounts[key]+len(a.Faulty) == 2*a.getMemberCount()/3+1 {
		a.onNullification(node, view)
	}
}

// getSeal returns the block that gets the votes of view.
func (a *notarizationAttack) getSeal(view uint32) *wire.Block {
	if view < pacemaker.FirstLedView {
		return a.seals[0]
	}
	return a.seals[(view+1)%2]
}

// buildCertificates returns the nullification of view, and the notarization of the last view up to it that had votes.
func (a *notarizationAttack) buildCertificates(view uint32) (notarization, nullification *wire.Message) {
	notarize := chain.Vote{Kind: chain.Notarize, View: view, BlockHash: chain.Hash(a.getSeal(view).GetHash())}
	if view < pacemaker.FirstLedView {
		notarize.View = 0
	}
	return a.buildCertificate(notarize), a.buildCertificate(chain.Vote{Kind: chain.Nullify, View: view})
}

// sendCertificates performs steps 3 and 4 in the region of node.
func (a *notarizationAttack) sendCertificates(node int, view uint32) {
	region, leader := topology.WAN5.GetRegion(node), a.findLeader(view+1)
	notarization, nullification := a.buildCertificates(view)
	if view == 0 || notarization == nil {
		return
	}
	for _, to := range a.ListHonestNodes() {
		isTarget := to < a.targetCount && region != topology.WAN5.GetRegion(leader) && a.sendsNotarizations
		switch {
		case topology.WAN5.GetRegion(to) != region:
		case view < pacemaker.FirstLedView || isTarget:
			a.Send(node, to, nullification)
			a.Send(node, to, notarization)
		case to == leader:
			a.Send(node, to, nullification)
		}
	}
	if leader == a.leader && region == topology.WAN5.GetRegion(leader) {
		proposal := &wire.Proposal{View: view + 1, Block: a.getSeal(view + 1)}
		a.SendToHonest(leader, &wire.Message{Height: a.height, Body: &wire.Message_Proposal{Proposal: proposal}})
	}
}

// buildCertificate adds the faulty shares to the honest ones of vote. It returns nil if they are no quorum.
func (a *notarizationAttack) buildCertificate(vote chain.Vote) *wire.Message {
	shares := maps.Clone(a.shares[vote])
	if 3*(len(shares)+len(a.Faulty)) <= 2*a.getMemberCount() {
		return nil
	}
	for _, node := range a.Faulty {
		shares[node] = chain.Share(a.SignVote(node, a.height, vote).GetVote().GetShare())
	}
	certificate := &chain.Certificate{Kind: vote.Kind, View: vote.View, Signers: chain.NewBitmap(a.getMemberCount()),
		Signature: sim.AggregateShares(slices.Collect(maps.Values(shares))...)}
	for node := range shares {
		certificate.Signers.Set(node)
	}
	return wire.NewCertificateMessage(a.height, wire.NewCertificate(certificate, vote.BlockHash))
}

// requireDeadline runs until periodCount periods after the sample time of the attacked round, and requires that round within one period.
func (a *notarizationAttack) requireDeadline(t *testing.T, seed, periodCount uint64) (sealView uint32) {
	a.config.Seed, a.config.Liveness = seed, sim.LivenessNone
	a.chooseHeight(t)
	a.config.Rounds = a.getRound() + periodCount - 1
	result := scenarios.RunAttack(t, a.config)
	published := result.FindRound(a.getRound())
	require.NotNil(t, published, "round %d is unpublished %v after its sample time, in view %d",
		a.getRound(), result.EndedAt-a.config.GetSampleTime(a.getRound()), result.Nodes[0].Status.View)
	t.Logf("round %d: seal view %d, price age %v", a.getRound(), published.SealView, scenarios.GetPriceAge(published))
	require.Less(t, scenarios.GetPriceAge(published), scenarios.Period)
	return published.SealView
}

// Every honest member is timely, with an exact clock. The controls pass.
func TestWithheldNotarizationsCannotHaltTheChain(t *testing.T) {
	for _, test := range []struct {
		memberCount, faultyCount, targetCount int
		periodCount                           uint64
	}{{31, 10, 5, 20}, {120, 39, 10, 1}, {120, 12, 39, 1}} {
		for seed := range uint64(3) {
			for _, variant := range []string{"control", "attack"} {
				t.Run(fmt.Sprintf("%d of %d faulty/seed %d/%s", test.faultyCount, test.memberCount, seed, variant), func(t *testing.T) {
					if test.memberCount > 31 {
						scenarios.SkipUnlessLong(t)
					}
					t.Parallel()
					a := newNotarizationAttack(test.memberCount, test.faultyCount, test.targetCount)
					a.sendsNotarizations = variant == "attack"
					sealView := a.requireDeadline(t, seed, test.periodCount)
					require.EqualValues(t, pacemaker.FirstLedView+1, sealView, "the faulty leader fails, and the first honest one succeeds")
				})
			}
		}
	}
}

// splitEarlierHeight returns an attack on an earlier height that only fails views 0 and 1, and leaves the rest to onNullification.
func (a *notarizationAttack) splitEarlierHeight(height uint64) *notarizationAttack {
	earlier := &notarizationAttack{Script: a.Script, config: a.config, targetCount: a.targetCount, height: height, leader: a.Faulty[0],
		shares: map[chain.Vote]map[int]chain.Share{}, nullifyCounts: map[[2]int]int{}, onNullification: func(int, uint32) {}}
	onStart, observeMessage := a.OnStart, a.ObserveMessage
	a.minHeight, a.OnStart = height+2, func() {
		onStart()
		earlier.scheduleCommits()
	}
	a.ObserveMessage = func(from int, message *wire.Message) {
		observeMessage(from, message)
		earlier.observeMessage(from, message)
	}
	return earlier
}

// sendInvalidShares sends votes for seals[0] from the faulty members that send no certificate, because they become excluded members.
func (a *notarizationAttack) sendInvalidShares(view uint32) {
	for _, node := range a.Faulty[len(topology.WAN5.Regions):] {
		for _, kind := range []chain.VoteKind{chain.Notarize, chain.Finalize} {
			// A share for another height is well formed and invalid.
			vote := a.SignVote(node, 0, chain.Vote{Kind: kind, View: view, BlockHash: chain.Hash(a.seals[0].GetHash())})
			a.SendToHonest(node, wire.NewVoteMessage(a.height, vote.GetVote()))
		}
	}
}

// Height 3 makes an honest leader the previous leader. At height 5 it gets a notarization instead of the nullification that starts
// its view, and so proposes late. It also gets invalid shares, and must still keep the role. The control omits both.
func TestWithheldNullificationCannotRemoveAnHonestPreviousLeader(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(3) {
		for _, variant := range []string{"control", "attack"} {
			t.Run(fmt.Sprintf("seed %d/%s", seed, variant), func(t *testing.T) {
				t.Parallel()
				a := newNotarizationAttack(120, 39, 10)
				election, removal := a.splitEarlierHeight(3), a.splitEarlierHeight(5)
				removal.onNullification = func(node int, view uint32) {
					if view != 1 || variant == "control" {
						return
					}
					notarization, nullification := removal.buildCertificates(view)
					for _, to := range a.ListHonestNodes() {
						switch {
						case topology.WAN5.GetRegion(to) != topology.WAN5.GetRegion(node):
						case to == election.findLeader(pacemaker.FirstLedView):
							a.Send(node, to, notarization)
						default:
							a.Send(node, to, nullification)
						}
					}
					if node == a.Faulty[0] {
						removal.sendInvalidShares(pacemaker.FirstLedView)
					}
				}
				sealView := a.requireDeadline(t, seed, 1)
				require.EqualValues(t, pacemaker.FirstLedView, sealView, "the previous leader precedes the faulty candidate")
			})
		}
	}
}
