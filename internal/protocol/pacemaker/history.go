package pacemaker

// History is what a member has learned from the earlier heights of its committee. The zero value is valid.
// Members whose histories differ lose one view per height at most.
type History struct {
	incumbents incumbents
}

// GetNextHistory returns the History of the next height, at the moment when this one is decided in decidedView.
func (p *Pacemaker) GetNextHistory(decidedView uint32) History {
	return History{incumbents: p.chooseIncumbents(decidedView)}
}

// toleratedFailureCount failures in a row do not fill a leakyBucket.
const toleratedFailureCount = 2

// leakyBucket detects failures that recur. Each failure adds a penalty, and each success subtracts 1.
type leakyBucket int

func (b leakyBucket) record(isFailure bool, penalty leakyBucket) leakyBucket {
	if isFailure {
		return b + penalty
	}
	return max(b-1, 0)
}

func (b leakyBucket) isFull(penalty leakyBucket) bool { return b > toleratedFailureCount*penalty }
