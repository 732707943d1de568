package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// A peer is following while its statuses are recent and name a recent height. An open connection proves neither:
// the kernel of a stopped process keeps it, and so does a node that cannot catch up.
const (
	maxFollowerLagHeights = 4 * heightsPerRound
	// A peer that does not tick is polled once its status is a period and statusPollInterval old, and then once per interval.
	statusPollInterval = time.Second
	// statusTimeout, in addition to a period, is the age at which a status no longer counts.
	statusTimeout = 5 * time.Second
)

// ApprovalStatus holds what decides the approvals in this member's reports.
type ApprovalStatus struct {
	// IsFollowing is true for this node and for the peers of the mesh that count toward a proposed committee's quorum.
	IsFollowing map[chain.MemberKey]bool
	// Committed are the approvals that the rounds in progress can count, even if they have been withdrawn.
	Committed []chain.Hash
	// IsCommitUnknown is true if this member may have signed a report for the round in progress that its log lacks.
	IsCommitUnknown bool
}

// SetApprovals implements Machine.
func (r *Replica) SetApprovals(documents []*chain.Committee) {
	r.documents.approved = slices.Clone(documents)
	// An approval that is withdrawn may already be in a report, so its document stays available.
	for _, document := range documents {
		r.addDocument(document)
	}
	r.updateMesh()
}

// findApprovals returns the hashes to put in the report for round.
func (r *Replica) findApprovals(round uint64) []chain.Hash {
	// A quorum has accepted a pending committee, so its second approval only confirms that it can take over.
	// It does not depend on the operator: faulty members and one honest one could otherwise cancel an accepted change.
	if pendingHash := r.tip.PendingCommitteeHash(); !pendingHash.IsZero() {
		if pending := r.documents.byHash[pendingHash]; pending != nil && r.canTakeOver(pending, round) {
			return []chain.Hash{pendingHash}
		}
		return nil
	}

	var hashes []chain.Hash
	for _, document := range r.documents.approved {
		if r.config.Genesis.CheckApproval(document, r.tip.Committee, round) == nil && hasQuorumOf(document, r.isFollowing) {
			hashes = append(hashes, document.Hash())
		}
	}

	slices.SortFunc(hashes, chain.CompareHashes)
	hashes = slices.Compact(hashes)
	return hashes[:min(len(hashes), chain.MaxApprovals)]
}

// canTakeOver reports whether a quorum of pending follows the chain, and may sign in the round after round.
// A committee whose members cannot vote would halt the chain.
func (r *Replica) canTakeOver(pending *chain.Committee, round uint64) bool {
	return hasQuorumOf(pending, func(key chain.MemberKey) bool {
		if key == r.key {
			return r.signing.GetFence(pending) <= round
		}
		return r.isFollowing(key) && r.peers.Get(key).Status.GetSigning().GetPendingFence() <= round
	})
}

func hasQuorumOf(document *chain.Committee, isCounted func(chain.MemberKey) bool) bool {
	var weight uint64
	for _, member := range document.Members {
		if isCounted(member.PublicKey) {
			weight += member.Weight
		}
	}
	return document.IsQuorum(weight)
}

func (r *Replica) isFollowing(key chain.MemberKey) bool {
	p := r.peers.Get(key)
	if p == nil || !p.IsConnected || p.CurrentStatusAt == 0 {
		return key == r.key
	}
	return !r.clock.HasReached(p.CurrentStatusAt + r.config.Genesis.Period() + statusTimeout)
}

func (r *Replica) observeStatusHeight(p *peers.Peer, height uint64) {
	p.CurrentStatusAt = 0
	maxLag := maxFollowerLagHeights + r.getWindowHeightCount() - heightsPerRound
	if height >= r.current.number-min(r.current.number, maxLag) {
		p.CurrentStatusAt = r.clock.Now
	}
}

// pollProposedMembers requests the statuses of the approved committees' new members, which tick only once they are pending.
func (r *Replica) pollProposedMembers() {
	if len(r.documents.approved) == 0 {
		return
	}
	for _, p := range r.peers.List {
		if !p.IsConnected || !r.isProposedMember(p.Key) {
			continue
		}
		dueAt := p.StatusPolledAt + statusPollInterval
		if p.CurrentStatusAt != 0 {
			dueAt = max(dueAt, p.CurrentStatusAt+r.config.Genesis.Period()+statusPollInterval)
		}
		if r.clock.HasReached(dueAt) {
			p.StatusPolledAt, dueAt = r.clock.Now, r.clock.Now+statusPollInterval
			// Height 0 has no state, so the answer is a status alone.
			r.peers.Send(p, &wire.Message{Body: &wire.Message_StateRequest{}})
		}
		r.clock.ScheduleAt(dueAt)
	}
}

func (r *Replica) isProposedMember(key chain.MemberKey) bool {
	return slices.ContainsFunc(r.documents.approved, func(document *chain.Committee) bool {
		return document.PreviousHash == r.tip.Header.NextCommitteeHash && r.tip.Committee.FindMember(key) < 0 &&
			document.FindMember(key) >= 0
	})
}

func (r *Replica) getApprovalStatus() ApprovalStatus {
	status := ApprovalStatus{IsCommitUnknown: r.signing.GetRefusal().IsFenced()}
	for _, s := range r.slots {
		status.Committed = append(status.Committed, s.seal.signing.ListOwnApprovals()...)
	}
	slices.SortFunc(status.Committed, chain.CompareHashes)
	status.Committed = slices.Compact(status.Committed)
	if len(r.documents.approved) > 0 {
		status.IsFollowing = map[chain.MemberKey]bool{}
		for _, p := range r.peers.List {
			status.IsFollowing[p.Key] = r.isFollowing(p.Key)
		}
	}
	return status
}
