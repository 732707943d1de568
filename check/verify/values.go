package verify

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

const (
	// transcriptSyncMs is how long a transcript may stay unsynced (docs/reference/storage.md).
	transcriptSyncMs = 5000
	// finalPollMs bounds how long before a sample its last poll starts (docs/guides/sources.md).
	finalPollMs = 2000
	// toleranceBps is the price error at which a liquidation counts as wrongful.
	toleranceBps = 50
)

// checkEligibility verifies each transcript from an honest node, and attaches one to each round.
func (v *verifier) checkEligibility(promise *Promise) {
	type key struct {
		round int64
		body  string
	}
	var events []*record.Event
	isQueued := map[key]bool{}
	for _, event := range v.events[record.Reveals] {
		if isSuccess(event) && !v.isFromByzantine(event) && !isQueued[key{event.Round, event.Body}] && v.rounds[event.Round] != nil {
			events = append(events, event)
			isQueued[key{event.Round, event.Body}] = true
		}
	}
	transcripts, errs := make([]proof.Transcript, len(events)), make([]error, len(events))
	runParallel(len(events), func(index int) {
		round := v.rounds[events[index].Round]
		errs[index] = json.Unmarshal([]byte(events[index].Body), &transcripts[index])
		if errs[index] == nil {
			errs[index] = transcripts[index].Verify(round.committee, round.parent.Header, &round.Header)
		}
	})
	for index, event := range events {
		if promise.expectInRound(event.Round, errs[index] == nil, "%s: %v", describe{event}, errs[index]) {
			v.rounds[event.Round].transcript = &transcripts[index]
		}
	}
}

// checkTranscriptsServed requires a valid transcript of each round, without which its medians are unchecked.
func (v *verifier) checkTranscriptsServed(promise *Promise) {
	var lostRounds []int64
	for _, round := range v.chain {
		if round.transcript == nil && round.firstReceivedMs < v.endMs {
			// A power loss may drop a transcript everywhere, and with it the means to check the round.
			mayBeLost := !v.timeline.KeepsUnsyncedData &&
				!v.hasHealthyQuorum(round.committee, Interval{round.firstReceivedMs, round.firstReceivedMs + transcriptSyncMs})
			promise.expectInRound(round.Round, mayBeLost, "no node served a valid transcript of round %d", round.Round)
			lostRounds = append(lostRounds, round.Round)
		}
	}
	v.addFigure("rounds without a transcript, whose medians are unchecked", lostRounds)
}

// checkMedians rebuilds each header, with every result, from the round's transcript.
func (v *verifier) checkMedians(promise *Promise) {
	differences := make([]string, len(v.chain))
	runParallel(len(v.chain), func(index int) {
		if round := v.chain[index]; round.transcript != nil {
			header, results := round.transcript.Recompute(round.FormatVersion, v.genesis, round.committee, round.parent)
			differences[index] = round.describeDifference(header, results)
		}
	})
	for index, round := range v.chain {
		if round.transcript != nil {
			promise.expectInRound(round.Round, differences[index] == "", "round %d %s", round.Round, differences[index])
		}
	}
}

// describeDifference returns "" if header is that of r. Otherwise it names the first of results that differs, or both headers.
func (r *publishedRound) describeDifference(header *proof.Header, results []proof.Result) string {
	if header.ComputeHash() == r.Hash {
		return ""
	}
	for index, result := range r.Prices {
		if result.Result != results[index] {
			return fmt.Sprintf("has the result %v for %s, and its reveals yield %v", result.Result, result.Pair, results[index])
		}
	}
	return fmt.Sprintf("is %+v, and its reveals yield %+v", r.Header, *header)
}

// getCommitInterval returns when the round's reports may have been chosen. An honest member reveals only once all are fixed.
func (v *verifier) getCommitInterval(round *publishedRound, revealTimesMs map[string]int64) Interval {
	interval := v.getLifetime(round)
	for _, revealMs := range v.getHealthyTimes(round, revealTimesMs) {
		interval[1] = max(interval[0], min(interval[1], revealMs+clockMarginMs))
	}
	return interval
}

