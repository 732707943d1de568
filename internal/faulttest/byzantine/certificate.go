package byzantine

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// This file implements WithholdCertificates, at seal heights:
//
//  1. The colluders claim to be passive, so nobody awaits their commits. The first one sends its commit to the targets only.
//  2. They sign whatever the honest members notarize, and send those shares only to each other.
//  3. A leader among them proposes the honest commits and its own, which the targets refuse.
//  4. When a view ends, the targets get its notarization, and all others that of the view before.

// targetPercent of the weight are targets: the other honest members are no quorum, and are one with the colluders.
const targetPercent = 30

// withholding is what a member has collected at one seal height.
type withholding struct {
	// shares holds notarize votes by member index.
	shares map[chain.Vote]map[int]chain.Share
	// nextView is the first view whose notarization has not been shown.
	nextView uint32
	// nominees holds, by view, the member that an honest one has last nominated.
	nominees map[uint32]int
}

func (m *machine) isWithholding(r *round) bool {
	return r != nil && r.self >= 0 && m.drawBehavior(r, leaderBehaviors) == WithholdCertificates
}

func (m *machine) selectColluders(peers []chain.MemberKey) []chain.MemberKey {
	return selectPeers(peers, m.isColluder)
}

// listTargets returns the same honest members on all colluders.
func (m *machine) listTargets(r *round) (targets []chain.MemberKey) {
	committee := r.tip.Committee
	drawRank := func(member chain.Member) uint64 {
		return m.drawShared(r.tip.SealHeight(), getKeyPrefix(member.PublicKey))
	}
	members := slices.SortedFunc(slices.Values(committee.Members), func(a, b chain.Member) int {
		return cmp.Compare(drawRank(a), drawRank(b))
	})

	remainingWeight := uint64(float64(committee.TotalWeight()) * targetPercent / 100)
	for _, member := range members {
		if !m.isColluder(member.PublicKey) && member.Weight <= remainingWeight {
			remainingWeight -= member.Weight
			targets = append(targets, member.PublicKey)
		}
	}
	return targets
}

// withholdMessage rewrites a message of the wrapped replica at the seal height of r.
func (m *machine) withholdMessage(r *round, to []chain.MemberKey, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Message_Entry:
		m.sendMessage(m.selectColluders(to), message)
		isFirstColluder := !slices.ContainsFunc(m.plan.Colluders, func(key chain.MemberKey) bool {
			return getKeyPrefix(key) < getKeyPrefix(m.key)
		})
		if isFirstColluder && decodeEntryMember(message.Height, body.Entry) == r.self {
			m.sendFaulty(WithholdCertificates, m.listTargets(r), message)
		}
	case *wire.Message_Proposal:
		m.proposeHonestCommits(r, to, message)
	case *wire.Message_Certificate:
		if chain.VoteKind(body.Certificate.Kind) == chain.Nullify {
			m.showNotarizations(r, body.Certificate.View)
		}
	case *wire.Message_Vote, *wire.Message_Block:
	default:
		m.sendMessage(to, message)
	}
}

func newPassiveStatus(message *wire.Message) *wire.Message {
	passive := proto.CloneOf(message)
	passive.GetStatus().IsPassive = true
	return passive
}

func (m *machine) proposeHonestCommits(r *round, to []chain.MemberKey, message *wire.Message) {
	members := slices.Clone(r.heights[message.Height%2].frozen)
	for member := range members.All() {
		if member != r.self && m.isColluder(r.tip.Committee.Members[member].PublicKey) {
			members.Clear(member)
		}
	}

	if block := r.buildBlock(message.Height, members, nil); block != nil {
		proposal := &wire.Proposal{View: message.GetProposal().View, Block: block}
		m.sendFaulty(WithholdCertificates, to, &wire.Message{Height: message.Height, Body: &wire.Message_Proposal{Proposal: proposal}})
	}
}

// observeAgreement takes a received message of the seal height of r.
func (m *machine) observeAgreement(r *round, peer chain.MemberKey, message *wire.Message) {
	if message.GetVote() != nil {
		m.collectShare(r, peer, message)
	}
	if nomination := message.GetNomination(); nomination != nil && !m.isColluder(peer) {
		r.withholding.nominees[nomination.View] = int(nomination.Member)
	}
}

// collectShare keeps a notarize vote of peer. For a new block it sends the own share to the colluders.
func (m *machine) collectShare(r *round, peer chain.MemberKey, message *wire.Message) {
	vote, ok := message.GetVote().Parse()
	member := r.tip.Committee.FindMember(peer)
	if !ok || member < 0 || vote.Kind != chain.Notarize || len(message.GetVote().Share) != len(chain.Share{}) {
		return
	}

	shares := r.withholding.shares
	if shares[vote] == nil {
		own := m.signVote(r, message.Height, vote)
		shares[vote] = map[int]chain.Share{r.self: chain.Share(own.GetVote().Share)}
		m.sendFaulty(WithholdCertificates, m.selectColluders(m.peers), own)
	}
	shares[vote][member] = chain.Share(message.GetVote().Share)
}

// showNotarizations acts once on the nullification of view.
func (m *machine) showNotarizations(r *round, view uint32) {
	if view < r.withholding.nextView {
		return
	}
	r.withholding.nextView = view + 1

	if view > 0 {
		m.sendNotarization(r, view-1, m.peers)
	}
	nominee, isNominated := r.withholding.nominees[view+1]
	m.sendNotarization(r, view, selectPeers(m.listTargets(r), func(key chain.MemberKey) bool {
		return !isNominated || r.tip.Committee.FindMember(key) != nominee
	}))
}

// sendNotarization sends nothing unless the collected shares of view are a quorum for one block.
func (m *machine) sendNotarization(r *round, view uint32, to []chain.MemberKey) {
	committee := r.tip.Committee
	for vote, shares := range r.withholding.shares {
		signers := chain.NewBitmap(len(committee.Members))
		for member := range shares {
			signers.Set(member)
		}
		if vote.View != view || !committee.IsQuorum(committee.SumWeights(signers)) {
			continue
		}

		if signature, ok := m.node.Verifier.Aggregate(slices.Collect(maps.Values(shares))...); ok {
			certificate := &chain.Certificate{Kind: chain.Notarize, View: view, Signers: signers, Signature: signature}
			m.sendFaulty(WithholdCertificates, to,
				wire.NewCertificateMessage(r.tip.SealHeight(), wire.NewCertificate(certificate, vote.BlockHash)))
		}
	}
}
