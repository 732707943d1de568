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
		"committee revoke": "usage: oracle committee revoke HASH",
		"feed inspect":     `unknown command "inspect" for "oracle feed"`,
	} {
		root := cli.NewRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		require.ErrorContains(t, root.Execute(), expectedError)
	}
}
