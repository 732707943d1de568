package proof

import "slices"

// Tip is what the next round takes from all earlier ones. That of an empty chain has only the genesis header.
type Tip struct {
	*Header
	// frontier holds the roots of the perfect subtrees over the headers before Header, largest first.
	frontier []Hash
	// LastPricedRounds holds the newest round with a firm price of each pair that Header's committee lists.
	LastPricedRounds map[string]int64
}

// ComputeFrontier returns the history frontier of child, which extends t.
func (t Tip) ComputeFrontier(child *Header) []Hash {
	if t.Height == 0 {
		return nil
	}
	leaf := message{0}.hash(t.ComputeHash())
	if child.FollowsRestart() {
		leaf = append(leaf, 1)
	}
	frontier, node := slices.Clone(t.frontier), leaf.sum()
	// A chain with a missing round leaves too few subtrees, and gets a root that no header has.
	for size := t.Height/2 - 1; size%2 == 1 && len(frontier) > 0; size /= 2 {
		frontier, node = frontier[:len(frontier)-1], hashNode(frontier[len(frontier)-1], node)
	}
	return append(frontier, node)
}

// ComputeHistoryRoot returns the root of the tree that has frontier.
func ComputeHistoryRoot(frontier []Hash) Hash {
	switch len(frontier) {
	case 0:
		return Hash{}
	case 1:
		return frontier[0]
	}
	return hashNode(frontier[0], ComputeHistoryRoot(frontier[1:]))
}

// Extend returns the tip after child, whose committee lists pairs. isPriced reports whether a pair has a firm price in it.
func (t Tip) Extend(child *Header, pairs []string, isPriced func(pairIndex int) bool) Tip {
	next := Tip{child, t.ComputeFrontier(child), map[string]int64{}}
	for index, pair := range pairs {
		next.LastPricedRounds[pair] = t.LastPricedRounds[pair]
		if isPriced(index) {
			next.LastPricedRounds[pair] = child.Round
		}
	}
	return next
}
