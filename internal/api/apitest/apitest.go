// Package apitest serves generated chains through the real store and API, for tests and benchmarks.
package apitest

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// Test is the part of testing.TB that this package uses.
type Test interface {
	require.TestingT
	TempDir() string
	Cleanup(func())
}

// Network is a generated chain with 1 s rounds, and a clock that follows its newest round.
type Network struct {
	*chaintest.Builder
	Genesis *chain.Genesis
	// Rounds and Transcripts are indexed by round number.
	Rounds      map[uint64]*chain.Round
	Transcripts map[uint64]*chain.Transcript
	timeMs      atomic.Int64
}

// NewNetwork returns a chain without rounds, which began at genesisTime.
func NewNetwork(memberCount, pairCount int, genesisTime time.Time) *Network {
	return newNetwork(chaintest.NewBuilder(memberCount, pairCount, genesisTime.UnixMilli()))
}

// NewFormat1Network is NewNetwork for a chain that has format 1 until IsFormat1 is cleared.
func NewFormat1Network(memberCount, pairCount int, genesisTime time.Time) *Network {
	return newNetwork(chaintest.NewFormat1Builder(memberCount, pairCount, genesisTime.UnixMilli()))
}

func newNetwork(builder *chaintest.Builder) *Network {
	network := &Network{
		Builder: builder, Genesis: builder.Tip.Genesis, Rounds: map[uint64]*chain.Round{}, Transcripts: map[uint64]*chain.Transcript{},
	}
	network.timeMs.Store(network.Genesis.GenesisTimeMs)
	return network
}

// Now reads the network's clock.
func (n *Network) Now() time.Time { return time.UnixMilli(n.timeMs.Load()) }

// AdvanceClock moves the clock until the next round is added.
func (n *Network) AdvanceClock(duration time.Duration) { n.timeMs.Add(duration.Milliseconds()) }

// AddRound builds one round, which no node has yet.
func (n *Network) AddRound(options chaintest.Options) *chain.Round {
	round, transcript := n.Extend(options)
	n.Rounds[round.Header.Round], n.Transcripts[round.Header.Round] = round, transcript
	n.timeMs.Store(round.Header.TimestampMs)
	return round
}

// AddRounds builds count rounds in which every member is counted.
func (n *Network) AddRounds(count int) {
	for range count {
		n.AddRound(chaintest.Options{})
	}
}

// HandOver builds rounds until a committee of the members from firstID on is active, and
// returns the last round of the old one.
func (n *Network) HandOver(firstID int, pairs []string) *chain.Round {
	next := n.NewCommittee(firstID, len(n.Tip.Committee.Members), pairs)
	round := n.AddRound(chaintest.Options{Approve: next})
	for round.Header.NextCommitteeHash != next.Hash() {
		round = n.AddRound(chaintest.Options{})
	}
	return round
}

// AddRestart continues the chain from its tip with five rounds of a new incarnation. It returns n.
func (n *Network) AddRestart(incarnation uint64, isBaseCertified bool) *Network {
	if certificate := n.Restart(incarnation); !isBaseCertified {
		base := *n.Rounds[n.Tip.Header.Round]
		base.Certificate = certificate
		n.Rounds[base.Header.Round] = &base
	}
	n.AddRound(chaintest.Options{Round: incarnation})
	n.AddRounds(4)
	return n
}

// NewEvidence returns a proof of conflicting commits and one of conflicting votes, by member 0 of the genesis committee.
func (n *Network) NewEvidence() []*chain.Evidence {
	key, tip := chaintest.NewKey(0), chain.Tip{Genesis: n.Genesis, Header: n.Genesis.Header(), Committee: n.Genesis.Committee}
	commits := chain.Evidence{FormatVersion: chain.FormatVersion, CommitteeHash: tip.Committee.Hash(), Height: 1}
	votes := commits
	for index := range byte(2) {
		commits.Commits = append(commits.Commits, *tip.SignCommit(key, 1, &chain.Reveal{Salt: chain.Salt{index}}))
		vote := chain.Vote{Kind: chain.Notarize, BlockHash: chain.Hash{index + 1}}
		signature, _ := chain.StandardVerifier{}.Aggregate(key.SignShare(vote.Message(tip.Scope(), 1)))
		votes.Votes = append(votes.Votes, chain.SignedVote{Vote: vote, Signature: signature})
	}
	return []*chain.Evidence{&commits, &votes}
}

