package feed

import (
	"fmt"
	"math/bits"
	"strings"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// maxFailureSetCount bounds the work per pair. It covers every set of up to eight vendors; with more, the result is a lower bound.
const maxFailureSetCount = 256

// failureAnalysis finds the outages that a pair survives, by evaluating a snapshot without some vendors.
type failureAnalysis struct {
	*snapshot
	// failureSets has all sets of 1 vendor, of 2 vendors, and so on.
	failureSets [][]liveness.VendorSet
	evaluators  map[liveness.VendorSet]*evaluator
}

// newFailureAnalysis covers the outages of up to maxFailureCount vendors.
func newFailureAnalysis(taken *snapshot, maxFailureCount int) *failureAnalysis {
	a := &failureAnalysis{snapshot: taken, evaluators: map[liveness.VendorSet]*evaluator{0: taken.newEvaluator(0)}}
	var vendors liveness.VendorSet
	for _, inputs := range taken.plan.sourceInputs {
		if len(inputs) > 0 {
			vendors |= inputs[0].vendor
		}
	}

	sets := []liveness.VendorSet{0}
	for range maxFailureCount {
		sets = extendSets(sets, vendors)
		if len(sets) == 0 || len(a.evaluators)+len(sets) > maxFailureSetCount {
			break
		}
		for _, set := range sets {
			a.evaluators[set] = taken.newEvaluator(set)
		}
		a.failureSets = append(a.failureSets, sets)
	}
	return a
}

// extendSets returns each subset of vendors that has one member more than sets, once.
func extendSets(sets []liveness.VendorSet, vendors liveness.VendorSet) (larger []liveness.VendorSet) {
	for _, set := range sets {
		for index := bits.Len32(uint32(set)); index < maxSourceCount; index++ {
			if vendors&(1<<index) != 0 {
				larger = append(larger, set|1<<index)
			}
		}
	}
	return larger
}

// findFatalVendors returns the union of the sets whose outage leaves planned without an estimate.
func (a *failureAnalysis) findFatalVendors(planned *pairPlan, sets []liveness.VendorSet) (fatalVendors liveness.VendorSet) {
	for _, set := range sets {
		if a.evaluators[set].evaluatePair(planned).estimate == chain.NoPrice {
			fatalVendors |= set
		}
	}
	return fatalVendors
}

// countFragilePairs runs when the metrics are read, because it costs one evaluation of the sample per vendor.
func (f *Feed) countFragilePairs() (count float64) {
	f.mutex.Lock()
	taken := f.lastSample.clone()
	f.mutex.Unlock()
	if taken.plan == nil {
		return 0
	}

	a := newFailureAnalysis(taken, 1)
	for _, planned := range taken.plan.pairs {
		if a.evaluators[0].evaluatePair(planned).estimate != chain.NoPrice && a.findFatalVendors(planned, a.failureSets[0]) != 0 {
			count++
		}
	}
	return count
}

func (a *failureAnalysis) describePair(planned *pairPlan) PairStatus {
	healthy := a.evaluators[0]
	status := newPairStatus(planned.pair, healthy.evaluatePair(planned))
	for index, term := range healthy.fusion.Terms {
		described := &planned.inputs[index]
		status.Quotes = append(status.Quotes, QuoteStatus{
			Source: a.sources[described.sourceIndex].Name, Symbol: described.symbol, Price: toPrice(term.Value), State: term.State,
			AgeMs: getAgeMs(a.takenAt, term.ObservedAt), LastChangeMs: getAgeMs(a.takenAt, term.ChangedAfter),
		})
	}
	if status.Estimate == chain.NoPrice {
		return status
	}

	for _, sets := range a.failureSets {
		if fatalVendors := a.findFatalVendors(planned, sets); fatalVendors != 0 {
			if status.SurvivedFailures == 0 {
				status.DependsOn = a.listVendorNames(fatalVendors)
			}
			break
		}
		status.SurvivedFailures++
	}
	return status
}

func (s *snapshot) listVendorNames(vendors liveness.VendorSet) (names []string) {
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
		rate := current.rates[index]
		vendorNames := strings.Join(s.listVendorNames(rate.Vendors), ", ")
		var problem string
		switch {
		case rate.Outcome == OutcomeClosed:
			continue
		case rate.Estimate == 0:
			problem = fmt.Sprintf("has no price (%s), so no quote is converted by it", rate.Outcome)
		case rate.IsContinued:
			problem = fmt.Sprintf("depends on %s, which may continue it only near its last agreed value, for 4 minutes or until a restart",
				vendorNames)
		case rate.SharedVendors != 0:
			problem = fmt.Sprintf("depends on %s, so all quotes converted by it count as one vote of that vendor; add a source of %s",
				vendorNames, conversion.pair)
		case bits.OnesCount32(uint32(rate.Vendors)) == 1:
			problem = fmt.Sprintf("depends on %s, which can alone move or remove all quotes converted by it", vendorNames)
		case newPairReport(rate.Result).outcome != OutcomePriced:
			problem = fmt.Sprintf("is uncertain (%s), and so is every quote converted by it", newPairReport(rate.Result).outcome)
		default:
			continue
		}
		warnings = append(warnings, fmt.Sprintf("convert_via %s %s", conversion.pair, problem))
	}
	return warnings
}

func getAgeMs(now time.Time, past liveness.Instant) *int64 {
	if past == 0 {
		return nil
	}
	return new(toInstant(now).Sub(past).Milliseconds())
}

// CountOpenPairs returns how many of pairs are within their trading hours now.
func (f *Feed) CountOpenPairs(pairs []string) (count int) {
	if len(pairs) == 0 {
		return 0
	}
	var taken snapshot
	f.mutex.Lock()
	f.takeSnapshot(&taken, time.Now(), false)
	f.mutex.Unlock()

	current := taken.newEvaluator(0)
	for index, pair := range pairs {
		if planned := taken.plan.findPair(pair, index); planned == nil || current.evaluatePair(planned).outcome != OutcomeClosed {
			count++
		}
	}
	return count
}
