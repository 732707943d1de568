package feed

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbeOutlastsAStallThatEndsBeforeItsTimeout(t *testing.T) {
	for stallEnd, isHealthy := range map[time.Duration]bool{3 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			config, vendors := Config{}, MockVendors{}
			for _, name := range []string{"a", "b", "c"} {
				config.Sources = append(config.Sources, newMockSource(name))
				stalled := switchAfter(stallEnd, serveText(`{"BTC-USD": 100.5}`), serveBitcoin(100.5))
				vendors[name] = switchAfter(20*time.Millisecond, serveText(`{"BTC-USD": 100.4}`), stalled)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			options := Options{Period: 400 * time.Millisecond, Transport: HandlerTransport{vendors}}
			inspection, err := Probe(ctx, config, options, []string{"BTC-USD"}, nil)
			require.NoError(t, err)
			require.Equal(t, isHealthy, inspection.Check() == nil, "%+v", inspection)
		})
	}
}
