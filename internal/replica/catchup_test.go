package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/byzantine"
	"github.com/pico-markets/oracle/internal/sim"
	"github.com/pico-markets/oracle/internal/wire"
)

// A member claims a later height every 100 ms, and answers each request with a forgery.
func TestForgerOfACertificateIsNotAskedAgain(t *testing.T) {
	const claimCount = 100
	claim := []*wire.Message{{Height: 1000, Body: &wire.Message_Status{Status: &wire.Status{}}}}
	config := newInjectionConfig(faultyMember, -20*time.Second, func() []*wire.Message { return claim })
	setByzantine(&config, []int{faultyMember}, byzantine.LieSync)
	for fault := config.Faults[0]; len(config.Faults) < claimCount; config.Faults = append(config.Faults, fault) {
		fault.At += 100 * time.Millisecond
	}
	requestCount := 0
	config.Intercept = func(p sim.Packet) time.Duration {
		if p.From == 0 && p.To == faultyMember && p.Message.GetSyncRequest() != nil {
			requestCount++
		}
		return 0
	}
	runScenario(t, config)
	require.Positive(t, requestCount)
	require.Less(t, requestCount, claimCount/10)
}
