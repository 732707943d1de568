package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/signer"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// emitAndWait returns once the node has performed outputs. Unlike performOutput, it needs no peer.
func (f *fixture) emitAndWait(outputs ...*replica.Output) {
	for _, output := range append(outputs, new(replica.Output)) {
		f.machine.emit(output)
	}
	f.waitUntil("the outputs", f.machine.check(func() bool { return len(f.machine.outputs) == 0 }))
}

// replaceActiveNode has one node perform outputs, and then gives the session to a node with an empty store.
func (f *fixture) replaceActiveNode(outputs ...*replica.Output) {
	advanceClock := f.startSigner()
	f.startWithoutPeer()
	f.waitUntilActive()
	f.emitAndWait(outputs...)
	f.stop()
	require.NoError(f.t, receiveFrom(f.t, f.exited))

	require.NoError(f.t, os.RemoveAll(f.home.DataDirectory))
	advanceClock(time.Minute)
	f.startWithoutPeer()
	f.waitUntilActive()
}

func TestNextActiveNodeGetsTheRevealsOfTheLoggedRound(t *testing.T) {
	for name, test := range map[string]struct {
		roundCount int
		// syncedCount rounds reach the next active node from its peers, without their transcripts.
		syncedCount  int
		isResetAgain bool
	}{
		"the next round":                  {roundCount: 1},
		"after a second replacement":      {roundCount: 1, isResetAgain: true},
		"a later round":                   {roundCount: 2, syncedCount: 1},
		"a round that a peer has as well": {roundCount: 2, syncedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			outputs, synced := []*replica.Output{{ResetLog: true}, {ResetLog: test.isResetAgain}}, new(replica.Output)
			for index := range test.roundCount {
				round, transcript := f.builder.Extend(chaintest.Options{})
				outputs[0].Rounds = append(outputs[0].Rounds, replica.Published{Round: round, Transcript: transcript})
				if index < test.syncedCount {
					synced.Rounds = append(synced.Rounds, replica.Published{Round: round})
				}
			}
			f.replaceActiveNode(outputs...)
			f.machine.emit(synced)
			f.waitForResponse(f.home.Config.API.Listen, fmt.Sprintf("/v1/rounds/%d/reveals", test.roundCount), http.StatusOK, "")
		})
	}
}

func TestNextActiveNodeRejectsAlteredRevealsOfTheLoggedRound(t *testing.T) {
	f := newFixture(t)
	round, transcript := f.builder.Extend(chaintest.Options{})
	transcript.Reveals[0].Salt[0]++
	f.replaceActiveNode(&replica.Output{Rounds: []replica.Published{{Round: round, Transcript: transcript}}, ResetLog: true})
	f.requireRoundResponse(1, http.StatusOK, round.Header.Hash().String())
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/1/reveals", http.StatusNotFound, "")
}

func TestPeerThatKnowsOnlyTheAddressOfAStandbyFindsItsActiveNode(t *testing.T) {
	f := newFixture(t)
	standbyRecord := f.signOwnAddress()
	_, activeRecord := f.startPeer(0)
	f.startSigner()
	activeClient, err := signer.NewClient(signer.ClientOptions{
		Address: f.home.Config.Signer.Address, NetworkID: f.home.Genesis.NetworkID(), PublicKey: nodeKey, Node: activeRecord.Address,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer activeClient.Close()
	defer activeClient.AcquireSession(t.Context(), func() signer.Health { return signer.Health{IsHealthy: true} }).Close()

	f.startWithoutPeer()
	peer, _ := f.startPeer(1, standbyRecord)
	f.waitUntil("a connection to the active node", func() bool { return peer.GetPeers()[nodeKey].IsAnswering })
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, `"role":"standby"`)
}
