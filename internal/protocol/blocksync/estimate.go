package blocksync

import (
	"math/bits"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The driver builds a response after the scheduler has charged it. An estimate below the size lets a flood of requests
// build a backlog that the scheduler does not see, and the own reveal queues behind it.

const (
	bytesPerResult = 24
	bytesPerHeader = 512
	bytesPerProof  = (chain.MaxFrontierLength + 1) * len(chain.Hash{})
	// bytesPerMember covers a member's commit, and its reveal without the prices.
	bytesPerMember = 192 + chain.MaxApprovals*len(chain.Hash{})
)

// committeeChanges bounds what the rounds up to the last committee change add to a response.
type committeeChanges struct {
	// current is the hash of the tip's committee. Rounds above height name no other.
	current chain.Hash
	height  uint64
	// The largest values of the committees that were observed.
	memberCount, pairCount, documentSize int
}

// ObserveTip must follow each change of tip or of StoredHeight.
func (s *Server) ObserveTip(tip *chain.Tip) {
	hash := tip.Committee.Hash()
	if hash != s.changes.current || !tip.Header.PendingCommitteeHash.IsZero() {
		s.changes.current = hash
		s.changes.height = s.StoredHeight
	}
}

// ObserveCommittee takes in a document that a stored round may name.
func (s *Server) ObserveCommittee(committee *chain.Committee) {
	s.changes.memberCount = max(s.changes.memberCount, len(committee.Members))
	s.changes.pairCount = max(s.changes.pairCount, len(committee.Pairs))
	s.changes.documentSize = max(s.changes.documentSize, len(committee.Encode()))
}

// estimate describes the response to a request.
type estimate struct {
	roundCount, roundSize int
	// size is an upper bound, provided that Answer gets targetSize.
	size, targetSize int
}

// getFirstHeight returns the height of the first round that Answer returns for request, if that round is stored.
func (s *Server) getFirstHeight(request *wire.Message) uint64 {
	height := max(min(request.GetHeight(), s.StoredHeight+1), 2)
	// A jump from a dropped branch can lead to any height.
	if len(request.GetSyncRequest().GetTipHash()) > 0 {
		height = 2
	}
	return height + height%2
}

func (s *Server) estimateResponse(committee *chain.Committee, request *wire.Message) estimate {
	headerSize := bytesPerHeader + s.changes.memberCount
	switch query := request.GetSyncRequest().GetQuery().(type) {
	case *wire.SyncRequest_LeafCount:
		const leafSize = len(chain.Hash{})
		size := min(leafSize*int(min(query.LeafCount, chain.MaxWindowLeaves)), s.getTargetSizeLimit())
		return estimate{roundCount: size/leafSize + 1, size: bytesPerHeader + bytesPerProof + size, targetSize: max(size, 1)}
	case *wire.SyncRequest_CommitteeHash:
		return estimate{size: bytesPerHeader + s.changes.documentSize, targetSize: 1}
	case *wire.SyncRequest_HandoverOf:
		return estimate{size: bytesPerHeader + headerSize, targetSize: 1}
	case *wire.SyncRequest_RestartsAfter:
		return estimate{size: bytesPerHeader + maxRestartCount*headerSize, targetSize: 1}
	}
	return s.estimateRounds(committee, request)
}

func (s *Server) estimateRounds(committee *chain.Committee, request *wire.Message) estimate {
	firstHeight := s.getFirstHeight(request)
	if firstHeight > s.StoredHeight {
		return estimate{size: bytesPerHeader, targetSize: 1}
	}

	memberCount := len(committee.Members)
	pairCount := len(committee.Pairs)
	documentsSize := 0
	if firstHeight <= s.changes.height || request.GetSyncRequest().GetQuery() != nil {
		memberCount = max(memberCount, s.changes.memberCount)
		pairCount = max(pairCount, s.changes.pairCount)
		// A round names either a next or a pending committee.
		documentsSize = s.changes.documentSize
	}
	// A jump has a proof, and can exceed targetSize by one handover with its committee.
	if _, canJump := getJumpRange(request, s.StoredHeight); canJump {
		documentsSize += documentsSize + bytesPerHeader + memberCount + bytesPerProof
	}

	roundSize := bytesPerHeader + memberCount + bytesPerResult*pairCount + len(chain.Hash{})*bits.Len64(s.StoredHeight)
	if request.GetSyncRequest().GetWithTranscripts() {
		roundSize += min(bytesPerPrice*pairCount*memberCount, maxTranscriptSize) + bytesPerMember*memberCount
	}

	// Answer adds one more round and its documents at any size below targetSize, also if the earlier rounds were small.
	availableCount := int(min((s.StoredHeight-firstHeight)/2+1, uint64(getRoundLimit(request))))
	targetSize := min((availableCount-1)*roundSize+1, s.getTargetSizeLimit())
	return estimate{
		roundCount: targetSize/roundSize + 1,
		roundSize:  roundSize,
		size:       bytesPerHeader + targetSize + roundSize + documentsSize,
		targetSize: targetSize,
	}
}

func (s *Server) getTargetSizeLimit() int {
	if s.IsRoundInProgress && !s.IsRoundStalled {
		return roundResponseSize
	}
	return ResponseSize
}
