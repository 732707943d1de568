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
	// IsInGap reports whether such a run contains height.
	IsInGap(height uint64) bool
	// FirstHeight returns the height of the oldest stored round.
	FirstHeight() uint64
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
	case *wire.SyncRequest_OldestRound:
		b.addLastRounds(archive.FirstHeight(), 1)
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

// buildJump returns the answer to request with one of targets, or nil. That is the newest, but an empty requester gets the oldest
// if possible: a store never fetches the rounds before its first. An uncertified base gives way to its neighbor.
func buildJump(history History, prover Prover, request *wire.Message, targets verification.JumpRange, targetSize int) *wire.SyncResponse {
	heights := []uint64{targets.MaxHeight}
	if oldest := max(prover.FirstHeight(), targets.MinHeight); request.GetHeight() == 2 && oldest < targets.MaxHeight {
		heights = []uint64{oldest, oldest + 2, targets.MaxHeight}
	}
	// After an error the list is short, and ends before the target's committee.
	handovers, _ := prover.ListHandovers(parseHash(request.GetSyncRequest().GetNextCommitteeHash()), verification.MaxRoundCount)
	for _, height := range heights {
		if builder := newResponseBuilder(history, targetSize); builder.addJump(prover, request, handovers, height, targets) {
			return builder.response
		}
	}
	return nil
}

// addJump answers request with the round of height, and reports whether it could. If the handovers in between exceed targetSize,
// the jump ends at the first one that does not fit. If that round is absent, a fallback request gets only the headers up to it.
func (b *responseBuilder) addJump(
	prover Prover, request *wire.Message, handovers []chain.CertifiedHeader, height uint64, targets verification.JumpRange,
) bool {
	tipHeight, isFallback := request.GetHeight()-2, request.GetSyncRequest().GetIsFallback()
	committeeHash := parseHash(request.GetSyncRequest().GetNextCommitteeHash())
	var excess []chain.CertifiedHeader
	for index, handover := range handovers {
		if handover.Height >= height {
			break
		}
		if b.size >= b.targetSize || index == verification.MaxRoundCount-1 {
			height, excess = handover.Height, handovers[index:index+1]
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
		b.addHeaders(excess...)
		return isFallback && len(excess) > 0
	}
	b.addRound(target, false)
	b.addNamedCommittees(&target.Header)
	if tipHeight > 0 && tipHeight+2 < target.Header.Height {
		if proof, err := prover.ProveHistory(target.Header.HistorySize(), tipHeight/2-1); err == nil && mayBeTipLeaf(request, proof.Leaf) {
			b.response.JumpProof = EncodeJumpProof(&proof)
			return true
		}
	}
	b.response.IsUnprovenJump = true
	return isFallback
}

// mayBeTipLeaf is false if request names a tip on another branch than leaf.
func mayBeTipLeaf(request *wire.Message, leaf chain.Hash) bool {
	hash := parseHash(request.GetSyncRequest().GetTipHash())
	return hash.IsZero() || leaf == chain.HashHistoryLeaf(hash, false) || leaf == chain.HashHistoryLeaf(hash, true)
}

// EncodeJumpProof returns the jump_proof of a response.
func EncodeJumpProof(proof *chain.HistoryProof) (encoded []byte) {
	for _, hash := range append([]chain.Hash{proof.Leaf}, proof.Path...) {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}
