package doctor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
)

func TestRestartCheckFailsOnlyForALostLogDuringAHalt(t *testing.T) {
	lostLog := schema.RestartStatus{LostThroughRound: 9, NeedsDataLossAcceptance: true}
	for _, test := range []struct {
		status   schema.Status
		severity Severity
		detail   string
	}{
		{schema.Status{RestartStatus: schema.RestartStatus{Incarnation: 7, FenceRound: 6}}, SeverityOK, "incarnation 7"},
		{schema.Status{RestartStatus: schema.RestartStatus{IsFenced: true, FenceRound: 9}}, SeverityWarning, "fenced through round 9"},
		{schema.Status{RestartStatus: schema.RestartStatus{RestartRound: 10}}, SeverityWarning, "restart at round 10"},
		{schema.Status{LastOrphanRound: 5}, SeverityWarning, "the last being round 5"},
		{schema.Status{RestartStatus: lostLog}, SeverityWarning, "votes through round 9"},
		{schema.Status{RestartStatus: lostLog, Stale: true}, SeverityFailure, "accept-data-loss"},
	} {
		finding := (&examination{status: &test.status}).checkRestarts(t.Context())
		require.Equal(t, test.severity, finding.Severity, finding.Detail)
		require.Contains(t, finding.Detail, test.detail)
	}
}
