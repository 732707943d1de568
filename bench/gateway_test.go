package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

const (
	memberCount = 120
	pairCount   = 400
	// roundCount includes round 1, which is published before the load starts.
	roundCount   = 21
	zipfExponent = 1.1
)

var gatewayPairCount = flag.Int("gateway-pairs", pairCount, "number of pairs of the gateway benchmarks")

// expectedRound holds the parts of the only correct answers for one round.
type expectedRound struct {
	// header is the certified header without its closing brace.
	header []byte
	pairs  [][]byte
	tree   *chain.ResultTree
	// compactChecksum covers the compact results against the previous round.
	compactChecksum uint32
}

// gatewayFixture is a real `oracle gateway` process that follows an upstream in this process.
type gatewayFixture struct {
	network  *apitest.Network
	upstream *apitest.Node
	process  *exec.Cmd
	log      bytes.Buffer
	address  string
	expected [roundCount + 1]expectedRound
}

func getServerCPUs() string { return cmp.Or(os.Getenv("ORACLE_BENCH_SERVER_CPUS"), "0-7") }

func startGateway(b *testing.B) *gatewayFixture {
	// Collections in the load generator would count as the server's latency.
	previousPercent := debug.SetGCPercent(1000)
	b.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	directory := b.TempDir()
	binary := filepath.Join(directory, "oracle")
	require.NoError(b, testbuild.BuildPrograms(directory, "cmd/oracle"))

	// No round is stale or too early under this skew, so the expected bytes are known in advance.
	f := &gatewayFixture{network: apitest.NewNetwork(memberCount, *gatewayPairCount, time.Now().Add(10*time.Minute))}
	f.network.Genesis.MaxClockSkewMs = time.Hour.Milliseconds()
	f.network.Tip.Header = f.network.Genesis.Header()
	f.network.AddRounds(1)
	f.upstream = f.network.StartNode(b, apitest.NodeOptions{})
	f.network.AddRounds(roundCount - 1)
	for number, round := range f.network.Rounds {
		f.expected[number] = newExpectedRound(b, f.network.Genesis, round)
		if parent := f.network.Rounds[number-1]; parent != nil {
			f.expected[number].compactChecksum = computeChecksum(schema.EncodeCompactResults(parent.Results, round.Results))
		}
		require.NoError(b, f.upstream.Store.PutTranscript(f.network.Transcripts[number]))
	}

	config, homeDirectory := home.NewConfig(home.RoleGateway), filepath.Join(directory, "home")
	f.address = findFreeAddress(b)
	config.API.Listen, config.Metrics.Listen, config.Gateway.Upstreams = f.address, findFreeAddress(b), []string{f.upstream.URL}
	require.NoError(b, home.Create(homeDirectory, config, home.Identity{}))
	require.NoError(b, jsonfile.Create(filepath.Join(homeDirectory, home.GenesisFileName), f.network.Genesis, 0o644))
	f.process = exec.Command("taskset", "-c", getServerCPUs(), binary, "gateway", "--home", homeDirectory)
	f.process.Stderr = &f.log
	require.NoError(b, f.process.Start())
	b.Cleanup(func() {
		if b.Failed() {
			b.Log(f.log.String())
		}
	})
	b.Cleanup(f.stop)
	require.Eventually(b, func() bool {
		response, err := http.Get("http://" + f.address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 50*time.Millisecond)
	return f
}

func (f *gatewayFixture) stop() {
	_ = f.process.Process.Signal(syscall.SIGTERM)
	_ = f.process.Wait()
}

// reportUsage checks the gateway's last round with the SDK, stops it, and returns its CPU time.
func (f *gatewayFixture) reportUsage(b *testing.B) time.Duration {
	oracle, err := client.New(client.Options{Genesis: f.network.Genesis, Endpoints: []string{"http://" + f.address}})
	require.NoError(b, err)
	_, err = oracle.GetPriceAt(context.Background(), "BTC-USD", roundCount)
	require.NoError(b, err)
	// The child's rusage would include this process's memory from before the exec.
	process, err := procfs.NewProc(f.process.Process.Pid)
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	f.stop()
	b.ReportMetric(float64(status.VmHWM)/1e6, "server-RSS-MB")
	b.ReportMetric(0, "ns/op")
	return f.process.ProcessState.UserTime() + f.process.ProcessState.SystemTime()
}

// publishRounds appends one round a second to the upstream, and returns when each append began.
func (f *gatewayFixture) publishRounds(b *testing.B) (startTimes [roundCount + 1]time.Time) {
	for number := uint64(2); number <= roundCount; number++ {
		time.Sleep(500 * time.Millisecond)
		startTimes[number] = time.Now()
		require.NoError(b, f.upstream.Store.Append(f.network.Rounds[number]))
		time.Sleep(time.Until(startTimes[number].Add(500 * time.Millisecond)))
	}
	return startTimes
}

// newExpectedRound verifies each proof once, so that comparing bytes verifies an answer.
func newExpectedRound(b *testing.B, genesis *chain.Genesis, round *chain.Round) expectedRound {
	committee := genesis.Committee
	require.NoError(b, round.Verify(genesis.NetworkID(), committee))
	header, err := json.Marshal(chain.NewCertifiedHeader(round))
	require.NoError(b, err)
	expected := expectedRound{header: header[:len(header)-1]}
	tree := chain.NewResultTree(round.Header.FormatVersion, committee, round.Results)
	expected.tree = tree
	for index, pair := range committee.Pairs {
		result := schema.NewPairResult(pair, round.Results[index])
		result.MerklePath = tree.Path(index)
		require.NoError(b, round.Header.VerifyResult(committee, pair, round.Results[index], result.MerklePath))
		encoded, err := json.Marshal(result)
		require.NoError(b, err)
		expected.pairs = append(expected.pairs, encoded)
	}
	return expected
}

func findFreeAddress(b *testing.B) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	return listener.Addr().String()
}

func newPairPopularity(seed int) *rand.Zipf {
	return rand.NewZipf(rand.New(rand.NewPCG(uint64(seed), 0)), zipfExponent, 1, uint64(*gatewayPairCount-1))
}

func reportLatencies(b *testing.B, prefix string, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, prefix+unit)
	}
}
