package bench

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const readConnectionCount = 256

// BenchmarkPairReads sends single-pair reads on a fixed schedule while a round is published every
// second. Latency counts from the scheduled time, so a stalled server cannot hide its queue. The
// rate 0 sends each request when the previous one is answered, which measures the capacity.
func BenchmarkPairReads(b *testing.B) {
	for _, readsPerSecond := range []int{100_000, 0} {
		b.Run(fmt.Sprintf("rate=%d", readsPerSecond), func(b *testing.B) {
			f := startGateway(b)
			var interval time.Duration
			if readsPerSecond > 0 {
				interval = time.Second * readConnectionCount / time.Duration(readsPerSecond)
			}
			var group errgroup.Group
			latencies := make([][]time.Duration, readConnectionCount)
			start := time.Now().Add(100 * time.Millisecond)
			end := start.Add((roundCount - 1) * time.Second)
			for index := range latencies {
				group.Go(func() (err error) {
					latencies[index], err = f.readPairs(index, start.Add(interval*time.Duration(index)/readConnectionCount), end, interval)
					return err
				})
			}
			f.publishRounds(b)
			require.NoError(b, group.Wait())
			elapsed, all := time.Since(start), slices.Concat(latencies...)
			b.ReportMetric(float64(len(all))/elapsed.Seconds(), "reads/s")
			b.ReportMetric(float64(f.reportUsage(b).Microseconds())/float64(len(all)), "server-CPU-µs/read")
			reportLatencies(b, "", all)
		})
	}
}

func (f *gatewayFixture) readPairs(seed int, scheduledAt, end time.Time, interval time.Duration) ([]time.Duration, error) {
	connection, err := net.Dial("tcp", f.address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	reader, popularity, pairs := bufio.NewReader(connection), newPairPopularity(seed), f.network.Genesis.Committee.Pairs
	latencies, round := make([]time.Duration, 0, 32_000), 1
	var body bytes.Buffer
	var request, expected []byte
	for scheduledAt.Before(end) {
		time.Sleep(time.Until(scheduledAt))
		pair := popularity.Uint64()
		request = append(append(append(request[:0], "GET /v1/prices/"...), pairs[pair]...), " HTTP/1.1\r\nHost: gateway\r\n\r\n"...)
		if _, err := connection.Write(request); err != nil {
			return nil, err
		}
		if err := readResponse(reader, &body); err != nil {
			return nil, err
		}
		latencies = append(latencies, time.Since(scheduledAt))
		if scheduledAt = scheduledAt.Add(interval); interval == 0 {
			scheduledAt = time.Now()
		}
		// The round only advances, so a regression fails the comparison too.
		for round < roundCount && !bytes.HasPrefix(body.Bytes(), f.expected[round].header) {
			round++
		}
		fields := f.expected[round].pairs[pair]
		expected = append(append(expected[:0], f.expected[round].header...), ',')
		expected = append(append(expected, fields[1:len(fields)-1]...), `,"stale":false}`...)
		if !bytes.Equal(body.Bytes(), expected) {
			return nil, fmt.Errorf("answer for %s is %s, expected %s", pairs[pair], body.Bytes(), expected)
		}
	}
	return latencies, nil
}

func readResponse(reader *bufio.Reader, body *bytes.Buffer) error {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body.Reset()
	_, err = io.Copy(body, response.Body)
	return err
}
