package cli_test

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pico-markets/oracle/internal/cli"
)

// openTerminal returns both ends of a new pseudoterminal.
func openTerminal(t *testing.T) (primary, secondary *os.File) {
	primary, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { primary.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(primary.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(primary.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	secondary, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { secondary.Close() })
	return primary, secondary
}

func TestHistoryDrawsAProgressBarOnlyOnATerminal(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	primary, secondary := openTerminal(t)
	var rows, redirected bytes.Buffer
	for _, isTerminal := range []bool{true, false} {
		root := cli.NewRootCommand()
		root.SetArgs([]string{"history", "BTC-USD", "--csv", "--genesis", f.genesisFile, "--url", f.node.URL})
		root.SetOut(&rows)
		if root.SetErr(&redirected); isTerminal {
			root.SetErr(secondary)
		}
		require.NoError(t, root.ExecuteContext(t.Context()))
	}
	fmt.Fprint(secondary, "$")
	drawn, err := bufio.NewReader(primary).ReadString('$')
	require.NoError(t, err)
	assert.Regexp(t, `^\r\x1b\[K\[==== +\]  14%.*\r\x1b\[K\$$`, drawn)
	assert.NotContains(t, rows.String(), "%")
	assert.Empty(t, redirected.String())
}
