package schema

import "github.com/pico-markets/oracle/chain"

// ProposalList is the answer of /v1/proposals: what the members have announced to one validator. It is not certified.
type ProposalList struct {
	// Round is the validator's newest round. The weights are those of the committee that signs the next one.
	Round        uint64 `json:"round"`
	TotalWeight  uint64 `json:"total_weight"`
	QuorumWeight uint64 `json:"quorum_weight"`
	// Proposals are the first of ProposalCount, by decreasing ApprovingWeight.
	Proposals     []Proposal `json:"proposals"`
	ProposalCount int        `json:"proposal_count"`
}

// Proposal is a proposed change of the committee.
type Proposal struct {
	ID          chain.Hash `json:"id"`
	State       string     `json:"state"`
	ExpiryRound uint64     `json:"expiry_round"`
	// Edits are the first of EditCount lines that describe the change.
	Edits     []string `json:"edits"`
	EditCount int      `json:"edit_count"`
	// Proposers are the members that announce the change without approving it.
	Proposers       []string `json:"proposers"`
	Approvers       []string `json:"approvers"`
	ApprovingWeight uint64   `json:"approving_weight"`
	// Note says why the change waits, or why this validator has not approved it.
	Note string `json:"note,omitempty"`
}
