package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/cli"
)

func TestWrongArgumentsAreErrorsThatNameTheCommand(t *testing.T) {
	t.Parallel()
	for commandLine, expectedError := range map[string]string{
		"price":            "usage: oracle price PAIR",
		"export 1 2":       "usage: oracle export ROUND",
		"committee revoke": "usage: oracle committee revoke ID|HASH",
		"feed inspect":     `unknown command "inspect" for "oracle feed"`,
	} {
		root := cli.NewRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		require.ErrorContains(t, root.Execute(), expectedError)
	}
}

func TestHomeDefaultsToTheEnvironment(t *testing.T) {
	run := func(commandLine string) error {
		root := cli.NewRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		return root.Execute()
	}
	t.Setenv("ORACLE_HOME", "")
	require.ErrorContains(t, run("record"), `required flag(s) "home"`)
	t.Setenv("ORACLE_HOME", "/missing/from-environment")
	for _, command := range []string{"record", "feed check", "committee status", "ok-to-stop", "node"} {
		require.ErrorContains(t, run(command), "/missing/from-environment", command)
		require.ErrorContains(t, run(command+" --home /missing/from-flag"), "/missing/from-flag", command)
	}
}
