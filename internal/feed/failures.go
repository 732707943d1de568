package feed

import (
	"fmt"
	"math/bits"
	"strings"
	"time"
)

// maxFailureSetCount bounds the work per pair. It covers every set of up to eight vendors; with more, the result is a lower bound.
const maxFailureSetCount = 256

// failureAnalysis finds the outages that a pair survives, by evaluating a snapshot without some vendors.
type failureAnalysis struct {
	*snapshot
	// failureSets has all sets of 1 vendor, of 2 vendors, and so on.
	failureSets [][]vendorSet
	evaluators  map[vendorSet]*evaluator
}

func newFailureAnalysis(taken *snapshot) *failureAnalysis {
	a := &failureAnalysis{snapshot: taken, evaluators: map[vendorSet]*evaluator{0: taken.newEvaluator(0)}}
	var vendors vendorSet
	for _, inputs := range taken.plan.sourceInputs {
		if len(inputs) > 0 {
			vendors |= inputs[0].vendor
		}
	}
	for smaller := []vendorSet{0}; ; {
		var larger []vendorSet
		for _, set := range smaller {
			for index := bits.Len32(uint32(set)); index < maxSourceCount; index++ {
				if vendors&(1<<index) != 0 {
					larger = append(larger, set|1<<index)
				}
			}
		}
		if len(larger) == 0 || len(a.evaluators)+len(larger) > maxFailureSetCount {
			return a
		}
		for _, set := range larger {
			a.evaluators[set] = taken.newEvaluator(set)
		}
		a.failureSets, smaller = append(a.failureSets, larger), larger
	}
}

func (a *failureAnalysis) describePair(planned *pairPlan) PairStatus {
	healthy := a.evaluators[0]
	result := healthy.evaluatePair(planned, planned.minSources)
	status := PairStatus{Pair: planned.pair, Price: toPrice(result.value), Outcome: result.outcome}
	for index, v := range healthy.votes {
		status.Quotes = append(status.Quotes, QuoteStatus{
			Source: a.sources[planned.inputs[index].sourceIndex].Name, Symbol: planned.inputs[index].symbol, Price: toPrice(v.value), State: v.state,
			AgeMs: getAgeMs(a.takenAt, v.observedAt), LastChangeMs: getAgeMs(a.takenAt, v.changedAfter),
		})
	}
	if result.outcome != OutcomePriced {
		return status
	}
	for _, sets := range a.failureSets {
		var fatalVendors vendorSet
		for _, set := range sets {
			if a.evaluators[set].evaluatePair(planned, planned.minSources).outcome != OutcomePriced {
				fatalVendors |= set
			}
		}
		if fatalVendors != 0 {
			if status.SurvivedFailures == 0 {
				status.DependsOn = a.listVendorNames(fatalVendors)
			}
			break
		}
		status.SurvivedFailures++
	}
	return status
}

func (s *snapshot) listVendorNames(vendors vendorSet) (names []string) {
	for index, status := range s.sources {
		if vendors&(1<<index) != 0 {
			names = append(names, status.Name)
		}
	}
	return names
}

// listConversionWarnings names the rates that are missing or have no spare vendor.
func (s *snapshot) listConversionWarnings() (warnings []string) {
	current := s.newEvaluator(0)
	for index, conversion := range s.plan.conversions {
		switch rate := current.evaluatePair(conversion, 1); {
		case rate.outcome == OutcomeClosed:
		case current.rates[index].outcome != OutcomePriced:
			warnings = append(warnings, fmt.Sprintf("convert_via %s has no price (%s), so no quote is converted by it", conversion.pair, current.rates[index].outcome))
		case current.rates[index].vendors != 0:
			warnings = append(warnings, fmt.Sprintf("convert_via %s depends on %s, so all quotes converted by it count as one vote of that vendor; add a source of %[1]s",
				conversion.pair, strings.Join(s.listVendorNames(rate.vendors), ", ")))
		case rate.supportCount == 1:
			warnings = append(warnings, fmt.Sprintf("convert_via %s depends on %s, which can alone move or remove all quotes converted by it",
				conversion.pair, strings.Join(s.listVendorNames(rate.vendors), ", ")))
		}
	}
	return warnings
}

func getAgeMs(now time.Time, past instant) *int64 {
	if past == 0 {
		return nil
	}
	return new(toInstant(now).sub(past).Milliseconds())
}
