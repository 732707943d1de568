package bench

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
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
	b.Run("json", func(b *testing.B) { measureSubscribers(b, false) })
	b.Run("compact", func(b *testing.B) { measureSubscribers(b, true) })
}

// subscription holds what one subscriber has asked for and received, by round.
type subscription struct {
	pairs        []int
	receiptTimes [roundCount + 1]time.Time
	// checksums cover the packed results of compact events.
	checksums [roundCount + 1]uint32
}

func measureSubscribers(b *testing.B, isCompact bool) {
	f := startGateway(b)
	for range stalledCount {
		f.openStream(b, "/v1/stream", "*/*")
	}
	var group errgroup.Group
	// Popular pairs have no neighboring IDs, which would shorten their multiproof.
	subscriptions, pairsByRank := make([]subscription, subscriberCount), rand.New(rand.NewPCG(1, 2)).Perm(*gatewayPairCount)
	for index := range subscriptions {
		var pairs []int
		var names []string
		for popularity := newPairPopularity(index); len(pairs) < pairsPerSubscriber; {
			if pair := pairsByRank[popularity.Uint64()]; !slices.Contains(pairs, pair) {
				pairs, names = append(pairs, pair), append(names, f.network.Genesis.Committee.Pairs[pair])
			}
		}
		subscriptions[index].pairs = pairs
		query, accept, read := "", "*/*", f.readEvents
		if isCompact {
			query, accept, read = "&proof=true", schema.CompactMediaType, f.readCompactEvents
		}
		reader := f.openStream(b, "/v1/stream?from=1&pairs="+strings.Join(names, ",")+query, accept)
		group.Go(func() error { return read(reader, &subscriptions[index]) })
	}
	startTimes := f.publishRounds(b)
	require.NoError(b, group.Wait())
	lastDelays := make([]time.Duration, roundCount+1)
	for index := range subscriptions {
		for number := 2; number <= roundCount; number++ {
			lastDelays[number] = max(lastDelays[number], subscriptions[index].receiptTimes[number].Sub(startTimes[number]))
			if checksum := subscriptions[index].checksums[number]; isCompact && checksum != f.expected[number].compactChecksum {
				require.Equal(b, f.computeMultiproofChecksum(number, subscriptions[index].pairs), checksum)
			}
		}
	}
	b.ReportMetric(f.reportUsage(b).Seconds()*1000/roundCount, "server-CPU-ms/round")
	reportLatencies(b, "", lastDelays[2:])
}

func (f *gatewayFixture) openStream(b *testing.B, path, accept string) *bufio.Reader {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(b, err)
	b.Cleanup(func() { connection.Close() })
	require.NoError(b, connection.SetDeadline(time.Now().Add(5*time.Minute)))
	fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: gateway\r\nAccept: %s\r\n\r\n", path, accept)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // Closing it would read the endless body.
	require.NoError(b, err)
	require.Equal(b, http.StatusOK, response.StatusCode)
	return bufio.NewReaderSize(response.Body, 32<<10)
}

func (f *gatewayFixture) readEvents(reader *bufio.Reader, received *subscription) error {
	var expected []byte
	for number := 1; number <= roundCount; number++ {
		expected = fmt.Appendf(expected[:0], "id: %d\ndata: %s,\"prices\":[", number, f.expected[number].header)
		for _, pair := range received.pairs {
			expected = append(append(expected, f.expected[number].pairs[pair]...), ',')
		}
		expected = append(expected[:len(expected)-1], "],\"stale\":false}\n\n"...)
		if prefix, _ := reader.Peek(1); string(prefix) == ":" {
			_, _ = reader.Discard(len(": heartbeat\n\n"))
		}
		event, err := reader.Peek(len(expected))
		received.receiptTimes[number] = time.Now()
		if !bytes.Equal(event, expected) {
			return fmt.Errorf("event is %s (error %w), expected %s", event, err, expected)
		}
		_, _ = reader.Discard(len(event))
	}
	return nil
}

func (f *gatewayFixture) readCompactEvents(reader *bufio.Reader, received *subscription) error {
	for number := 1; number <= roundCount; {
		line, err := reader.ReadSlice('\n')
		data, isData := bytes.CutPrefix(line, []byte("data: "))
		switch {
		case err != nil:
			return err
		case isData && data[0] != '{':
			received.checksums[number] = crc32.ChecksumIEEE(data[:len(data)-1])
		case isData && !bytes.HasPrefix(data, f.expected[number].header):
			return fmt.Errorf("event is %s, expected round %d", data, number)
		case isData:
			received.receiptTimes[number] = time.Now()
			number++
		}
	}
	return nil
}

func computeChecksum(packed []byte) uint32 {
	return crc32.ChecksumIEEE(base64.StdEncoding.AppendEncode(nil, packed))
}

// computeMultiproofChecksum takes indexes of the genesis committee, which equal the pair IDs.
func (f *gatewayFixture) computeMultiproofChecksum(number int, pairs []int) uint32 {
	var proof []byte
	for _, word := range f.expected[number].tree.Multiproof(pairs) {
		proof = base64.StdEncoding.AppendEncode(proof, word[:])
	}
	return crc32.ChecksumIEEE(proof)
}
