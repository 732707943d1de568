package market

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// This is the devnet's market of release 4f00945: three healthy vendors per validator, and the default max_spread_bps.
func TestKnownThreeHealthyVendorsLeaveThinPairsUnpriced(t *testing.T) {
	prices := sampleFifthReport(t, func(config *Config) {
		config.Pairs, config.SourcesPerValidator, config.MaxQuietMs = 400, 3, 1000
	})
	require.NotEqual(t, chain.NoPrice, prices[0], "BTC-USD")

	var violation error
	priced := slices.DeleteFunc(slices.Clone(prices), func(price chain.Price) bool { return price == chain.NoPrice })
	if len(priced) < len(prices) {
		violation = fmt.Errorf("%d of %d pairs have a price", len(priced), len(prices))
	}
	knownbug.ExpectFailure(t, "KE22", violation)
}
