package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// A new approval waits for the first statuses of its members, so that its answer does not list running ones as missing.
const (
	firstStatusTimeout      = time.Second
	firstStatusPollInterval = 20 * time.Millisecond
)

// State is the progress of a committee document.
type State string

// The states. Stale and expired documents never activate.
const (
	// StateOpen is waiting for approvals of quorum weight.
	StateOpen State = "open"
	// StatePending is scheduled for Status.ActivationRound.
	StatePending State = "pending"
	// StateActive is the current committee.
	StateActive State = "active"
	// StateActivated was the committee until a later change.
	StateActivated State = "activated"
	// StateStale does not follow the current committee, or lost to another pending document.
	StateStale State = "stale"
	// StateExpired can no longer activate by its expiry round.
	StateExpired State = "expired"
)

// Status describes the committee and this node's approvals as of the node's newest round.
type Status struct {
	LatestRound uint64 `json:"latest_round"`
	// Committee signs the next round.
	Committee     *chain.Committee `json:"committee"`
	CommitteeHash chain.Hash       `json:"committee_hash"`
	// PendingHash, if not zero, is the committee whose first round is ActivationRound.
	PendingHash     chain.Hash `json:"pending_committee_hash,omitzero"`
	ActivationRound uint64     `json:"activation_round,omitzero"`
	Approvals       []Approval `json:"approvals"`
	// CommittedApprovals are in this node's signed report for the round in progress, where they count even if revoked.
	CommittedApprovals []chain.Hash `json:"committed_approvals,omitempty"`
	// CommittedProposals names, by ID and by file hash, this node's proposals whose changes are in those documents.
	CommittedProposals []chain.Hash `json:"committed_proposals,omitempty"`
	// ScheduledProposals names those that are pending or applied.
	ScheduledProposals []chain.Hash `json:"scheduled_proposals,omitempty"`
	// IsCommitUnknown means that the log may lack such a report, so any earlier approval can count in the round in progress.
	IsCommitUnknown bool `json:"commit_unknown,omitempty"`
	// DuplicateAddress is advertised by a second process with this node's key, which the peers have recently seen.
	DuplicateAddress string `json:"duplicate_address,omitempty"`
}

// Approval is one document that this node's operator approves.
type Approval struct {
	Hash        chain.Hash `json:"hash"`
	State       State      `json:"state"`
	ExpiryRound uint64     `json:"expiry_round"`
	// ApprovingWeight sums the counted reveals of the newest round that approve the document.
	// It is nil if the node does not hold those reveals, or another committee made them.
	ApprovingWeight *uint64 `json:"approving_weight"`
	// Readiness is set for an open or pending document.
	Readiness *Readiness `json:"readiness,omitempty"`
}

// Readiness describes the members of a proposed committee that answer and have caught up. A node withholds its
// approval while they are no quorum, because such a committee would halt the chain at its handover.
type Readiness struct {
	ConnectedWeight uint64   `json:"connected_weight"`
	QuorumWeight    uint64   `json:"quorum_weight"`
	MissingMembers  []string `json:"missing_members"`
}

// CanCountApproval reports whether the round in progress can count this node's approval of hash, even if that is revoked.
func (s *Status) CanCountApproval(hash chain.Hash) bool {
	return s.IsCommitUnknown || slices.Contains(s.CommittedApprovals, hash) || slices.Contains(s.CommittedProposals, hash)
}

// IsScheduled reports whether the document or the proposal that hash names is pending or in effect.
func (s *Status) IsScheduled(hash chain.Hash) bool {
	return hash == s.PendingHash || hash == s.CommitteeHash || slices.Contains(s.ScheduledProposals, hash)
}

// CheckDocument returns why document can never activate, or nil.
func (s *Status) CheckDocument(genesis *chain.Genesis, document *chain.Committee) error {
	_, err := s.classifyDocument(genesis, document)
	return err
}

func (s *Status) classifyDocument(genesis *chain.Genesis, document *chain.Committee) (State, error) {
	switch err := genesis.CheckExpiry(document, s.LatestRound+1); {
	case document.Hash() == s.CommitteeHash:
		return StateActive, nil
	case document.Hash() == s.PendingHash:
		return StatePending, nil
	case !s.PendingHash.IsZero():
		return StateStale, fmt.Errorf("committee %s is already pending for round %d: propose the change again after that round",
			s.PendingHash, s.ActivationRound)
	case document.CheckReplaces(s.CommitteeHash) != nil:
		return StateStale, document.CheckReplaces(s.CommitteeHash)
	case err != nil:
		return StateExpired, err
	}
	return StateOpen, nil
}

