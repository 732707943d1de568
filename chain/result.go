package chain

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	// MaxFirmEvidenceAge is the greatest age of the evidence for a firm price.
	MaxFirmEvidenceAge = 4 * time.Minute

	// A result's encoding is its quote (the estimate and the bounds), its status, and its details.
	quoteSize   = 4 + boundsSize
	detailsSize = 4 + 4 + 8
	resultSize  = quoteSize + 1 + detailsSize
	// pricedStatus is the status byte of a firm price. That of any other result is its Reason.
	pricedStatus = 0x80
)

// Reason says why a result has no firm price. It is zero for a firm price, and in format 1.
type Reason uint8

// The reasons for `no_price`.
const (
	// MarketClosed means that a third of the weight reported a closed market.
	MarketClosed Reason = iota + 1
	// NoSources means that a third of the weight revealed no estimate.
	NoSources
	// TooUncertain means that the bounds exceed the pair's tolerance, or their evidence MaxFirmEvidenceAge. It alone has an estimate.
	TooUncertain
	// TooFewReveals means that the missing reveals could have completed a quorum of estimates.
	TooFewReveals
)

var reasonNames = []string{MarketClosed: "market_closed", NoSources: "no_sources", TooUncertain: "too_uncertain",
	TooFewReveals: "too_few_reveals"}

func (r Reason) String() string {
	if int(r) >= len(reasonNames) {
		return fmt.Sprintf("Reason(%d)", uint8(r))
	}
	return reasonNames[r]
}

// MarshalText implements encoding.TextMarshaler.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reason) UnmarshalText(text []byte) error {
	index := slices.Index(reasonNames, string(text))
	if index < 0 {
		return fmt.Errorf("reason is %.20q, expected one of %q", text, reasonNames[1:])
	}
	*r = Reason(index)
	return nil
}

// Result is one pair's outcome. A result of format 1 has only the first four fields.
type Result struct {
	// Price is the firm price, or NoPrice. Low and High are the first estimates, from below and from
	// above, whose cumulative weight reaches W/3. They show how far members agree, and do not bound the market.
	Price, Low, High Price
	// CountedWeight is the weight of the counted estimates behind a firm price.
	CountedWeight uint64
	// Estimate is the lower weighted median of a quorum's estimates, or NoPrice. A firm price equals it.
	Estimate Price
	// Bounds apply to Estimate.
	Bounds Bounds
	Reason Reason
	// LastPricedRound is, without a firm price, the newest round since the pair's listing that had one, or 0.
	LastPricedRound uint64
}

// IsPriced reports whether the pair has a firm price.
func (r Result) IsPriced() bool { return r.Price != NoPrice }

// HasQuorum reports whether a quorum gave an estimate for the pair.
func (r Result) HasQuorum() bool { return r.IsPriced() || r.Estimate != NoPrice }

// Median returns the median of a quorum's reports, firm or not, in either format, or NoPrice.
func (r Result) Median() Price { return cmp.Or(r.Estimate, r.Price) }

// HasBounds reports whether the result has both bounds.
func (r Result) HasBounds() bool { return r.LowerBound() != NoPrice && r.UpperBound() != NoPrice }

// LowerBound returns the certified lower bound, or NoPrice if there is none.
func (r Result) LowerBound() Price { return r.Bounds.LowerBound(r.Estimate) }

// UpperBound returns the certified upper bound, or NoPrice if there is none.
func (r Result) UpperBound() Price { return r.Bounds.UpperBound(r.Estimate) }

// EvidenceAge returns the age, at the round's sampling, of the evidence for the bounds, and false if that is unknown.
func (r Result) EvidenceAge() (age time.Duration, isKnown bool) {
	if r.Estimate == NoPrice {
		return 0, false
	}
	return r.Bounds.Age.Duration()
}

// PriceWithin returns the estimate if both bounds are within toleranceBps of it and their evidence is at most
// maxAge old. Otherwise, and for every result of format 1, it returns NoPrice.
func (r Result) PriceWithin(toleranceBps int, maxAge time.Duration) Price {
	age, isKnown := r.EvidenceAge()
	if isKnown && age <= maxAge && r.Bounds.Lower.IsWithin(toleranceBps) && r.Bounds.Upper.IsWithin(toleranceBps) {
		return r.Estimate
	}
	return NoPrice
}

// checkForm returns an error if the hashed bytes of formatVersion do not determine every field of r.
func (r Result) checkForm(formatVersion uint16) error {
	var buffer [resultSize]byte
	var canonical Result
	if formatVersion == Format1 {
		canonical = Result{Price: r.Price, Low: r.Low, High: r.High, CountedWeight: r.CountedWeight}
	} else {
		canonical.decode(r.encode(buffer[:0]))
	}
	if r != canonical {
		return fmt.Errorf("result has fields that format %d does not certify together: %+v", formatVersion, r)
	}
	return nil
}

func (r Result) encode(e encoder) encoder {
	status, weightOrRound := uint8(r.Reason), r.LastPricedRound
	if r.IsPriced() {
		status, weightOrRound = pricedStatus, r.CountedWeight
	}
	return r.Bounds.encode(e.uint32(uint32(r.Estimate))).uint8(status).uint32(uint32(r.Low)).uint32(uint32(r.High)).uint64(weightOrRound)
}

// decode sets the zero r from the first resultSize bytes of data. Returning a Result would take three times as long.
func (r *Result) decode(data []byte) {
	order, status, details := binary.BigEndian, data[quoteSize], data[quoteSize+1:resultSize]
	r.Estimate, r.Bounds = Price(order.Uint32(data)), decodeBounds(data[4:])
	r.Low, r.High = Price(order.Uint32(details)), Price(order.Uint32(details[4:]))
	if status == pricedStatus && r.Estimate != NoPrice {
		r.Price, r.CountedWeight = r.Estimate, order.Uint64(details[8:])
	} else {
		r.Reason, r.LastPricedRound = Reason(status), order.Uint64(details[8:])
	}
}
