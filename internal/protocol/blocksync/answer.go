package blocksync

import (
	"cmp"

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
	return int(min(cmp.Or(request.GetSyncRequest().GetLastRoundCount(), verification.MaxRoundCount), verification.MaxRoundCount))
}

// getJumpRange returns the targets of request at a node with latestHeight, and whether there is any.
func getJumpRange(request *wire.Message, latestHeight uint64) (_ verification.JumpRange, canJump bool) {
	body, nextHeight := request.GetSyncRequest(), request.GetHeight()
	targets := verification.JumpRange{MinHeight: body.GetMinJumpHeight(), MaxHeight: min(body.GetMaxJumpHeight(), latestHeight)}
	return targets, nextHeight >= 2 && (nextHeight < targets.MinHeight || len(body.GetTipHash()) > 0) &&
		targets.MinHeight <= targets.MaxHeight
}

// Answer returns the response to a Job. It stops growing at targetSize bytes, or before a round
// that cannot be read. It is safe for concurrent use if history is.
func Answer(history History, request *wire.Message, targetSize int) *wire.Message {
	latestHeight := history.LatestHeight()
	if committeeHash := request.GetLagProofRequest(); committeeHash != nil {
		proof := buildLagProof(history, parseHash(committeeHash))
		return &wire.Message{Height: latestHeight + 1, Body: &wire.Message_LagProof{LagProof: proof}}
	}
	response := buildResponse(history, request, latestHeight, targetSize)
	response.IsRepair, response.RequestId = request.GetSyncRequest().GetIsRepair(), request.GetSyncRequest().GetRequestId()
	return &wire.Message{Height: latestHeight + 1, Body: &wire.Message_SyncResponse{SyncResponse: response}}
}

func buildResponse(history History, request *wire.Message, latestHeight uint64, targetSize int) *wire.SyncResponse {
	body, builder := request.GetSyncRequest(), newResponseBuilder(history, targetSize)
	if body.GetQuery() != nil {
		if archive, isArchive := history.(Archive); isArchive {
			builder.answerQuery(archive, request)
		}
		return builder.response
	}
	prover, isProver := history.(Prover)
	if targets, canJump := getJumpRange(request, latestHeight); isProver && canJump && !hasFallbackRound(history, request) {
		if jump := buildJump(history, prover, request, targets, targetSize); jump != nil {
			return jump
		}
	}

	firstHeight := max(2, min(request.GetHeight(), latestHeight+1))
	for height := firstHeight + firstHeight%2; height <= latestHeight; height += 2 {
		if len(builder.response.Rounds) >= getRoundLimit(request) || builder.size >= targetSize {
			break
		}
		round, err := history.RoundAtHeight(height)
		if err != nil {
			break
		}
		builder.addRound(round, body.GetWithTranscripts())
		// A repair asks for the documents that it lacks.
		if !body.GetIsRepair() {
			builder.addNamedCommittees(&round.Header)
		}
	}
	return builder.response
}

// hasFallbackRound reports whether request is a fallback for a round that history has received in the meantime.
func hasFallbackRound(history History, request *wire.Message) bool {
	if !request.GetSyncRequest().GetIsFallback() {
		return false
	}
	round, err := history.RoundAtHeight(request.GetHeight())
	tipHash := parseHash(request.GetSyncRequest().GetTipHash())
	return err == nil && (tipHash.IsZero() || round.Header.PreviousHash == tipHash)
}

type responseBuilder struct {
	history          History
	response         *wire.SyncResponse
	size, targetSize int
	// knownCommittees are in response, or held by the requester.
	knownCommittees map[chain.Hash]bool
}

func newResponseBuilder(history History, targetSize int) *responseBuilder {
	known := map[chain.Hash]bool{{}: true}
	return &responseBuilder{history: history, response: new(wire.SyncResponse), targetSize: targetSize, knownCommittees: known}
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

// addNamedCommittees adds the next and the pending committee of header. The requester holds the one that has signed it.
func (b *responseBuilder) addNamedCommittees(header *chain.Header) {
	b.knownCommittees[header.CommitteeHash] = true
	b.addCommittee(header.NextCommitteeHash)
	b.addCommittee(header.PendingCommitteeHash)
}

func (b *responseBuilder) addCommittee(hash chain.Hash) {
	if b.knownCommittees[hash] {
		return
	}
	b.knownCommittees[hash] = true
	if committee, err := b.history.Committee(hash); err == nil {
		encoded := committee.Encode()
		b.response.Committees = append(b.response.Committees, encoded)
		b.size += len(encoded)
	}
}
