package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// A member claims a later height every 100 ms, and answers each request with a forgery.
func TestForgerOfACertificateIsNotAskedAgain(t *testing.T) {
	const claimCount = 100
	claim := []*wire.Message{{Height: 1000, Body: &wire.Message_Status{Status: &wire.Status{}}}}
	config := newInjectionConfig(faultyMember, -20*time.Second, func() []*wire.Message { return claim })
	setByzantine(&config, []int{faultyMember}, byzantine.ForgeSync)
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

// Only the faulty node 0 forms the notarization of view 0, and the quorum of the others needs node 1.
func TestMemberThatSyncsTheRoundInProgressForwardsItsCertificate(t *testing.T) {
	const height = 4
	config := newLANConfig(4)
	config.Byzantine = []int{0}
	config.Faults = []sim.Fault{
		{At: 2*period + 70*time.Millisecond, Nodes: []int{0}, Effect: sim.Inject{GetMessages: func() []*wire.Message {
			return []*wire.Message{{Height: height + 1, Body: &wire.Message_Status{Status: &wire.Status{Tick: 2}}}}
		}}},
	}
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		isVote := p.Message.Height == height && p.Class >= sim.ClassNotarize && p.Class <= sim.ClassFinalization
		return isVote && (p.From == 0 || p.To == 1 || p.From == 1 && p.Message.GetVote() != nil) ||
			p.From == 0 && p.To != 1 && p.Message.Height == height+1 && p.SentAt < 5*period/2
	})
	log := recordMessages(&config)
	published := runScenario(t, config).FindRound(2)
	require.NotEmpty(t, log.findMessages(1, height, sim.ClassSync))
	require.Less(t, getLastStoreTime(published)-published.StoredAt[1], 2*linkDelay)
}
