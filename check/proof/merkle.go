package proof

import "slices"

// groupSize is the number of pair IDs in one leaf of the results tree of format 2.
const groupSize = 4

func hashNode(left, right Hash) Hash       { return message{1}.hash(left).hash(right).sum() }
func hashKeccakNode(left, right Hash) Hash { return message{}.hash(left).hash(right).sumKeccak() }

// computeTreeRoot returns the root over at least one leaf.
func computeTreeRoot(nodes []Hash, hashParent func(left, right Hash) Hash) Hash {
	for len(nodes) > 1 {
		var parents []Hash
		for siblings := range slices.Chunk(nodes, 2) {
			if len(siblings) == 2 {
				siblings = []Hash{hashParent(siblings[0], siblings[1])}
			}
			parents = append(parents, siblings[0])
		}
		nodes = parents
	}
	return nodes[0]
}

// foldPath returns the root that path gives for the leaf at index among width, or zero if path has another length.
func foldPath(hash Hash, index, width int, path []Hash, hashParent func(left, right Hash) Hash) Hash {
	for ; width > 1; index, width = index/2, (width+1)/2 {
		switch {
		case index^1 >= width:
			continue
		case len(path) == 0:
			return Hash{}
		case index%2 == 0:
			hash = hashParent(hash, path[0])
		default:
			hash = hashParent(path[0], hash)
		}
		path = path[1:]
	}
	if len(path) > 0 {
		return Hash{}
	}
	return hash
}

func hashFormat1Leaf(pair string, result Result) Hash {
	return message{0}.text(pair).u32(uint32(result.Price)).u32(uint32(result.Low)).u32(uint32(result.High)).
		i64(result.CountedWeight).sum()
}

// group holds the results of groupSize consecutive pair IDs.
type group struct {
	priceWord   Hash
	detailWords [64]byte
}

func (g *group) setResult(pairID int, result Result) {
	slot, status, weightOrRound := pairID%groupSize, reasonStatuses[result.Reason], result.LastPricedRound
	if result.Price != 0 {
		status, weightOrRound = pricedStatus, result.CountedWeight
	}
	quote := message{}.u32(uint32(result.Estimate)).raw(result.encodeBounds().encode())
	details := message{}.u32(uint32(result.Low)).u32(uint32(result.High)).i64(weightOrRound)
	copy(g.priceWord[slot*len(quote):], quote)
	g.priceWord[groupSize*len(quote)+slot] = status
	copy(g.detailWords[slot*len(details):], details)
}

func countGroups(committee *Committee) int {
	return (committee.countPairIDs() + groupSize - 1) / groupSize
}

func encodeCountWord(committee *Committee) message {
	return make(message, 30).u16(countGroups(committee))
}

// ComputeRoot returns the results_root of one result per pair of committee. Each must pass CheckForm.
func ComputeRoot(formatVersion int, committee *Committee, results []Result) Hash {
	var leaves, detailLeaves []Hash
	if formatVersion == Format1 {
		for index, pair := range committee.Pairs {
			leaves = append(leaves, hashFormat1Leaf(pair, results[index]))
		}
		return computeTreeRoot(leaves, hashNode)
	}
	groups := make([]group, countGroups(committee))
	for index, result := range results {
		pairID := committee.getPairID(index)
		groups[pairID/groupSize].setResult(pairID, result)
	}
	for _, current := range groups {
		leaves, detailLeaves = append(leaves, current.priceWord), append(detailLeaves, message(current.detailWords[:]).sumKeccak())
	}
	return encodeCountWord(committee).hash(computeTreeRoot(leaves, hashKeccakNode)).hash(computeTreeRoot(detailLeaves, hashKeccakNode)).
		sumKeccak()
}

// VerifyPath reports whether path proves that result, which must pass CheckForm, is that of committee.Pairs[index] in header.
func VerifyPath(header *Header, committee *Committee, index int, result Result, path []Hash) bool {
	if header.FormatVersion == Format1 {
		return foldPath(hashFormat1Leaf(committee.Pairs[index], result), index, len(committee.Pairs), path, hashNode) == header.ResultsRoot
	}
	if len(path) < 4 || len(path)%2 != 0 || path[0] != Hash(encodeCountWord(committee)) {
		return false
	}
	pairID, proven := committee.getPairID(index), group{path[1], [64]byte(message{}.hash(path[2]).hash(path[3]))}
	claimed := proven
	claimed.setResult(pairID, result)
	root := encodeCountWord(committee)
	for tree, leaf := range []Hash{proven.priceWord, message(proven.detailWords[:]).sumKeccak()} {
		var siblings []Hash
		for level := range slices.Chunk(path[4:], 2) {
			siblings = append(siblings, level[tree])
		}
		root = root.hash(foldPath(leaf, pairID/groupSize, countGroups(committee), siblings, hashKeccakNode))
	}
	return claimed == proven && root.sumKeccak() == header.ResultsRoot
}
