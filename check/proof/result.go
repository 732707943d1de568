package proof

import (
	"fmt"
	"slices"
)

// The reasons for no_price.
const (
	marketClosed  = "market_closed"
	noSources     = "no_sources"
	tooUncertain  = "too_uncertain"
	tooFewReveals = "too_few_reveals"
)

const (
	pricedStatus = 128
	// MaxFirmAgeMs is the greatest age of the evidence for a firm price.
	MaxFirmAgeMs = 240_000
)

var reasonStatuses = map[string]byte{marketClosed: 1, noSources: 2, tooUncertain: 3, tooFewReveals: 4}

// Result is one pair's result, as the API writes it. Format 1 has only the first four fields, which are zero for no_price.
type Result struct {
	Price           Price  `json:"price,omitzero"`
	Low             Price  `json:"low,omitzero"`
	High            Price  `json:"high,omitzero"`
	CountedWeight   int64  `json:"counted_weight,omitzero"`
	Estimate        Price  `json:"estimate,omitzero"`
	LowerBound      Price  `json:"lower_bound,omitzero"`
	UpperBound      Price  `json:"upper_bound,omitzero"`
	EvidenceAge     Age    `json:"evidence_age_ms,omitzero"`
	Reason          string `json:"reason,omitzero"`
	LastPricedRound int64  `json:"last_priced_round,omitzero"`
}

// WithBounds returns r with the decoded bounds of its estimate, if it has one.
func (r Result) WithBounds(bounds Bounds) Result {
	if r.Estimate != 0 {
		r.LowerBound, r.UpperBound = lowerSide.decodeBound(r.Estimate, bounds.Lower), upperSide.decodeBound(r.Estimate, bounds.Upper)
		r.EvidenceAge = decodeAge(bounds.Age)
	}
	return r
}

// IsWithin reports whether r has an estimate that would be firm at toleranceBps.
func (r Result) IsWithin(toleranceBps int64) bool {
	return r.Estimate != 0 && r.encodeBounds().isFirm(toleranceBps)
}

func (b Bounds) isFirm(toleranceBps int64) bool {
	age, distance := decodeAge(b.Age), max(b.Lower, b.Upper)
	return age.IsKnown && age.Ms <= MaxFirmAgeMs && distance != missingCode && distancesBps[distance] <= toleranceBps
}

func (r Result) encodeBounds() Bounds {
	if r.Estimate == 0 {
		return Bounds{}
	}
	return Bounds{lowerSide.encodeBound(r.Estimate, lowerSide.computeWidth(r.LowerBound)),
		upperSide.encodeBound(r.Estimate, upperSide.computeWidth(r.UpperBound)), encodeAge(r.EvidenceAge)}
}

// CheckForm returns an error unless the hashed bytes of formatVersion give back every field of r.
func (r Result) CheckForm(formatVersion int) error {
	certified := Result{Price: r.Price, Low: r.Low, High: r.High, CountedWeight: r.CountedWeight}
	if formatVersion != Format1 {
		certified.Price, certified.Estimate = r.Estimate, r.Estimate
		if r.Price == 0 {
			certified = Result{Estimate: r.Estimate, Reason: r.Reason, LastPricedRound: r.LastPricedRound}
		}
		certified = certified.WithBounds(r.encodeBounds())
	}
	if r != certified {
		return fmt.Errorf("result %+v is certified as %+v", r, certified)
	}
	return nil
}

// Quote is one counted member's report for one pair. Estimate is 0 for an abstention.
type Quote struct {
	Estimate Price
	Bounds   Bounds
	IsClosed bool
	Weight   int64
}

// ComputeResult returns the result of one pair's quotes, without its last priced round.
func ComputeResult(formatVersion int, quotes []Quote, totalWeight, toleranceBps int64) Result {
	var estimates samples
	for _, quote := range quotes {
		if quote.Estimate != 0 {
			estimates = append(estimates, sample{int64(quote.Estimate), quote.Weight})
		}
	}
	var firm Result
	if weight := estimates.sumWeight(); 3*weight > 2*totalWeight {
		third := (totalWeight + 2) / 3
		firm = Result{Price: Price(estimates.findMedian()), CountedWeight: weight,
			Low: Price(estimates.findQuantile(1, third)), High: Price(estimates.findQuantile(-1, third))}
	}
	switch {
	case formatVersion == Format1:
		return firm
	case firm.Price == 0:
		return Result{Reason: findReason(quotes, totalWeight)}
	}

	quotes = slices.DeleteFunc(slices.Clone(quotes), func(quote Quote) bool { return quote.Estimate == 0 })
	lower, lowerAge := lowerSide.computeBound(quotes, firm.Price, totalWeight)
	upper, upperAge := upperSide.computeBound(quotes, firm.Price, totalWeight)
	bounds := Bounds{lower, upper, max(lowerAge, upperAge)}
	if !bounds.isFirm(toleranceBps) {
		return Result{Estimate: firm.Price, Reason: tooUncertain}.WithBounds(bounds)
	}
	firm.Estimate = firm.Price
	return firm.WithBounds(bounds)
}

// findReason explains why quotes lack a quorum of estimates.
func findReason(quotes []Quote, totalWeight int64) string {
	var abstainedWeight, closedWeight int64
	for _, quote := range quotes {
		if quote.Estimate == 0 {
			abstainedWeight += quote.Weight
			if quote.IsClosed {
				closedWeight += quote.Weight
			}
		}
	}
	switch {
	case 3*closedWeight >= totalWeight:
		return marketClosed
	case 3*abstainedWeight >= totalWeight:
		return noSources
	}
	return tooFewReveals
}

// computeBound returns the codes of the certified distance from estimate and of its age. quotes are a quorum of estimates.
func (s side) computeBound(quotes []Quote, estimate Price, totalWeight int64) (distance, age byte) {
	var bounds, estimates, ages samples
	var recent []Quote
	var recentWeight int64
	for _, quote := range quotes {
		estimates = append(estimates, sample{s.computeWidth(quote.Estimate), quote.Weight})
		if age := decodeAge(quote.Bounds.Age); age.IsKnown && age.Ms <= MaxFirmAgeMs {
			recent, recentWeight = append(recent, quote), recentWeight+quote.Weight
		}
	}
	if 2*recentWeight > totalWeight {
		quotes = recent
	}
	for _, quote := range quotes {
		code := quote.Bounds.Lower
		if s == upperSide {
			code = quote.Bounds.Upper
		}
		bounds = append(bounds, sample{s.computeWidth(s.decodeBound(quote.Estimate, code)), quote.Weight})
	}
	majority, quorum := totalWeight/2+1, 2*totalWeight/3+1
	width := slices.Clone(bounds).findQuantile(1, majority)
	for index, quote := range quotes {
		if bounds[index].value <= width {
			ages = append(ages, sample{int64(quote.Bounds.Age), quote.Weight})
		}
	}
	return s.encodeBound(estimate, max(width, estimates.findQuantile(1, quorum))), byte(ages.findQuantile(1, majority))
}
