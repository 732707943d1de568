package market

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// drawMs is how long one draw of a fault's probability holds for a whole vendor.
	drawMs = 100
	// cancellationInterval separates the changes of a cancel-only book's sizes.
	cancellationInterval = 5 * time.Second
)

type scheduledFault struct {
	Fault
	random      key
	pairIndexes []int
	// positions orders the Vendors of a dispersion by price, for each pair index.
	positions map[int][]int
	// responseCount is the number of vendor responses and stream steps that the fault has altered.
	responseCount atomic.Uint64
	// frozenQuotes maps a vendor to its []Quote at Start.
	frozenQuotes sync.Map
}

func newScheduledFault(fault Fault, random key, pairIndexes []int) *scheduledFault {
	scheduled := &scheduledFault{Fault: fault, random: random, pairIndexes: pairIndexes}
	if fault.Kind == KindVendorDispersion {
		scheduled.positions = map[int][]int{}
		for _, index := range pairIndexes {
			scheduled.positions[index] = random.derive(uint64(index)).toPermutation(len(fault.Vendors))
		}
	}
	return scheduled
}

func (f *scheduledFault) isActive(vendor int, at time.Time) bool {
	if at.Before(f.Start) || f.Duration.Duration > 0 && at.Sub(f.Start) >= f.Duration.Duration || !slices.Contains(f.Vendors, vendor) {
		return false
	}
	return f.Probability == 0 || f.Kind == KindVendorOutlier || f.draw(vendor, at) < f.Probability
}

func (f *scheduledFault) draw(vendor int, at time.Time) float64 {
	return f.random.derive(uint64(vendor)).derive(uint64(at.UnixMilli() / drawMs)).toUniform()
}

// getStage orders the faults that replace a quote after those that alter it.
func (f *scheduledFault) getStage() int {
	return slices.Index([]string{KindVendorFreeze, KindVendorCancelOnly, KindVendorHalt, KindVendorClock, KindVendorDelist}, f.Kind)
}

// delayTime returns the instant whose quotes the vendor shows at another.
func (f *scheduledFault) delayTime(vendor int, at time.Time) time.Time {
	switch {
	case f.Kind == KindVendorLag:
		return at.Add(-f.Delay.Duration)
	case f.Kind == KindVendorCache:
		return f.Start.Add(at.Sub(f.Start).Truncate(f.Delay.Duration))
	case f.Kind == KindVendorFlap && f.draw(vendor, at) < 0.5:
		return f.Start.Add(-f.Delay.Duration)
	case f.Kind == KindVendorFlap:
		return f.Start
	}
	return at
}

// computeDispersionFactor spaces the vendors evenly over SpreadBps, so that their median is the true price.
func (f *scheduledFault) computeDispersionFactor(vendor, pairIndex int) float64 {
	position := f.positions[pairIndex][slices.Index(f.Vendors, vendor)]
	lastPosition := float64(len(f.Vendors) - 1)
	return math.Pow(1+f.SpreadBps/1e4, (float64(position)-lastPosition/2)/max(1, lastPosition))
}

// stopQuote replaces quote with frozen, which is its value at Start.
func (f *scheduledFault) stopQuote(quote, frozen *Quote, at time.Time) {
	live := *quote
	*quote = *frozen
	quote.sequence = live.sequence

	switch {
	case f.Kind == KindVendorHalt:
		quote.IsHalted = true
	case f.Kind == KindVendorCancelOnly:
		cancellationCount := 1 + at.Sub(f.Start)/cancellationInterval
		quote.IsCancelOnly = true
		quote.BidSize /= float64(1 + cancellationCount)
		quote.revision += uint64(cancellationCount)
		quote.TimestampMs = live.TimestampMs
	case f.Timestamps == TimestampsFresh:
		quote.TimestampMs = live.TimestampMs
		quote.revision = live.revision
	}
}

// findOutage returns the first outage of vendor that is active at an instant, or nil.
func (m *Market) findOutage(vendor int, at time.Time) *scheduledFault {
	for _, fault := range m.faults {
		if fault.Kind == KindVendorOutage && fault.isActive(vendor, at) {
			return fault
		}
	}
	return nil
}
