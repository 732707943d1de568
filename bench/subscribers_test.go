package bench

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	subscriberCount    = 10_000
	pairsPerSubscriber = 10
	// stalledCount more subscribers ask for whole rounds and never read.
	stalledCount = 200
)

// BenchmarkSubscribers reports, over the rounds, when the last subscriber has its event. The time
// counts from before the upstream's append, so it includes the gateway's verification and two syncs.
func BenchmarkSubscribers(b *testing.B) {
	f := startGateway(b)
	for range stalledCount {
		f.openStream(b, "/v1/stream")
	}
	var group errgroup.Group
	receiptTimes := make([][roundCount + 1]time.Time, subscriberCount)
	for index := range receiptTimes {
		var pairs []uint64
		var names []string
		for popularity := newPairPopularity(index); len(pairs) < pairsPerSubscriber; {
			if pair := popularity.Uint64(); !slices.Contains(pairs, pair) {
				pairs, names = append(pairs, pair), append(names, f.network.Genesis.Committee.Pairs[pair])
			}
		}
		reader := f.openStream(b, "/v1/stream?from=1&pairs="+strings.Join(names, ","))
		group.Go(func() error { return f.readEvents(reader, pairs, &receiptTimes[index]) })
	}
	startTimes := f.publishRounds(b)
	require.NoError(b, group.Wait())
	lastDelays := make([]time.Duration, roundCount+1)
	for index := range receiptTimes {
		for number := 2; number <= roundCount; number++ {
			lastDelays[number] = max(lastDelays[number], receiptTimes[index][number].Sub(startTimes[number]))
		}
	}
	b.ReportMetric(f.reportUsage(b).Seconds()*1000/roundCount, "server-CPU-ms/round")
	reportLatencies(b, "", lastDelays[2:])
}

func (f *gatewayFixture) openStream(b *testing.B, path string) *bufio.Reader {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(b, err)
	b.Cleanup(func() { connection.Close() })
	require.NoError(b, connection.SetDeadline(time.Now().Add(5*time.Minute)))
	fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: gateway\r\n\r\n", path)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // Closing it would read the endless body.
	require.NoError(b, err)
	require.Equal(b, http.StatusOK, response.StatusCode)
	return bufio.NewReaderSize(response.Body, 16<<10)
}

func (f *gatewayFixture) readEvents(reader *bufio.Reader, pairs []uint64, receiptTimes *[roundCount + 1]time.Time) error {
	var expected []byte
	for number := 1; number <= roundCount; number++ {
		expected = fmt.Appendf(expected[:0], "id: %d\ndata: %s,\"prices\":[", number, f.expected[number].header)
		for _, pair := range pairs {
			expected = append(append(expected, f.expected[number].pairs[pair]...), ',')
		}
		expected = append(expected[:len(expected)-1], "],\"stale\":false}\n\n"...)
		if prefix, _ := reader.Peek(1); string(prefix) == ":" {
			_, _ = reader.Discard(len(": heartbeat\n\n"))
		}
		event, err := reader.Peek(len(expected))
		receiptTimes[number] = time.Now()
		if !bytes.Equal(event, expected) {
			return fmt.Errorf("event is %s (error %w), expected %s", event, err, expected)
		}
		_, _ = reader.Discard(len(event))
	}
	return nil
}
