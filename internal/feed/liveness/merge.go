package liveness

// mergeVotes sets b.merged and b.voters. Votes that share a vendor become one.
func (b *Ballot) mergeVotes(tolerance float64) {
	b.merged = b.merged[:0]
	var vendors, sharedVendors VendorSet
	for index := range b.Votes {
		if v := &b.Votes[index]; v.getRank() > 0 {
			b.merged = append(b.merged, *v)
			sharedVendors |= vendors & v.Vendors
			vendors |= v.Vendors
		}
	}
	if sharedVendors != 0 {
		b.mergeGroups(tolerance)
	}

	voterCount := 0
	for index := range b.merged {
		if !b.merged[index].canVote() {
			continue
		}
		if index != voterCount {
			b.merged[voterCount], b.merged[index] = b.merged[index], b.merged[voterCount]
		}
		voterCount++
	}
	b.voters = b.merged[:voterCount]
}

func (b *Ballot) mergeGroups(tolerance float64) {
	remaining := b.merged
	b.merged = b.merged[:0]
	for len(remaining) > 0 {
		size, vendors := gatherGroup(remaining)
		combined, isAgreed := b.combineGroup(remaining[:size])
		if isAgreed {
			combined.Vendors = vendors
			combined.setAcceptedRange(combined.getRadius(tolerance))
			b.merged = append(b.merged, combined)
		}
		remaining = remaining[size:]
	}
}

// gatherGroup moves to the front all votes that are connected to the first by shared vendors.
func gatherGroup(votes []Vote) (size int, vendors VendorSet) {
	size = 1
	vendors = votes[0].Vendors
	for index := 1; index < len(votes); index++ {
		if votes[index].Vendors&vendors == 0 {
			continue
		}
		vendors |= votes[index].Vendors
		votes[size], votes[index] = votes[index], votes[size]
		// The group has grown, so votes that were skipped may now belong to it.
		index = size
		size++
	}
	return size, vendors
}

// combineGroup returns the agreeing vote of the best rank that changed last, with the price of that rank's majority.
// It returns false if there is no majority. It overwrites group.
func (b *Ballot) combineGroup(group []Vote) (Vote, bool) {
	best := group[:1]
	for _, v := range group[1:] {
		if v.getRank() > best[0].getRank() {
			best = append(best[:0], v)
		} else if v.getRank() == best[0].getRank() {
			best = append(best, v)
		}
	}

	agreeing, count := findAgreement(best)
	var combined Vote
	for index, v := range best {
		if agreeing.contains(index) && (combined.Reading == nil || v.ChangedAfter > combined.ChangedAfter) {
			combined = v
		}
	}
	central := findCentralRange(best, agreeing, &b.sides)
	combined.Value = central.getCenter()

	// Around the center of an intersection, the spread of a wider book would accept prices outside every book.
	if halfWidth := central.upper.price/combined.Value - 1; count > 1 && halfWidth < combined.halfSpread {
		narrowed := *combined.Reading
		narrowed.halfSpread = halfWidth
		combined.Reading = &narrowed
	}
	return combined, 2*count > len(best)
}
