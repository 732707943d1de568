package node

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/signer"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// startSigner moves the key to a signer, and returns a function that advances its clock. A lease expires only by that clock.
func (f *fixture) startSigner() (advanceClock func(time.Duration)) {
	// The path of a socket has at most 107 bytes.
	directory, err := os.MkdirTemp("", "signer")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { assert.NoError(f.t, os.RemoveAll(directory)) })
	require.NoError(f.t, wal.Create(directory))
	var nowMs atomic.Int64
	nowMs.Store(time.Now().UnixMilli())
	server, err := signer.Open(signer.Options{
		Key: f.home.Key, Genesis: f.home.Genesis, DataDirectory: directory, Logger: slog.New(slog.DiscardHandler),
		Now: func() time.Time { return time.UnixMilli(nowMs.Load()) },
	})
	require.NoError(f.t, err)
	f.home.Config.Signer.Address = signer.UnixPrefix + filepath.Join(directory, "socket")
	listener, err := signer.Listen(f.home.Config.Signer.Address, nil)
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- server.Serve(ctx, listener) }()
	f.t.Cleanup(func() { cancel(); assert.NoError(f.t, <-result); assert.NoError(f.t, server.Close()) })
	f.home.Record = &membership.Record{PublicKey: nodeKey, BLSPublicKey: f.home.GetBLSPublicKey()}
	f.home.Key = nil
	advanceClock = func(duration time.Duration) { nowMs.Add(duration.Milliseconds()) }
	advanceClock(time.Minute)
	return advanceClock
}

func (f *fixture) waitUntilActive() {
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, `"role":"active"`)
}

func TestNextActiveNodeGetsTheRoundThatOnlyItsPredecessorHas(t *testing.T) {
	for name, test := range map[string]struct {
		lackedParentCount int
		isBase            bool
	}{"the next round": {}, "a later round": {lackedParentCount: 1}, "the base of a restart": {isBase: true}} {
		t.Run(name, func(t *testing.T) {
			lackedParentCount := test.lackedParentCount
			f := newFixture(t)
			advanceClock := f.startSigner()
			var rounds []replica.Published
			for range lackedParentCount + 1 {
				round, transcript := f.builder.Extend(chaintest.Options{})
				rounds = append(rounds, replica.Published{Round: round, Transcript: transcript})
			}
			if test.isBase {
				rounds[0].Round.Certificate = f.builder.Restart(5)
			}
			f.startWithoutPeer()
			f.waitUntilActive()
			f.machine.emit(&replica.Output{Rounds: rounds, ResetLog: true})
			f.machine.emit(new(replica.Output))
			f.waitUntil("both outputs", f.machine.check(func() bool { return len(f.machine.outputs) == 0 }))
			f.stop()
			require.NoError(t, receiveFrom(t, f.exited))

			require.NoError(t, os.RemoveAll(f.home.DataDirectory))
			advanceClock(time.Minute)
			f.startWithoutPeer()
			f.waitUntilActive()
			f.machine.emit(&replica.Output{Rounds: rounds[:lackedParentCount]})
			f.waitUntil("the round of the log", func() bool {
				stored, err := store.ReadLatestHeader(f.home.DataDirectory)
				return err == nil && stored != nil && stored.Round == uint64(len(rounds))
			})
		})
	}
}

// The scripted machine never recovers, like one that has the answers of two members out of four.
func TestStandbyOfANeededMemberReplacesAnUnhealthyNode(t *testing.T) {
	f := newFixture(t)
	advanceClock := f.startSigner()
	unhealthy, err := f.home.NewSignerClient(slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer unhealthy.Close()
	var heartbeatCount atomic.Int64
	session := unhealthy.AcquireSession(t.Context(), func() signer.Health { heartbeatCount.Add(1); return signer.Health{} })
	defer session.Close()

	mesh := []chain.MemberKey{nodeKey}
	for id := 1; id <= 2; id++ {
		_, address := f.startPeer(id)
		f.home.Seeds, mesh = append(f.home.Seeds, address), append(mesh, address.PublicKey)
	}
	// The time that a new session has to connect passes, and the unhealthy node then renews its lease.
	advanceClock(time.Minute)
	renewedCount := heartbeatCount.Load() + 2
	f.waitUntil("a heartbeat", func() bool { return heartbeatCount.Load() >= renewedCount })
	f.startWithoutPeer()
	f.machine.emit(&replica.Output{Mesh: mesh})
	f.waitUntilActive()
}
