package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// startPeer runs a transport with the key of id that dials seeds, and returns it with its address.
func (f *fixture) startPeer(id int, seeds ...chain.AddressRecord) (*testPeer, chain.AddressRecord) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	peer := &testPeer{received: make(chan *wire.Message, 1000), disconnected: make(chan struct{}, 1000)}
	peer.Network, err = p2p.Start(p2p.Config{
		Key: chaintest.NewKey(id), NetworkID: f.home.Genesis.NetworkID(), Period: f.home.Genesis.Period(),
		Listener: listener, AdvertisedAddress: listener.Addr().String(), AddressFile: filepath.Join(f.t.TempDir(), p2p.AddressFileName),
		Seeds: seeds, Handler: peer, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	f.t.Cleanup(peer.Close)
	peer.SetMesh(nil)
	return peer, chain.SignAddress(chaintest.NewKey(id), 1, listener.Addr().String())
}

func (f *fixture) signOwnAddress() chain.AddressRecord {
	return chain.SignAddress(f.home.Key, 1, f.home.Config.Peer.Listen)
}

// writeCheckpoint returns a new round, which the home's checkpoint names.
func (f *fixture) writeCheckpoint() *chain.Round {
	round, _ := f.builder.Extend(chaintest.Options{})
	f.setCheckpoint(&round.Header)
	return round
}

// setCheckpoint gives the home a checkpoint file for header, which is of the genesis committee.
func (f *fixture) setCheckpoint(header *chain.Header, laterTerms ...trust.Term) {
	f.home.CheckpointFile = filepath.Join(f.home.Directory, "checkpoint.json")
	terms := []trust.Term{{FirstRound: 1, CommitteeHash: f.home.Genesis.Committee.Hash()}}
	checkpoint := trust.Checkpoint{FormatVersion: 1, Header: *header, Terms: append(terms, laterTerms...)}
	require.NoError(f.t, jsonfile.Write(f.home.CheckpointFile, checkpoint, 0o600))
}

func (f *fixture) answerBootstrapRequest(peer *testPeer, round *chain.Round) {
	request := receiveFrom(f.t, peer.received)
	require.True(f.t, request.GetSyncRequest().GetIsRepair())
	message := newRoundResponse(request, round)
	message.GetSyncResponse().Committees = [][]byte{f.home.Genesis.Committee.Encode()}
	require.NoError(f.t, sendEnvelopes(peer.Network, replica.Envelope{To: []chain.MemberKey{nodeKey}, Message: message}))
}

// startRefusingSeed adds a seed that is connected to another process with the node's key, and returns both.
func (f *fixture) startRefusingSeed(id int) (seed, original *testPeer) {
	seed, address := f.startPeer(id)
	original, _ = f.startPeer(0, address)
	f.waitUntil("the connection of the original", func() bool { return seed.GetStats().ConnectedNonMembers == 1 })
	f.home.Seeds = append(f.home.Seeds, address)
	return seed, original
}

func (f *fixture) waitForRefusal(seed *testPeer) {
	f.waitUntil("the refusal", func() bool { return seed.GetStats().Failures["duplicate_key"] > 0 })
}

// The seed is a later member, so it has no weight in the only committee that the copy knows.
func TestRefusedCopyWithoutHistoryDoesNotRedial(t *testing.T) {
	for name, hasCheckpoint := range map[string]bool{"checkpoint": true, "genesis": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			if hasCheckpoint {
				f.writeCheckpoint()
			}
			seed, original := f.startRefusingSeed(7)
			var dialCount atomic.Int64
			dial := func(ctx context.Context, _ chain.MemberKey, address string) (net.Conn, error) {
				dialCount.Add(1)
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
			defer f.runInBackground(Options{Logger: slog.New(slog.DiscardHandler), Dial: dial})()
			f.waitForRefusal(seed)
			original.Close()
			require.Never(t, func() bool { return dialCount.Load() > 1 }, 2*time.Second, 10*time.Millisecond)
		})
	}
}

func TestRefusalsDuringTheBootstrapSuspendTheNode(t *testing.T) {
	f := newFixture(t)
	round := f.writeCheckpoint()
	firstSeed, firstOriginal := f.startRefusingSeed(1)
	secondSeed, secondOriginal := f.startRefusingSeed(2)
	defer f.runInBackground(Options{Logger: slog.New(slog.DiscardHandler)})()
	f.waitForRefusal(firstSeed)
	f.waitForRefusal(secondSeed)
	firstOriginal.Close()
	secondOriginal.Close()

	member, _ := f.startPeer(3, f.signOwnAddress())
	f.answerBootstrapRequest(member, round)
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, "this copy does not vote")
}

func TestIdleNonMembersDoNotDelayTheBootstrap(t *testing.T) {
	synctest.Test(t, checkBootstrapBesideIdleNonMembers)
}

func checkBootstrapBesideIdleNonMembers(t *testing.T) {
	const nonMemberCount = 256
	asked := make(chan string, 2*nonMemberCount)
	b := newBootstrapper(t.Context(), new(peerSources), func(ctx context.Context, source historysync.Source) error {
		asked <- source.Name()
		<-ctx.Done()
		return ctx.Err()
	})
	for index := range nonMemberCount {
		b.Connect(chain.MemberKey{byte(index)})
	}
	b.Connect(peerKey)

	startedAt, askedAfter := time.Now(), map[string]time.Duration{}
	b.startAttempts([]chain.MemberKey{peerKey})
	for range nonMemberCount + 1 {
		name := <-asked
		askedAfter[name] = time.Since(startedAt)
	}
	require.Len(t, askedAfter, nonMemberCount+1)
	require.Equal(t, meshAttemptInterval, askedAfter[b.sources.findSource(peerKey).Name()])
	require.Less(t, time.Since(startedAt), historysync.PeerTimeout)
}
