package feed

import (
	"cmp"
	"time"
)

// minOverrulingBookCount live books outvote a single dissent however long they have been constant.
// Otherwise each jump of one wrong vendor would unprice the quiet pairs.
const minOverrulingBookCount = 3

// voteHistory is what earlier samples recorded about one input. It is not part of quote, because one
// symbol can price several pairs, and dissent on only one of them.
type voteHistory struct {
	// dissentingSince dates the change with which the input left its pair's majority, or is zero.
	dissentingSince instant
	// rate is the conversion rate at the change that rateChangedAfter dates, and lastRate that of the last
	// sample that had one. Both are 0 without a conversion.
	rate, lastRate   float64
	rateChangedAfter instant
}

// recordVotes updates the history of each input of planned. It requires Feed.mutex.
func recordVotes(planned *pairPlan, votes []vote) {
	for index, v := range votes {
		balance := 0
		for _, other := range votes {
			switch {
			case !v.canVote() || !other.canVote():
			case !isWithin(v.value, other.value, planned.maxRatio):
				balance++
			default:
				balance--
			}
		}
		history := &planned.inputs[index].history
		if balance <= 0 {
			history.dissentingSince = 0
		} else if history.dissentingSince == 0 {
			history.dissentingSince = v.changedAfter
		}
		history.recordRate(&v)
	}
}

// recordRate pairs a change of the quote with the previous sample's rate, unless the current rate is no newer than that change.
func (h *voteHistory) recordRate(v *vote) {
	if h.rate == 0 || h.rateChangedAfter != v.changedAfter {
		h.rate, h.rateChangedAfter = cmp.Or(h.lastRate, v.rate), v.changedAfter
		if v.rate != 0 && v.changedAround >= v.rateChangedAfter {
			h.rate = v.rate
		}
	}
	h.lastRate = cmp.Or(v.rate, h.lastRate)
}

// predatesRate reports whether the rate has moved by half of maxRatio since the quote last changed.
// Their product then assumes that the asset has followed the rate, which no quote shows.
func (v *vote) predatesRate(maxRatio float64) bool {
	return !v.isPegged && v.history.rate != 0 && v.history.rateChangedAfter == v.changedAfter && !isWithin(v.rate, v.history.rate, (1+maxRatio)/2)
}

// findDissent counts the voters that disagree with median, and returns when the latest began to. That time is 0
// without a dissent or if it is overruled. A new dissent is dated window earlier, which gives the others one sample to change.
func findDissent(voters []vote, median, maxRatio float64, window time.Duration) (count int, start instant) {
	bookCount := 0
	for index := range voters {
		if v := &voters[index]; !isWithin(v.value, median, maxRatio) {
			count, start = count+1, max(start, 1, cmp.Or(v.history.dissentingSince, v.changedAround.add(-window)))
		} else if v.isBook && v.state == StateLive {
			bookCount++
		}
	}
	if count == 1 && bookCount >= minOverrulingBookCount {
		return count, 0
	}
	return count, start
}

// predatesDissent reports whether v may have missed a real move: it has not changed since dissentStart.
func (v *vote) predatesDissent(dissentStart instant) bool {
	return !v.isPegged && max(v.changedAround, 1) < dissentStart
}
