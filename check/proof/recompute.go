package proof

import (
	"bytes"
	"cmp"
	"slices"
)

type sample struct{ value, weight int64 }

type samples []sample

func (s samples) sumWeight() (weight int64) {
	for _, item := range s {
		weight += item.weight
	}
	return weight
}

// findQuantile returns the first value at which the cumulative weight reaches weight.
// The direction is 1 for ascending order and -1 for descending.
func (s samples) findQuantile(direction int, weight int64) int64 {
	slices.SortFunc(s, func(a, b sample) int { return direction * cmp.Compare(a.value, b.value) })
	var cumulative int64
	for _, item := range s {
		cumulative += item.weight
		if cumulative >= weight {
			return item.value
		}
	}
	return 0
}

func (s samples) findMedian() int64 { return s.findQuantile(1, (s.sumWeight()+1)/2) }

// computeMedianTimeMs returns the weighted median of the sampling times, or the round's sample time without a quorum of reveals.
func (t *Transcript) computeMedianTimeMs(genesis *Genesis, committee *Committee) int64 {
	var sampleTimes samples
	for _, reveal := range t.Reveals {
		sampleTimes = append(sampleTimes, sample{reveal.SampledAtMs, committee.Members[reveal.MemberIndex].Weight})
	}
	if !committee.IsQuorum(sampleTimes.sumWeight()) {
		return genesis.SampleTimeMs(t.Seal.Round)
	}
	return sampleTimes.findMedian()
}

// Recompute returns the header and results that a verified transcript of formatVersion yields after tip.
func (t *Transcript) Recompute(formatVersion int, genesis *Genesis, committee *Committee, tip Tip) (*Header, []Result) {
	memberCount, parent := len(committee.Members), tip.Header
	header := &Header{
		FormatVersion: formatVersion, NetworkID: parent.NetworkID, Height: parent.Height + 2, Round: t.Seal.Round,
		PreviousRound: parent.Round, PreviousHash: parent.ComputeHash(),
		CommitteeHash: parent.NextCommitteeHash, NextCommitteeHash: parent.NextCommitteeHash, SealHash: t.Seal.computeHash(formatVersion),
		Sealed: NewBitmap(memberCount), Counted: NewBitmap(memberCount), Suspected: NewBitmap(memberCount),
	}
	for _, reveal := range t.Reveals {
		header.Counted.SetBit(reveal.MemberIndex)
	}
	header.TimestampMs = max(t.computeMedianTimeMs(genesis, committee), parent.TimestampMs+1)
	for _, commit := range t.Seal.Commits {
		if commit.Round == t.Seal.Round {
			header.Sealed.SetBit(commit.MemberIndex)
		}
		if !header.Counted.HasBit(commit.MemberIndex) {
			header.Suspected.SetBit(commit.MemberIndex)
		}
	}
	if formatVersion != Format1 {
		header.Incarnation, header.PreviousTimestampMs = t.Seal.Incarnation, parent.TimestampMs
		header.HistoryRoot = ComputeHistoryRoot(tip.ComputeFrontier(header))
	}
	results := make([]Result, len(committee.Pairs))
	for pairIndex, pair := range committee.Pairs {
		results[pairIndex] = t.computeResult(committee, header, pairIndex)
		if formatVersion != Format1 && results[pairIndex].Price == 0 {
			results[pairIndex].LastPricedRound = tip.LastPricedRounds[pair]
		}
	}
	header.ResultsRoot = ComputeRoot(formatVersion, committee, results)
	t.scheduleCommittee(genesis, committee, parent, header)
	return header, results
}

// computeResult also adds the pair's suspected abstainers to header.
func (t *Transcript) computeResult(committee *Committee, header *Header, pairIndex int) Result {
	var quotes []Quote
	var weight int64
	for _, reveal := range t.Reveals {
		quote := Quote{Estimate: reveal.Prices[pairIndex], Weight: committee.Members[reveal.MemberIndex].Weight}
		if header.FormatVersion != Format1 {
			quote.Bounds, quote.IsClosed = reveal.Bounds[pairIndex], reveal.Closed.HasBit(pairIndex)
		}
		if quotes = append(quotes, quote); quote.Estimate != 0 {
			weight += quote.Weight
		}
	}
	totalWeight := committee.TotalWeight()
	if !committee.IsQuorum(weight) && committee.IsQuorum(weight+totalWeight-committee.SumWeight(header.Sealed.HasBit)) {
		for _, reveal := range t.Reveals {
			if reveal.Prices[pairIndex] == 0 {
				header.Suspected.SetBit(reveal.MemberIndex)
			}
		}
	}
	return ComputeResult(header.FormatVersion, quotes, totalWeight, committee.getToleranceBps(pairIndex))
}

func (t *Transcript) scheduleCommittee(genesis *Genesis, committee *Committee, parent, header *Header) {
	approvalWeights := map[Hash]int64{}
	for _, reveal := range t.Reveals {
		for _, approval := range reveal.Approvals {
			approvalWeights[approval] += committee.Members[reveal.MemberIndex].Weight
		}
	}
	if pending := parent.PendingCommitteeHash; pending != (Hash{}) && parent.FormatVersion == header.FormatVersion {
		switch {
		case header.Round+1 < parent.ActivationRound:
			header.PendingCommitteeHash, header.ActivationRound = pending, parent.ActivationRound
		case header.FormatVersion == Format1 || committee.IsQuorum(approvalWeights[pending]):
			header.NextCommitteeHash = pending
		}
		return
	}
	for hash, weight := range approvalWeights {
		if committee.IsQuorum(weight) && (header.ActivationRound == 0 || bytes.Compare(hash[:], header.PendingCommitteeHash[:]) < 0) {
			header.PendingCommitteeHash = hash
			header.ActivationRound = (header.Round+1+genesis.EpochRounds)/genesis.EpochRounds*genesis.EpochRounds + 1
		}
	}
}
