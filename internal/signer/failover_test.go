package signer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	linkDelay = 50 * time.Millisecond
	// faultRound is the round from whose first request the steps are counted.
	faultRound = 2
)

// faultKind is what happens to the request during which the active node fails.
type faultKind string

const (
	faultLostResponse faultKind = "lost response"
	// faultLateRequest is a paused node or a slow link: the request reaches the signer after the takeover.
	faultLateRequest faultKind = "late request"
	// faultSignerCrash follows the request. faultSignerRollback also restores the signer's disk of before the launch.
	faultSignerCrash    faultKind = "signer crash"
	faultSignerRollback faultKind = "signer rollback"
)

// memoryHistory is a round store.
type memoryHistory struct{ rounds []replica.Published }

var errNotStored = errors.New("not stored")

func (h *memoryHistory) LatestHeight() uint64 { return 2 * uint64(len(h.rounds)) }

func (h *memoryHistory) RoundAtHeight(height uint64) (*chain.Round, error) {
	if height == 0 || height%2 != 0 || height > h.LatestHeight() {
		return nil, errNotStored
	}
	return h.rounds[height/2-1].Round, nil
}

func (h *memoryHistory) Transcript(round uint64) (*chain.Transcript, error) {
	for _, published := range h.rounds {
		if published.Round.Header.Round == round && published.Transcript != nil {
			return published.Transcript, nil
		}
	}
	return nil, errNotStored
}

func (*memoryHistory) Committee(chain.Hash) (*chain.Committee, error) { return nil, errNotStored }

type lockstepNode struct {
	key     chain.MemberKey
	machine *replica.Replica
	history *memoryHistory
	// session is nil unless the node is member 0's.
	session  *Session
	inFlight []replica.Envelope
}

// failoverRun drives real replicas and a real signer on a virtual clock. Each message takes one step of linkDelay.
type failoverRun struct {
	*fixture
	startedAt time.Time
	// nodes is indexed by member. An entry is nil while no node runs.
	nodes      []*lockstepNode
	startCount byte

	kind faultKind
	// requestsUntilFault counts down from the first request of faultRound.
	requestsUntilFault int
	failedAt           time.Time
	failedRequest      *http.Request
	failedBody         []byte
	signed             []*statement
}

// RoundTrip injects the fault, and records every signed statement.
func (r *failoverRun) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	isFault := false
	if request.URL.Path != pathHeartbeat && r.genesis.RoundAt(r.now.Add(r.genesis.Period()/2).UnixMilli()) >= faultRound {
		isFault, r.requestsUntilFault = r.requestsUntilFault == 0, r.requestsUntilFault-1
	}
	if isFault {
		r.failedAt, r.failedRequest, r.failedBody = r.now, request, body
		if r.kind == faultLateRequest {
			return nil, io.ErrUnexpectedEOF
		}
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	response, _ := r.fixture.RoundTrip(request)
	if signed, err := parseStatement(body); err == nil && response.StatusCode == http.StatusOK {
		r.signed = append(r.signed, signed)
	}
	if isFault && r.kind != faultLostResponse {
		r.restartSigner()
	}
	if isFault {
		return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
	}
	return response, nil
}

func (r *failoverRun) restartSigner() {
	require.NoError(r.t, r.server.Close())
	if r.kind == faultSignerRollback {
		require.NoError(r.t, errors.Join(os.RemoveAll(r.directory), os.Mkdir(r.directory, 0o700), wal.Create(r.directory)))
	}
	r.start()
}

func (r *failoverRun) readClocks() replica.Instant {
	return replica.Instant{Monotonic: time.Second + r.now.Sub(r.startedAt), Wall: r.now}
}

