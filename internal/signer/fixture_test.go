package signer

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var (
	memberKey     = chaintest.NewKey(0)
	discardLogger = slog.New(slog.DiscardHandler)
)

// fixture is the signer of member 0 on a virtual clock. Its clients call the handler, without a socket.
type fixture struct {
	t         testing.TB
	genesis   *chain.Genesis
	directory string
	now       time.Time
	server    *Server
	handler   http.Handler
}

// newFixture returns a signer that grants sessions, at the due time of round 1000.
func newFixture(t testing.TB) *fixture {
	genesis := chaintest.NewBuilder(4, 1, 1_000_000).Tip.Genesis
	return newFixtureAt(t, genesis, time.UnixMilli(genesis.SampleTimeMs(1000)))
}

func newFixtureAt(t testing.TB, genesis *chain.Genesis, now time.Time) *fixture {
	f := &fixture{t: t, genesis: genesis, directory: t.TempDir(), now: now.Add(-startDelay)}
	require.NoError(t, wal.Create(f.directory))
	f.start()
	f.now = now
	t.Cleanup(func() { require.NoError(t, f.server.Close()) })
	return f
}

func (f *fixture) start() {
	server, err := Open(Options{
		Key: memberKey, Genesis: f.genesis, DataDirectory: f.directory, Logger: discardLogger, Now: func() time.Time { return f.now },
	})
	require.NoError(f.t, err)
	f.server, f.handler = server, server.newHandler()
}

// restart calls whileStopped between the two processes, and returns once the new one grants sessions.
func (f *fixture) restart(whileStopped func()) {
	require.NoError(f.t, f.server.Close())
	whileStopped()
	f.start()
	f.now = f.now.Add(startDelay)
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	f.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func (f *fixture) newClientOptions(node string) ClientOptions {
	return ClientOptions{NetworkID: f.genesis.NetworkID(), PublicKey: memberKey.PublicKey(), Node: node, Logger: discardLogger}
}

func (f *fixture) newClient(node string) *Client {
	return &Client{options: f.newClientOptions(node), transport: f}
}

func (f *fixture) sendHeartbeat(client *Client, sessionID uint64, health Health) LeaseState {
	state, err := client.sendHeartbeat(f.t.Context(), heartbeat{Node: client.options.Node, SessionID: sessionID, Health: health})
	require.NoError(f.t, err)
	return state
}

// takeOver lets the lease expire, and returns a new session without heartbeats.
func (f *fixture) takeOver() *Session {
	f.now = f.now.Add(leaseTimeout + time.Millisecond)
	client := f.newClient("node:1")
	state := f.sendHeartbeat(client, 0, Health{})
	require.NotZero(f.t, state.SessionID)
	return client.newSession(state.SessionID)
}

func (f *fixture) getScope() chain.Scope {
	tip := f.genesis.Tip()
	return tip.Scope()
}

func (f *fixture) newVoteMessage(height uint64, kind chain.VoteKind, block byte) []byte {
	return chain.Vote{Kind: kind, BlockHash: chain.Hash{block}}.Message(f.getScope(), height)
}

func (f *fixture) newCommitMessage(height, round uint64, digest byte) []byte {
	return (&chain.Commit{Round: round, Digest: chain.Hash{digest}}).Message(f.getScope(), height)
}

// requireNoConflict applies the definition of evidence, and none of the signer's own rules.
func requireNoConflict(t require.TestingT, signed []*statement) {
	for index, first := range signed {
		for _, second := range signed[:index] {
			if first.scope != second.scope || first.height != second.height {
				continue
			}
			if first.commit != nil && second.commit != nil {
				require.Equal(t, first.commit, second.commit)
			} else if first.vote != nil && second.vote != nil {
				require.False(t, first.vote.ConflictsWith(*second.vote), "%v and %v at height %d", first.vote, second.vote, first.height)
			}
		}
	}
}
