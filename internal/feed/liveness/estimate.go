package liveness

// computeEstimate returns the median of the live books that agree with f.bounds, moved into f.bounds. f.center has the moves that
// stopped books may have missed. It replaces a median that is over the tolerance away, so that a member which has seen a move
// does not count toward the quorum for a frozen price.
func (f *Fusion) computeEstimate() float64 {
	median := f.findCentralRange(func(t *Term) interval {
		if t.State != StateLive || t.book.measureGap(f.bounds) > 1+f.limits.Tolerance {
			return unbounded
		}
		return t.getBookAt(t.Value)
	})
	estimate := (median.getLower() + median.getUpper()) / 2
	if moved := f.center.clampValue(estimate); !isWithin(moved, estimate, 1+f.limits.Tolerance) {
		estimate = moved
	}
	return f.bounds.clampValue(estimate)
}

// findCentralRange returns the range between the two middle ends of one interval per vendor, preferably a stream's. If the
// intervals overlap, that is their intersection. getInterval must be bounded for at least one term with evidence.
func (f *Fusion) findCentralRange(getInterval func(*Term) interval) interval {
	ends := f.ends[:0]
	var vendors vendorCounter
	for _, isStream := range [...]bool{true, false} {
		for index := range f.Terms {
			t := &f.Terms[index]
			if t.IsStream != isStream || !t.isEvidence() {
				continue
			}
			if selected := getInterval(t); selected.isBounded() && vendors.addTerm(t) {
				ends = insertSorted(insertSorted(ends, selected.getLower()), selected.getUpper())
			}
		}
	}
	return newInterval(ends[len(ends)/2-1], ends[len(ends)/2])
}

// insertSorted takes a third of the time of slices.Sort for a few values.
func insertSorted(values []float64, inserted float64) []float64 {
	index := len(values)
	values = values[:index+1]
	for ; index > 0 && values[index-1] > inserted; index-- {
		values[index] = values[index-1]
	}
	values[index] = inserted
	return values
}
