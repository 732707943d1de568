package node

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// replaceActiveNode has one node store rounds and replace the signer's log, and then gives the session to a node with an empty store.
func (f *fixture) replaceActiveNode(rounds ...replica.Published) {
	advanceClock := f.startSigner()
	f.startWithoutPeer()
	f.waitUntilActive()
	f.machine.emit(&replica.Output{Rounds: rounds, ResetLog: true})
	f.machine.emit(new(replica.Output))
	f.waitUntil("both outputs", f.machine.check(func() bool { return len(f.machine.outputs) == 0 }))
	f.stop()
	require.NoError(f.t, receiveFrom(f.t, f.exited))

	require.NoError(f.t, os.RemoveAll(f.home.DataDirectory))
	advanceClock(time.Minute)
	f.startWithoutPeer()
	f.waitUntilActive()
}

func TestKnownNextActiveNodeLacksTheRevealsOfTheLoggedRound(t *testing.T) {
	f := newFixture(t)
	round, transcript := f.builder.Extend(chaintest.Options{})
	f.replaceActiveNode(replica.Published{Round: round, Transcript: transcript})
	// This bounds the bug: the round itself is served.
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/1", http.StatusOK, round.Header.Hash().String())
	var violation error
	if code, _ := f.get(f.home.Config.API.Listen, "/v1/rounds/1/reveals"); code != http.StatusOK {
		violation = fmt.Errorf("the reveals of round 1 have status %d", code)
	}
	knownbug.ExpectFailure(t, "CO1171", violation)
}
