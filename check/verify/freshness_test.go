package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/record"
)

func TestGatewayThatRanBeforeTheLaunchMayBeStaleOnlyForTwiceTheSkew(t *testing.T) {
	for firstAnswerMs, isViolated := range map[int64]bool{getTime(0, periodMs/2): false, getTime(0, -periodMs/2): true} {
		f := buildFixture(defects{maxClockSkewMs: periodMs})
		f.add(record.Event{Kind: record.Status, Node: "gateway", SentMs: firstAnswerMs - 1, ReceivedMs: firstAnswerMs,
			Body: `{"state": "syncing"}`})
		latest := f.find(record.Latest, 2)
		latest.Node, latest.IsStale = "gateway", true
		require.Equal(t, isViolated, slices.Contains(verifyFixture(t, f).ListViolated(), "freshness"), "firstAnswerMs %d", firstAnswerMs)
	}
}
