package node

import (
	"bytes"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRestartRestoresTheLogAndTheRounds(t *testing.T) {
	f := newFixture(t)
	f.start()
	assert.False(t, f.machine.config.IsLogLost)
	f.machine.emit(&replica.Output{Records: []*wire.Record{{Height: 1}}})
	f.machine.emit(&replica.Output{Records: []*wire.Record{{Height: 2}}, ResetLog: true})
	f.machine.emit(&replica.Output{Records: []*wire.Record{{Height: 3}, {Height: 400}, {Height: 5}}})
	f.publishRounds(2)
	f.shutDown()

	f.start()
	var heights []uint64
	for _, record := range f.machine.config.Log {
		heights = append(heights, record.GetHeight())
	}
	assert.Equal(t, []uint64{2, 3, 400, 5}, heights)
	assert.Equal(t, uint64(4), f.machine.config.History.LatestHeight())
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/2/reveals", http.StatusOK, "salt")
}

func TestWipedLogStaysLostUntilItIsReset(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.RemoveAll(f.home.DataDirectory))
	for range 2 {
		f.start()
		assert.True(t, f.machine.config.IsLogLost)
		f.shutDown()
	}
}

func TestFailedWriteStopsTheNodeBeforeItSends(t *testing.T) {
	for name, test := range map[string]struct {
		newOutput func(*chaintest.Builder) *replica.Output
		expected  error
	}{
		// A lost log refuses appends.
		"log": {func(*chaintest.Builder) *replica.Output { return &replica.Output{Records: []*wire.Record{{Height: 1}}} }, wal.ErrLost},
		"store": {func(builder *chaintest.Builder) *replica.Output {
			builder.Extend(chaintest.Options{})
			orphan, _ := builder.Extend(chaintest.Options{})
			return &replica.Output{Rounds: []replica.Published{{Round: orphan}}}
		}, store.ErrGap},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.NoError(t, os.RemoveAll(f.home.DataDirectory))
			f.start()
			f.machine.emit(&replica.Output{Messages: newEnvelopes(1)})
			assert.Equal(t, uint64(1), receiveFrom(t, f.peer.received).GetHeight())
			output := test.newOutput(f.builder)
			output.Messages = newEnvelopes(2)
			f.machine.emit(output)
			require.ErrorIs(t, receiveFrom(t, f.exited), test.expected)
			receiveFrom(t, f.peer.disconnected)
			assert.Empty(t, f.peer.received)
		})
	}
}

func TestOccupiedPortNamesItsKey(t *testing.T) {
	f := newFixture(t)
	listener, err := net.Listen("tcp", f.home.Config.Metrics.Listen)
	require.NoError(t, err)
	require.ErrorContains(t, Run(t.Context(), f.home, Options{}), "metrics.listen")
	listener.Close()
	f.start()
}

func TestMalformedMessagesAreDroppedAndCounted(t *testing.T) {
	f := newFixture(t)
	f.start()
	manyEntries := &wire.Message{Body: &wire.Message_Proposal{Proposal: &wire.Proposal{Block: &wire.Block{Entries: make([][]byte,
		2*maxFieldCount)}}}}
	for _, payload := range [][]byte{{0xff}, mustMarshal(t, manyEntries)} {
		f.peer.Send(p2p.Message{To: []chain.MemberKey{nodeKey}, Payload: payload})
	}
	f.sendToNode(&wire.Message{Body: &wire.Message_SyncResponse{SyncResponse: &wire.SyncResponse{IsRepair: true}}})
	f.sendToNode(&wire.Message{Height: 7})
	f.waitUntil("the valid message alone", f.machine.check(func() bool {
		return len(f.machine.received) == 1 && f.machine.received[0].GetHeight() == 7
	}))
	f.waitForMetric(`oracle_dropped_messages_total{reason="malformed"} 2`)
	f.waitForMetric(`oracle_dropped_messages_total{reason="unsolicited"} 1`)
}

