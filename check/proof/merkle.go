package proof

import "math/bits"

// Result is one pair's result. It is all zero for no_price.
type Result struct {
	Price         Price `json:"price,omitzero"`
	Low           Price `json:"low,omitzero"`
	High          Price `json:"high,omitzero"`
	CountedWeight int64 `json:"counted_weight,omitzero"`
}

func hashLeaf(pair string, result Result) Hash {
	return message{0}.text(pair).u32(uint32(result.Price)).u32(uint32(result.Low)).u32(uint32(result.High)).
		i64(result.CountedWeight).sum()
}

func hashNode(left, right Hash) Hash { return message{1}.hash(left).hash(right).sum() }

// ComputeRoot returns the RFC 6962 root of one result per pair.
func ComputeRoot(pairs []string, results []Result) Hash {
	if len(pairs) == 1 {
		return hashLeaf(pairs[0], results[0])
	}
	split := 1 << (bits.Len(uint(len(pairs)-1)) - 1)
	return hashNode(ComputeRoot(pairs[:split], results[:split]), ComputeRoot(pairs[split:], results[split:]))
}

// VerifyPath reports whether path proves that result is that of pairs[index] under root.
func VerifyPath(root Hash, pairs []string, index int, result Result, path []Hash) bool {
	hash := hashLeaf(pairs[index], result)
	for width := len(pairs); width > 1; index, width = index/2, (width+1)/2 {
		if index^1 >= width {
			continue
		}
		if len(path) == 0 {
			return false
		}
		if index%2 == 0 {
			hash = hashNode(hash, path[0])
		} else {
			hash = hashNode(path[0], hash)
		}
		path = path[1:]
	}
	return len(path) == 0 && hash == root
}