// wasReportByzantine reports whether the member was Byzantine at the traced instant of its report, or else during commitInterval.
func (v *verifier) wasReportByzantine(name string, round *publishedRound, commitInterval Interval) bool {
	for _, report := range v.reports[round.Round] {
		if v.nodes[report.Node].Name == name && int64(report.Height) == round.Height-1 {
			// The member applies its faults by its own host's clock.
			atMs := v.convertToMs(report.At + v.timeline.TraceOffsets[report.Node])
			commitInterval = Interval{atMs, atMs + 1}
		}
	}
	return v.isAffected(name, commitInterval, Byzantine)
}

// checkHonestRange requires that each estimate, and the low and high of a firm price, lie within the honest reveals.
func (v *verifier) checkHonestRange(promise *Promise) {
	revealTimes := indexSamples(v.timeline.Reveals)
	for _, round := range v.chain {
		if round.transcript == nil {
			continue
		}
		commitInterval := v.getCommitInterval(round, revealTimes[round.Round])
		honestReveals := slices.DeleteFunc(slices.Clone(round.transcript.Reveals), func(reveal proof.Reveal) bool {
			return v.wasReportByzantine(round.committee.Members[reveal.MemberIndex].Name, round, commitInterval)
		})
		for pairIndex, result := range round.Prices {
			values := []proof.Price{result.Low, result.Price, result.High}
			if result.Price == 0 {
				values = []proof.Price{result.Estimate}
			}
			if result.Price == 0 && result.Estimate == 0 {
				continue
			}
			lowest, highest := proof.Price(math.MaxUint32), proof.Price(0)
			for _, reveal := range honestReveals {
				if price := reveal.Prices[pairIndex]; price != 0 {
					lowest = min(lowest, price)
					highest = max(highest, price)
				}
			}
			promise.expectInRound(round.Round, lowest <= values[0] && slices.IsSorted(append(values, highest)),
				"round %d %s: %+v is outside the honest reveals [%s, %s]", round.Round, result.Pair, result.Result, lowest, highest)
		}
	}
}

func (r *publishedRound) hasFirmPrice() bool {
	return slices.ContainsFunc(r.Prices, func(result pairResult) bool { return result.Price != 0 })
}

// checkTimestamps requires that a priced round looks no newer than the times in its honest reveals.
func (v *verifier) checkTimestamps(promise *Promise) {
	for _, round := range v.chain {
		if round.transcript == nil || !round.hasFirmPrice() {
			continue
		}
		// Timestamps must increase, also after the clocks have stepped back.
		limitMs, lifetime := round.parent.TimestampMs+1, v.getLifetime(round)
		for _, reveal := range round.transcript.Reveals {
			name, sampledMs := round.committee.Members[reveal.MemberIndex].Name, reveal.SampledAtMs
			if !v.isAffected(name, lifetime, Clock) && !v.isAffected(name, v.getSchedule(round.Round).exposure, ClockSkew) {
				sampledMs = min(sampledMs, round.firstReceivedMs+clockMarginMs)
			}
			if !v.wasReportByzantine(name, round, lifetime) {
				limitMs = max(limitMs, sampledMs)
			}
		}
		promise.expectInRound(round.Round, round.TimestampMs <= limitMs,
			"round %d has a timestamp %d ms after its newest honest sample", round.Round, round.TimestampMs-limitMs)
	}
}

// checkNoGuess requires that a result has no estimate without a quorum of reports, and without two live vendors.
func (v *verifier) checkNoGuess(promise *Promise) {
	for _, round := range v.chain {
		hasNoSources := v.hasNoSources(round)
		for pairIndex, result := range round.Prices {
			if hasNoSources || round.transcript != nil && !round.committee.IsQuorum(sumReportedWeight(round, pairIndex)) {
				promise.expect(result.Price == 0 && result.Estimate == 0,
					"round %d prices %s without a quorum of live reports", round.Round, result.Pair)
			}
		}
	}
}

