package evmtest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/relay/internal/anvil"
)

// NewSupervisor returns a supervisor whose processes end with the test.
func NewSupervisor(t testing.TB) *devnet.Supervisor {
	supervisor, err := devnet.NewSupervisor()
	require.NoError(t, err)
	t.Cleanup(supervisor.Stop)
	return supervisor
}

// StartAnvil returns the loopback URL of a node that ends with the test.
func StartAnvil(t testing.TB, flags ...string) string {
	executables, _ := filepath.Glob(GetRepositoryPath("contracts/node_modules/@foundry-rs/anvil-*/bin/anvil")) // The pattern is valid.
	require.Len(t, executables, 1, "run `make test-contracts`, which installs anvil")
	reservation, err := devnet.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	logFile, port := filepath.Join(t.TempDir(), "anvil.log"), reservation.Ports[0]
	url, err := anvil.Start(t.Context(), NewSupervisor(t), executables[0], port, logFile, flags...)
	require.NoError(t, err)
	return url
}
