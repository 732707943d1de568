package cli_test

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/cli"
)

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(data []byte) (int, error) { return w(data) }

func (f *readerFixture) runWithOutput(ctx context.Context, commandLine string, output writerFunc) error {
	root := cli.NewRootCommand()
	root.SetArgs(append(strings.Fields(commandLine), "--genesis", f.genesisFile, "--url", f.node.URL))
	root.SetOut(output)
	root.SetErr(io.Discard)
	return root.ExecuteContext(ctx)
}

func TestWatchEndsOnASignalWhileItsOutputIsBlocked(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- f.runWithOutput(ctx, "watch", func([]byte) (int, error) {
			cancel()
			<-t.Context().Done()
			return 0, io.ErrClosedPipe
		})
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(30 * time.Second):
		require.Fail(t, "watch still runs after its context has ended")
	}
}

func TestFailedOutputFailsTheCommand(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	from := f.network.Genesis.SampleTimeMs(1)
	for _, commandLine := range []string{
		"price BTC-USD", "rate USD-BTC", fmt.Sprintf("average BTC-USD --window 1s --from %d", from), "history BTC-USD", "pairs",
		"watch --count 1", "audit 4", "members", "checkpoint", "export 4 --out " + filepath.Join(t.TempDir(), "bundle.json"),
	} {
		err := f.runWithOutput(t.Context(), commandLine, func([]byte) (int, error) { return 0, syscall.ENOSPC })
		assert.ErrorIs(t, err, syscall.ENOSPC, commandLine)
	}
}
