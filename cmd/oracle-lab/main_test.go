package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/faulttest/lab/harness"
	"github.com/pico-markets/oracle/internal/faulttest/lab/report"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/porttest"
)

// mainVariable makes the test binary act as oracle-lab, also as its own children.
const mainVariable = "ORACLE_LAB_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), mainVariable+"=1"), t.Output(), t.Output()
	return command
}

func readReport(t *testing.T, directory string) *report.Report {
	result := new(report.Report)
	require.NoError(t, jsonfile.Read(filepath.Join(directory, reportFileName), result))
	return result
}

func requireNoChildren(t *testing.T, manifest *devnet.Manifest) {
	for _, node := range manifest.Nodes {
		// Another process may have the PID of a node that exited early in the run.
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
		if len(commandLine) > 0 && !strings.HasPrefix(string(commandLine), strings.Join(node.Command, "\x00")) {
			continue
		}
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH, node.Name)
	}
}

func TestShippedScenariosParse(t *testing.T) {
	paths, err := filepath.Glob("../../scenarios/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		options := new(harness.Options)
		if strings.HasPrefix(filepath.Base(path), "upgrade-") {
			require.ErrorContains(t, loadScenario(newRunCommand(), path, options), "needs the command run with --old-oracle")
			options.OldProgram = os.Args[0]
		}
		require.NoError(t, loadScenario(newRunCommand(), path, options))
	}
}

func TestRunWithFaults(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, newCommand(t, "run", "testdata/faults.toml", "--out", directory).Run())
	result := readReport(t, directory)
	require.Equal(t, 1, result.Handovers)
	require.Positive(t, result.BehaviorFirings["lie_api"])
	require.Positive(t, result.RoundsDue)
	require.Greater(t, result.PriceAgeMs.Min, 200.0, "no round can cross wan5 faster")
	require.FileExists(t, filepath.Join(directory, plotFileName))
	manifest, err := devnet.ReadManifest(directory)
	require.NoError(t, err)
	requireNoChildren(t, manifest)
}

func TestSuiteFailsOnAByzantineMajority(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	command := newCommand(t, "suite", "testdata/majority.toml", "--out", directory)
	command.Stdout = nil
	output, err := command.Output()
	require.Error(t, err)
	require.Contains(t, string(output), "| majority | FAIL |")
	require.True(t, slices.ContainsFunc(readReport(t, filepath.Join(directory, "majority")).Violations, func(v report.Violation) bool {
		return v.Invariant == "validity"
	}))
}

func TestInterruptStopsTheChildren(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	command := newCommand(t, "run", "testdata/hosts.toml", "--out", directory)
	require.NoError(t, command.Start())
	var manifest *devnet.Manifest
	require.Eventually(t, func() bool {
		manifest, _ = devnet.ReadManifest(directory)
		return manifest != nil
	}, time.Minute, 20*time.Millisecond)
	response, err := http.Get(manifest.MarketURL + "/truth")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.Error(t, command.Wait())
	requireNoChildren(t, manifest)
}

func TestByzantineRejectsBadFlags(t *testing.T) {
	directory := t.TempDir()
	config := home.NewConfig(home.RoleValidator)
	config.Peer.AdvertisedAddress = "127.0.0.1:1"
	require.NoError(t, home.Create(directory, config, home.Identity{Name: "member"}))
	require.NoError(t, jsonfile.Write(filepath.Join(directory, home.GenesisFileName), chaintest.NewBuilder(4, 1, 1).Tip.Genesis, 0o644))
	for flags, expected := range map[string]string{
		"--behaviors lie":                     `behavior is "lie"`,
		"--behaviors skew --colluders ab":     "colluder: public key",
		"--behaviors skew --skew-bps -10000":  "skew is -10000 bps",
		"--behaviors skew --from 5 --until 4": "--until is 4",
	} {
		command := newByzantineCommand()
		command.SetArgs(append(strings.Fields(flags), "--home", directory))
		command.SilenceUsage, command.SilenceErrors = true, true
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected)
	}
}

func TestHostsAndCheck(t *testing.T) {
	t.Parallel()
	firstPort := porttest.ReserveRange(t)
	directory, genesisTime := t.TempDir(), strconv.FormatInt(time.Now().Unix()+5, 10)
	vendorAddress := devnet.JoinAddress(devnet.LoopbackHost, firstPort+5*devnet.PortsPerNode)
	vendors := newCommand(t, "vendors", "testdata/hosts.toml", "--genesis-time", genesisTime, "--listen", vendorAddress)
	require.NoError(t, vendors.Start())
	var hosts []*exec.Cmd
	var outputs []string
	for index := range 2 {
		outputs = append(outputs, filepath.Join(directory, fmt.Sprint("out", index)))
		hosts = append(hosts, newCommand(t, "host", "testdata/hosts.toml", "--hosts", "127.0.0.1,127.0.0.1", "--host-index",
			strconv.Itoa(index), "--genesis-time", genesisTime,
			"--first-port", strconv.Itoa(firstPort), "--data", filepath.Join(directory, fmt.Sprint("data", index)), "--out",
			outputs[index]))
		if index == 0 {
			hosts[index].Args = append(hosts[index].Args, "--vendors", vendorAddress)
		}
		require.NoError(t, hosts[index].Start())
	}
	for _, host := range hosts {
		require.NoError(t, host.Wait())
	}
	require.NoError(t, newCommand(t, "check", outputs[0], outputs[1]).Run())
	result := readReport(t, outputs[0])
	// Other tests share the cores.
	require.Empty(t, slices.DeleteFunc(result.Warnings, func(warning string) bool {
		return strings.HasPrefix(warning, "the machine was overloaded")
	}))
	require.Equal(t, 2, result.HostClockOffsetMs.Count)
	require.Less(t, result.NoPriceRounds, result.RoundsPublished)
	require.NoError(t, vendors.Wait())
	require.Equal(t, 4, result.CPUMsPerRound.Count)
	require.Error(t, newCommand(t, "check", outputs[0], outputs[0]).Run())
}
