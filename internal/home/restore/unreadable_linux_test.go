package restore_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/restore"
)

// createRestoredHome returns a home with rounds 1 to 4 in the file at roundsPath.
func createRestoredHome(t *testing.T) (h *home.Home, source *apitest.Node, roundsPath string) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	network.AddRounds(4)
	h, source = newHome(t, network), network.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, restoreFrom(t, h, source))
	paths, err := filepath.Glob(filepath.Join(h.DataDirectory, "rounds", "*.rounds"))
	require.NoError(t, err)
	return h, source, paths[0]
}

// damagingLogWriter damages the first round in the file at path again whenever the store logs a repair.
type damagingLogWriter struct{ path string }

func (w damagingLogWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("repaired damaged history")) {
		return len(line), w.damageFirstRound()
	}
	return len(line), nil
}

func (w damagingLogWriter) damageFirstRound() error {
	file, err := os.OpenFile(w.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteString("damaged")
	return err
}

func TestRestoreFailsIfARepairedRoundCannotBeReadBack(t *testing.T) {
	h, source, path := createRestoredHome(t)
	writer := damagingLogWriter{path}
	require.NoError(t, writer.damageFirstRound())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := restore.FetchRounds(ctx, h, []string{source.URL}, false, slog.New(slog.NewTextHandler(writer, nil)))
	require.ErrorContains(t, err, "the round at height 2 stays damaged: it was written again and cannot be read back")
}
