package blocksync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// memoryHistory stores round n at height 2n.
type memoryHistory struct {
	*chaintest.Builder
	rounds      []*chain.Round
	transcripts []*chain.Transcript
}

func (h *memoryHistory) LatestHeight() uint64 { return uint64(2 * len(h.rounds)) }

func (h *memoryHistory) RoundAtHeight(height uint64) (*chain.Round, error) {
	return h.rounds[height/2-1], nil
}

func (h *memoryHistory) Transcript(round uint64) (*chain.Transcript, error) {
	return h.transcripts[round-1], nil
}

func (h *memoryHistory) Committee(hash chain.Hash) (*chain.Committee, error) {
	return h.Committees[hash], nil
}

func newSyncRequest(height uint64, request *wire.SyncRequest) *wire.Message {
	return &wire.Message{Height: height, Body: &wire.Message_SyncRequest{SyncRequest: request}}
}

// A round that is slightly smaller than its estimate can leave Answer just below targetSize, and it then adds another.
func TestResponseIsNoLargerThanItsCharge(t *testing.T) {
	const roundCount = 4
	for _, pairCount := range []int{1, 400, 890, 1790, 3000} {
		history := &memoryHistory{Builder: chaintest.NewBuilder(4, pairCount, 1000)}
		for range roundCount {
			round, transcript := history.Extend(chaintest.Options{})
			history.rounds = append(history.rounds, round)
			history.transcripts = append(history.transcripts, transcript)
		}
		server := Server{Period: time.Minute, StoredHeight: history.LatestHeight(), IsRoundInProgress: true}
		server.ObserveCommittee(history.Tip.Committee)

		for _, body := range []*wire.SyncRequest{{}, {WithTranscripts: true}, {IsRepair: true}, {IsProbe: true, WithTranscripts: true}} {
			for height := range server.StoredHeight + 3 {
				request := newSyncRequest(height, body)
				charge := server.estimateResponse(history.Tip.Committee, request)
				response := Answer(history, request, charge.targetSize)
				require.LessOrEqual(t, proto.Size(response), charge.size, "%d pairs, request %v", pairCount, request)
				require.Equal(t, height <= server.StoredHeight, len(response.GetSyncResponse().GetRounds()) > 0)
			}
		}
	}
}

// Such requests are no repeats, so a charge for documents would let them fill the scheduler at all times.
func TestRepairRequestAboveTheTipIsNotChargedForDocuments(t *testing.T) {
	committee := chaintest.NewBuilder(4, 400, 1000).Tip.Committee
	server := Server{StoredHeight: 2}
	server.ObserveCommittee(committee)
	require.Equal(t, bytesPerHeader, server.estimateResponse(committee, newSyncRequest(4, &wire.SyncRequest{IsRepair: true})).size)
}

func TestRoundThatWasServedForAnOddHeightCountsAsARepeat(t *testing.T) {
	m := newMembers(chaintest.NewBuilder(4, 1, 1000).Tip.Committee)
	server := Server{StoredHeight: 4}
	server.Enqueue(m, m.Peers[1], newSyncRequest(3, &wire.SyncRequest{}))
	require.Len(t, releaseJobs(m, &server), 1)
	require.Greater(t, server.requesters[m.Peers[1]].servedHeight, server.StoredHeight)
}
