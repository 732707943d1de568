package chain

import (
	"encoding/binary"
	"fmt"
)

// This file holds the rules that only format 1 has. They decode, verify and audit stored history.

const format1ResultSize = 3*4 + 8

func (r Result) encodeFormat1(e encoder) encoder {
	return e.uint32(uint32(r.Price)).uint32(uint32(r.Low)).uint32(uint32(r.High)).uint64(r.CountedWeight)
}

func (r *Result) decodeFormat1(data []byte) {
	order := binary.BigEndian
	*r = Result{Price: Price(order.Uint32(data)), Low: Price(order.Uint32(data[4:])), High: Price(order.Uint32(data[8:])),
		CountedWeight: order.Uint64(data[12:])}
}

// DecodeFormat1Reveal decodes a reveal of format 1, which has only prices.
func DecodeFormat1Reveal(data []byte) (*Reveal, error) {
	return decodeAll("reveal", data, (*Reveal).decodeFormat1)
}

func computeFormat1Results(committee *Committee, reveals []*Reveal) []Result {
	a, results := newAggregator(committee, reveals), make([]Result, len(committee.Pairs))
	for pair := range results {
		results[pair], _, _ = a.computeMedian(pair)
	}
	return results
}

// scheduleFormat1Committee is scheduleCommittee without the second approval.
func (t *Tip) scheduleFormat1Committee(header *Header, reveals []*Reveal) {
	t.scheduleCommittee(header, reveals)
	if t.isHandoverDue(header.Round) {
		header.NextCommitteeHash = t.Header.PendingCommitteeHash
	}
}

// ContinueFormat1 returns a tip that builds and verifies the successor of t, which must have format 1, in that format.
func (t *Tip) ContinueFormat1() *Tip {
	return &Tip{Genesis: t.Genesis, Header: t.Header, Committee: t.Committee, isFormat1: true}
}

func hashFormat1Leaf(pair string, result Result) Hash {
	return result.encodeFormat1(make(encoder, 0, 64).uint8(0).text(pair)).hash()
}

func newFormat1ResultTree(committee *Committee, results []Result) *ResultTree {
	leaves := make([]Hash, len(results))
	for index, pair := range committee.Pairs {
		leaves[index] = hashFormat1Leaf(pair, results[index])
	}
	levels := buildLevels(leaves, hashHistoryNode)
	return &ResultTree{prices: levels, root: getRoot(levels)}
}

// VerifyResultByIndex checks a result of format 1. The leaf names its pair, so index and pairCount need not be trusted.
func (h *Header) VerifyResultByIndex(pair string, index, pairCount int, result Result, path []Hash) error {
	if h.FormatVersion != Format1 || index < 0 || index >= pairCount || pairCount > MaxPairs {
		return fmt.Errorf("round %d of format %d has no pair at index %d of %d", h.Round, h.FormatVersion, index, pairCount)
	}
	if err := result.checkForm(Format1); err != nil {
		return err
	}
	hash := hashFormat1Leaf(pair, result)
	for width := pairCount; width > 1; index, width = index/2, (width+1)/2 {
		switch {
		case index^1 >= width:
			continue
		case len(path) == 0:
			return fmt.Errorf("result of %s in round %d: %w", pair, h.Round, errProofLength)
		case index%2 == 0:
			hash = hashHistoryNode(hash, path[0])
		default:
			hash = hashHistoryNode(path[0], hash)
		}
		path = path[1:]
	}
	if len(path) != 0 || hash != h.ResultsRoot {
		return fmt.Errorf("result of %s does not match results_root %s of round %d", pair, h.ResultsRoot, h.Round)
	}
	return nil
}
