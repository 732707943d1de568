package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/verify"
)

func TestSampleIsFoundOnlyIfOneRoundFits(t *testing.T) {
	genesis := &proof.Genesis{GenesisTimeMs: 1000, PeriodMs: 3000}
	newScrape := func(timeMs int64, count, sum float64) entryScrape {
		return entryScrape{interval: verify.Interval{timeMs, timeMs + 5}, isValid: true, count: count, sum: sum}
	}
	previous := newScrape(32_000, 9, 0.5)

	for name, test := range map[string]struct {
		current  entryScrape
		expected *verify.Sample
	}{
		"late":              {newScrape(33_200, 10, 2.051), &verify.Sample{Round: 10, TimeMs: 32_551}},
		"slow clock":        {newScrape(33_200, 10, -13), &verify.Sample{Round: 15, TimeMs: 32_500}},
		"no commit":         {newScrape(33_200, 9, 0.5), nil},
		"two commits":       {newScrape(33_200, 11, 2.051), nil},
		"no round fits":     {newScrape(33_200, 10, 0.6), nil},
		"two rounds fit":    {newScrape(36_000, 10, 2.051), nil},
		"node is not there": {entryScrape{}, nil},
	} {
		require.Equal(t, test.expected, findSample(genesis, previous, test.current), name)
	}
}
