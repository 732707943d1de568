package blocksync

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var errPruned = errors.New("pruned")

// checkpointHistory has every handover and committee, but only the newest round.
type checkpointHistory struct {
	builder   *chaintest.Builder
	handovers []chain.CertifiedHeader
	newest    *chain.Round
}

func (h checkpointHistory) LatestHeight() uint64                       { return h.newest.Header.Height }
func (h checkpointHistory) FirstHeight() uint64                        { return h.LatestHeight() }
func (h checkpointHistory) IsInGap(height uint64) bool                 { return height < h.LatestHeight() }
func (checkpointHistory) FindGapStart(uint64) uint64                   { return 2 }
func (checkpointHistory) Transcript(uint64) (*chain.Transcript, error) { return nil, errPruned }

func (checkpointHistory) ProveHistory(uint64, uint64) (chain.HistoryProof, error) {
	return chain.HistoryProof{}, errPruned
}

func (h checkpointHistory) RoundAtHeight(height uint64) (*chain.Round, error) {
	if height != h.LatestHeight() {
		return nil, errPruned
	}
	return h.newest, nil
}

func (h checkpointHistory) Committee(hash chain.Hash) (*chain.Committee, error) {
	return h.builder.Committees[hash], nil
}

func (h checkpointHistory) ListHandovers(hash chain.Hash, limit int) ([]chain.CertifiedHeader, error) {
	first := slices.IndexFunc(h.handovers, func(handover chain.CertifiedHeader) bool { return handover.CommitteeHash == hash })
	if first < 0 {
		return nil, nil
	}
	return h.handovers[first:min(first+limit, len(h.handovers))], nil
}

func TestHandoversOfAJumpSpanSeveralResponses(t *testing.T) {
	const handoverCount = 5
	history := checkpointHistory{builder: chaintest.NewBuilder(4, 1, 1000)}
	builder := history.builder
	builder.ExtendWithoutTranscripts(2)
	known := verification.Chain{
		Tip: builder.Tip, Verifier: chain.StandardVerifier{}, AcceptsUnprovenJump: true,
		JumpRange: verification.NewFallbackRange(builder.Tip.Header.Height, 0),
	}
	known.GetCommittee = func(hash chain.Hash) *chain.Committee {
		return map[chain.Hash]*chain.Committee{known.Tip.Committee.Hash(): known.Tip.Committee}[hash]
	}
	for firstID := 1; firstID <= handoverCount; firstID++ {
		for next := builder.NewCommittee(firstID, 4, chaintest.NewPairs(1)); builder.Tip.Committee != next; {
			history.newest, _ = builder.Extend(chaintest.Options{Approve: next})
		}
		history.handovers = append(history.handovers, chain.NewCertifiedHeader(history.newest))
	}
	history.newest = builder.ExtendWithoutTranscripts(1)[0]

	var result verification.Result
	height := known.Tip.Header.Height + 2
	for count := 1; count <= handoverCount; count++ {
		committeeHash := known.Succession.GetLastHeader(known.Tip.Header).NextCommitteeHash
		response := Answer(history, &wire.Message{Height: height, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{
			IsFallback: true, MinJumpHeight: known.JumpRange.MinHeight, MaxJumpHeight: known.JumpRange.MaxHeight,
			NextCommitteeHash: committeeHash[:],
		}}}, 1).GetSyncResponse()
		var err error
		result, err = known.VerifyResponse(response, height)
		require.NoError(t, err)
		require.Len(t, result.Succession.Handovers, count)

		if verification.IsSuccession(response) {
			response.Headers[1] = response.Headers[0]
			_, err = known.VerifyResponse(response, height)
			require.Error(t, err, "the last committee has signed no header")
		}
		known.Succession = result.Succession
	}
	require.Equal(t, history.handovers, result.Jump.Handovers)
	require.Equal(t, history.newest.Header, result.Jump.Round.Header)
}