func TestLatestRoundWaitsForRecovery(t *testing.T) {
	f := newFixture(t)
	// With a constant wall clock, rounds 1 and 2 are fresh however slowly the test runs.
	f.now = func() time.Time { return time.UnixMilli(f.home.Genesis.SampleTimeMs(1)) }
	f.start()
	address := f.home.Config.API.Listen
	f.machine.update(func() { f.machine.status.IsFetching = true })
	f.publishRounds(1)
	require.Never(t, func() bool {
		code, _ := f.get(address, "/v1/rounds/latest")
		return code != http.StatusServiceUnavailable
	}, recoveryTimeout+200*time.Millisecond, 50*time.Millisecond)
	f.machine.update(func() { f.machine.status.IsFetching = false })
	f.waitForResponse(address, "/v1/rounds/latest", http.StatusOK, `"stale":true`)
	round, _ := f.builder.Extend(chaintest.Options{})
	f.machine.update(func() { f.machine.status.IsRecovered = true })
	f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: round}}})
	f.waitForResponse(address, "/v1/rounds/latest", http.StatusOK, `"stale":false`)
}

func TestSyncJobIsAnswered(t *testing.T) {
	f := newFixture(t)
	f.start()
	rounds := f.publishRounds(3)
	request := &wire.Message{Height: 4, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{}}}
	f.machine.emit(&replica.Output{SyncJobs: []replica.SyncJob{{Peer: peerKey, Message: request, TargetSize: blocksync.ResponseSize}}})
	synced := receiveFrom(t, f.peer.received).GetSyncResponse().GetRounds()
	require.Len(t, synced, 2)
	assert.Equal(t, rounds[1].Encode(), synced[0].GetRound())
}

func TestSyncResponsesShrinkWithTheBacklog(t *testing.T) {
	builder := chaintest.NewBuilder(4, 2000, time.Now().UnixMilli())
	history, err := store.Open(t.TempDir(), store.Options{Genesis: builder.Tip.Genesis})
	require.NoError(t, err)
	defer history.Close()
	for range 10 {
		round, _ := builder.Extend(chaintest.Options{})
		require.NoError(t, history.Append(round))
	}
	countRounds := func(groupBacklogBytes int) int {
		response := blocksync.Answer(history, &wire.Message{Height: 2}, chooseSyncResponseSize(0, groupBacklogBytes))
		return len(response.GetSyncResponse().GetRounds())
	}
	assert.Equal(t, 10, countRounds(0))
	assert.Equal(t, 3, countRounds(2*syncBacklogBytes), "a round has 48 kB")
	assert.Zero(t, chooseSyncResponseSize(minSyncResponseBytes, minSyncResponseBytes))
}

// corruptStoredRound flips a bit of round in the file that holds it.
func corruptStoredRound(t *testing.T, dataDirectory string, round *chain.Round) {
	var isFound bool
	require.NoError(t, filepath.WalkDir(dataDirectory, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path)
		if offset := bytes.Index(data, round.Header.ResultsRoot[:]); offset >= 0 {
			data[offset] ^= 1
			isFound, err = true, os.WriteFile(path, data, 0o600)
		}
		return err
	}))
	require.True(t, isFound)
}

func TestDamagedHistoryIsRepairedFromAValidAnswerOnly(t *testing.T) {
	f := newFixture(t)
	f.start()
	damaged := f.publishRounds(5)[1]
	f.shutDown()
	corruptStoredRound(t, f.home.DataDirectory, damaged)
	f.start()
	address := f.home.Config.API.Listen
	f.waitForResponse(address, "/v1/rounds/2", http.StatusServiceUnavailable, "error")

	forged := *damaged
	forged.Results = slices.Clone(damaged.Results)
	forged.Results[0].Estimate++
	for _, answer := range []*chain.Round{&forged, damaged} {
		request := receiveFrom(t, f.peer.received)
		require.True(t, request.GetSyncRequest().GetIsRepair())
		require.Equal(t, damaged.Header.Height, request.GetHeight())
		f.sendToNode(newRoundResponse(request, answer))
	}
	f.waitForResponse(address, "/v1/rounds/2", http.StatusOK, damaged.Results[0].Price.String())
	f.waitForMetric("oracle_damaged_history_runs 0")
}

func TestApprovalReachesTheMachineAlsoAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.start()
	document := f.builder.NewCommittee(1, 4, chaintest.NewPairs(3))
	_, err := admin.NewClient(f.home.Directory).Approve(t.Context(), document)
	require.NoError(t, err)
	isApproved := func() bool { return len(f.machine.approvals) == 1 && f.machine.approvals[0].Hash() == document.Hash() }
	f.waitUntil("approval", f.machine.check(isApproved))
	f.shutDown()
	f.start()
	f.waitUntil("restored approval", f.machine.check(isApproved))
}

