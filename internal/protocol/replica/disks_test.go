package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/signing"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// diskNetwork runs replicas with real keys and disks in virtual time. It allows the checkpoints and the logs
// of format 1 that are outside the simulator's fault model. Each message takes one step of linkDelay.
type diskNetwork struct {
	t       *testing.T
	genesis *chain.Genesis
	nodes   []*diskNode
	now     replica.Instant
	random  *rand.ChaCha8
	links   map[link]bool
	// isDropped may be nil.
	isDropped func(from, to int, message *wire.Message) bool
	// certified has every round that any node has stored with its own certificate, by number.
	certified map[uint64][]chain.Hash
	evidence  []*chain.Evidence
	// checkpointHeight is the Config.Checkpoint.Height of later starts.
	checkpointHeight uint64
	// checkRetiredKeys is the Config.CheckRetiredKeys of later starts.
	checkRetiredKeys func(*chain.Header) error
	// gateway, if not nil, is configured at later starts. It answers only while it is not paused.
	gateway *diskNode
}

type link [2]int

func newLink(id, peerID int) link { return link{min(id, peerID), max(id, peerID)} }

// diskNode implements replica.History.
type diskNode struct {
	key        chain.MemberKey
	rounds     []*chain.Round
	log        []*wire.Record
	isLogLost  bool
	committees []*chain.Committee

	// machine is nil while the node is stopped.
	machine *replica.Replica
	// inputs queue up while isPaused.
	inputs   []func()
	isPaused bool
	wakeAt   time.Duration
}

func (n *diskNode) LatestHeight() uint64 { return 2 * uint64(len(n.rounds)) }

func (n *diskNode) RoundAtHeight(height uint64) (*chain.Round, error) {
	if height == 0 || height > n.LatestHeight() {
		return nil, errNotStored
	}
	return n.rounds[height/2-1], nil
}

func (n *diskNode) Committee(hash chain.Hash) (*chain.Committee, error) {
	for _, committee := range n.committees {
		if committee.Hash() == hash {
			return committee, nil
		}
	}
	return nil, errNotStored
}

func (n *diskNode) ListUncertifiedHeights() (heights []uint64) {
	for _, round := range n.rounds {
		if !round.IsCertified() {
			heights = append(heights, round.Header.Height)
		}
	}
	return heights
}

func (n *diskNode) Transcript(uint64) (*chain.Transcript, error) { return nil, errNotStored }

// newStoppedNetwork returns a network without nodes, a second before round 1 is due.
func newStoppedNetwork(t *testing.T, genesis *chain.Genesis) *diskNetwork {
	genesis.PeriodMs = period.Milliseconds()
	return &diskNetwork{
		t: t, genesis: genesis, random: rand.NewChaCha8([32]byte{}), links: map[link]bool{}, certified: map[uint64][]chain.Hash{},
		now: replica.Instant{Monotonic: time.Second, Wall: time.UnixMilli(genesis.SampleTimeMs(1)).Add(-time.Second)},
	}
}

// newDiskNetwork returns four running members that have stored round 1.
func newDiskNetwork(t *testing.T) *diskNetwork { return newSizedDiskNetwork(t, 4) }

func newSizedDiskNetwork(t *testing.T, memberCount int) *diskNetwork {
	n := newStoppedNetwork(t, chaintest.NewBuilder(memberCount, 1, 1000).Tip.Genesis)
	for id := range memberCount {
		n.nodes = append(n.nodes, new(diskNode))
		n.startNodes(id)
	}
	n.requireHeight(2, period)
	return n
}

func (n *diskNetwork) getKey(id int) chain.MemberKey { return n.nodes[id].key }

func (n *diskNetwork) startNodes(ids ...int) {
	for _, id := range ids {
		node := n.nodes[id]
		node.key = chaintest.NewKey(id).PublicKey()
		gatewayCount := 0
		if n.gateway != nil {
			gatewayCount = 1
		}
		var err error
		node.machine, err = replica.New(replica.Config{
			Genesis: n.genesis, Signer: chaintest.NewKey(id), Verifier: chain.StandardVerifier{}, Random: n.random,
			Sample:  func([]string) chain.Report { return chain.NewExactReport([]chain.Price{chain.MinPrice}) },
			History: node, Log: slices.Clone(node.log), IsLogLost: node.isLogLost, GatewayCount: gatewayCount,
			Checkpoint: signing.Checkpoint{Height: n.checkpointHeight}, CheckRetiredKeys: n.checkRetiredKeys,
		}, n.now)
		require.NoError(n.t, err)
		n.resumeNode(id)
	}
}

