package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

const (
	nonReaderCount = 15_000
	// The load lasts for liveRoundCount rounds of 1 s.
	pastRoundCount, liveRoundCount = 300, 12
)

// BenchmarkNonReaders runs `oracle gateway` on 4 threads while 15,000 clients send a request and
// never read. It reports the peak of the process's memory and of the bytes in its sockets, and
// how long a verifying client's reads take meanwhile.
func BenchmarkNonReaders(b *testing.B) {
	binary := filepath.Join(b.TempDir(), "oracle")
	require.NoError(b, testbuild.BuildPrograms(filepath.Dir(binary), "cmd/oracle"))
	for _, pairCount := range []int{400, 4000} {
		for name, target := range map[string]string{
			"latest-pairs": "/v1/rounds/latest?pairs=PAIRS", "stream-pairs": "/v1/stream?pairs=PAIRS", "latest": "/v1/rounds/latest",
			"stream": "/v1/stream", "stream-binary": "/v1/stream?format=binary",
			"stream-history": "/v1/stream?from=ROUND", "round": "/v1/rounds/ROUND", "range": "/v1/rounds?from=ROUND",
		} {
			b.Run(fmt.Sprintf("pairs=%d/%s", pairCount, name), func(b *testing.B) { measureNonReaders(b, binary, pairCount, target) })
		}
	}
}

func startGatewayProcess(b *testing.B, binary string, gateway *testGateway) procfs.Proc {
	directory := filepath.Join(b.TempDir(), "home")
	require.NoError(b, home.Create(directory, gateway.home.Config, home.Identity{}))
	require.NoError(b, jsonfile.Create(filepath.Join(directory, home.GenesisFileName), gateway.network.Genesis, 0o644))
	command := exec.Command(binary, "gateway", "--home", directory)
	command.Env = append(os.Environ(), "GOMAXPROCS=4")
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		assert.NoError(b, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(b, command.Wait())
	})
	process, err := procfs.NewProc(command.Process.Pid)
	require.NoError(b, err)
	return process
}

func measureNonReaders(b *testing.B, binary string, pairCount int, target string) {
	network := apitest.NewNetwork(4, pairCount, time.Now().Add(-pastRoundCount*time.Second))
	upstream, rounds := network.StartNode(b, apitest.NodeOptions{}), network.ExtendWithoutTranscripts(pastRoundCount+60)
	ctx, cancel := context.WithCancel(b.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	require.NoError(b, upstream.Store.Append(rounds[:pastRoundCount]...))
	background.Go(func() {
		for _, round := range rounds[pastRoundCount:] {
			if ctxtime.Sleep(ctx, time.Until(time.UnixMilli(round.Header.TimestampMs))) {
				assert.NoError(b, upstream.Store.Append(round))
			}
		}
	})
	gateway := newGateway(b, network, upstream.URL)
	process := startGatewayProcess(b, binary, gateway)
	gateway.waitForResponse("/readyz", http.StatusOK, "")

	target = strings.Replace(target, "PAIRS", strings.Join(network.Genesis.Committee.Pairs[:min(pairCount, 512)], ","), 1)
	background.Go(func() { openNonReaders(ctx, b, gateway.home.Config.API.Listen, target) })
	var peakSocketBytes uint64
	background.Go(func() {
		for ctxtime.Sleep(ctx, 200*time.Millisecond) {
			peakSocketBytes = max(peakSocketBytes, sumUnsentBytes(b, gateway.home.Config.API.Listen))
		}
	})
	var latencies []time.Duration
	for end := time.Now().Add(liveRoundCount * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		start := time.Now()
		readLatestRound(b, gateway.url, rounds)
		latencies = append(latencies, time.Since(start))
	}
	historyStart := time.Now()
	gateway.waitForResponse("/v1/rounds?from=1&limit=100&format=binary", http.StatusOK, string(rounds[99].Encode()))
	b.ReportMetric(time.Since(historyStart).Seconds()*1000, "range-ms")
	status, err := process.NewStatus()
	require.NoError(b, err)
	cancel()
	background.Wait()
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(status.VmHWM>>20), "RSS-MiB")
	b.ReportMetric(float64(peakSocketBytes>>20), "sockets-MiB")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "read-p50-ms")
	b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "read-max-ms")
}

func readLatestRound(b *testing.B, url string, expected []*chain.Round) {
	response, err := http.Get(url + "/v1/rounds/latest?format=binary")
	require.NoError(b, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b, err)
	require.Equal(b, http.StatusOK, response.StatusCode)
	const frameHeaderBytes = 5
	round, err := chain.DecodeRound(body[frameHeaderBytes:])
	require.NoError(b, err)
	require.True(b, slices.Equal(expected[round.Header.Round-1].Encode(), round.Encode()))
}

// openNonReaders keeps the connections until ctx ends. Their small receive buffers leave the responses with the server.
func openNonReaders(ctx context.Context, b *testing.B, address, target string) {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
		})
	}}
	connections := make([]net.Conn, nonReaderCount)
	var dialers errgroup.Group
	dialers.SetLimit(64)
	for index := range connections {
		dialers.Go(func() (err error) {
			if connections[index], err = dialer.DialContext(ctx, "tcp", address); err == nil {
				_, err = fmt.Fprintf(connections[index], "GET %s HTTP/1.1\r\nHost: gateway\r\n\r\n",
					strings.Replace(target, "ROUND", fmt.Sprint(1+index%pastRoundCount), 1))
			}
			return err
		})
	}
	assert.NoError(b, dialers.Wait())
	<-ctx.Done()
	for _, connection := range connections {
		if connection != nil {
			_ = connection.(*net.TCPConn).SetLinger(0)
			connection.Close()
		}
	}
}

func sumUnsentBytes(b *testing.B, address string) (byteCount uint64) {
	files, err := procfs.NewDefaultFS()
	require.NoError(b, err)
	sockets, err := files.NetTCP() //nolint:staticcheck // Netlink would need another module.
	require.NoError(b, err)
	for _, socket := range sockets {
		if fmt.Sprint(socket.LocalAddr, ":", socket.LocalPort) == address {
			byteCount += socket.TxQueue
		}
	}
	return byteCount
}
