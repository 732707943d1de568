package inclusion_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// These attacks are beyond the budget: the faulty members abstain, so every price needs neededMember, whose commit is late.
const (
	neededMember      = 6
	commitDelay       = 3 * time.Second
	maxUnpricedRounds = 2
)

// newSlowMemberAttack has 10 members. The commit of neededMember takes commitDelay more to each node that isDelayed accepts.
func newSlowMemberAttack(isDelayed func(to int) bool) (*sim.Config, *scenarios.Script) {
	config, s := scenarios.NewAttack(10, 3)
	config.Rounds = 12
	config.Liveness = sim.LivenessNone
	config.EditSample = func(node int, prices []chain.Price) {
		if s.IsFaulty(node) {
			clear(prices)
		}
	}
	config.Intercept = func(packet sim.Packet) time.Duration {
		isSealMessage := wire.IsSealHeight(packet.Message.Height) && packet.Class != sim.ClassStatus
		if packet.From == neededMember && isSealMessage && isDelayed(packet.To) {
			return commitDelay
		}
		return 0
	}
	return config, s
}

// Only node 0 has the commit at once, so it freezes and announces its set. With the faulty members that makes a third.
// Node 0 is the farthest from the others, which therefore ask it for the commit last.
func TestEarlyCommitAtOneMemberDoesNotEndTheWaitOfTheOthers(t *testing.T) {
	config, s := newSlowMemberAttack(func(to int) bool { return to != 0 })
	config.ForgeRoundTrip = scenarios.ForgeZeroRoundTrip
	config.GetDelay = func(from, to int) time.Duration {
		if from == 0 || to == 0 {
			return 110 * time.Millisecond
		}
		return 20 * time.Millisecond
	}
	s.IsDelivered = func(from, _ int, message *wire.Message) bool {
		return !wire.IsSealHeight(message.Height) || message.GetStatus() != nil || scenarios.IsCommitOf(from, message)
	}
	supportSealsWithout(s, neededMember)

	result := scenarios.RunAttack(t, config)
	require.EqualValues(t, config.Rounds, len(result.Rounds), "published rounds")
	require.LessOrEqual(t, len(scenarios.ListUnpricedRounds(result)), maxUnpricedRounds, "no_price in rounds %v",
		scenarios.ListUnpricedRounds(result))
}

// supportSealsWithout makes the faulty members announce an empty set after the first honest announcement of a seal height,
// and repeat each honest vote for a frozen set that lacks member.
func supportSealsWithout(s *scenarios.Script, member int) {
	var announcedHeight, votedHeight uint64
	s.ObserveMessage = func(_ int, message *wire.Message) {
		frozen := message.GetFrozen()
		if frozen == nil || !wire.IsSealHeight(message.Height) {
			return
		}
		if message.Height > announcedHeight {
			announcedHeight = message.Height
			announceEmptySets(s, message.Height, len(frozen.GetMembers()))
		}
		if message.Height > votedHeight && !chain.Bitmap(frozen.GetMembers()).Has(member) {
			votedHeight = message.Height
			voteForSeal(s, message.Height, 0, chain.Hash(frozen.GetHash()))
		}
	}
}

func announceEmptySets(s *scenarios.Script, height uint64, bitmapSize int) {
	frozen := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: make([]byte, bitmapSize), Fingerprints: make([]byte, 8)}
	for _, node := range s.Faulty {
		s.SendToHonest(node, &wire.Message{Height: height, Body: &wire.Message_Frozen{Frozen: frozen}})
	}
}

func voteForSeal(s *scenarios.Script, height uint64, view uint32, hash chain.Hash) {
	for _, node := range s.Faulty {
		for _, kind := range []chain.VoteKind{chain.Notarize, chain.Finalize} {
			s.SendToHonest(node, s.SignVote(node, height, chain.Vote{Kind: kind, View: view, BlockHash: hash}))
		}
	}
}

