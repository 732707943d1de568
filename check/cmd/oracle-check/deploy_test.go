package main

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/testsupport/porttest"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

func runCommand(ctx context.Context, arguments ...string) (string, error) {
	var output strings.Builder
	command := newRootCommand()
	command.SetOut(&output)
	command.SetArgs(arguments)
	err := command.ExecuteContext(ctx)
	return output.String(), err
}

func TestHostsFollowTheSchedule(t *testing.T) {
	const hostCount = 11
	directory := t.TempDir()
	require.NoError(t, testbuild.BuildPrograms(directory, "cmd/oracle", "cmd/oracle-lab"))
	// The new release stands in for an old one.
	oldProgram := filepath.Join(directory, "oracle")
	deploymentDirectory := filepath.Join(directory, "deployment")
	_, err := runCommand(t.Context(), append([]string{
		"generate", "--programs", directory, "--standbys=1", "--gateways=1", "--pairs=21", "--periods=1s", "--genesis-delay=0s",
		"--schedule=testdata/schedule.toml", "--old-oracle", oldProgram,
		fmt.Sprintf("--first-port=%d", porttest.ReserveRange(t)), deploymentDirectory,
	}, slices.Repeat([]string{"127.0.0.1"}, hostCount)...)...)
	require.NoError(t, err)

	var deployment deploy.Deployment
	deploymentFile := filepath.Join(deploymentDirectory, deploy.FileName)
	require.NoError(t, readStrictJSON(deploymentFile, &deployment))
	// A host that starts after this time installs no log of votes, and generating the homes can take any time.
	deployment.GenesisTimeMs = time.Now().Add(3 * time.Second).UnixMilli()
	var genesis map[string]json.RawMessage
	genesisFile := filepath.Join(deploymentDirectory, "1s", "genesis.json")
	require.NoError(t, readStrictJSON(genesisFile, &genesis))
	genesis["genesis_time_ms"] = fmt.Append(nil, deployment.GenesisTimeMs)
	writeJSON(t, genesisFile, genesis)
	beginCount := 0
	for _, fault := range deployment.Faults {
		if !fault.IsUnlogged {
			beginCount += len(fault.Hosts)
		}
	}
	writeJSON(t, deploymentFile, deployment)

	ctx, stopHosts := context.WithCancel(t.Context())
	var hosts errgroup.Group
	defer func() { stopHosts(); _ = hosts.Wait() }()
	for index := range hostCount {
		hosts.Go(func() error {
			_, err := runCommand(ctx, "host", deploymentDirectory, directory, directory, "--programs",
				directory, "--old-oracle", oldProgram, fmt.Sprintf("--index=%d", index))
			return err
		})
	}
	for _, host := range deployment.Hosts[:hostCount-1] {
		expected := map[bool]string{false: "active", true: "retired"}[host.IsDeparting]
		require.Eventually(t, func() bool {
			var status struct{ State string }
			return deploy.FetchJSON(ctx, host.GetURL(0)+"/v1/status", &status) == nil && status.State == expected
		}, waitTimeout, 50*time.Millisecond, "%s is not %s", host.Name, expected)
	}
	logFiles, err := filepath.Glob(filepath.Join(directory, "*-faults.jsonl"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		entries, _ := readLogs(logFiles)
		return len(slices.DeleteFunc(entries, func(entry deploy.LogEntry) bool { return entry.Begin[0] == 0 })) == beginCount
	}, waitTimeout, 50*time.Millisecond, "not every host has begun its faults")
	stopHosts()
	require.NoError(t, hosts.Wait())

	text, err := runCommand(t.Context(), append([]string{"timeline", deploymentDirectory, "1s"}, logFiles...)...)
	require.NoError(t, err)
	var timeline verify.Timeline
	require.NoError(t, json.Unmarshal([]byte(text), &timeline))
	require.Len(t, timeline.Faults, len(deployment.Faults)+1, "with the lost log of the wipe beside the Byzantine fault")
	require.Equal(t, [][]string{{"validator-2"}, {"standby-9"}}, [][]string{timeline.Departing, timeline.Joining})
	for _, promise := range []string{verify.ExitProbe, verify.LockProbe, verify.BundleProbe, verify.LimitsProbe,
		verify.ForeignNetworkProbe, verify.RetiredKeysProbe} {
		require.Contains(t, timeline.Probes, verify.Probe{Promise: promise, Node: "validator-0"})
	}
	require.NotEmpty(t, timeline.Samples)
	require.NotEmpty(t, timeline.Reveals)
	require.NotEmpty(t, timeline.Memory)
	for _, source := range []string{verify.LogSource, verify.MetricsSource} {
		require.True(t, slices.ContainsFunc(timeline.Outputs, func(output verify.Output) bool { return output.Source == source }),
			"no output of source %s", source)
	}
}
