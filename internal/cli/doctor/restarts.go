package doctor

import (
	"context"
	"fmt"
)

// checkRestarts describes the incarnation, the fence and the orphans of a running node.
func (e *examination) checkRestarts(context.Context) Finding {
	status := e.status
	finding := newFinding(SeverityOK, "incarnation %d", status.Incarnation)
	addWarning := func(format string, round uint64) {
		finding.Severity = SeverityWarning
		finding.Detail += "; " + fmt.Sprintf(format, round)
	}
	if status.RestartRound != 0 {
		addWarning("a restart at round %d is in progress", status.RestartRound)
	}
	if status.IsFenced {
		addWarning("this member is fenced through round %d", status.FenceRound)
	}
	if status.LostThroughRound != 0 {
		addWarning("this member has lost its log, which may have held votes through round %d", status.LostThroughRound)
	}
	if status.LastOrphanRound != 0 {
		addWarning(`a restart has dropped certified rounds, the last being round %d: see "Truncated history" in docs/guides/recovery.md`,
			status.LastOrphanRound)
	}
	if status.NeedsDataLossAcceptance && status.Stale {
		finding.Severity = SeverityFailure
		finding.Detail += "; if the network is halted, it needs `oracle accept-data-loss`: " +
			`see "A third or all of the disks" in docs/guides/recovery.md`
	}
	return finding
}
