package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Member 3 is down, so the quorum needs member 0. That one stops for a second, at each delay of round 2.
func TestKnownRestartOfANeededMemberLosesTheRoundInProgress(t *testing.T) {
	var lostCount, maxLostCount int
	for stopAt := 2*period - 20*linkDelay; stopAt < 2*period+10*linkDelay; stopAt += linkDelay {
		config := newLANConfig(4)
		config.Faults = []sim.Fault{
			{Nodes: []int{3}, At: period / 2, Effect: sim.Crash{}},
			{Nodes: []int{0}, At: stopAt, Duration: time.Second, Effect: sim.Crash{}},
		}
		result := runScenario(t, config)
		count := result.CountUnknownRounds() + result.CountSkippedRounds()
		lostCount, maxLostCount = lostCount+count, max(maxLostCount, count)
	}
	knownbug.ExpectAtMost(t, "KN24", "the most rounds that one restart loses", maxLostCount, 1)
	knownbug.ExpectAtMost(t, "KN24", "the number of restarts that lose a round", lostCount, 24)
	var violation error
	if lostCount > 0 {
		violation = fmt.Errorf("%d of 30 restarts lose their round, although a quorum is connected again within a second", lostCount)
	}
	knownbug.ExpectFailure(t, "KN24", violation)
}
