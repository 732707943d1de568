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
