package feed

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

var minValue, maxValue = chain.MinPrice.Float64(), chain.MaxPrice.Float64()

// snapshot is every planned quote at one instant. It is immutable, and determines all prices.
type snapshot struct {
	plan    *plan
	takenAt time.Time
	window  time.Duration
	// readings is indexed by input.readingIndex, and sources like Feed.sources.
	readings []reading
	sources  []SourceStatus
}

// Sample returns the price of each pair, or chain.NoPrice for an abstention. It reads memory only.
func (f *Feed) Sample(pairs []string) []chain.Price {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.detectSuspension(now)
	if slices.ContainsFunc(pairs, func(pair string) bool { _, isPlanned := f.plan.indexes[pair]; return !isPlanned }) {
		f.planPairs(slices.Concat(pairs, f.plan.listPairs()))
	}
	f.lastSample = f.takeSnapshot(now, true)
	current, totals := f.lastSample.newEvaluator(0), newSampleTotals(len(f.sources))
	for _, conversion := range f.plan.conversions {
		current.evaluatePair(conversion, conversion.minSources)
		recordVotes(conversion, current.votes)
	}
	prices := make([]chain.Price, len(pairs))
	for index, pair := range pairs {
		planned := f.plan.pairs[f.plan.indexes[pair]]
		result := current.evaluatePair(planned, planned.minSources)
		prices[index] = toPrice(result.value)
		totals.addPair(planned, result, current.votes)
		recordVotes(planned, current.votes)
	}
	f.metrics.recordSample(totals)
	f.schedule.recordSample(now)
	f.rescheduleSources()
	return prices
}

// toPrice returns chain.NoPrice for 0, which is the only value out of range.
func toPrice(value float64) chain.Price {
	price, _ := chain.PriceFromFloat(value)
	return price
}

// takeSnapshot requires f.mutex. Only a sample updates the statistics that assume one snapshot per round.
func (f *Feed) takeSnapshot(now time.Time, isSample bool) *snapshot {
	taken := &snapshot{plan: f.plan, takenAt: now, window: f.schedule.window, readings: make([]reading, f.plan.inputCount)}
	for index, current := range f.sources {
		reader, status := f.describeSource(current, now)
		current.table.mutex.Lock()
		if isSample {
			reader.detectPartialFreeze(f.plan.sourceInputs[index])
		}
		state := reader.getSourceState()
		hasClosedMarket, hasOpenMarket := false, false
		for _, planned := range f.plan.sourceInputs[index] {
			result := reader.readQuote(planned, state)
			if taken.readings[planned.readingIndex] = result; result.state == StateClosed {
				hasClosedMarket = true
			} else if planned.quote.dropReason != StateUnlisted {
				hasOpenMarket = true
			}
		}
		status.State, status.SymbolCount = state, current.table.listedCount
		current.table.mutex.Unlock()
		if hasClosedMarket && !hasOpenMarket {
			status.State = StateClosed
		} else if status.Error != "" {
			status.State = StateFailed
		}
		taken.sources = append(taken.sources, status)
	}
	taken.clearRefutedSuspicions(isSample)
	return taken
}

// evaluator computes prices from a snapshot, as if some vendors had failed.
type evaluator struct {
	*snapshot
	failedVendors vendorSet
	// rates is indexed like plan.conversions. The vendors of a rate are those that its users depend on.
	rates []decision
	// votes has one element for each input of the last evaluated pair.
	votes, scratch []vote
}

func (s *snapshot) newEvaluator(failedVendors vendorSet) *evaluator {
	e := &evaluator{snapshot: s, failedVendors: failedVendors}
	for _, conversion := range s.plan.conversions {
		rate := e.evaluatePair(conversion, conversion.minSources)
		// A rate with too few vendors is still usable if all that it converts counts as one vote of theirs.
		if rate.vendors = 0; rate.outcome == OutcomeTooFewVendors {
			rate = e.evaluatePair(conversion, 1)
		}
		e.rates = append(e.rates, rate)
	}
	return e
}

func (e *evaluator) evaluatePair(planned *pairPlan, minSources int) decision {
	e.votes, e.scratch = e.votes[:0], e.scratch[:0]
	for _, current := range planned.inputs {
		converted := e.convertReading(current, planned.maxRatio)
		e.votes = append(e.votes, converted)
		if converted.getRank() > 0 {
			e.scratch = append(e.scratch, converted)
		}
	}
	if planned.hours.isClosed(e.takenAt) || isClosedAtEveryVendor(e.votes) {
		return decision{outcome: OutcomeClosed}
	}
	return decidePrice(mergeVotes(e.scratch, planned.maxRatio), minSources, planned.maxRatio, e.window)
}

// isClosedAtEveryVendor ignores the vendors that do not list the pair.
func isClosedAtEveryVendor(votes []vote) bool {
	return slices.ContainsFunc(votes, func(v vote) bool { return v.state == StateClosed }) && !slices.ContainsFunc(votes, func(v vote) bool {
		return v.state != StateClosed && v.state != StateUnlisted && v.state != StateNoMessage
	})
}

// convertReading also converts a quote that does not count, for display.
func (e *evaluator) convertReading(planned *input, maxRatio float64) vote {
	read := &e.readings[planned.readingIndex]
	v := vote{reading: read, value: read.value, state: read.state, vendors: planned.vendor, isStream: planned.isStream}
	if planned.vendor&e.failedVendors != 0 {
		v.value, v.state = 0, StateFailed
	}
	if v.value == 0 {
		return v
	}
	if v.value /= planned.unitMultiplier; planned.isInverted {
		v.value = 1 / v.value
	}
	failure := StateOutOfRange
	if planned.conversionIndex >= 0 {
		rate := &e.rates[planned.conversionIndex]
		v.value, v.vendors, v.rate, v.rateMargin = v.value*rate.value, v.vendors|rate.vendors, rate.value, rate.margin
		if v.rateChangedAfter = rate.changedAfter; rate.outcome != OutcomePriced {
			failure = StateNoConversion
		} else if v.canVote() && v.predatesRate(maxRatio) {
			v.state = StateRateMoved
		}
	}
	if v.value < minValue || v.value > maxValue {
		if v.value = 0; v.getRank() > 0 {
			v.state = failure
		}
	}
	return v
}
