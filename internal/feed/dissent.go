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
	// rate converted the quote in the first sample after the change that rateChangedAfter dates, or is 0.
	rate             float64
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
		if history.rate == 0 || history.rateChangedAfter != v.changedAfter {
			history.rate, history.rateChangedAfter = v.rate, v.changedAfter
		}
	}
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

// predatesDissent reports whether v may have missed a real move: it has not changed since dissentStart,
// or since its rate moved by half of maxRatio.
func (v *vote) predatesDissent(dissentStart instant, maxRatio float64) bool {
	if dissentStart == 0 || v.isPegged {
		return false
	}
	hasRateMoved := v.history.rate != 0 && v.history.rateChangedAfter == v.changedAfter && !isWithin(v.rate, v.history.rate, (1+maxRatio)/2)
	return hasRateMoved || max(v.changedAround, 1) < dissentStart
}
