package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// BenchmarkLatestUnderHistoryLoad times what a restarted client requests for the latest price, while downloads
// of 1,000 rounds take every history slot. Slow ones hold the slots, and fast ones also occupy the workers.
func BenchmarkLatestUnderHistoryLoad(b *testing.B) {
	const storedRoundCount, downloadCount, maxReadCount = 1000, 150, 200
	network := apitest.NewNetwork(memberCount, pairCount, time.Now())
	rounds := network.ExtendWithoutTranscripts(storedRoundCount)
	for _, test := range []struct {
		name   string
		limits api.Limits
		// chunkPause follows each 32 KiB of a download.
		chunkPause time.Duration
	}{
		{"gateway/slow", api.NewGatewayLimits(), 250 * time.Millisecond},
		{"gateway/fast", api.NewGatewayLimits(), 0},
		{"validator/slow", api.NewValidatorLimits(), 250 * time.Millisecond},
		{"validator/fast", api.NewValidatorLimits(), 0},
	} {
		b.Run(test.name, func(b *testing.B) {
			node := apitest.NewNetwork(memberCount, pairCount, time.UnixMilli(network.Genesis.GenesisTimeMs)).
				StartNode(b, apitest.NodeOptions{API: api.Options{Limits: test.limits}})
			require.NoError(b, node.Store.Append(rounds...))
			var downloads sync.WaitGroup
			defer downloads.Wait()
			ctx, cancel := context.WithTimeout(b.Context(), 12*time.Second)
			defer cancel()
			for range downloadCount {
				downloads.Go(func() { repeatDownload(ctx, node.URL+"/v1/rounds?from=1&limit=1000", test.chunkPause) })
			}
			time.Sleep(time.Second)

			var latencies []time.Duration
			failureCount := 0
			for len(latencies) < maxReadCount && ctxtime.Sleep(ctx, 20*time.Millisecond) {
				start := time.Now()
				if !readLikeARestartedClient(node.URL, network, 1+len(latencies)) {
					failureCount++
				}
				latencies = append(latencies, time.Since(start))
			}
			reportLatencies(b, "", latencies)
			b.ReportMetric(float64(failureCount)/float64(len(latencies)), "failures/read")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// readLikeARestartedClient reports whether the latest round, its committee and the client's last round were served.
func readLikeARestartedClient(url string, network *apitest.Network, lastVerifiedRound int) bool {
	for _, path := range []string{
		"/v1/rounds/latest?format=binary",
		fmt.Sprint("/v1/rounds?format=binary&limit=1&from=", lastVerifiedRound),
		fmt.Sprint("/v1/committees/", network.Tip.Committee.Hash()),
	} {
		response, err := http.Get(url + path)
		if err != nil {
			return false
		}
		_, err = io.Copy(io.Discard, response.Body)
		if response.Body.Close() != nil || err != nil || response.StatusCode != http.StatusOK {
			return false
		}
	}
	return true
}

func repeatDownload(ctx context.Context, url string, chunkPause time.Duration) {
	httpClient := &http.Client{Transport: &http.Transport{}}
	defer httpClient.CloseIdleConnections()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil) // The URL is valid.
	for ctx.Err() == nil {
		response, err := httpClient.Do(request)
		if err != nil {
			continue
		}
		for err == nil {
			_, err = io.CopyN(io.Discard, response.Body, 32<<10)
			time.Sleep(chunkPause)
		}
		_ = response.Body.Close()
	}
}
