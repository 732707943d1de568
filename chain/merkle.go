package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// groupSize results, of consecutive pair IDs, share one price word, which a contract stores in one slot.
	groupSize = 4
	// MaxPathLength is the most words in the path of one result.
	MaxPathLength = 1 + len(group{}) + 2*13
)

// group is the price word of groupSize results, and their two words of details.
type group [3]Hash

// locateResult returns the parts of g that hold the result with pairID, in the order of its encoding.
func (g *group) locateResult(pairID int) [3][]byte {
	index := pairID % groupSize
	return [...][]byte{g[0][index*quoteSize:][:quoteSize], g[0][groupSize*quoteSize+index:][:1],
		g[1+index/2][index%2*detailsSize:][:detailsSize]}
}

func (g *group) setResult(pairID int, result Result) {
	var buffer [resultSize]byte
	encoded := result.encode(buffer[:0])
	for _, part := range g.locateResult(pairID) {
		encoded = encoded[copy(part, encoded):]
	}
}

func (g *group) getResult(pairID int) (result Result) {
	parts := g.locateResult(pairID)
	result.decode(slices.Concat(parts[:]...))
	return result
}

func countGroups(committee *Committee) int {
	return (committee.pairIDCount() + groupSize - 1) / groupSize
}

// buildGroups returns count groups, from the one at position first on.
func buildGroups(committee *Committee, results []Result, first, count int) []group {
	groups := make([]group, count)
	for index := range results {
		if id := committee.PairID(index); id/groupSize >= first && id/groupSize < first+count {
			groups[id/groupSize-first].setResult(id, results[index])
		}
	}
	return groups
}

// ResultTree is the Merkle tree of a round's results.
type ResultTree struct {
	committee *Committee
	// groups and details are nil in format 1, where prices is the whole tree.
	groups          []group
	prices, details [][]Hash
	root            Hash
}

// NewResultTree hashes one result per pair of committee, in the given format.
func NewResultTree(formatVersion uint16, committee *Committee, results []Result) *ResultTree {
	if formatVersion == Format1 {
		return newFormat1ResultTree(committee, results)
	}
	groups := buildGroups(committee, results, 0, countGroups(committee))
	k, priceWords, detailHashes := newKeccak(), make([]Hash, len(groups)), make([]Hash, len(groups))
	for index := range groups {
		priceWords[index], detailHashes[index] = groups[index][0], k.hashNode(groups[index][1], groups[index][2])
	}
	t := &ResultTree{committee: committee, groups: groups}
	t.prices, t.details = buildLevels(priceWords, k.hashNode), buildLevels(detailHashes, k.hashNode)
	t.root = hashResultsRoot(k, encodeCountWord(len(groups)), getRoot(t.prices), getRoot(t.details))
	return t
}

// hashResultsRoot binds the number of groups, which fixes the depth of each leaf. So no inner node can pass as a price word.
func hashResultsRoot(k *keccak, countWord, priceRoot, detailRoot Hash) Hash {
	return k.hash(slices.Concat(countWord[:], priceRoot[:], detailRoot[:]))
}

func encodeCountWord(count int) (word Hash) {
	binary.BigEndian.PutUint16(word[len(word)-2:], uint16(count))
	return word
}

// Root returns the header's ResultsRoot.
func (t *ResultTree) Root() Hash { return t.root }

// Path returns the proof of the result at pairIndex of the committee.
func (t *ResultTree) Path(pairIndex int) []Hash {
	if t.groups == nil {
		return appendSiblings([]Hash{}, t.prices, pairIndex)
	}
	return t.Multiproof([]int{t.committee.PairID(pairIndex)})
}

// Multiproof returns the words that hold and prove the results of one or more of the committee's pair IDs. It requires format 2.
func (t *ResultTree) Multiproof(pairIDs []int) []Hash {
	positions := listGroups(pairIDs)
	proof := append(make([]Hash, 0, 1+len(group{})*len(positions)+2*len(t.prices)), encodeCountWord(len(t.groups)))
	for _, position := range positions {
		proof = append(proof, t.groups[position][:]...)
	}
	t.visitSiblings(positions, func(level, position int) {
		proof = append(proof, t.prices[level][position], t.details[level][position])
	})
	return proof
}

// ListWords returns every word that a multiproof of t can hold. It requires format 2.
func (t *ResultTree) ListWords() []Hash {
	words := append(make([]Hash, 0, 1+8*len(t.groups)), encodeCountWord(len(t.groups)))
	for index := range t.groups {
		words = append(words, t.groups[index][:]...)
	}
	for level, prices := range t.prices {
		for position := range prices {
			words = append(words, prices[position], t.details[level][position])
		}
	}
	return words
}

// LocateMultiproof returns the index in ListWords of each word of Multiproof. They are the same in every round of one committee.
func (t *ResultTree) LocateMultiproof(pairIDs []int) []int32 {
	positions, indexes := listGroups(pairIDs), []int32{0}
	for _, position := range positions {
		first := int32(1 + len(group{})*position)
		indexes = append(indexes, first, first+1, first+2)
	}
	levelStarts := []int{1 + len(group{})*len(t.groups)}
	for level, prices := range t.prices {
		levelStarts = append(levelStarts, levelStarts[level]+2*len(prices))
	}
	t.visitSiblings(positions, func(level, position int) {
		first := int32(levelStarts[level] + 2*position)
		indexes = append(indexes, first, first+1)
	})
	return indexes
}