func (r *failoverRun) startNode(member int, session *Session, rounds []replica.Published) {
	key := chaintest.NewKey(member)
	node := &lockstepNode{key: key.PublicKey(), history: &memoryHistory{slices.Clone(rounds)}, session: session}
	r.startCount++
	config := replica.Config{
		Genesis: r.genesis, Signer: key, Verifier: chain.StandardVerifier{}, Random: rand.NewChaCha8([32]byte{r.startCount}),
		History: node.history, Sample: func([]string) chain.Report { return chain.NewExactReport([]chain.Price{chain.MinPrice}) },
	}
	if session != nil {
		recovery, err := session.ReadLog()
		require.NoError(r.t, err)
		for _, encoded := range recovery.Records {
			config.Log = append(config.Log, new(wire.Record))
			require.NoError(r.t, proto.Unmarshal(encoded, config.Log[len(config.Log)-1]))
		}
		config.Signer = session
	}
	var err error
	node.machine, err = replica.New(config, r.readClocks())
	require.NoError(r.t, err)
	for _, peer := range r.nodes {
		if peer == nil {
			continue
		}
		for _, pair := range [][2]*lockstepNode{{node, peer}, {peer, node}} {
			pair[0].machine.Connect(r.readClocks(), pair[1].key)
			pair[0].machine.SetRoundTrip(pair[1].key, 2*linkDelay)
		}
	}
	r.nodes[member] = node
}

// pollSigner sends the heartbeats of member 0's nodes, and starts the standby once it has a session.
func (r *failoverRun) pollSigner() {
	if active := r.nodes[0]; active != nil {
		r.sendHeartbeat(active.session.client, active.session.id, healthy)
		return
	}
	client := r.newClient("node:1")
	client.transport = r
	sessionID := r.sendHeartbeat(client, 0, healthy).SessionID
	if sessionID == 0 {
		return
	}
	if request := r.failedRequest; request != nil {
		request.Body = io.NopCloser(bytes.NewReader(r.failedBody))
		response, _ := r.fixture.RoundTrip(request)
		require.NoError(r.t, response.Body.Close())
		require.Equal(r.t, http.StatusConflict, response.StatusCode)
	}
	// The standby has followed the chain as an observer, which is up to one round behind.
	rounds := r.nodes[1].history.rounds
	r.startNode(0, client.newSession(sessionID), rounds[:max(0, len(rounds)-1)])
}

func (r *failoverRun) runStep() {
	r.now = r.now.Add(linkDelay)
	for _, sender := range r.nodes {
		if sender != nil {
			r.deliverMessages(sender)
		}
	}
	if r.now.Sub(r.startedAt)%heartbeatInterval == 0 {
		r.pollSigner()
	}
	for member, node := range r.nodes {
		if node != nil && r.advanceNode(node) != nil {
			require.ErrorIs(r.t, node.session.Err(), io.ErrUnexpectedEOF, "the signer refuses nothing that an honest node asks for")
			// The peers see no disconnection, as after a pause or a cut.
			r.deliverMessages(node)
			r.nodes[member] = nil
		}
	}
}

func (r *failoverRun) deliverMessages(sender *lockstepNode) {
	for _, envelope := range sender.inFlight {
		for _, key := range envelope.To {
			if receiver := r.nodes[r.genesis.Committee.FindMember(key)]; receiver != nil {
				receiver.machine.Receive(r.readClocks(), sender.key, envelope.Message)
			}
		}
	}
	sender.inFlight = nil
}

// advanceNode follows the order of replica.Output, and returns the error that has ended the node's session.
func (r *failoverRun) advanceNode(node *lockstepNode) error {
	output := node.machine.Advance(r.readClocks())
	require.Empty(r.t, output.Evidence)
	require.Nil(r.t, output.Truncation)
	if session := node.session; session != nil {
		for _, event := range output.Events {
			if event.Kind == replica.EventTickQuorum {
				_, _, _ = session.post(pathReserve, fmt.Appendf(nil, `{"incarnation":%d,"height":%d}`,
					node.machine.Status().Incarnation, event.Height))
			}
		}
		if output.SendsFirst && session.Err() == nil {
			node.inFlight = output.Messages
		}
		if err := r.writeLog(session, output); err != nil {
			return err
		}
	}
	node.history.rounds, node.inFlight = append(node.history.rounds, output.Rounds...), output.Messages
	for _, job := range output.SyncJobs {
		answer := blocksync.Answer(node.history, job.Message, job.TargetSize)
		node.inFlight = append(node.inFlight, replica.Envelope{To: []chain.MemberKey{job.Peer}, Message: answer})
	}
	return nil
}

