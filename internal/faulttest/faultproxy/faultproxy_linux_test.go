package faultproxy_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/faulttest/faultproxy"
	"github.com/pico-markets/oracle/internal/faulttest/faultproxy/testcase"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the seed of the first case")
	seedCount   = flag.Uint64("seeds", 8, "the number of cases for each runner")
	concurrency = flag.Int("concurrency", 0, "the number of cases that run at once; by default up to 8 for Go, and 2 for TypeScript")
	goRunner    = flag.String("go", "", "the command of a Go runner, such as one built with another release; by default ./runner")
	tsRunner    = flag.String("typescript", "", "the command of the TypeScript runner")

	checksDurations = flag.Bool("durations", false, "also limit the duration of each read, which needs an idle machine")
	requestTimeout  = flag.Duration("request-timeout", client.DefaultRequestTimeout, "the timeout to which all faults and limits scale")
)

func TestGoSDKBesideAFaultyEndpoint(t *testing.T) {
	runScenarios(t, buildGoRunner(t), getGoConcurrency())
}

func TestGatewayBesideAFaultyUpstream(t *testing.T) {
	f := newFixture(t)
	// An empty gateway starts at the successor of its checkpoint.
	f.currentCheckpoint = f.input.Checkpoint
	f.runCases(t, buildGoRunner(t), getGoConcurrency(), f.listGatewayExpectations())
}

// It has the seeds and expectations of the Go SDK, so the two agree on every value and error code.
func TestTypeScriptSDKBesideAFaultyEndpoint(t *testing.T) {
	if *tsRunner == "" {
		t.Skip("-typescript is not set")
	}
	runScenarios(t, strings.Fields(*tsRunner), cmp.Or(*concurrency, 2))
}

// In front of a real gateway the proxy has no keys, branches or headers, and its mutations change over time.
func TestProxyWithOnlyAnUpstreamChangesItsMutations(t *testing.T) {
	network := newNetwork()
	upstream := network.StartNode(t, apitest.NodeOptions{}).URL
	server := httptest.NewServer(faultproxy.NewProxy(faultproxy.Options{Upstream: upstream, Timeout: time.Second,
		SeedInterval: time.Second / 10}))
	defer server.Close()

	// Only the end of an interval ends a stream.
	fetchBody(server.URL + "/v1/stream")
	var hasRefused, hasClaimed bool
	require.Eventually(t, func() bool {
		body := fetchBody(server.URL + "/v1/forks")
		hasRefused = hasRefused || strings.Contains(body, `"error"`)
		hasClaimed = hasClaimed || strings.Contains(body, network.Tip.Header.Hash().String())
		return hasRefused && hasClaimed
	}, time.Minute, 20*time.Millisecond)
}

// fetchBody returns the start of a response, or nothing if the request fails.
func fetchBody(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	return string(body)
}

// getGoConcurrency allows one case for each core, because all cases start with a burst of verification under a timeout in real time.
func getGoConcurrency() int { return cmp.Or(*concurrency, min(8, runtime.NumCPU())) }

func buildGoRunner(t *testing.T) []string {
	if *goRunner != "" {
		return strings.Fields(*goRunner)
	}
	directory := t.TempDir()
	require.NoError(t, testbuild.BuildPrograms(directory, "internal/faulttest/faultproxy/runner"))
	return []string{filepath.Join(directory, "runner")}
}

// runCases does not use parallel subtests, whose number is limited by the cores, because a case mostly waits.
func (f *fixture) runCases(t *testing.T, command []string, concurrency int, expectations []expectation) {
	var cases errgroup.Group
	cases.SetLimit(concurrency)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		cases.Go(func() error {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { f.runCase(t, command, seed, expectations) })
			return nil
		})
	}
	require.NoError(t, cases.Wait())
}

func (f *fixture) runCase(t *testing.T, command []string, seed uint64, expectations []expectation) {
	options := f.options
	options.Seed = seed
	proxy := faultproxy.NewProxy(options)
	server := httptest.NewServer(proxy)
	defer server.Close()

	input := f.input
	input.Endpoints = []string{server.URL, f.honestURL}
	if seed%3 == 0 {
		input.Checkpoint = f.currentCheckpoint
	}
	for _, expected := range expectations {
		input.Reads = append(input.Reads, expected.read)
	}
	report := executeRunner(t, command, &input)

	var maxDurationMs int64
	for index, outcome := range report.Outcomes {
		expected := expectations[index]
		assert.Contains(t, expected.outcomes, outcome.Code+" "+outcome.Value, "%s: %s", expected.read.Method, outcome.Message)
		if *checksDurations {
			assert.LessOrEqual(t, outcome.DurationMs, 2*input.RequestTimeoutMs, "%s: duration in ms", expected.read.Method)
		}
		maxDurationMs = max(maxDurationMs, outcome.DurationMs)
	}
	t.Logf("slowest read %d ms, peak memory %d MB, mutations %s", maxDurationMs, report.PeakMemoryBytes/1e6, proxy.DescribeMutations())
	require.LessOrEqual(t, report.PeakMemoryBytes, uint64(testcase.MaxMemoryBytes), "peak memory in bytes")
	require.Len(t, report.Outcomes, len(expectations))
}

func executeRunner(t *testing.T, command []string, input *testcase.Case) *testcase.Report {
	encoded, err := json.Marshal(input)
	require.NoError(t, err)
	runner := exec.CommandContext(t.Context(), command[0], command[1:]...)
	runner.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "GOMAXPROCS=1")
	runner.Stdin = bytes.NewReader(encoded)
	runner.Stderr = t.Output()
	output, err := runner.Output()
	require.NoError(t, err)

	report := new(testcase.Report)
	require.NoError(t, json.Unmarshal(output, report))
	return report
}
