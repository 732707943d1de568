package cli_test

import (
	"bytes"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/cli"
)

func TestInitWarnsAboutTheHomeOfAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write to the directory of another user")
	}
	for ownerID, expectsWarning := range map[int]bool{0: false, 54321: true} {
		directory := t.TempDir()
		require.NoError(t, os.Chown(directory, ownerID, ownerID))
		var output bytes.Buffer
		root := cli.NewRootCommand()
		root.SetArgs([]string{"init", "--home", directory, "--name", "alice", "--address", "127.0.0.1:7400"})
		root.SetOut(io.Discard)
		root.SetErr(&output)
		require.NoError(t, root.Execute())
		require.Equal(t, expectsWarning, strings.Contains(output.String(), "sudo -u 54321"), output.String())
	}
}
