package main

import (
	"bytes"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/mutation"
)

func runCommand(t *testing.T, commandLine string) (string, error) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(strings.Fields(commandLine))
	command.SetOut(&output)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestCommandsPrintTheirResults(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"run --seeds 5 --members 4": "5 seeds in",
		"search --runs 3 --duration 1h --members 4 --workers 1 --seed 1 --output " + t.TempDir(): "3 runs in",
		"trace 1 --members 4": "publishes round",
		"bench --members 7 --pairs 2 --rounds 2 --runs 2 --byzantine 1 --crashed 1 --paused 1": "price age, ms",
	} {
		output, err := runCommand(t, commandLine)
		require.NoError(t, err, commandLine)
		require.Contains(t, output, expected, commandLine)
	}
}

func TestBadArgumentsAreNamed(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"run --members 3":           "--members is 3",
		"run --workers 0":           "--workers is 0",
		"trace first":               `SEED is "first"`,
		"bench --topology ring":     `unknown topology "ring"`,
		"bench --behaviors unknown": `behavior is "unknown"`,
		"bench --crashed 121":       "[0 0 121 0 0]",
		"mutate (":                  "REGEXP",
		"mutate":                    "repository root",
		"search --duration 0s":      "--duration is 0s",
		"slowest":                   "--byzantine is 0",
		"replay main.go":            "main.go: ",
	} {
		_, err := runCommand(t, commandLine)
		require.ErrorContains(t, err, expected, commandLine)
	}
}

func TestSlowestAttackIsStoredAndReplays(t *testing.T) {
	directory := t.TempDir()
	output, err := runCommand(t,
		"slowest --members 4 --pairs 1 --rounds 2 --byzantine 1 --runs 200 --duration 1h --workers 1 --seed 1 --output "+directory)
	require.NoError(t, err)
	require.Contains(t, output, "200 runs")
	output, err = runCommand(t, "replay "+filepath.Join(directory, "1-slowest.json"))
	require.NoError(t, err)
	require.Contains(t, output, "round 2: sampled at")
	require.Regexp(t, `views ([1-9]|\d+ and [1-9])`, output, "the slowest attack fails a view")

	// A found attack names members by index, so only a stored one is sure to slow another committee.
	const benchCommand = "bench --members 8 --pairs 1 --rounds 2 --runs 1 --byzantine 2 --attack "
	_, err = runCommand(t, benchCommand+filepath.Join(directory, "1-slowest.json"))
	require.NoError(t, err)
	output, err = runCommand(t, benchCommand+"../../internal/faulttest/adversary/testdata/slow-entries-with-one-holder.json")
	require.NoError(t, err)
	require.Contains(t, output, "event slow_path")
	require.Contains(t, output, "event nullification")
}

func TestSurvivorsMustMatchTheirList(t *testing.T) {
	outcomes := []mutation.Outcome{{Mutant: mutation.Mutant{Name: "caught"}, CaughtBy: "chain"},
		{Mutant: mutation.Mutant{Name: "survivor"}}}
	compare := func(list string) error { return compareSurvivors(io.Discard, outcomes, list, regexp.MustCompile("")) }
	require.NoError(t, compare("# A reason.\nsurvivor\n"))
	require.ErrorContains(t, compare("caught\n"), "1 need a test")
	require.ErrorContains(t, compare("survivor\ndeleted\n"), "1 names there are outdated")
}

// The quorum needs every honest vote, and 1% of the packets are lost.
func TestSlowEntriesAndPacketLossMissNoDeadline(t *testing.T) {
	output, err := runCommand(t, "bench --byzantine 39 --loss 0.01 --seed 19 --runs 1 --rounds 1 --timeline "+
		"--attack ../../internal/faulttest/adversary/testdata/slow-entries-with-one-holder.json")
	require.NoError(t, err)
	require.Contains(t, output, " 0 deadlines missed")
	require.Contains(t, output, " 0 timely reports not counted")
	require.Regexp(t, ` price .*propose2/`, output)

	// A smaller committee affords more seeds, and rounds that follow an attacked one.
	output, err = runCommand(t, "bench --members 13 --pairs 20 --byzantine 4 --loss 0.01 --seed 19 --runs 4 --rounds 8 "+
		"--attack ../../internal/faulttest/adversary/testdata/slow-entries-with-one-holder.json")
	require.NoError(t, err)
	for _, expected := range []string{" 32 rounds due", " 0 deadlines missed", " 0 rounds skipped", " 0 timely reports not counted"} {
		require.Contains(t, output, expected)
	}
}