// resumeNode reconnects a node, which reads its queued inputs first.
func (n *diskNetwork) resumeNode(id int) {
	n.nodes[id].isPaused = false
	n.nodes[id].wakeAt = 0
	for peerID, peer := range n.nodes {
		if peerID != id && peer.machine != nil && !peer.isPaused {
			n.links[newLink(id, peerID)] = true
			n.queueInput(id, func(machine *replica.Replica) { machine.Connect(n.now, n.getKey(peerID)) })
			n.queueInput(peerID, func(machine *replica.Replica) { machine.Connect(n.now, n.getKey(id)) })
		}
	}
}

func (n *diskNetwork) queueInput(id int, apply func(*replica.Replica)) {
	if node := n.nodes[id]; node.machine != nil {
		node.inputs = append(node.inputs, func() { apply(node.machine) })
	}
}

// stopNodes leaves the messages that the nodes have sent in flight.
func (n *diskNetwork) stopNodes(ids ...int) {
	for _, id := range ids {
		n.nodes[id].machine = nil
		n.nodes[id].inputs = nil
		for peerID := range n.nodes {
			n.queueInput(peerID, func(machine *replica.Replica) { machine.Disconnect(n.getKey(id)) })
			delete(n.links, newLink(id, peerID))
		}
	}
}

func (n *diskNetwork) loseLogs(ids ...int) {
	n.stopNodes(ids...)
	for _, id := range ids {
		n.nodes[id].log = nil
		n.nodes[id].isLogLost = true
	}
}

// backUpDisks returns a function that stops the nodes, and puts their present disks back.
func (n *diskNetwork) backUpDisks(ids ...int) (restore func()) {
	backups := map[int]diskNode{}
	for _, id := range ids {
		backups[id] = diskNode{
			key: n.getKey(id), rounds: slices.Clone(n.nodes[id].rounds), log: slices.Clone(n.nodes[id].log),
			committees: slices.Clone(n.nodes[id].committees),
		}
	}
	return func() {
		n.stopNodes(ids...)
		for id, backup := range backups {
			*n.nodes[id] = backup
		}
	}
}

// runStep advances to the next input or timer.
func (n *diskNetwork) runStep(maxInterval time.Duration) {
	interval := maxInterval
	batches := make([][]func(), len(n.nodes))
	for id, node := range n.nodes {
		if node.machine == nil || node.isPaused {
			continue
		}
		batches[id], node.inputs = node.inputs, nil
		if len(batches[id]) > 0 {
			node.wakeAt = 0
		}
		interval = min(interval, max(node.wakeAt-n.now.Monotonic, linkDelay))
	}
	n.now = replica.Instant{Monotonic: n.now.Monotonic + interval, Wall: n.now.Wall.Add(interval)}

	for id, node := range n.nodes {
		for _, apply := range batches[id] {
			apply()
		}
		if node.machine != nil && !node.isPaused && node.wakeAt <= n.now.Monotonic {
			n.performOutput(id, node.machine.Advance(n.now))
		}
	}
}