// The faulty members commit promptly, and nullify each view until one of them leads. It proposes their second commits, which are
// for the next round. The seal then has commits of quorum weight, but less than that is sealed, as after an honest split.
func TestEquivocatedRoundCountsAsAnExclusion(t *testing.T) {
	config, s := newSlowMemberAttack(func(int) bool { return true })
	attack := &wrongRoundAttack{Script: s, commits: map[uint64][]chain.Commit{}, attackedViews: map[[2]uint64]bool{}}
	s.ObserveMessage = attack.observeMessage
	s.IsDelivered = func(_, _ int, message *wire.Message) bool {
		isScripted := message.GetVote() != nil || message.GetProposal() != nil || message.GetCertificate() != nil
		return !wire.IsSealHeight(message.Height) || !isScripted
	}

	result := scenarios.RunAttack(t, config)
	require.EqualValues(t, config.Rounds, len(result.Rounds), "published rounds")
	require.NotEmpty(t, scenarios.ListUnpricedRounds(result), "the attack has no effect")
	require.LessOrEqual(t, len(scenarios.ListUnpricedRounds(result)), maxUnpricedRounds, "no_price in rounds %v",
		scenarios.ListUnpricedRounds(result))
}

type wrongRoundAttack struct {
	*scenarios.Script
	// commits has those of the prompt honest members, by height.
	commits map[uint64][]chain.Commit
	// attackedViews is indexed by height and view.
	attackedViews map[[2]uint64]bool
	proposedHash  chain.Hash
}

func (a *wrongRoundAttack) observeMessage(from int, message *wire.Message) {
	height := message.Height
	if !wire.IsSealHeight(height) || from == neededMember {
		return
	}
	if scenarios.IsCommitOf(from, message) {
		commit, _ := chain.DecodeCommit(message.GetEntry())
		if !slices.Contains(a.commits[height], *commit) {
			a.commits[height] = append(a.commits[height], *commit)
		}
	}

	vote, isVote := message.GetVote().Parse()
	key := [2]uint64{height, uint64(vote.View)}
	if !isVote || vote.Kind == chain.Finalize || a.attackedViews[key] {
		return
	}
	a.attackedViews[key] = true
	// Once the late commit has arrived, further views would only delay the round.
	hasAttackFailed := a.Now()%scenarios.Period > commitDelay
	if vote.Kind == chain.Notarize && (vote.BlockHash == a.proposedHash || hasAttackFailed) {
		voteForSeal(a.Script, height, vote.View, vote.BlockHash)
		return
	}
	for _, node := range a.Faulty {
		a.SendToHonest(node, a.SignVote(node, height, chain.Vote{Kind: chain.Nullify, View: vote.View}))
	}
	if vote.View > 0 {
		a.proposeWrongRound(height, vote.View+1)
	}
}

// proposeWrongRound sends the proposal from every faulty member, of which one may lead view.
func (a *wrongRoundAttack) proposeWrongRound(height uint64, view uint32) {
	tip := a.FindTip(height)
	commits := slices.Clone(a.commits[height])
	block := &wire.Block{Members: chain.NewBitmap(len(tip.Committee.Members))}
	for _, node := range a.Faulty {
		reveal := &chain.Reveal{Member: node, Report: chain.NewReport(len(tip.Committee.Pairs))}
		commit := tip.SignCommit(a.GetSigner(node), commits[0].Round+1, reveal)
		commits = append(commits, *commit)
		block.Entries = append(block.Entries, commit.Encode())
	}

	slices.SortFunc(commits, func(x, y chain.Commit) int { return x.Member - y.Member })
	seal, _ := tip.BuildSeal(commits)
	hash := seal.Hash()
	block.Hash = hash[:]
	for _, commit := range commits {
		chain.Bitmap(block.Members).Set(commit.Member)
	}

	proposal := &wire.Proposal{View: view, Block: block}
	for _, node := range a.Faulty {
		a.SendToHonest(node, &wire.Message{Height: height, Body: &wire.Message_Proposal{Proposal: proposal}})
	}
	a.proposedHash = hash
}
