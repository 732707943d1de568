package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
		"trace 1 --members 4":       "publishes round",
		"bench --members 7 --pairs 2 --rounds 2 --runs 2 --byzantine 1 --crashed 1 --paused 1": "price age, ms",
	} {
		output, err := runCommand(t, commandLine)
		require.NoError(t, err, commandLine)
		require.Contains(t, output, expected, commandLine)
	}
}

func TestBadArgumentsAreNamed(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"run --members 3":              "--members is 3",
		"run --workers 0":              "--workers is 0",
		"trace first":                  `SEED is "first"`,
		"bench --topology ring":        `unknown topology "ring"`,
		"bench --behaviors unknown":    `behavior is "unknown"`,
		"bench --crashed 121":          "[0 0 121 0 0]",
		"mutate unknown-mutation-name": "unknown-mutation-name",
	} {
		_, err := runCommand(t, commandLine)
		require.ErrorContains(t, err, expected, commandLine)
	}
}

func TestEveryMutationApplies(t *testing.T) {
	for _, m := range mutations {
		_, err := m.mutateSource("../..")
		require.NoError(t, err, m.name)
	}
	_, err := mutation{file: "go.mod", original: "text that is absent"}.mutateSource("../..")
	require.ErrorContains(t, err, "has 0 occurrences")
}
