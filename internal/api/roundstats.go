package api

import (
	"math"

	"github.com/pico-markets/oracle/chain"
)

// roundReports is a round with the counted reports by member index, or with none if its transcript is missing.
type roundReports struct {
	*chain.Round
	committee *chain.Committee
	reports   [][]chain.Price
}

// roundStats holds one round's share of the member statistics, in 2% of the size of its transcript.
type roundStats struct {
	header    chain.Header
	committee *chain.Committee
	// reports is nil if the transcript is missing.
	reports []reportStats
	// revision is the store's, from before the round was read.
	revision uint64
}

type reportStats struct {
	priceCount, abstentionCount, repeatCount, unchangedCount, deviationCount uint16
	totalDeviationBps, maxDeviationBps                                       float64
}

// pairReference holds what a report of one pair is compared with.
type pairReference struct {
	median, previousMedian chain.Price
	// The codes from decadeStart on, of which there are codesPerDecade, have the median's exponent.
	// Their distance from the median is their code's distance times bpsPerCode.
	decadeStart chain.Price
	bpsPerCode  float64
}

const (
	minMantissa    = 10_000_000
	codesPerDecade = 9 * minMantissa
)

// computeRoundStats takes a nil previous for the first stored round.
func computeRoundStats(round, previous *roundReports) *roundStats {
	stats := &roundStats{header: round.Header, committee: round.committee}
	if round.reports == nil {
		return stats
	}
	previousMedians, previousReports := alignPrevious(round.committee, previous)
	references := make([]pairReference, len(round.Results))
	for index, result := range round.Results {
		median := result.Median()
		references[index] = pairReference{median: median, previousMedian: previousMedians[index]}
		if median != chain.NoPrice {
			mantissa, _ := median.Decimal()
			references[index].decadeStart = median - chain.Price(mantissa-minMantissa)
			references[index].bpsPerCode = 1e4 / float64(mantissa)
		}
	}
	stats.reports = make([]reportStats, len(round.reports))
	for index, report := range round.reports {
		stats.reports[index] = computeReportStats(report, previousReports[index], references)
	}
	return stats
}

// alignPrevious returns the medians and reports of previous in the order of committee, with NoPrice for what it lacks.
func alignPrevious(committee *chain.Committee, previous *roundReports) (medians []chain.Price, reports [][]chain.Price) {
	medians, reports = make([]chain.Price, len(committee.Pairs)), make([][]chain.Price, len(committee.Members))
	absent := make([]chain.Price, len(committee.Pairs))
	for index := range reports {
		reports[index] = absent
	}
	if previous == nil {
		return medians, reports
	}
	isSameCommittee := previous.committee.Hash() == committee.Hash()
	align := func(prices []chain.Price) []chain.Price {
		if isSameCommittee {
			return prices
		}
		aligned := make([]chain.Price, len(committee.Pairs))
		for index, pair := range committee.Pairs {
			if previousIndex := previous.committee.FindPair(pair); previousIndex >= 0 {
				aligned[index] = prices[previousIndex]
			}
		}
		return aligned
	}
	for previousIndex, report := range previous.reports {
		if index := committee.FindMember(previous.committee.Members[previousIndex].PublicKey); index >= 0 && report != nil {
			reports[index] = align(report)
		}
	}
	medians = make([]chain.Price, len(previous.Results))
	for index, result := range previous.Results {
		medians[index] = result.Median()
	}
	return align(medians), reports
}

// computeReportStats runs 48,000 times a round in its inner loop, so it converts a price to a float only outside the median's decade.
func computeReportStats(report, previousReport []chain.Price, references []pairReference) reportStats {
	var abstentionCount, repeatCount, unchangedCount, unpricedCount int
	var totalBps, maxBps float64
	previousReport, references = previousReport[:len(report)], references[:len(report)]
	for index, price := range report {
		if price == chain.NoPrice {
			abstentionCount++
			continue
		}
		reference := &references[index]
		if price == reference.previousMedian {
			repeatCount++
		}
		if price == previousReport[index] {
			unchangedCount++
		}
		var bps float64
		switch {
		case reference.median == chain.NoPrice:
			unpricedCount++
		case price-reference.decadeStart < codesPerDecade:
			bps = math.Abs(float64(int64(price)-int64(reference.median))) * reference.bpsPerCode
		default:
			median := reference.median.Float64()
			bps = 1e4 * math.Abs(price.Float64()-median) / median
		}
		totalBps += bps
		if bps > maxBps {
			maxBps = bps
		}
	}
	priceCount := len(report) - abstentionCount
	return reportStats{
		uint16(priceCount), uint16(abstentionCount), uint16(repeatCount), uint16(unchangedCount),
		uint16(priceCount - unpricedCount), totalBps, maxBps,
	}
}
