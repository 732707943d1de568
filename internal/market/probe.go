package market

import (
	"math"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// The probe's price is a triangle wave that moves by one unit in its eighth digit each millisecond,
// which is 0.11 bps a second. It has no spread and no noise, so a published price dates its quotes.
const (
	probeBase     = 9000
	probeStep     = 1e-4
	probePeriodMs = 7_200_000
	// maxProbeOffset separates a late quote from a wrong price.
	maxProbeOffset = 10 * time.Second
)

func getProbePrice(at time.Time) float64 {
	phaseMs := at.UnixMilli() % probePeriodMs
	return probeBase + probeStep*float64(min(phaseMs, probePeriodMs-phaseMs))
}

// FindProbeTime returns the instant at which the probe had its price in prices, which were sampled
// at about sampledAt. It returns false without a probe, and if a fault has altered the price.
func (m *Market) FindProbeTime(prices []chain.Price, sampledAt time.Time) (time.Time, bool) {
	if m.probeIndex < 0 || prices[m.probeIndex] == chain.NoPrice {
		return time.Time{}, false
	}
	phaseMs := sampledAt.UnixMilli() % probePeriodMs
	// Near a turning point two instants have the same price.
	if sinceTurn := time.Duration(phaseMs%(probePeriodMs/2)) * time.Millisecond; sinceTurn < maxProbeOffset {
		return time.Time{}, false
	}
	offsetMs := math.Round((prices[m.probeIndex].Float64() - getProbePrice(sampledAt)) / probeStep)
	if phaseMs >= probePeriodMs/2 {
		offsetMs = -offsetMs
	}
	return time.UnixMilli(sampledAt.UnixMilli() + int64(offsetMs)), math.Abs(offsetMs) < float64(maxProbeOffset.Milliseconds())
}
