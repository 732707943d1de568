package blocksync

import "github.com/pico-markets/oracle/chain"

// The driver builds a response after the scheduler has charged it. An estimate below the size lets a flood of requests
// build a backlog that the scheduler does not see, and the own reveal queues behind it.

const (
	// documentsPerRound are the next or pending committee of a round, and its own for a repair.
	documentsPerRound = 2
	bytesPerResult    = 20
	bytesPerHeader    = 512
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

func (s *Server) estimateResponse(committee *chain.Committee, job Job) (roundCount, size int) {
	request := job.Message.GetSyncRequest()
	memberCount := len(committee.Members)
	pairCount := len(committee.Pairs)
	size = bytesPerHeader
	// Answer serves a lower height from the first round.
	firstHeight := max(job.Message.GetHeight(), 2)
	if firstHeight <= s.changes.height || request.GetIsRepair() {
		memberCount = max(memberCount, s.changes.memberCount)
		pairCount = max(pairCount, s.changes.pairCount)
		size += documentsPerRound * s.changes.documentSize
	}

	roundSize := bytesPerHeader + memberCount + bytesPerResult*pairCount
	if request.GetWithTranscripts() {
		roundSize += min(bytesPerPrice*pairCount*memberCount, maxTranscriptSize) + bytesPerMember*memberCount
	}

	storedCount := (s.StoredHeight + 2 - min(firstHeight, s.StoredHeight+2)) / 2
	roundCount = min(int(min(storedCount, uint64(getRoundLimit(job.Message)))), job.TargetSize/roundSize+1)
	return roundCount, size + roundCount*roundSize
}
