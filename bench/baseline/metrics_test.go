package main

import (
	"math"
	"testing"
)

func TestStalenessSpansAMissingRound(t *testing.T) {
	// The ages are uniform from 1 to 3 s, and then from 1 to 5 s, because the round at 4 s is missing.
	ages := sampleStaleness([]record{{TickSeconds: 0, AgeSeconds: 1}, {TickSeconds: 2, AgeSeconds: 1}, {TickSeconds: 6, AgeSeconds: 1}})

	for percent, expected := range map[float64]float64{50: 2.5, 99: 4.94, 100: 5} {
		if actual := computePercentile(ages, percent); math.Abs(actual-expected) > 0.002 {
			t.Errorf("percentile %v is %v s, expected %v s", percent, actual, expected)
		}
	}
}
