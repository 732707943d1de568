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

// findQuantile returns the first value at which the cumulative weight reaches total/divisor.
// The direction is 1 for ascending order and -1 for descending.
func (s samples) findQuantile(direction int, total, divisor int64) int64 {
	slices.SortFunc(s, func(a, b sample) int { return direction * cmp.Compare(a.value, b.value) })
	var cumulative int64
	for _, item := range s {
		cumulative += item.weight
		if divisor*cumulative >= total {
			return item.value
		}
	}
	return 0
}

func (s samples) findMedian() int64 { return s.findQuantile(1, s.sumWeight(), 2) }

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

// Recompute returns the header and results that a verified transcript yields after parent.
func (t *Transcript) Recompute(genesis *Genesis, committee *Committee, parent *Header) (*Header, []Result) {
	memberCount := len(committee.Members)
	header := &Header{
		FormatVersion: 1, NetworkID: parent.NetworkID, Height: parent.Height + 2, Round: t.Seal.Round,
		PreviousRound: parent.Round, PreviousHash: parent.ComputeHash(),
		CommitteeHash: parent.NextCommitteeHash, NextCommitteeHash: parent.NextCommitteeHash, SealHash: t.Seal.computeHash(),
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
	results := make([]Result, len(committee.Pairs))
	for pairIndex := range results {
		results[pairIndex] = t.computeResult(committee, header, pairIndex)
	}
	header.ResultsRoot = ComputeRoot(committee.Pairs, results)
	t.scheduleCommittee(genesis.EpochRounds, committee, parent, header)
	return header, results
}

// computeResult also adds the pair's suspected abstainers to header.
func (t *Transcript) computeResult(committee *Committee, header *Header, pairIndex int) Result {
	var prices samples
	for _, reveal := range t.Reveals {
		if price := reveal.Prices[pairIndex]; price != 0 {
			prices = append(prices, sample{int64(price), committee.Members[reveal.MemberIndex].Weight})
		}
	}
	weight, totalWeight := prices.sumWeight(), committee.TotalWeight()
	if committee.IsQuorum(weight) {
		return Result{
			Price: Price(prices.findMedian()), CountedWeight: weight,
			Low: Price(prices.findQuantile(1, totalWeight, 3)), High: Price(prices.findQuantile(-1, totalWeight, 3)),
		}
	}
	if committee.IsQuorum(weight + totalWeight - committee.SumWeight(header.Sealed.HasBit)) {
		for _, reveal := range t.Reveals {
			if reveal.Prices[pairIndex] == 0 {
				header.Suspected.SetBit(reveal.MemberIndex)
			}
		}
	}
	return Result{}
}

func (t *Transcript) scheduleCommittee(epochRounds int64, committee *Committee, parent, header *Header) {
	if parent.PendingCommitteeHash != (Hash{}) {
		if header.Round+1 >= parent.ActivationRound {
			header.NextCommitteeHash = parent.PendingCommitteeHash
		} else {
			header.PendingCommitteeHash = parent.PendingCommitteeHash
			header.ActivationRound = parent.ActivationRound
		}
		return
	}
	approvalWeights := map[Hash]int64{}
	for _, reveal := range t.Reveals {
		for _, approval := range reveal.Approvals {
			approvalWeights[approval] += committee.Members[reveal.MemberIndex].Weight
		}
	}
	for hash, weight := range approvalWeights {
		if committee.IsQuorum(weight) && (header.ActivationRound == 0 || bytes.Compare(hash[:], header.PendingCommitteeHash[:]) < 0) {
			header.PendingCommitteeHash = hash
			header.ActivationRound = (header.Round+1+epochRounds)/epochRounds*epochRounds + 1
		}
	}
}
