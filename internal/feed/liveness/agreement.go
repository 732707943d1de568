package liveness

import "math/bits"

// maxVoteCount is the width of voteSet.
const maxVoteCount = 32

// voteSet has one bit per index of a slice of votes.
type voteSet uint32

func (s voteSet) contains(index int) bool { return s&(1<<index) != 0 }

func (s voteSet) countVotes() int { return bits.OnesCount32(uint32(s)) }

// findAgreement returns the votes that accept a price which the most votes accept, and the number that accept such a price.
// The set is larger than that number if several groups tie.
func findAgreement(votes []Vote) (agreeing voteSet, count int) {
	for candidate := range votes {
		// The lowest price that a group accepts is the lowest that one of its members accepts.
		price := votes[candidate].low
		group := voteSet(1) << candidate
		for index := range votes {
			if votes[index].acceptsPrice(price) {
				group |= 1 << index
			}
		}

		switch size := group.countVotes(); {
		case size == len(votes):
			return group, size
		case size > count:
			agreeing, count = group, size
		case size == count:
			agreeing |= group
		}
	}
	return agreeing, count
}

// side is the bid or the ask of a vote.
type side struct {
	price float64
	index int
}

// centralRange lies between the two middle values of all bids and asks. If the books overlap it is their intersection, so a wide
// book does not move the price away from a narrow one. If they do not, it is the median book, or the gap between two.
type centralRange struct{ lower, upper side }

// findCentralRange requires at least one selected vote. It overwrites scratch.
func findCentralRange(votes []Vote, selected voteSet, scratch *[2 * maxVoteCount]side) centralRange {
	sides := scratch[:0]
	for index := range votes {
		if selected.contains(index) {
			v := &votes[index]
			sides = insertSide(sides, side{v.Value * (1 - v.halfSpread), index})
			sides = insertSide(sides, side{v.Value * (1 + v.halfSpread), index})
		}
	}
	return centralRange{sides[len(sides)/2-1], sides[len(sides)/2]}
}

// insertSide keeps sides sorted. It takes a third of the time of slices.SortFunc for a few votes.
func insertSide(sides []side, inserted side) []side {
	index := len(sides)
	sides = sides[:index+1]
	for ; index > 0 && sides[index-1].price > inserted.price; index-- {
		sides[index] = sides[index-1]
	}
	sides[index] = inserted
	return sides
}

func (r centralRange) getCenter() float64 { return (r.lower.price + r.upper.price) / 2 }

// findPrice returns the price nearest to the center that the owners of both ends accept, or false if there is none.
// Of only two selected votes, both must accept it.
func (r centralRange) findPrice(votes []Vote, selected voteSet) (float64, bool) {
	first, second := &votes[r.lower.index], &votes[r.upper.index]
	if selected.countVotes() == 2 {
		first = &votes[bits.TrailingZeros32(uint32(selected))]
		second = &votes[bits.Len32(uint32(selected))-1]
	}
	low := max(first.low, second.low)
	high := min(first.high, second.high)
	return min(max(r.getCenter(), low), high), low <= high
}

// getRelativeWidth includes the width of a rate that converted either end, and not a gap between two books.
func (r centralRange) getRelativeWidth(votes []Vote) float64 {
	rateWidth := max(votes[r.lower.index].getRateWidth(), votes[r.upper.index].getRateWidth())
	if r.lower.price >= votes[r.lower.index].Value {
		return rateWidth
	}
	return rateWidth + (r.upper.price-r.lower.price)/r.getCenter()
}

// getMaxWidth returns the stricter QuoteLimits.MaxWidth of the owners of both ends.
func (r centralRange) getMaxWidth(votes []Vote) float64 {
	return min(votes[r.lower.index].maxWidth, votes[r.upper.index].maxWidth)
}