func TestMetricsDescribeTheRound(t *testing.T) {
	f := newFixture(t)
	f.start()
	withheld := chain.NewBitmap(4)
	withheld.Set(0)
	round, _ := f.builder.Extend(chaintest.Options{Round: 3, Withheld: withheld})
	f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: round}}, Events: []replica.Event{
		{Kind: replica.EventFreeze, Height: 2, Round: 3, Detail: "grace"}, {Kind: replica.EventNullification, Height: 1, Round: 3},
	}})
	for _, line := range []string{
		"oracle_latest_round 3", "oracle_rounds_skipped_total 2", "oracle_own_reveal_counted 0",
		`oracle_member_rounds_total{result="reveal_missed"} 1`,
		`oracle_freezes_total{block="price",reason="grace"} 1`, `oracle_failed_views_total{block="seal"} 1`,
		"oracle_quorum_margin_ratio -0.25",
		`oracle_round_phase_seconds_count{block="price",step="published"} 1`, "oracle_p2p_connected_members 1", "oracle_needed_weight 1",
		"oracle_pair_spare_weight_min_ratio 0", "oracle_evidence_proofs 0",
	} {
		f.waitForMetric(line)
	}
	code, _ := f.get(f.home.Config.API.Listen, "/debug/pprof/heap")
	assert.Equal(t, http.StatusNotFound, code, "profiles are only on the metrics listener")
	f.waitForResponse(f.home.Config.Metrics.Listen, "/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")
}

func TestFloodingPeerGetsOneShareOfEachBatch(t *testing.T) {
	box, flooder, other := newInbox(), chain.MemberKey{1}, chain.MemberKey{2}
	finished := make(chan struct{})
	for range maxBatchMessages {
		box.put(input{kind: inputMessage, peer: flooder}, 1)
	}
	go func() {
		defer close(finished)
		for range 10 * maxBatchMessages {
			box.put(input{kind: inputMessage, peer: flooder}, 1)
		}
	}()
	box.put(input{kind: inputMessage, peer: other}, 1)
	batch := box.drain(nil)
	require.Len(t, batch, maxBatchMessages+1)
	assert.Equal(t, other, batch[maxBatchMessages].peer)
	receiveFrom(t, box.ready)
	assert.LessOrEqual(t, len(box.drain(batch)), maxBatchMessages)
	box.close()
	receiveFrom(t, finished)
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(mustMarshal(f, newEnvelopes(1)[0].Message))
	f.Add(mustMarshal(f, &wire.Message{Body: &wire.Message_Block{Block: &wire.Block{Entries: make([][]byte, 3)}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		fieldCount := countFields(data, new(wire.Message).ProtoReflect().Descriptor())
		assert.LessOrEqual(t, fieldCount, len(data)/2)
		if message, err := decodeMessage(data); err == nil {
			again, err := decodeMessage(mustMarshal(t, message))
			require.NoError(t, err)
			assert.True(t, proto.Equal(message, again))
		}
	})
}

func TestOnlyHistoryRepliesExceedTheMessageLimit(t *testing.T) {
	f := newFixture(t)
	f.start()
	padding := make([]byte, 1<<20)
	for _, reply := range []*wire.Message{
		{Body: &wire.Message_Status{Status: &wire.Status{Subscriptions: padding}}}, {Body: &wire.Message_Committee{Committee: padding}},
	} {
		request := &wire.Message{Body: &wire.Message_CommitteeRequest{}}
		f.machine.emit(&replica.Output{Messages: []replica.Envelope{{To: []chain.MemberKey{peerKey}, Message: request}}})
		receiveFrom(t, f.peer.received)
		f.peer.Send(p2p.Message{To: []chain.MemberKey{nodeKey}, Payload: mustMarshal(t, reply), IsBulk: true})
	}
	f.waitUntil("the committee alone", f.machine.check(func() bool {
		return len(f.machine.received) == 1 && f.machine.received[0].GetCommittee() != nil
	}))
	f.waitForMetric(`oracle_dropped_messages_total{reason="malformed"} 1`)
}

func TestWaitReasonNamesMembersWithoutAnAddress(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.machine.emit(&replica.Output{Mesh: []chain.MemberKey{peerKey, chaintest.NewKey(2).PublicKey(), chaintest.NewKey(3).PublicKey()}})
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, "no address is known for member-2, member-3:")

	f.startPeer(2, f.signOwnAddress())
	f.waitUntil("no wait_reason beside a quorum", func() bool {
		code, body := f.get(f.home.Config.API.Listen, "/v1/status")
		return code == http.StatusOK && !strings.Contains(body, "no address")
	})
}
