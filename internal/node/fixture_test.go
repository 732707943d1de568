package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/racebuild"
)

const testTimeout = racebuild.Slowdown * 30 * time.Second

// scriptedMachine returns the outputs that a test queues, and records its inputs.
type scriptedMachine struct {
	acceptances []chain.Hash
	config      replica.Config

	mutex     sync.Mutex
	status    replica.Status
	outputs   []*replica.Output
	connected []chain.MemberKey
	received  []*wire.Message
	approvals []*chain.Committee
	// refundedSize is the sum of the calls of RefundUplink.
	refundedSize int
}

func (m *scriptedMachine) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *scriptedMachine) check(condition func() bool) func() bool {
	return func() (result bool) {
		m.update(func() { result = condition() })
		return result
	}
}

func (m *scriptedMachine) Connect(_ replica.Instant, peer chain.MemberKey) {
	m.update(func() { m.connected = append(m.connected, peer) })
}

func (*scriptedMachine) Disconnect(chain.MemberKey)                  {}
func (*scriptedMachine) SetRoundTrip(chain.MemberKey, time.Duration) {}

func (m *scriptedMachine) Receive(_ replica.Instant, _ chain.MemberKey, message *wire.Message) {
	m.update(func() { m.received = append(m.received, message) })
}

func (m *scriptedMachine) SetApprovals(documents []*chain.Committee) {
	m.update(func() { m.approvals = documents })
}

func (m *scriptedMachine) Advance(now replica.Instant) *replica.Output {
	output := new(replica.Output)
	m.update(func() {
		if len(m.outputs) > 0 {
			output, m.outputs = m.outputs[0], m.outputs[1:]
		}
	})
	output.WakeAt = now.Monotonic + 5*time.Millisecond
	return output
}

func (m *scriptedMachine) Status() (status replica.Status) {
	m.update(func() { status = m.status })
	return status
}

func (m *scriptedMachine) emit(output *replica.Output) {
	m.update(func() { m.outputs = append(m.outputs, output) })
}

// testPeer is member 1's end of the mesh.
type testPeer struct {
	*p2p.Network
	received chan *wire.Message
	// disconnected is signaled after the last message of a connection.
	disconnected chan struct{}
}

func (*testPeer) Connect(chain.MemberKey)                     {}
func (p *testPeer) Disconnect(chain.MemberKey)                { p.disconnected <- struct{}{} }
func (*testPeer) SetRoundTrip(chain.MemberKey, time.Duration) {}

func (p *testPeer) Receive(_ chain.MemberKey, payload []byte) {
	// The announcement of proposals comes at any time, beside the machine's messages.
	if message, _ := decodeMessage(payload); message.GetProposals() == nil {
		p.received <- message
	}
}

// fixture is member 0 of a test chain, run by a scripted machine.
type fixture struct {
	t       testing.TB
	builder *chaintest.Builder
	home    *home.Home
	machine *scriptedMachine
	peer    *testPeer
	// checkpointFile, now and isExpiredTrusted are passed to the next start.
	checkpointFile   string
	now              func() time.Time
	isExpiredTrusted bool
	// stop ends the node, and exited receives the result of Run.
	stop   context.CancelFunc
	exited chan error
}

var (
	nodeKey = chaintest.NewKey(0).PublicKey()
	peerKey = chaintest.NewKey(1).PublicKey()
)

func newFixture(t *testing.T) *fixture {
	return newMemberFixture(t, chaintest.NewBuilder(4, 3, time.Now().UnixMilli()), 0)
}

func newMemberFixture(t testing.TB, builder *chaintest.Builder, id int) *fixture {
	reservation, err := devnet.ReservePorts(devnet.PortsPerNode)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	config := home.NewConfig(home.RoleValidator)
	for index, address := range []*string{&config.Peer.Listen, &config.API.Listen, &config.Metrics.Listen} {
		*address = (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: reservation.Ports[index]}).String()
	}
	config.Peer.AdvertisedAddress = config.Peer.Listen
	vendor := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(vendor.Close)
	config.Feed = market.DefaultConfig().FeedConfig(vendor.URL, 0)
	directory := t.TempDir()
	h := &home.Home{Directory: directory, DataDirectory: filepath.Join(directory, "data"), Config: config, Genesis: builder.Tip.Genesis,
		Key: chaintest.NewKey(id)}
	require.NoError(t, os.Mkdir(h.DataDirectory, 0o700))
	start, err := proto.Marshal(&wire.Record{Height: 1, Body: &wire.Record_Start{Start: &wire.LogStart{}}})
	require.NoError(t, err)
	require.NoError(t, wal.Create(h.DataDirectory, start))
	return &fixture{t: t, builder: builder, home: h}
}