// WriteGenesis returns the path of a new genesis file.
func (n *Network) WriteGenesis(t Test) string {
	data, err := json.Marshal(n.Genesis)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

// NodeOptions configure a node. The zero value is a gateway with every round built so far.
type NodeOptions struct {
	// API is completed with the network's genesis and clock, and the node's store and status.
	API                 api.Options
	TranscriptRetention time.Duration
	// FirstRound, if not 0, starts the store at that checkpoint.
	FirstRound         uint64
	WithoutTranscripts bool
	Wrap               func(http.Handler) http.Handler
}

// Node is a store with its API on a loopback port.
type Node struct {
	URL     string
	Store   *store.Store
	Status  atomic.Pointer[api.Status]
	Stop    func()
	network *Network
	options NodeOptions
}

// StartNode starts a node that stops with the test.
func (n *Network) StartNode(t Test, options NodeOptions) *Node {
	roundStore, err := store.Open(t.TempDir(), store.Options{
		Genesis: n.Genesis, TranscriptRetention: options.TranscriptRetention, Now: n.Now,
	})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	// The duplicate keeps the port after Stop, when a parallel test could otherwise get it.
	socket, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, socket.Close()) })
	node := &Node{URL: "http://" + listener.Addr().String(), Store: roundStore, network: n, options: options}
	node.Status.Store(&api.Status{State: api.StateObserver, IsRecovered: true})
	node.Sync(t)

	options.API.Genesis, options.API.Store, options.API.Now = n.Genesis, roundStore, n.Now
	options.API.Status = func() api.Status { return *node.Status.Load() }
	// Tests run many nodes in one process.
	defaultLimits := api.NewGatewayLimits()
	defaultLimits.MinHeapBytes = 0
	options.API.Limits = cmp.Or(options.API.Limits, defaultLimits)
	options.API.Logger = cmp.Or(options.API.Logger, slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
	server, err := api.New(options.API)
	require.NoError(t, err)
	var handler http.Handler = server
	if options.Wrap != nil {
		handler = options.Wrap(handler)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		assert.NoError(t, server.Serve(ctx, listener, handler))
	}()
	node.Stop = sync.OnceFunc(func() {
		cancel()
		<-stopped
		refuseConnections(t, socket)
	})
	t.Cleanup(func() {
		cancel()
		<-stopped
		assert.NoError(t, roundStore.Close())
	})
	return node
}

// refuseConnections closes every connection to the socket of a stopped node.
func refuseConnections(t Test, socket *os.File) {
	listener, err := net.FileListener(socket)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, listener.Close()) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
}

// Sync stores the rounds that the node lacks.
func (n *Node) Sync(t Test) {
	for _, committee := range n.network.Committees {
		require.NoError(t, n.Store.PutCommittee(committee))
	}
	var rounds []*chain.Round
	for number := max(n.Store.LatestHeader().Round+1, n.options.FirstRound); number <= n.network.Tip.Header.Round; number++ {
		round := n.network.Rounds[number]
		if round == nil {
			continue
		}
		if !n.options.WithoutTranscripts {
			require.NoError(t, n.Store.PutTranscript(n.network.Transcripts[number]))
		}
		if number == n.options.FirstRound {
			require.NoError(t, n.Store.StartAt(round))
		} else {
			rounds = append(rounds, round)
		}
	}
	if len(rounds) > 0 {
		require.NoError(t, n.Store.Append(rounds...))
	}
}

// Backfill stores the history leaves and handovers before FirstRound, as a running node does.
func (n *Node) Backfill(t Test) {
	var window chain.HistoryWindow
	var handovers []chain.CertifiedHeader
	for _, number := range slices.Sorted(maps.Keys(n.network.Rounds)) {
		round := n.network.Rounds[number]
		if round.Header.PreviousRound > 0 {
			window.Leaves = append(window.Leaves, round.Header.ParentLeaf())
		}
		if round.Header.IsHandover() && number < n.options.FirstRound {
			handovers = append(handovers, chain.NewCertifiedHeader(round))
		}
	}
	if _, end := n.Store.FindMissingHistory(); end > 0 {
		window.Leaves = window.Leaves[:end]
		require.NoError(t, n.Store.PutHistoryWindow(end, window))
	}
	for _, handover := range slices.Backward(handovers) {
		committees := n.network.Committees
		require.NoError(t, n.Store.PutHandover(&handover, committees[handover.CommitteeHash], committees[handover.NextCommitteeHash]))
	}
}
