package doctor

import (
	"context"
	"log/slog"
)

// checkSigner asks the separate signer itself, so it also tests the credentials of a node that is not running.
func (e *examination) checkSigner(ctx context.Context) Finding {
	client, err := e.home.NewSignerClient(slog.New(slog.DiscardHandler))
	if err != nil {
		return newFinding(SeverityFailure, "the node does not start: %v", err)
	}
	defer client.Close()
	address := e.home.Config.Signer.Address
	state, err := client.FetchLeaseState(ctx)
	if err != nil {
		return newFinding(SeverityFailure, "cannot use the signer at %s: %v", address, err)
	}

	summary := "the signer at " + address + " answers"
	if e.status != nil && e.status.Signer != nil {
		summary += "; this node's role is " + e.status.Signer.Role
	}
	switch {
	case state.ActiveNode == "":
		return newFinding(SeverityWarning, "%s; no node is active", summary)
	case !state.IsActiveHealthy:
		return newFinding(SeverityWarning, "%s; the active node, %q, is behind or lacks a quorum", summary, state.ActiveNode)
	case state.StandbyNode == "":
		return newFinding(SeverityOK, "%s; the active node is %q, and no standby is ready", summary, state.ActiveNode)
	}
	return newFinding(SeverityOK, "%s; the active node is %q, and the standby %q is ready", summary, state.ActiveNode, state.StandbyNode)
}
