package blocksync

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxRestartCount is the most restarts in a response.
const maxRestartCount = 16

// Prover is a History that can answer with a jump.
type Prover interface {
	// ListHandovers returns up to limit consecutive handovers, from the one that ends the given committee's term.
	ListHandovers(committeeHash chain.Hash, limit int) ([]chain.CertifiedHeader, error)
	ProveHistory(treeSize, index uint64) (chain.HistoryProof, error)
	// FindGapStart returns the first height of a run of missing rounds that contains height, or else height. It does no I/O.
	FindGapStart(height uint64) uint64
}

// Archive is a History that can answer every query.
type Archive interface {
	Prover
	ListRestarts(afterRound uint64, limit int) ([]chain.CertifiedHeader, error)
	ReadHistoryWindow(end uint64, count int) (chain.HistoryWindow, error)
}

// answerQuery leaves the response empty if the data is missing or unreadable.
func (b *responseBuilder) answerQuery(archive Archive, request *wire.Message) {
	switch query := request.GetSyncRequest().GetQuery().(type) {
	case *wire.SyncRequest_LastRoundCount:
		b.addLastRounds(request.GetHeight(), getRoundLimit(request))
	case *wire.SyncRequest_LeafCount:
		count := min(int(query.LeafCount), chain.MaxWindowLeaves, b.targetSize/len(chain.Hash{}))
		if window, err := archive.ReadHistoryWindow(max(request.GetHeight()/2, 1)-1, max(count, 1)); err == nil {
			b.response.HistoryWindow = window.Encode()
		}
	case *wire.SyncRequest_CommitteeHash:
		b.addCommittee(parseHash(query.CommitteeHash))
	case *wire.SyncRequest_HandoverOf:
		handovers, _ := archive.ListHandovers(parseHash(query.HandoverOf), 1)
		b.addHeaders(handovers...)
	case *wire.SyncRequest_RestartsAfter:
		restarts, _ := archive.ListRestarts(query.RestartsAfter, maxRestartCount)
		b.addHeaders(restarts...)
	}
}

// parseHash gives malformed data a hash that matches nothing.
func parseHash(data []byte) (hash chain.Hash) {
	copy(hash[:], data)
	return hash
}

func (b *responseBuilder) addLastRounds(lastHeight uint64, limit int) {
	for height := lastHeight; height >= 2 && len(b.response.Rounds) < limit && b.size < b.targetSize; height -= 2 {
		round, err := b.history.RoundAtHeight(height)
		if err != nil {
			break
		}
		b.addRound(round, false)
	}
	slices.Reverse(b.response.Rounds)
}

func (b *responseBuilder) addHeaders(headers ...chain.CertifiedHeader) {
	for _, header := range headers {
		encoded := (&chain.Round{Header: header.Header, Certificate: header.Certificate}).Encode()
		b.response.Headers = append(b.response.Headers, encoded)
		b.size += len(encoded)
	}
}

// addJump answers request with the last of targets, and reports whether it could.
// If the handovers in between exceed targetSize, the jump ends at the first one that does not fit.
func (b *responseBuilder) addJump(prover Prover, request *wire.Message, targets verification.JumpRange) bool {
	tipHeight, height := request.GetHeight()-2, targets.MaxHeight
	committeeHash := parseHash(request.GetSyncRequest().GetNextCommitteeHash())
	// After an error the list is short, and ends before the target's committee.
	handovers, _ := prover.ListHandovers(committeeHash, verification.MaxRoundCount)
	for index, handover := range handovers {
		if handover.Height >= height || b.size >= b.targetSize || index == verification.MaxRoundCount-1 {
			height = min(height, handover.Height)
			break
		}
		committeeHash = handover.NextCommitteeHash
		b.addHeaders(handover)
		b.addCommittee(committeeHash)
	}

	target, err := b.history.RoundAtHeight(height)
	if err == nil && !target.IsCertified() {
		target, err = b.history.RoundAtHeight(height - 2)
	}
	if err != nil || !targets.Contains(target) || target.Header.CommitteeHash != committeeHash {
		return false
	}
	b.addRound(target, false)
	b.addNamedCommittees(&target.Header)
	proof, err := prover.ProveHistory(target.Header.HistorySize(), tipHeight/2-1)
	if err != nil {
		b.response.IsUnprovenJump = true
		return request.GetSyncRequest().GetIsFallback()
	}
	for _, hash := range append([]chain.Hash{proof.Leaf}, proof.Path...) {
		b.response.JumpProof = append(b.response.JumpProof, hash[:]...)
	}
	return true
}
