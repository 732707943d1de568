package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

const (
	limitsVariable    = "ORACLE_BENCH_CHILD_LIMITS"
	voteHistoryRounds = 60
	floodClientCount  = 200
	voteProbeCount    = 1000
)

// BenchmarkVoteDelay measures how long a peer's message waits in a process on one core while
// clients flood its API. An echo socket has the scheduling of the protocol's sockets.
func BenchmarkVoteDelay(b *testing.B) {
	if limits := os.Getenv(limitsVariable); limits != "" {
		serveOnOneCore(b, limits)
		return
	}
	b.Run("idle", func(b *testing.B) { measureVoteDelay(b, "validator", 0) })
	b.Run("validator_limits", func(b *testing.B) { measureVoteDelay(b, "validator", floodClientCount) })
	b.Run("gateway_limits", func(b *testing.B) { measureVoteDelay(b, "gateway", floodClientCount) })
}

// serveOnOneCore runs in the child process, until its standard input closes.
func serveOnOneCore(b *testing.B, limits string) {
	network, options := apitest.NewNetwork(memberCount, pairCount, time.Now()), apitest.NodeOptions{}
	network.AddRounds(voteHistoryRounds)
	if limits == "validator" {
		options.API.Limits = api.NewValidatorLimits()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			// The wrapper hides splice, which would bypass the Go scheduler.
			_, _ = io.Copy(struct{ io.Writer }{connection}, struct{ io.Reader }{connection})
		}
	}()
	fmt.Println(network.StartNode(b, options).URL, listener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func measureVoteDelay(b *testing.B, limits string, clientCount int) {
	firstCPU := regexp.MustCompile(`\d+`).FindString(getServerCPUs())
	child := exec.Command("taskset", "-c", firstCPU, os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkVoteDelay$", "-test.benchtime=1x")
	child.Env = append(os.Environ(), limitsVariable+"="+limits)
	input, err := child.StdinPipe()
	require.NoError(b, err)
	output, err := child.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, child.Start())
	defer func() { require.NoError(b, child.Wait()) }()
	defer input.Close()
	var url, echoAddress string
	_, err = fmt.Fscanln(bufio.NewReader(output), &url, &echoAddress)
	require.NoError(b, err)

	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	var answerCount atomic.Int64
	defer clients.Wait()
	defer cancel()
	for index := range clientCount {
		clients.Go(func() { floodAPI(ctx, url, index, &answerCount) })
	}
	connection, err := net.Dial("tcp", echoAddress)
	require.NoError(b, err)
	defer connection.Close()
	start, delays, message := time.Now(), make([]time.Duration, voteProbeCount), make([]byte, 200)
	for index := range delays {
		time.Sleep(rand.N(20 * time.Millisecond))
		sentAt := time.Now()
		_, err := connection.Write(message)
		require.NoError(b, err)
		_, err = io.ReadFull(connection, message)
		require.NoError(b, err)
		delays[index] = time.Since(sentAt)
	}
	b.ReportMetric(float64(answerCount.Load())/time.Since(start).Seconds(), "answers/s")
	b.ReportMetric(0, "ns/op")
	reportLatencies(b, "", delays)
}

// floodAPI repeats one kind of request without a pause.
func floodAPI(ctx context.Context, url string, index int, answerCount *atomic.Int64) {
	paths := []string{"/v1/prices/BTC-USD?min_round=%d", "/v1/rounds/latest?min_round=%d", "/v1/prices/BTC-USD?round=%d", "/v1/rounds/%d",
		"/v1/rounds/%d/reveals", "/v1/rounds?from=%d", "/v1/members/stats?from=%d", "/v1/rounds?format=binary&transcripts=true&from=%d"}
	httpClient := &http.Client{Transport: &http.Transport{}}
	defer httpClient.CloseIdleConnections()
	for ctx.Err() == nil {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet,
			url+fmt.Sprintf(paths[index%len(paths)], 1+rand.N(voteHistoryRounds)), nil)
		if response, err := httpClient.Do(request); err == nil {
			if _, err := io.Copy(io.Discard, response.Body); err == nil && response.StatusCode == http.StatusOK {
				answerCount.Add(1)
			}
			response.Body.Close()
		}
	}
}
