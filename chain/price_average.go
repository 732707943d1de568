package chain

import "math/big"

// QuoteTimeMs returns the time from which the age of a round's prices counts. No honest sample
// precedes the round's sample time by more than the clock skew, whereas timestamp_ms is a median of
// its own, which faulty members can move past the samples behind the prices.
func (g *Genesis) QuoteTimeMs(header *Header) int64 {
	return min(header.TimestampMs, g.SampleTimeMs(header.Round))
}

// MaxHonestLeadMs bounds how far a round's sample time can be ahead of an honest node's clock when the round arrives.
func (g *Genesis) MaxHonestLeadMs() int64 { return g.PeriodMs + 2*g.MaxClockSkewMs }

// MaxPriceAgeMs is the age beyond which IsStale holds.
func (g *Genesis) MaxPriceAgeMs() int64 { return 2*g.PeriodMs + g.MaxClockSkewMs }

// GapReason says why a pair had no price in an interval.
type GapReason string

// The reasons of a gap.
const (
	GapBeforeFirstRound GapReason = "before_first_round"
	GapNotListed        GapReason = "not_listed"
	GapNoPrice          GapReason = "no_price"
	GapSkipped          GapReason = "skipped"
	GapStale            GapReason = "stale"
	GapUnknown          GapReason = "unknown"
)

// Gap is an interval [FromMs, ToMs) without a price.
type Gap struct {
	FromMs int64     `json:"from_ms"`
	ToMs   int64     `json:"to_ms"`
	Reason GapReason `json:"reason"`
}

// Average is the time-weighted mean of one pair over the covered part of the window [FromMs, ToMs).
type Average struct {
	Pair   string `json:"pair"`
	FromMs int64  `json:"from_ms"`
	ToMs   int64  `json:"to_ms"`
	// Value is rounded half up to DecimalDigits digits. It is zero if CoveredMs is.
	Value Decimal `json:"average,omitzero"`
	// CoveredMs and the gaps add up to the window.
	CoveredMs int64 `json:"covered_ms"`
	Gaps      []Gap `json:"gaps"`
	// RoundCount rounds from FirstRound to LastRound contribute to Value.
	RoundCount int    `json:"round_count"`
	FirstRound uint64 `json:"first_round,omitzero"`
	LastRound  uint64 `json:"last_round,omitzero"`
}

// Averager computes an Average from consecutive published rounds. A round's price holds from its
// timestamp until the next round's, but only for one period if rounds were skipped in between, and
// never once it is stale.
type Averager struct {
	genesis *Genesis
	average Average
	// sum is in units of the last digit of MinPrice times milliseconds.
	sum big.Int
	// The previous round's interval ends with the next call of AddRound.
	previous          *Header
	previousPrice     Price
	isPreviousListed  bool
	isPreviousUnknown bool
}

// NewAverager starts the average of pair over [fromMs, toMs).
func NewAverager(genesis *Genesis, pair string, fromMs, toMs int64) *Averager {
	return &Averager{genesis: genesis, average: Average{Pair: pair, FromMs: fromMs, ToMs: toMs, Gaps: []Gap{}}}
}

// AddRound takes the successor of the previous round. The first round must be the newest one with
// a timestamp of at most fromMs, or the chain's first.
func (a *Averager) AddRound(header *Header, price Price, isListed bool) {
	a.addRound(header, price, isListed, false)
}

// AddUncertifiedRound is AddRound for the base of a restart that has no certificate of its own.
// Such a header proves no skipped round, because a rival may have been certified.
func (a *Averager) AddUncertifiedRound(header *Header) { a.addRound(header, NoPrice, false, true) }

func (a *Averager) addRound(header *Header, price Price, isListed, isUnknown bool) {
	previous, endMs := a.previous, header.TimestampMs
	switch {
	case previous == nil:
		a.addGap(a.average.FromMs, endMs, GapBeforeFirstRound)
	case a.isPreviousUnknown:
		a.addGap(previous.TimestampMs, endMs, GapUnknown)
	case !a.isPreviousListed:
		a.addGap(previous.TimestampMs, endMs, GapNotListed)
	case a.previousPrice == NoPrice:
		a.addGap(previous.TimestampMs, endMs, GapNoPrice)
	default:
		expiryMs, reason := a.genesis.QuoteTimeMs(previous)+a.genesis.MaxPriceAgeMs(), GapStale
		if header.Round > previous.Round+1 {
			expiryMs, reason = min(expiryMs, previous.TimestampMs+a.genesis.PeriodMs), GapSkipped
		}
		if header.IsUnknown(previous.Round+1) || isUnknown && reason == GapSkipped {
			reason = GapUnknown
		}
		expiryMs = max(expiryMs, previous.TimestampMs)
		a.addPreviousPrice(min(expiryMs, endMs))
		a.addGap(expiryMs, endMs, reason)
	}
	a.previous, a.previousPrice, a.isPreviousListed, a.isPreviousUnknown = header, price, isListed, isUnknown
}

func (a *Averager) addPreviousPrice(endMs int64) {
	durationMs := min(endMs, a.average.ToMs) - max(a.previous.TimestampMs, a.average.FromMs)
	if durationMs <= 0 {
		return
	}
	mantissa, exponent := a.previousPrice.Decimal()
	term := computePowerOfTen(exponent - minExponent + significantDigits - 1).Num()
	a.sum.Add(&a.sum, term.Mul(term.Mul(term, big.NewInt(int64(mantissa))), big.NewInt(durationMs)))
	if a.average.RoundCount++; a.average.FirstRound == 0 {
		a.average.FirstRound = a.previous.Round
	}
	a.average.CoveredMs, a.average.LastRound = a.average.CoveredMs+durationMs, a.previous.Round
}

func (a *Averager) addGap(fromMs, toMs int64, reason GapReason) {
	gap, gaps := Gap{max(fromMs, a.average.FromMs), min(toMs, a.average.ToMs), reason}, a.average.Gaps
	switch last := len(gaps) - 1; {
	case gap.FromMs >= gap.ToMs:
	case last >= 0 && gaps[last].Reason == reason && gaps[last].ToMs == gap.FromMs:
		gaps[last].ToMs = gap.ToMs
	default:
		a.average.Gaps = append(a.average.Gaps, gap)
	}
}

// IsComplete reports whether a round at or after the end of the window was added, which proves
// that no later round can change the average.
func (a *Averager) IsComplete() bool {
	return a.previous != nil && a.previous.TimestampMs >= a.average.ToMs
}

// ComputeAverage returns the result. It requires IsComplete.
func (a *Averager) ComputeAverage() *Average {
	average := a.average
	if average.CoveredMs > 0 {
		mean := new(big.Rat).SetFrac(&a.sum, big.NewInt(average.CoveredMs))
		average.Value = roundDecimal(mean.Mul(mean, computePowerOfTen(minExponent-significantDigits+1)))
	}
	return &average
}
