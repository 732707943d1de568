package admin

import (
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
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
}

// Approval is one document that this node's operator approves.
type Approval struct {
	Hash        chain.Hash `json:"hash"`
	State       State      `json:"state"`
	ExpiryRound uint64     `json:"expiry_round"`
	// ApprovingWeight sums the counted reveals of the newest round that approve the document.
	// It is nil if the node does not hold those reveals, or another committee made them.
	ApprovingWeight *uint64 `json:"approving_weight"`
}

// classifyDocument returns the state of document after tip and, if it can never activate, the reason.
func classifyDocument(tip *chain.Tip, document *chain.Committee) (State, error) {
	current, pending := tip.Committee.Hash(), tip.Header.PendingCommitteeHash
	switch err := tip.Genesis.CheckApproval(document, current, tip.Header.Round+1); {
	case document.Hash() == current:
		return StateActive, nil
	case document.Hash() == pending:
		return StatePending, nil
	case !pending.IsZero():
		return StateStale, fmt.Errorf("committee %s is already pending for round %d: propose the change again after that round", pending, tip.Header.ActivationRound)
	case document.PreviousHash != current:
		return StateStale, err
	case err != nil:
		return StateExpired, err
	}
	return StateOpen, nil
}

func (s *Server) readTip() (*chain.Tip, error) {
	genesis, store := s.options.Genesis, s.options.Store
	tip := &chain.Tip{Genesis: genesis, Header: genesis.Header(), Committee: genesis.Committee}
	if height := store.LatestHeight(); height > 0 {
		round, err := store.RoundAtHeight(height)
		if err != nil {
			return nil, err
		}
		tip.Header = &round.Header
	}
	var err error
	if tip.Header.NextCommitteeHash != genesis.Committee.Hash() {
		tip.Committee, err = store.Committee(tip.Header.NextCommitteeHash)
	}
	return tip, err
}

func (s *Server) readStatus() (*Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tip, err := s.readTip()
	if err != nil {
		return nil, err
	}
	status := &Status{LatestRound: tip.Header.Round, Committee: tip.Committee, CommitteeHash: tip.Committee.Hash(),
		PendingHash: tip.Header.PendingCommitteeHash, ActivationRound: tip.Header.ActivationRound, Approvals: []Approval{}}
	transcript, transcriptErr := s.options.Store.Transcript(tip.Header.Round)
	for _, document := range s.documents {
		approval := Approval{Hash: document.Hash(), ExpiryRound: document.ExpiryRound}
		approval.State, _ = classifyDocument(tip, document)
		if transcriptErr == nil && tip.Header.CommitteeHash == tip.Committee.Hash() {
			approval.ApprovingWeight = new(sumApprovingWeight(tip.Committee, transcript, document.Hash()))
		}
		status.Approvals = append(status.Approvals, approval)
	}
	return status, nil
}

func sumApprovingWeight(committee *chain.Committee, transcript *chain.Transcript, hash chain.Hash) (weight uint64) {
	for _, reveal := range transcript.Reveals {
		if slices.Contains(reveal.Approvals, hash) {
			weight += committee.Members[reveal.Member].Weight
		}
	}
	return weight
}
