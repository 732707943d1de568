package byzantine

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// fingerprintSize is the size of the hash of one commit in an announcement.
const fingerprintSize = 2

// shouldSplitFrozenSets reports whether a leader behavior needs view 0 of height to fail. Each
// round splits its seal, its price block, or both.
func (m *machine) shouldSplitFrozenSets(r *round, height uint64) bool {
	// Absent members are skipped as leaders, so every second colluder stays on time.
	if slices.Index(m.plan.Colluders, m.key)%2 == 1 {
		return false
	}
	behavior := m.drawBehavior(r, leaderBehaviors)
	return behavior != "" && behavior != Equivocate && behavior != WithholdCertificates && m.drawShared(r.tip.SealHeight())%3 != height%2
}

// splitFrozenSets sends the member's entry to half of the honest peers, or to one, as their grace
// interval ends. The others freeze without it, having no time left to fetch it.
func (m *machine) splitFrozenSets(to []chain.MemberKey, entry *wire.Message) {
	recipients, _ := m.splitPeers(to, entry.Height)
	recipients = selectPeers(recipients, func(peer chain.MemberKey) bool { return !m.isColluder(peer) })
	// The peers' timers are not known exactly, so each colluder aims at another moment.
	percent := 60 + time.Duration(m.drawShared(entry.Height, getKeyPrefix(m.key))%70)
	// With a single recipient, few members can fetch the entry from a neighbor, however early it is sent.
	if len(recipients) > 0 && m.drawShared(entry.Height, 1)%3 == 0 {
		recipients = []chain.MemberKey{recipients[m.random.IntN(len(recipients))]}
		percent *= time.Duration(m.random.IntN(2))
	}
	m.sendLater(recipients, entry, m.Status().RoundTrip*percent/100)
}

// rewriteAnnouncement makes a censor claim every entry. It serves none, so leaders wait for them.
func (m *machine) rewriteAnnouncement(r *round, to []chain.MemberKey, message *wire.Message) {
	if !m.hasBehavior(Censor) {
		m.sendMessage(to, message)
		return
	}
	members := chain.NewBitmap(len(r.tip.Committee.Members))
	for member := range r.tip.Committee.Members {
		members.Set(member)
	}
	if !wire.IsSealHeight(message.Height) && r.seal != nil {
		members = r.seal.SealedMembers(len(r.tip.Committee.Members))
	}
	frozen := &wire.Block{Hash: message.GetFrozen().GetHash(), Members: members}
	if fingerprints := message.GetFrozen().GetFingerprints(); len(fingerprints) > 0 {
		addedCount := members.Count() - chain.Bitmap(message.GetFrozen().GetMembers()).Count()
		frozen.Fingerprints = slices.Concat(fingerprints, m.drawBytes(fingerprintSize*addedCount))
	}
	m.sendFaulty(Censor, to, &wire.Message{Height: message.Height, Body: &wire.Message_Frozen{Frozen: frozen}})
}

func (m *machine) rewriteProposal(r *round, to []chain.MemberKey, message *wire.Message) {
	proposal := message.GetProposal()
	switch behavior := m.drawBehavior(r, leaderBehaviors); behavior {
	case SilentLeader:
		m.config.CountFiring(SilentLeader)
	case SlowLeader:
		m.config.CountFiring(SlowLeader)
		m.sendLater(to, message, m.getProposalDelay())
	case Censor, Equivocate:
		var block *wire.Block
		if behavior == Equivocate {
			block = r.buildConflictingBlock(message.Height, proposal.Block)
		}
		if block == nil {
			block = m.buildCensoredBlock(r, message.Height, proposal, behavior == Censor)
		}
		if block == nil {
			m.sendMessage(to, message)
			return
		}
		if behavior == Equivocate {
			var first []chain.MemberKey
			first, to = m.splitPeers(to, message.Height)
			m.sendMessage(first, message)
		}
		rewritten := &wire.Proposal{View: proposal.View, Block: block}
		m.sendFaulty(behavior, to, &wire.Message{Height: message.Height, Body: &wire.Message_Proposal{Proposal: rewritten}})
		m.endorseBlock(behavior, r, to, message.Height, proposal.View, toHash(block.Hash))
	default:
		m.sendMessage(to, message)
	}
}

// getProposalDelay makes a proposal arrive around the time at which the voters stop waiting for it:
// just before it at near peers, and just after it at distant ones.
func (m *machine) getProposalDelay() time.Duration {
	return m.Status().RoundTrip * 3 / 4
}

// buildConflictingBlock returns another block that honest members may accept as a new proposal, even if
// proposed repeats a notarized one: the frozen set, with the member's other commit if it has one.
func (r *round) buildConflictingBlock(height uint64, proposed *wire.Block) *wire.Block {
	var preferred [][]byte
	if wire.IsSealHeight(height) && r.forgedCommit != nil {
		preferred = [][]byte{r.forgedCommit.Encode()}
	}
	conflicting := r.buildBlock(height, r.heights[height%2].frozen, preferred)
	if slices.Equal(conflicting.GetHash(), proposed.Hash) {
		return nil
	}
	return conflicting
}

// buildCensoredBlock omits honest members from the frozen set: as many as a valid seal can lack
// if isThorough, and otherwise one. A thorough price block of an odd view falls below a quorum,
// which would turn every pair into no_price. The result is nil if no member can be omitted.
func (m *machine) buildCensoredBlock(r *round, height uint64, proposal *wire.Proposal, isThorough bool) *wire.Block {
	committee, frozen := r.tip.Committee, r.heights[height%2].frozen
	members := slices.Clone(frozen)
	mustKeepQuorum := wire.IsSealHeight(height) || proposal.View%2 == 0
	for member := range frozen.All() {
		weight := committee.SumWeights(members)
		if m.isColluder(committee.Members[member].PublicKey) ||
			mustKeepQuorum && !committee.IsQuorum(weight-committee.Members[member].Weight) {
			continue
		}
		members.Clear(member)
		if !isThorough || !committee.IsQuorum(committee.SumWeights(members)) {
			break
		}
	}
	if slices.Equal(members, frozen) {
		return nil
	}
	return r.buildBlock(height, members, nil)
}

// supportProposal votes for a colluder's proposal without checking it.
func (m *machine) supportProposal(r *round, height uint64, proposal *wire.Proposal) {
	if m.hasBehavior(Censor) && proposal.GetBlock() != nil {
		for _, kind := range []chain.VoteKind{chain.Notarize, chain.Finalize} {
			m.sendMessage(m.peers, m.signVote(r, height,
				chain.Vote{Kind: kind, View: proposal.View, BlockHash: toHash(proposal.Block.Hash)}))
		}
	}
}
