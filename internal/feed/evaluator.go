package feed

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
)

var minValue, maxValue = chain.MinPrice.Float64(), chain.MaxPrice.Float64()

// pairReport is one pair of a chain.Report. Its estimate is chain.NoPrice for an abstention.
type pairReport struct {
	estimate chain.Price
	bounds   chain.Bounds
	outcome  Outcome
}

// newPairReport rounds the bounds outward. OutcomePriced means that a committee of such reports has a firm price by default.
func newPairReport(result liveness.Result) pairReport {
	report := pairReport{estimate: toPrice(result.Estimate), outcome: result.Outcome}
	if report.estimate == chain.NoPrice {
		return report
	}
	report.bounds = chain.NewBounds(report.estimate, toPrice(result.Lower), toPrice(result.Upper), result.Age)
	switch isNarrow := max(report.bounds.Lower, report.bounds.Upper).IsWithin(chain.DefaultToleranceBps); {
	case isNarrow && result.Age > chain.MaxFirmEvidenceAge:
		report.outcome = liveness.OutcomeOldEvidence
	case isNarrow:
		report.outcome = OutcomePriced
	case result.Outcome == OutcomePriced:
		report.outcome = liveness.OutcomeWideSpread
	}
	return report
}

// toPrice returns chain.NoPrice for a value out of range.
func toPrice(value float64) chain.Price {
	if !(value >= minValue && value <= maxValue) {
		return chain.NoPrice
	}
	price, _ := chain.PriceFromFloat(value)
	return price
}

// evaluator computes reports from a snapshot, as if some vendors had failed.
type evaluator struct {
	*snapshot
	failedVendors liveness.VendorSet
	// rates and nextAgreements are indexed like plan.conversions.
	rates          []*liveness.Rate
	nextAgreements []liveness.Agreement
	// fusion has one term for each input of the last evaluated pair.
	fusion liveness.Fusion
}

func (s *snapshot) newEvaluator(failedVendors liveness.VendorSet) *evaluator {
	e := &evaluator{snapshot: s, failedVendors: failedVendors}
	e.fusion.Now, e.fusion.DispersedRange = toInstant(s.takenAt), s.dispersedRange
	for index, conversion := range s.plan.conversions {
		rate := &liveness.Rate{Fusion: e.fusion, ImpliedAt: s.impliedAts[index]}
		rate.Terms = e.collectTerms(nil, conversion)
		e.nextAgreements = append(e.nextAgreements, rate.FuseRate(conversion.limits, s.agreements[index]))
		if e.isClosed(conversion, rate.Terms) {
			rate.Outcome = OutcomeClosed
		}
		e.rates = append(e.rates, rate)
	}
	e.fusion.RateErrors = e.measureRateErrors()
	return e
}

// measureRateErrors follows the evaluation of e.rates. It adds the listed pairs of stablecoins that no source converts by.
func (e *evaluator) measureRateErrors() *liveness.RateErrors {
	var errors liveness.RateErrors
	for _, rate := range e.rates {
		errors.AddRate(&rate.Fusion)
	}
	for _, stablecoin := range stablecoins {
		if index, isListed := e.plan.indexes[stablecoin+"-USD"]; isListed {
			e.evaluatePair(e.plan.pairs[index])
			errors.AddRate(&e.fusion)
		}
	}
	return &errors
}

func (e *evaluator) evaluatePair(planned *pairPlan) pairReport {
	e.fusion.Terms = e.collectTerms(e.fusion.Terms, planned)
	report := newPairReport(e.fusion.FuseTerms(planned.limits))
	if report.estimate == chain.NoPrice && e.isClosed(planned, e.fusion.Terms) {
		report.outcome = OutcomeClosed
	}
	return report
}

// isClosed reports whether the pair of terms is closed, or every vendor that lists it.
func (e *evaluator) isClosed(planned *pairPlan, terms []liveness.Term) bool {
	isClosed := planned.hours.isClosed(e.takenAt)
	for index := range terms {
		switch terms[index].State {
		case liveness.StateClosed:
			isClosed = true
		case liveness.StateUnlisted, liveness.StateNoMessage:
		default:
			return false
		}
	}
	return isClosed
}

// collectTerms overwrites buffer, and returns one term for each input of planned.
func (e *evaluator) collectTerms(buffer []liveness.Term, planned *pairPlan) []liveness.Term {
	terms := slices.Grow(buffer[:0], len(planned.inputs))[:len(planned.inputs)]
	for index := range terms {
		e.convertReading(&terms[index], &planned.inputs[index])
	}
	for index := range terms {
		if terms[index].Reading.State == liveness.StateHalted {
			excludeHaltedMarket(planned, terms, index)
		}
	}
	return terms
}

// excludeHaltedMarket applies a halt to the vendor's other sources of that market, which may not report halts.
func excludeHaltedMarket(planned *pairPlan, terms []liveness.Term, haltedIndex int) {
	halted := &planned.inputs[haltedIndex]
	for index := range planned.inputs {
		other := &planned.inputs[index]
		isSameMarket := other.vendor == halted.vendor && other.conversionIndex == halted.conversionIndex &&
			other.isInverted == halted.isInverted
		if isSameMarket && !terms[index].HasResumedSince(&terms[haltedIndex], terms, planned.limits.Tolerance) {
			terms[index].Exclude(liveness.StateHalted)
		}
	}
}

// convertReading overwrites term. It also converts a quote that is no evidence, whose moves still widen others.
func (e *evaluator) convertReading(term *liveness.Term, planned *input) {
	reading := &e.readings[planned.readingIndex]
	*term = liveness.Term{
		Reading: reading, Value: reading.Midpoint, State: reading.State,
		Vendors: planned.vendor, IsStream: planned.isStream, IsInverted: planned.isInverted,
	}
	if planned.vendor&e.failedVendors != 0 {
		term.State = StateFailed
	}
	if term.Value == 0 {
		return
	}

	term.Value /= planned.unitMultiplier
	if planned.isInverted {
		term.Value = 1 / term.Value
	}
	if planned.conversionIndex >= 0 {
		term.ConvertAt(e.rates[planned.conversionIndex])
	}
	if term.Value < minValue || term.Value > maxValue {
		term.Value = 0
		term.Exclude(liveness.StateOutOfRange)
	}
}
