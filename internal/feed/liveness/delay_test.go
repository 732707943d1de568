package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// clockPhase lasts for 42 s. local and vendor are the errors of the two clocks, and lag is the true delay, all in seconds.
type clockPhase struct{ local, vendor, lag time.Duration }

// measureLastDelay returns the delay of the last of ten updates a second.
func measureLastDelay(phases ...clockPhase) (measured delay) {
	var meter delayMeter
	at := testNow
	for _, phase := range phases {
		for range 420 {
			at = at.Add(100 * time.Millisecond)
			trueTime := time.Unix(1_800_000_000, 0).Add(at.Sub(testNow))
			measured = meter.measureDelay(&Observation{
				After: at, At: at, WallTime: trueTime.Add(phase.local * time.Second),
				Timestamp: trueTime.Add((phase.vendor - phase.lag) * time.Second),
			})
		}
	}
	return measured
}

func TestStepsOfEitherClockLeaveNoDelay(t *testing.T) {
	for _, local := range []time.Duration{-15, 0, 15} {
		for _, vendor := range []time.Duration{-15, 0, 15} {
			stepped := clockPhase{local: local, vendor: vendor}
			if measured := measureLastDelay(clockPhase{}, stepped, clockPhase{}).getMax(); vendor <= 0 {
				require.Zero(t, measured, "after %+v", stepped)
			} else if local == 0 {
				var violation error
				if measured != 0 {
					violation = fmt.Errorf("delay is %s after %+v, expected 0", measured, stepped)
				}
				knownbug.ExpectFailure(t, "KE21", violation)
				require.LessOrEqual(t, measured, vendor*time.Second)
			}
			if vendor <= 0 {
				require.Zero(t, measureLastDelay(stepped, clockPhase{}).getMax(), "after a start with %+v", stepped)
			}
			if vendor >= 0 {
				require.Zero(t, measureLastDelay(clockPhase{}, stepped).getMax(), "during %+v", stepped)
			}
		}
	}
}

// The meter receives the same ages as from a vendor whose clock is 15 s ahead in the second phase.
func TestLagThatEqualsTheErrorOfTheLocalClockIsMeasuredAfterARecovery(t *testing.T) {
	late := clockPhase{local: -15, lag: 15}
	for _, step := range []time.Duration{-15, 0, 15} {
		measured := measureLastDelay(late, clockPhase{local: step - 15}, late)
		require.InDelta(t, 15, measured.getMax().Seconds(), 0.1, "local clock step of %d s", step)
		require.Equal(t, measured, measureLastDelay(clockPhase{}, clockPhase{local: step, vendor: 15}, clockPhase{}))
	}
}

// These are also the inputs of timestamps that were ahead before any agreement, whose return therefore counts as a lag.
func TestLagIsMeasuredBesideASlowLocalClock(t *testing.T) {
	slow := clockPhase{local: -15}
	for _, initialLag := range []time.Duration{0, 10, 20} {
		for _, lag := range []time.Duration{5, 10, 15} {
			measured := measureLastDelay(clockPhase{local: -15, lag: initialLag}, slow, clockPhase{local: -15, lag: lag})
			require.InDelta(t, float64(lag), measured.getMax().Seconds(), 0.1, "after a lag of %d s", initialLag)
		}
	}
}

func TestLagIsMeasuredWhateverTheLocalClock(t *testing.T) {
	for _, before := range []time.Duration{-15, 0, 15} {
		for _, after := range []time.Duration{-15, 0, 15} {
			lagging := clockPhase{local: after, lag: 10}
			measured := measureLastDelay(clockPhase{local: before}, clockPhase{local: after}, lagging, lagging)
			require.Greater(t, measured.getMax(), 9900*time.Millisecond, "local clock errors %d and %d", before, after)
		}
	}
}