func (s *Server) readStatus(ctx context.Context) (*Status, error) {
	// The store is read second, so a round that has counted a revoked approval cannot be missing from both.
	replicaStatus, err := s.options.GetReplicaStatus(ctx)
	if err != nil {
		return nil, err
	}
	genesis, store := s.options.Genesis, s.options.Store
	header, committee := genesis.Header(), genesis.Committee
	if height := store.LatestHeight(); height > 0 {
		round, err := store.RoundAtHeight(height)
		if err != nil {
			return nil, err
		}
		header = &round.Header
	}
	if header.NextCommitteeHash != committee.Hash() {
		if committee, err = store.Committee(header.NextCommitteeHash); err != nil {
			return nil, err
		}
	}
	status := &Status{LatestRound: header.Round, Committee: committee, CommitteeHash: committee.Hash(),
		PendingHash: header.PendingCommitteeHash, ActivationRound: header.ActivationRound,
		Approvals: []Approval{}, CommittedApprovals: replicaStatus.Approvals.Committed,
		IsCommitUnknown: replicaStatus.Approvals.IsCommitUnknown, DuplicateAddress: s.options.FindDuplicate()}
	if service := s.options.Proposals; service != nil {
		if status.CommittedProposals, status.ScheduledProposals, err = service.TraceApprovals(status.CommittedApprovals); err != nil {
			return nil, err
		}
	}
	transcript, transcriptErr := store.Transcript(header.Round)
	for _, document := range s.documents {
		approval := Approval{Hash: document.Hash(), ExpiryRound: document.ExpiryRound}
		switch approval.State, _ = status.classifyDocument(genesis, document); {
		case approval.State == StateOpen || approval.State == StatePending:
			approval.Readiness = measureReadiness(document, replicaStatus.Approvals)
		case approval.State == StateStale && (s.isInCheckpoint(document) || s.isAncestor(document, committee)):
			approval.State = StateActivated
		}
		if transcriptErr == nil && header.CommitteeHash == committee.Hash() {
			approval.ApprovingWeight = new(sumApprovingWeight(committee, transcript, document.Hash()))
		}
		status.Approvals = append(status.Approvals, approval)
	}
	return status, nil
}

func (s *Server) waitForStatuses(ctx context.Context, document *chain.Committee) {
	ctx, cancel := context.WithTimeout(ctx, firstStatusTimeout)
	defer cancel()
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, firstStatusPollInterval) {
		status, err := s.options.GetReplicaStatus(ctx)
		if err != nil {
			return
		}
		if readiness := measureReadiness(document, status.Approvals); readiness == nil || len(readiness.MissingMembers) == 0 {
			return
		}
	}
}

// measureReadiness returns nil while the replica has no document, as when a listing is withheld until the end of the epoch.
func measureReadiness(document *chain.Committee, status replica.ApprovalStatus) *Readiness {
	if status.IsFollowing == nil {
		return nil
	}
	readiness := &Readiness{QuorumWeight: document.QuorumWeight(), MissingMembers: []string{}}
	for _, member := range document.Members {
		if status.IsFollowing[member.PublicKey] {
			readiness.ConnectedWeight += member.Weight
		} else {
			readiness.MissingMembers = append(readiness.MissingMembers, member.Name)
		}
	}
	return readiness
}

func (s *Server) isInCheckpoint(document *chain.Committee) bool {
	return s.options.Checkpoint != nil && slices.ContainsFunc(s.options.Checkpoint.Terms, func(term trust.Term) bool {
		return term.CommitteeHash == document.Hash()
	})
}

// isAncestor walks back from committee to the one that followed document's parent.
func (s *Server) isAncestor(document, committee *chain.Committee) bool {
	for err := error(nil); err == nil; committee, err = s.options.Store.Committee(committee.PreviousHash) {
		if committee.PreviousHash == document.PreviousHash {
			return committee.Hash() == document.Hash()
		}
	}
	return false
}

func sumApprovingWeight(committee *chain.Committee, transcript *chain.Transcript, hash chain.Hash) (weight uint64) {
	for _, reveal := range transcript.Reveals {
		if slices.Contains(reveal.Approvals, hash) {
			weight += committee.Members[reveal.Member].Weight
		}
	}
	return weight
}
