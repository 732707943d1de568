package blocksync

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	bytesPerPrice = 8
	// ResponseSize is the usual and largest targetSize of Answer. With a transcript and two
	// committees, a response then stays within 6 MiB.
	ResponseSize      = 1 << 20
	maxTranscriptSize = 2 * ResponseSize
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
	return verification.MaxRoundCount
}

// Answer returns the response to a Job. It stops growing at targetSize bytes, or before a round
// that cannot be read. It is safe for concurrent use if history is.
func Answer(history History, request *wire.Message, targetSize int) *wire.Message {
	response := &wire.SyncResponse{IsRepair: request.GetSyncRequest().GetIsRepair()}
	builder := responseBuilder{history: history, response: response, knownCommittees: map[chain.Hash]bool{{}: true}}
	latestHeight := history.LatestHeight()
	firstHeight := max(2, min(request.GetHeight(), latestHeight+1))

	for height := firstHeight + firstHeight%2; height <= latestHeight; height += 2 {
		if len(response.Rounds) >= getRoundLimit(request) || builder.size >= targetSize {
			break
		}
		round, err := history.RoundAtHeight(height)
		if err != nil {
			break
		}
		builder.addRound(round, request.GetSyncRequest().GetWithTranscripts())
		builder.addCommittees(&round.Header)
	}
	return &wire.Message{Height: latestHeight + 1, Body: &wire.Message_SyncResponse{SyncResponse: response}}
}

type responseBuilder struct {
	history  History
	response *wire.SyncResponse
	size     int
	// knownCommittees are in response, or held by the requester.
	knownCommittees map[chain.Hash]bool
}

// addRound leaves out a transcript of maxTranscriptSize or more.
func (b *responseBuilder) addRound(round *chain.Round, withTranscript bool) {
	synced := &wire.SyncedRound{Round: round.Encode()}
	transcriptSize := bytesPerPrice * len(round.Results) * round.Header.Counted.Count()
	if withTranscript && transcriptSize < maxTranscriptSize {
		if transcript, err := b.history.Transcript(round.Header.Round); err == nil {
			synced.Transcript = transcript.Encode()
		}
	}

	b.response.Rounds = append(b.response.Rounds, synced)
	b.size += len(synced.Round) + len(synced.Transcript)
}

func (b *responseBuilder) addCommittees(header *chain.Header) {
	// A requester holds the committee of the round that it asks for, unless it repairs its store.
	if !b.response.IsRepair {
		b.knownCommittees[header.CommitteeHash] = true
	}

	for _, hash := range []chain.Hash{header.CommitteeHash, header.NextCommitteeHash, header.PendingCommitteeHash} {
		if b.knownCommittees[hash] {
			continue
		}
		b.knownCommittees[hash] = true
		if committee, err := b.history.Committee(hash); err == nil {
			encoded := committee.Encode()
			b.response.Committees = append(b.response.Committees, encoded)
			b.size += len(encoded)
		}
	}
}