// start runs the node and connects a peer to it.
func (f *fixture) start() {
	f.startWithoutPeer()
	f.peer, _ = f.startPeer(1, f.signOwnAddress())
	f.waitUntil("connection", f.machine.check(func() bool {
		return slices.Contains(f.machine.connected, peerKey) && f.peer.GetStats().ConnectedMembers == 1
	}))
}

func (f *fixture) startWithoutPeer() {
	machine := &scriptedMachine{status: replica.Status{State: replica.StateSyncing, Committee: f.home.Genesis.Committee}}
	machine.emit(&replica.Output{Mesh: []chain.MemberKey{nodeKey, peerKey}})
	ctx, stop := context.WithCancel(context.Background())
	exited, finished := make(chan error, 1), make(chan struct{})
	go func() {
		defer close(finished)
		exited <- Run(ctx, f.home, Options{
			Logger: slog.New(slog.DiscardHandler), CheckpointFile: f.checkpointFile, Now: f.now, TrustExpiredCheckpoint: f.isExpiredTrusted,
			NewMachine: func(config replica.Config, _ replica.Instant) (replica.Machine, error) {
				machine.config = config
				return machine, nil
			},
		})
	}()
	f.t.Cleanup(func() { stop(); <-finished })
	f.machine, f.stop, f.exited = machine, stop, exited
}

func (f *fixture) shutDown() {
	f.peer.Close()
	f.stop()
	require.NoError(f.t, receiveFrom(f.t, f.exited))
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, 5*time.Millisecond, description)
}

func receiveFrom[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "timeout while waiting on a channel")
	}
	return value
}

func (f *fixture) sendToNode(message *wire.Message) {
	require.NoError(f.t, sendEnvelopes(f.peer.Network, replica.Envelope{To: []chain.MemberKey{nodeKey}, Message: message}))
}

// publishRounds has the node store count new rounds.
func (f *fixture) publishRounds(count int) (rounds []*chain.Round) {
	output := new(replica.Output)
	for range count {
		round, transcript := f.builder.Extend(chaintest.Options{})
		output.Rounds, rounds = append(output.Rounds, replica.Published{Round: round, Transcript: transcript}), append(rounds, round)
	}
	f.performOutput(output)
	return rounds
}

// performOutput returns once the node has applied output.
func (f *fixture) performOutput(output *replica.Output) {
	output.Messages = newEnvelopes(0)
	f.machine.emit(output)
	// The node also sends requests for history.
	for !proto.Equal(receiveFrom(f.t, f.peer.received), output.Messages[0].Message) {
		continue
	}
}

func (f *fixture) get(address, path string) (statusCode int, body string) {
	response, err := http.Get("http://" + address + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func (f *fixture) waitForResponse(address, path string, expectedCode int, expectedText string) {
	f.t.Helper()
	f.waitUntil(path+" with "+expectedText, func() bool {
		code, body := f.get(address, path)
		return code == expectedCode && strings.Contains(body, expectedText)
	})
}

func (f *fixture) waitForMetric(line string) {
	f.t.Helper()
	f.waitForResponse(f.home.Config.Metrics.Listen, "/metrics", http.StatusOK, "\n"+line+"\n")
}

func newEnvelopes(height uint64) []replica.Envelope {
	return []replica.Envelope{{To: []chain.MemberKey{peerKey},
		Message: &wire.Message{Height: height, Body: &wire.Message_Entry{Entry: []byte("entry")}}}}
}

func mustMarshal(t testing.TB, message proto.Message) []byte {
	data, err := proto.Marshal(message)
	require.NoError(t, err)
	return data
}

func (m *scriptedMachine) RefundUplink(savedSize int) {
	m.update(func() { m.refundedSize += savedSize })
}

func (*scriptedMachine) ReceiveGatewayAnswer(replica.Instant, *blocksync.GatewayAnswer) {}

func (m *scriptedMachine) AcceptDataLoss(committeeHash chain.Hash) {
	m.update(func() { m.acceptances = append(m.acceptances, committeeHash) })
}
