package signing

import "github.com/pico-markets/oracle/chain"

// ListOwnApprovals returns the approvals in the report that this member has committed to at this height.
func (h *Height) ListOwnApprovals() []chain.Hash {
	report, err := chain.DecodeReveal(h.ownCommit.GetReveal())
	if err != nil {
		return nil // There is no commit with an opening.
	}
	return report.Approvals
}

// IsSchedulingRound reports whether an honest report for round may approve a change that is not pending. The last rounds that could
// schedule one for an epoch boundary may not, because they share a window with the handover, which would have to wait for their reveals.
// At least half of each epoch remains.
func IsSchedulingRound(genesis *chain.Genesis, round uint64) bool {
	handoverRound := genesis.ActivationRound(round) - 1
	return handoverRound-round >= min(uint64(genesis.WindowSize()), genesis.EpochRounds/2)
}