// writeLog leaves the errors to Session.Err.
func (r *failoverRun) writeLog(session *Session, output *replica.Output) error {
	encode := func(records []*wire.Record) (encoded [][]byte) {
		for _, record := range records {
			data, err := proto.Marshal(record)
			require.NoError(r.t, err)
			encoded = append(encoded, data)
		}
		return encoded
	}
	if len(output.PrecedingRecords) > 0 {
		_ = session.Append(encode(output.PrecedingRecords))
	}
	switch {
	case output.ResetLog:
		_ = session.Reset(encode(output.Records))
	case output.SendsFirst && !slices.ContainsFunc(output.Records, (*wire.Record).IsOwnCommit):
		session.Stage(encode(output.Records))
	case len(output.Records) > 0:
		_ = session.Append(encode(output.Records))
	}
	return session.Err()
}

// runFailover fails member 0 at one request, and runs until a later round counts it. With 3 running members, every round needs it.
func runFailover(t *testing.T, period time.Duration, runningCount int, kind faultKind, requestIndex int) *failoverRun {
	genesis := chaintest.NewBuilder(4, 1, 1_000_000).Tip.Genesis
	genesis.PeriodMs = period.Milliseconds()
	startedAt := time.UnixMilli(genesis.SampleTimeMs(1)).Add(-950 * time.Millisecond)
	r := &failoverRun{
		fixture: newFixtureAt(t, genesis, startedAt), startedAt: startedAt, nodes: make([]*lockstepNode, 4),
		kind: kind, requestsUntilFault: requestIndex,
	}
	for member := 1; member < runningCount; member++ {
		r.startNode(member, nil, nil)
	}
	r.pollSigner()
	for {
		r.runStep()
		require.Less(t, r.now.Sub(startedAt), 10*period, "the member has not returned")
		if rounds := r.nodes[1].history.rounds; !r.failedAt.IsZero() && len(rounds) > 0 {
			header := &rounds[len(rounds)-1].Round.Header
			if header.Counted.Has(0) && genesis.SampleTimeMs(header.Round) > r.failedAt.UnixMilli()+leaseTimeout.Milliseconds() {
				return r
			}
		}
	}
}

func TestFailoverAtEveryRequestOfARound(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 30 * time.Second} {
		for _, runningCount := range []int{4, 3} {
			for _, kind := range []faultKind{faultLostResponse, faultLateRequest, faultSignerCrash, faultSignerRollback} {
				t.Run(fmt.Sprintf("%s, %d members, %s", period, runningCount, kind), func(t *testing.T) {
					t.Parallel()
					checkEveryRequest(t, period, runningCount, kind)
				})
			}
		}
	}
}

// checkEveryRequest covers the requests of one period.
func checkEveryRequest(t *testing.T, period time.Duration, runningCount int, kind faultKind) {
	var firstFailedAt time.Time
	var missedCounts []int
	paths := map[string]bool{}
	for requestIndex := 0; ; requestIndex++ {
		r := runFailover(t, period, runningCount, kind, requestIndex)
		if firstFailedAt = cmp.Or(firstFailedAt, r.failedAt); r.failedAt.Sub(firstFailedAt) >= period {
			break
		}
		paths[r.failedRequest.URL.Path] = true
		requireNoConflict(t, r.signed)

		rounds := r.nodes[1].history.rounds
		missedCount := int(rounds[len(rounds)-1].Round.Header.Round)
		for _, published := range rounds {
			if published.Round.Header.Counted.Has(0) {
				missedCount--
			}
		}
		missedCounts = append(missedCounts, missedCount)
	}
	t.Logf("missed rounds by request: %v", missedCounts)
	limit := 3 * time.Second
	if kind == faultSignerCrash || kind == faultSignerRollback {
		limit += startDelay
	}
	require.LessOrEqual(t, slices.Max(missedCounts), max(1, int(limit/period)))
	expectedPaths := map[string]bool{pathReserve: true, pathSign: true, pathSignShare: true, pathAppendLog: true, pathResetLog: true}
	require.Equal(t, expectedPaths, paths)
}
