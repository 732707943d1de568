package bench

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

const (
	loadedRoundCount = 15
	openFileLimit    = 2048
)

// readLoad is clientCount goroutines that each repeat send.
type readLoad struct {
	name        string
	clientCount int
	send        func(ctx context.Context, clientIndex int) (isAnswered bool)
}

// BenchmarkLoadedValidator reports in how many rounds a validator on one core is counted under each
// read load. Six other validators form a quorum without it, so they do not wait for it.
func BenchmarkLoadedValidator(b *testing.B) {
	manifest, process := startDevnetWithPinnedValidator(b)
	genesis, err := client.LoadGenesis(manifest.GenesisFile)
	require.NoError(b, err)
	reader, err := client.New(client.Options{Genesis: genesis, Endpoints: []string{manifest.Nodes[1].APIURL}})
	require.NoError(b, err)
	defer reader.Close()
	getCPUSeconds := func() float64 {
		stat, err := process.Stat()
		require.NoError(b, err)
		require.NotEqual(b, "Z", stat.State, "the validator has exited")
		return stat.CPUTime()
	}
	for _, load := range listReadLoads(manifest.Nodes[0], genesis.Committee.Pairs) {
		b.Run(load.name, func(b *testing.B) {
			ctx, cancel := context.WithCancel(b.Context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			var answerCount atomic.Int64
			for index := range load.clientCount {
				clients.Go(func() {
					for ctx.Err() == nil {
						if load.send(ctx, index) {
							answerCount.Add(1)
						}
					}
				})
			}
			start, startCPUSeconds, countedRounds := time.Now(), getCPUSeconds(), 0
			subscription := reader.Subscribe(ctx, genesis.RoundAt(start.UnixMilli())+1)
			defer subscription.Close()
			for range loadedRoundCount {
				snapshot, err := subscription.Next(ctx)
				require.NoError(b, err)
				if snapshot.Header.Counted.Has(0) {
					countedRounds++
				}
			}
			elapsed := time.Since(start).Seconds()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(countedRounds), fmt.Sprint("counted-of-", loadedRoundCount))
			b.ReportMetric(100*(getCPUSeconds()-startCPUSeconds)/elapsed, "CPU-%")
			b.ReportMetric(float64(answerCount.Load())/elapsed, "answers/s")
		})
	}
}

func listReadLoads(node devnet.Node, pairs []string) []readLoad {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	poll := func(urls ...string) func(context.Context, int) bool {
		return func(ctx context.Context, clientIndex int) bool {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, urls[clientIndex%len(urls)], nil)
			response, err := httpClient.Do(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			_, err = io.Copy(io.Discard, response.Body)
			return err == nil && response.StatusCode == http.StatusOK
		}
	}
	api, metrics := node.APIURL, strings.TrimSuffix(node.MetricsURL, "/metrics")
	connect := func(use func(context.Context, net.Conn)) func(context.Context, int) bool {
		return func(ctx context.Context, clientIndex int) bool {
			httpClient.CloseIdleConnections()
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix([]string{api, metrics}[clientIndex%2], "http://"))
			if err == nil {
				defer connection.Close()
				defer context.AfterFunc(ctx, func() { connection.Close() })()
				use(ctx, connection)
			}
			return err == nil
		}
	}
	unlisted := make([]string, 512)
	for index := range unlisted {
		unlisted[index] = fmt.Sprintf("UNLISTED%d-USD", index)
	}
	expensive := []string{
		api + "/v1/rounds/latest?pairs=" + strings.Join(unlisted, ","), api + "/v1/rounds/latest?pairs=" +
			strings.Join(pairs, ","), api + "/v1/rounds/latest",
		api + "/v1/rounds?limit=1000", api + "/v1/members/stats", api + "/v1/rounds/8/reveals",
		api + "/v1/status", api + "/metrics", api + "/",
		api + "/v1/prices/" + pairs[0], metrics + "/metrics", metrics + "/debug/pprof/heap?gc=1",
		metrics + "/debug/pprof/goroutine?debug=2",
	}
	return []readLoad{
		{name: "idle"},
		{"unlisted-pairs", 100, poll(expensive[0])},
		{"listed-pairs", 200, poll(expensive[1])},
		{"one-price", 200, poll(api + "/v1/prices/" + pairs[0])},
		{"metrics", 190, poll(metrics + "/metrics")},
		{"everything", 260, poll(expensive...)},
		{"reconnects", 100, connect(func(_ context.Context, connection net.Conn) {
			fmt.Fprint(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
			_, _ = io.Copy(io.Discard, connection)
		})},
		{"byte-by-byte", 100, connect(func(_ context.Context, connection net.Conn) {
			for _, err := fmt.Fprint(connection, "GET /healthz HTTP/1.1\r\nPadding: "); err == nil; _, err = fmt.Fprint(connection, "x") {
				time.Sleep(time.Millisecond)
			}
		})},
		{"beyond-open-file-limit", 2 * (openFileLimit + 100), connect(func(ctx context.Context, _ net.Conn) { <-ctx.Done() })},
	}
}

// startDevnetWithPinnedValidator restarts validator 0 on the first of the server's CPUs, and returns its process.
func startDevnetWithPinnedValidator(b *testing.B) (*devnet.Manifest, procfs.Proc) {
	binary, directory := filepath.Join(b.TempDir(), "oracle"), filepath.Join(b.TempDir(), "devnet")
	require.NoError(b, testbuild.BuildPrograms(filepath.Dir(binary), "cmd/oracle"))
	start := func(command *exec.Cmd) int {
		require.NoError(b, command.Start())
		b.Cleanup(func() {
			_ = command.Process.Signal(syscall.SIGTERM)
			_ = command.Wait()
		})
		return command.Process.Pid
	}
	start(exec.Command(binary, "devnet", "--dir", directory, "--period", "1s"))
	var manifest *devnet.Manifest
	var err error
	waitForRound := func(round uint64) {
		require.Eventually(b, func() bool {
			if manifest, err = devnet.ReadManifest(directory); err != nil {
				return false
			}
			response, err := http.Get(fmt.Sprint(manifest.Nodes[0].APIURL, "/v1/rounds/", round))
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}, time.Minute, 100*time.Millisecond)
	}
	waitForRound(2)
	require.NoError(b, syscall.Kill(manifest.Nodes[0].PID, syscall.SIGKILL))
	time.Sleep(time.Second)
	limits := []string{"-c", regexp.MustCompile(`\d+`).FindString(getServerCPUs()), "prlimit", fmt.Sprint("--nofile=", openFileLimit)}
	process, err := procfs.NewProc(start(exec.Command("taskset", append(limits, manifest.Nodes[0].Command...)...)))
	require.NoError(b, err)
	waitForRound(12)
	return manifest, process
}
