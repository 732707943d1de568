package sim_test

import (
	"testing"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Node 0 misses 8 rounds, and node 3 crashes when it returns. From then on, 10 non-members a second
// connect to nodes 1 and 2 with new keys, and each request the stored rounds once.
func TestOutsidersCannotStarveCatchUp(t *testing.T) {
	const restartAt, interval, lifetime = 12*period + 10*time.Second, 100 * time.Millisecond, 20 * time.Second
	config, s := newAttack(4, 1)
	config.Committees[0].PairCount, config.Rounds = 400, 20
	config.Faults = []sim.Fault{
		{At: 4*period + 10*time.Second, Duration: 8*period + 25*time.Second, Nodes: []int{0}, Effect: sim.Crash{}},
		{At: restartAt, Nodes: s.faulty, Effect: sim.Crash{}},
	}
	request := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}}
	var connectOutsiders func()
	connectOutsiders = func() {
		s.SendAsOutsider(1, lifetime, request)
		s.SendAsOutsider(2, lifetime, request)
		s.Schedule(s.Now()+interval, connectOutsiders)
	}
	s.onStart = func() { s.Schedule(restartAt, connectOutsiders) }
	runAttack(t, config)
}
