package proof_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/proof"
)

func TestOldReportSupportsNoBoundBesideARecentMajority(t *testing.T) {
	const estimate = 2_000_000_000
	for age, expectedAgeMs := range map[byte]int64{180: 240_000, 181: 0, 255: 0} {
		quotes := []proof.Quote{
			{Estimate: estimate, Weight: 1, Bounds: proof.Bounds{Age: age}},
			{Estimate: estimate, Weight: 60, Bounds: proof.Bounds{Lower: 1, Upper: 1}},
			{Estimate: estimate, Weight: 59, Bounds: proof.Bounds{Lower: 10, Upper: 10}},
		}
		result := proof.ComputeResult(2, quotes, 120, 50)
		require.EqualValues(t, estimate, result.Price)
		require.Equal(t, expectedAgeMs, result.EvidenceAge.Ms)
	}
}
