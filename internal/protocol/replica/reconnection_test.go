package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// After simultaneous dials, a second connection replaces the first, and discards what that had queued.
// Member 3 is down, so the round waits for member 0.
func TestEntryIsSentAgainOnEachNewConnection(t *testing.T) {
	for _, class := range []sim.Class{sim.ClassCommit, sim.ClassReveal} {
		t.Run(fmt.Sprint("class ", class), func(t *testing.T) {
			// Each run adds a reconnection just after member 0 has sent the entry that the previous run has delivered.
			faults := []sim.Fault{{Nodes: []int{3}, Effect: sim.Crash{}}}
			var lostUntil time.Duration
			for lossCount := range 3 {
				config := newLANConfig(4)
				config.Rounds, config.Faults = 1, faults
				var deliveredAt time.Duration
				config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
					if p.From != 0 || p.Class != class {
						return false
					}
					if p.SentAt >= lostUntil && deliveredAt == 0 {
						deliveredAt = p.SentAt
					}
					return p.SentAt < lostUntil
				})
				require.Equal(t, 3, runScenario(t, config).Rounds[0].Round.Header.Counted.Count(), "after %d losses", lossCount)
				if lossCount > 0 {
					require.Less(t, deliveredAt-lostUntil, 7*linkDelay, "a handshake and a state request, after %d losses", lossCount)
				}
				lostUntil = deliveredAt + time.Millisecond
				faults = append(faults, sim.Fault{At: lostUntil, Nodes: []int{0}, Effect: sim.Disconnect{}})
			}
		})
	}
}