func (n *diskNetwork) performOutput(id int, output *replica.Output) {
	node := n.nodes[id]
	node.wakeAt = output.WakeAt
	node.committees = append(node.committees, output.Committees...)
	if output.Truncation != nil {
		node.rounds = slices.Clip(node.rounds[:output.Truncation.Height/2])
	}
	for _, published := range output.Rounds {
		header := &published.Round.Header
		node.rounds = append(node.rounds, published.Round)
		if published.Round.IsCertified() && !slices.Contains(n.certified[header.Round], header.Hash()) {
			n.certified[header.Round] = append(n.certified[header.Round], header.Hash())
		}
	}
	for _, certified := range output.Certificates {
		round := *node.rounds[certified.Height/2-1]
		round.Certificate = certified.Certificate
		node.rounds = slices.Clone(node.rounds)
		node.rounds[certified.Height/2-1] = &round
		if !slices.Contains(n.certified[certified.Round], certified.HeaderHash) {
			n.certified[certified.Round] = append(n.certified[certified.Round], certified.HeaderHash)
		}
	}
	if output.ResetLog {
		node.log = nil
		node.isLogLost = false
	}
	node.log = append(node.log, output.Records...)
	n.evidence = append(n.evidence, output.Evidence...)
	for _, conflict := range output.Conflicts {
		n.evidence = append(n.evidence, conflict.Evidence)
	}

	for _, envelope := range output.Messages {
		for _, key := range envelope.To {
			n.sendMessage(id, key, envelope.Message)
		}
	}
	for _, job := range output.SyncJobs {
		n.sendMessage(id, job.Peer, blocksync.Answer(node, job.Message, job.TargetSize))
	}
	if request := output.GatewayRequest; request != nil && !n.gateway.isPaused {
		answer := n.gateway.answerAsGateway(request)
		n.queueInput(id, func(machine *replica.Replica) { machine.ReceiveGatewayAnswer(n.now, answer) })
	}
}

func (n *diskNode) answerAsGateway(request *blocksync.GatewayRequest) *blocksync.GatewayAnswer {
	answer := &blocksync.GatewayAnswer{GatewayRequest: *request, LatestRound: n.rounds[len(n.rounds)-1].Header.Round}
	if request.Tip.Height < n.LatestHeight() {
		message := &wire.Message{Height: request.Tip.Height + 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{}}}
		answer.Response = blocksync.Answer(n, message, 1<<20).GetSyncResponse()
	}
	return answer
}

func (n *diskNetwork) sendMessage(from int, key chain.MemberKey, message *wire.Message) {
	to := slices.IndexFunc(n.nodes, func(node *diskNode) bool { return node.key == key })
	if n.links[newLink(from, to)] && (n.isDropped == nil || !n.isDropped(from, to, message)) {
		n.queueInput(to, func(machine *replica.Replica) { machine.Receive(n.now, n.getKey(from), message) })
	}
}

func (n *diskNetwork) runUntil(timeout time.Duration, isReached func() bool) bool {
	for deadline := n.now.Monotonic + timeout; n.now.Monotonic < deadline && !isReached(); {
		n.runStep(deadline - n.now.Monotonic)
	}
	return isReached()
}

func (n *diskNetwork) runFor(duration time.Duration) {
	n.runUntil(duration, func() bool { return false })
}

// runIntoRound runs until stepCount steps after node 0 has logged its next commit.
func (n *diskNetwork) runIntoRound(stepCount int) {
	require.True(n.t, n.runUntil(4*period, func() bool {
		return slices.ContainsFunc(n.nodes[0].log, func(record *wire.Record) bool { return record.GetOwnCommit() != nil })
	}))
	for range stepCount {
		n.runStep(linkDelay)
	}
}

// reachesHeight reports whether every running node stores the round of height within timeout.
func (n *diskNetwork) reachesHeight(height uint64, timeout time.Duration) bool {
	return n.runUntil(timeout, func() bool {
		return !slices.ContainsFunc(n.nodes, func(node *diskNode) bool {
			return node.machine != nil && !node.isPaused && node.LatestHeight() < height
		})
	})
}

func (n *diskNetwork) requireHeight(height uint64, timeout time.Duration) {
	n.t.Helper()
	if n.reachesHeight(height, timeout) {
		return
	}
	for id, node := range n.nodes {
		if node.machine != nil {
			status := node.machine.Status()
			n.t.Logf("node %d: height %d, view %d, %q", id, status.Height, status.View, status.WaitReason)
		}
	}
	n.t.Fatalf("height %d is not stored within %v", height, timeout)
}

// findFork returns an error if two values were stored for one round.
func (n *diskNetwork) findFork() error {
	for round, hashes := range n.certified {
		if len(hashes) > 1 {
			return fmt.Errorf("round %d has the hashes %v", round, hashes)
		}
	}
	return nil
}

func (n *diskNetwork) getWaitReason(id int) string { return n.nodes[id].machine.Status().WaitReason }

func (n *diskNetwork) findEquivocation() error {
	if len(n.evidence) == 0 {
		return nil
	}
	return fmt.Errorf("member %d signed conflicting messages at height %d", n.evidence[0].Member, n.evidence[0].Height)
}
