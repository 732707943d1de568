package doctor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskProbeOfAHungDiskTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := runDiskProbe(func() (time.Duration, error) {
			<-t.Context().Done()
			return 0, nil
		})
		require.ErrorContains(t, err, "have not completed within 20s")
	})
}

func TestHungCheckDoesNotWithholdTheOtherFindings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		findings := collectFindings(t.Context(), []check{
			{"node", func(context.Context) Finding {
				<-t.Context().Done()
				return Finding{}
			}},
			{"clock", func(context.Context) Finding { return newFinding(SeverityOK, "synchronized") }},
		}, time.Minute)
		require.Equal(t, []Finding{
			{"node", SeverityFailure, "no result within 1m0s: see the check disk"}, {"clock", SeverityOK, "synchronized"},
		}, findings)
	})
}
