package blocksync

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	maxRoundCount = 256
	bytesPerPrice = 4
	// ResponseSize is the usual and largest targetSize of Answer. With a transcript and two
	// committees, a response then stays within 6 MiB.
	ResponseSize = 1 << 20
)

// History is read access to the durable round store.
type History interface {
	// LatestHeight returns the height of the newest round, or 0.
	LatestHeight() uint64
	RoundAtHeight(height uint64) (*chain.Round, error)
	Transcript(round uint64) (*chain.Transcript, error)
	// Committee returns a stored document. The genesis committee need not be stored.
	Committee(hash chain.Hash) (*chain.Committee, error)
}

func getRoundLimit(request *wire.Message) int {
	if request.GetSyncRequest().GetIsProbe() {
		return 1
	}
	return maxRoundCount
}

// Answer returns the response to a Job. It stops growing at targetSize bytes or before a round
// that cannot be read, and leaves out transcripts above twice ResponseSize. It is safe for concurrent use if history is.
func Answer(history History, request *wire.Message, targetSize int) *wire.Message {
	response := &wire.SyncResponse{IsRepair: request.GetSyncRequest().GetIsRepair()}
	latestHeight, size := history.LatestHeight(), 0
	included := map[chain.Hash]bool{{}: true}
	firstHeight := max(2, min(request.GetHeight(), latestHeight+1))
	for height := firstHeight + firstHeight%2; height <= latestHeight && len(response.Rounds) < getRoundLimit(request) && size < targetSize; height += 2 {
		round, err := history.RoundAtHeight(height)
		if err != nil {
			break
		}
		synced := &wire.SyncedRound{Round: round.Encode()}
		if request.GetSyncRequest().GetWithTranscripts() && bytesPerPrice*len(round.Results)*round.Header.Counted.Count() < 2*ResponseSize {
			if transcript, err := history.Transcript(round.Header.Round); err == nil {
				synced.Transcript = transcript.Encode()
			}
		}
		response.Rounds, size = append(response.Rounds, synced), size+len(synced.Round)+len(synced.Transcript)
		// A requester holds the committee of the round that it asks for, unless it repairs its store.
		included[round.Header.CommitteeHash] = included[round.Header.CommitteeHash] || !response.IsRepair
		for _, hash := range []chain.Hash{round.Header.CommitteeHash, round.Header.NextCommitteeHash, round.Header.PendingCommitteeHash} {
			if included[hash] {
				continue
			}
			included[hash] = true
			if committee, err := history.Committee(hash); err == nil {
				encoded := committee.Encode()
				response.Committees, size = append(response.Committees, encoded), size+len(encoded)
			}
		}
	}
	return &wire.Message{Height: latestHeight + 1, Body: &wire.Message_SyncResponse{SyncResponse: response}}
}