// hasNoSources reports whether at most one vendor was live when any member may have sampled the round.
func (v *verifier) hasNoSources(round *publishedRound) bool {
	// A quorum's fast clocks date a round after its samples.
	sampledMs := min(round.TimestampMs, v.getLifetime(round)[0])
	return slices.ContainsFunc(v.timeline.Faults, func(fault Fault) bool {
		return fault.Effect == NoSources && fault.Certain.contains(Interval{sampledMs - finalPollMs, round.firstReceivedMs})
	})
}

// checkAbstention requires that no honest member reports a price without two live vendors. A minority that does leaves no_price too.
func (v *verifier) checkAbstention(promise *Promise) {
	for _, round := range v.chain {
		if round.transcript == nil || !v.hasNoSources(round) {
			continue
		}
		for _, reveal := range round.transcript.Reveals {
			name := round.committee.Members[reveal.MemberIndex].Name
			if !v.isAffected(name, v.getLifetime(round), Byzantine) {
				prices := slices.DeleteFunc(slices.Clone(reveal.Prices), func(price proof.Price) bool { return price == 0 })
				promise.expect(len(prices) == 0, "round %d: %s reports %d prices without two live vendors", round.Round, name, len(prices))
			}
		}
	}
}

func sumReportedWeight(round *publishedRound, pairIndex int) (weight int64) {
	for _, reveal := range round.transcript.Reveals {
		if reveal.Prices[pairIndex] != 0 {
			weight += round.committee.Members[reveal.MemberIndex].Weight
		}
	}
	return weight
}

// indexTruths returns, by round, the true prices at and just before its timestamp.
func (v *verifier) indexTruths() map[int64][]map[string]json.Number {
	truths := map[int64][]map[string]json.Number{}
	for _, event := range v.events[record.Truth] {
		var truth map[string]json.Number
		if isSuccess(event) && json.Unmarshal([]byte(event.Body), &truth) == nil {
			truths[event.Round] = append(truths[event.Round], truth)
		}
	}
	return truths
}

// checkBounds requires that bounds with recent evidence miss no true price by more than toleranceBps.
func (v *verifier) checkBounds(promise *Promise) {
	truths := v.indexTruths()
	for _, round := range v.chain {
		for _, result := range round.Prices {
			if age := result.EvidenceAge; !age.IsKnown || age.Ms > proof.MaxFirmAgeMs ||
				truths[round.Round] == nil && round.firstReceivedMs >= v.endMs {
				continue
			}
			promise.expect(slices.ContainsFunc(truths[round.Round], result.enclosesTruth),
				"round %d %s: the bounds [%s, %s] miss the true price", round.Round, result.Pair, result.LowerBound, result.UpperBound)
		}
	}
}

func (r pairResult) enclosesTruth(truth map[string]json.Number) bool {
	price, err := truth[r.Pair].Float64()
	return err == nil && (r.LowerBound == 0 || r.LowerBound.Float64() <= price*(1+toleranceBps/1e4)) &&
		(r.UpperBound == 0 || r.UpperBound.Float64() >= price*(1-toleranceBps/1e4))
}

// checkAccuracy compares each firm price with the true prices.
func (v *verifier) checkAccuracy(promise *Promise) {
	truths := v.indexTruths()
	var errorsBps []float64
	for _, round := range v.chain {
		for _, result := range round.Prices {
			if result.Price == 0 || truths[round.Round] == nil && round.firstReceivedMs >= v.endMs {
				continue
			}
			errorBps := math.Inf(1)
			for _, truth := range truths[round.Round] {
				if truePrice, err := truth[result.Pair].Float64(); err == nil {
					errorBps = min(errorBps, 1e4*math.Abs(result.Price.Float64()/truePrice-1))
				}
			}
			promise.expect(errorBps <= toleranceBps,
				"round %d %s: %s is %.0f bps from the true price", round.Round, result.Pair, result.Price, errorBps)
			errorsBps = append(errorsBps, errorBps)
		}
	}
	v.addFigure("price error in bps", formatDistribution(errorsBps))
}
