package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRetentionKeepsTheFirstHeaderOfEachRestart(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	for _, incarnation := range []uint64{100, 200} {
		f.Restart(incarnation)
		f.appendRounds(chaintest.Options{Round: incarnation})
		f.appendRounds(make([]chaintest.Options, 25)...)
	}
	expected, err := f.store.ListRestarts(0, 10)
	require.NoError(t, err)
	require.Len(t, expected, 2)
	f.options.RoundRetention = 10 * time.Second
	f.openWithoutScrub()
	f.compactStore()
	f.reopen()

	require.Greater(t, f.store.FirstRound(), uint64(200))
	restarts, err := f.store.ListRestarts(0, 10)
	require.NoError(t, err)
	require.Equal(t, expected, restarts)
	missing, err := f.store.ListMissingRestarts()
	require.NoError(t, err)
	require.Empty(t, missing)

	require.NoError(t, f.store.Truncate(0))
	require.NoFileExists(t, f.store.getRestartPath(100))
}
