package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/testsupport/porttest"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

const (
	modulePath  = "github.com/pico-markets/oracle/"
	waitTimeout = time.Minute
)

// Packages deploy and host, which schedule faults and supervise processes, share code with the lab.
func TestCheckerImportsNothingElseFromTheModule(t *testing.T) {
	arguments := []string{"list", "-deps", "-test"}
	for _, name := range []string{"proof", "record", "recorder", "verify"} {
		arguments = append(arguments, modulePath+"check/"+name)
	}
	output, err := exec.Command("go", arguments...).Output()
	require.NoError(t, err)
	require.Contains(t, string(output), modulePath+"check/verify")
	for path := range strings.Lines(string(output)) {
		require.True(t, !strings.HasPrefix(path, modulePath) || strings.HasPrefix(path, modulePath+"check/"), "the checker imports %s",
			path)
	}
}

type manifest struct {
	GenesisFile string `json:"genesis_file"`
	MarketURL   string `json:"market_url"`
	Nodes       []struct {
		ID      int
		PID     int
		Role    string
		APIURL  string `json:"api_url"`
		Command []string
	}
}

func startProcess(t *testing.T, command ...string) {
	t.Helper()
	process := exec.Command(command[0], command[1:]...)
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGTERM)
		_ = process.Wait()
	})
}

func writeJSON(t *testing.T, path string, value any) string {
	t.Helper()
	content, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func getLatestRound(url string) int64 {
	var status struct {
		LatestRound int64 `json:"latest_round"`
	}
	if response, err := http.Get(url + "/v1/status"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&status)
	}
	return status.LatestRound
}

// waitForRounds waits until every node is count rounds past the newest one that any node has now.
func waitForRounds(t *testing.T, nodes []record.Node, count int64) {
	t.Helper()
	var newest int64
	for _, node := range nodes {
		newest = max(newest, getLatestRound(node.URL))
	}
	for _, node := range nodes {
		require.Eventually(t, func() bool { return getLatestRound(node.URL) >= newest+count }, waitTimeout, 50*time.Millisecond, node.Name)
	}
}

// TestRehearsalOnADevnet runs both commands against real processes, with a crash and a pause of the quorum.
func TestRehearsalOnADevnet(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	require.NoError(t, testbuild.BuildPrograms(directory, "cmd/oracle", "cmd/oracle-lab", "examples/liquidator"))
	oracle := filepath.Join(directory, "oracle")
	startProcess(t, oracle, "devnet", "--validators=4", "--pairs=21", "--period=1s", "--dir", filepath.Join(directory, "devnet"))
	var devnet manifest
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "devnet", "manifest.json"))
		return json.Unmarshal(content, &devnet) == nil
	}, waitTimeout, 50*time.Millisecond)
	var nodes []record.Node
	var names []string
	for _, node := range devnet.Nodes {
		names = append(names, fmt.Sprintf("%s-%d", node.Role, node.ID))
		nodes = append(nodes, record.Node{Name: names[len(names)-1], URL: node.APIURL, IsGateway: node.Role == "gateway"})
	}

	recordFile, gatewayURL := filepath.Join(directory, "record"), nodes[4].URL
	proxyAddress := fmt.Sprintf("127.0.0.1:%d", porttest.ReserveRange(t))
	recordCommand := newRootCommand()
	recordCommand.SetArgs([]string{
		"record", devnet.GenesisFile, writeJSON(t, filepath.Join(directory, "nodes.json"), nodes), recordFile,
		"--market", devnet.MarketURL, "--reads-per-second=50", "--subscribers=2", "--lying-endpoint", proxyAddress,
		"--watch", fmt.Sprintf("%s watch --json --genesis %s --url %s", oracle, devnet.GenesisFile, gatewayURL),
		"--sdk-load", fmt.Sprintf("%s/oracle-lab load --reads-per-second 20 --genesis %s --url http://%s,%s",
			directory, devnet.GenesisFile, proxyAddress, gatewayURL),
		"--liquidator", fmt.Sprintf("%s/liquidator -accounts 1000 -genesis %s -url %s", directory, devnet.GenesisFile, gatewayURL),
	})
	ctx, stopRecorder := context.WithCancel(t.Context())
	defer stopRecorder()
	recorderResult := make(chan error, 1)
	go func() { recorderResult <- recordCommand.ExecuteContext(ctx) }()

	waitForRounds(t, nodes, 2)
	require.NoError(t, syscall.Kill(devnet.Nodes[0].PID, syscall.SIGKILL))
	waitForRounds(t, nodes[1:], 2)
	require.NoError(t, syscall.Kill(devnet.Nodes[1].PID, syscall.SIGSTOP))
	halt := verify.Interval{time.Now().Add(time.Second).UnixMilli()}
	time.Sleep(4 * time.Second)
	halt[1] = time.Now().UnixMilli()
	// The interval includes its last millisecond, and a resumed node answers its queued reads within one.
	time.Sleep(time.Until(time.UnixMilli(halt[1] + 1)))
	require.NoError(t, syscall.Kill(devnet.Nodes[1].PID, syscall.SIGCONT))
	startProcess(t, devnet.Nodes[0].Command...)
	waitForRounds(t, nodes, 3)
	stopRecorder()
	require.NoError(t, <-recorderResult)

	// No round is due if the fault may last the whole run, so a loaded machine cannot fail the test.
	wholeRun := verify.Interval{0, time.Now().UnixMilli()}
	timeline := verify.Timeline{FormatVersion: 1, SettleMs: 3000, DeadlineMs: 1000, Faults: []verify.Fault{
		{Name: "crash and pause", Effect: verify.Down, Nodes: names[:2], Possible: wholeRun, Certain: halt},
	}}
	var report strings.Builder
	verifyCommand := newRootCommand()
	verifyCommand.SetOut(&report)
	verifyCommand.SetArgs([]string{"verify", writeJSON(t, filepath.Join(directory, "timeline.json"), timeline), recordFile})
	const rowsWithoutCases = "deadline inclusion counting coverage warm-up cold-start staleness rotation"
	require.ErrorContains(t, verifyCommand.Execute(), rowsWithoutCases, "%s", &report)
	require.Regexp(t, `requests to the lying endpoint: [1-9]`, report.String())
	for _, promise := range []string{"certificate", "agreement", "order", "eligibility", "median", "validity",
		"durability", "recovery", "halt", "last-value", "accuracy", "consumers", "sdk", "timestamp", "injection"} {
		require.Contains(t, report.String(), "| "+promise+" | held |")
	}
}