// visitSiblings visits, in the order of a multiproof, the nodes that prove the groups at positions. It overwrites positions.
func (t *ResultTree) visitSiblings(positions []int, visit func(level, position int)) {
	for level, prices := range t.prices {
		for _, position := range positions {
			if _, isKnown := slices.BinarySearch(positions, position^1); !isKnown && position^1 < len(prices) {
				visit(level, position^1)
			}
		}
		for index := range positions {
			positions[index] /= 2
		}
		positions = slices.Compact(positions)
	}
}

// listGroups returns the distinct groups of pairIDs, in increasing order.
func listGroups(pairIDs []int) []int {
	positions := make([]int, len(pairIDs))
	for index, id := range pairIDs {
		positions[index] = id / groupSize
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// proofNode holds the nodes at one position of both subtrees.
type proofNode struct {
	position      int
	price, detail Hash
}

var errProofLength = errors.New("the Merkle path is too short or too long")

// VerifyMultiproof returns the results of pairIDs that proof certifies under h, a header of format 2.
// The result of an ID that the round does not list is zero.
func (h *Header) VerifyMultiproof(pairIDs []int, proof []Hash) ([]Result, error) {
	positions := listGroups(pairIDs)
	if h.FormatVersion != FormatVersion || len(positions) == 0 || len(proof) < 1+len(group{})*len(positions) {
		return nil, fmt.Errorf("round %d of format %d, %d pairs: %w", h.Round, h.FormatVersion, len(pairIDs), errProofLength)
	}
	width := int(binary.BigEndian.Uint16(proof[0][len(Hash{})-2:]))
	if slices.Min(pairIDs) < 0 || slices.Max(positions) >= width {
		return nil, fmt.Errorf("the Merkle path of round %d has %d groups, which do not include every requested pair", h.Round, width)
	}

	k, groups, nodes := newKeccak(), make([]group, len(positions)), make([]proofNode, len(positions))
	for index, position := range positions {
		groups[index] = group(proof[1+len(group{})*index:])
		nodes[index] = proofNode{position, groups[index][0], k.hashNode(groups[index][1], groups[index][2])}
	}
	root, err := computeProofRoot(k, nodes, width, proof[1+len(group{})*len(positions):])
	if err != nil {
		return nil, fmt.Errorf("round %d: %w", h.Round, err)
	}
	if hashResultsRoot(k, proof[0], root.price, root.detail) != h.ResultsRoot {
		return nil, fmt.Errorf("the Merkle path does not match results_root %s of round %d", h.ResultsRoot, h.Round)
	}

	results := make([]Result, len(pairIDs))
	for index, id := range pairIDs {
		groupIndex, _ := slices.BinarySearch(positions, id/groupSize)
		results[index] = groups[groupIndex].getResult(id)
	}
	return results, nil
}

// computeProofRoot hashes nodes, which it overwrites, up from a level of width nodes. It must use exactly all siblings.
func computeProofRoot(k *keccak, nodes []proofNode, width int, siblings []Hash) (proofNode, error) {
	for ; width > 1; width = (width + 1) / 2 {
		parents := nodes[:0]
		for index := 0; index < len(nodes); index++ {
			left, right := nodes[index], proofNode{}
			position := left.position
			switch {
			case position^1 >= width:
				parents = append(parents, proofNode{position / 2, left.price, left.detail})
				continue
			case index+1 < len(nodes) && nodes[index+1].position == position^1:
				index++
				right = nodes[index]
			case len(siblings) < 2:
				return proofNode{}, errProofLength
			default:
				right, siblings = proofNode{price: siblings[0], detail: siblings[1]}, siblings[2:]
			}
			if position%2 == 1 {
				left, right = right, left
			}
			parents = append(parents, proofNode{position / 2, k.hashNode(left.price, right.price), k.hashNode(left.detail, right.detail)})
		}
		nodes = parents
	}
	if len(siblings) != 0 {
		return proofNode{}, errProofLength
	}
	return nodes[0], nil
}

// VerifyResult checks that path leads from pair's result to the header's root. committee must be the header's.
func (h *Header) VerifyResult(committee *Committee, pair string, result Result, path []Hash) error {
	index := committee.FindPair(pair)
	if index < 0 {
		return fmt.Errorf("pair %.50q is not listed in round %d", pair, h.Round)
	}
	if h.FormatVersion == Format1 {
		return h.VerifyResultByIndex(pair, index, len(committee.Pairs), result, path)
	}
	if err := h.VerifyResultByID(committee.PairID(index), result, path); err != nil {
		return fmt.Errorf("result of %s: %w", pair, err)
	}
	return nil
}

// VerifyResultByID checks a result of format 2. pairID may come from any committee of version 2 from the header's on.
// The zero result proves that the round does not list the pair.
func (h *Header) VerifyResultByID(pairID int, result Result, path []Hash) error {
	results, err := h.VerifyMultiproof([]int{pairID}, path)
	if err == nil && results[0] != result {
		return fmt.Errorf("the result does not match results_root %s of round %d", h.ResultsRoot, h.Round)
	}
	return err
}
