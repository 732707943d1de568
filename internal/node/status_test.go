package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestEmptyValidatorNamesTheMissingRoundAfterTheLaunch(t *testing.T) {
	t.Parallel()
	genesis := chaintest.NewBuilder(4, 1, 1).Tip.Genesis
	rounds, err := store.Open(t.TempDir(), store.Options{Genesis: genesis})
	require.NoError(t, err)
	defer rounds.Close()
	tracker := newStatusTracker(genesis, rounds, slog.New(slog.DiscardHandler), replica.Status{})
	tracker.startedAt = tracker.genesisTime.Add(-time.Hour)

	tracker.refreshedAt = tracker.genesisTime
	require.Equal(t, "waiting", tracker.explainEmptyStore("waiting"))

	tracker.refreshedAt = tracker.genesisTime.Add(launchGracePeriod)
	require.Regexp(t, "^waiting; .*first round.*checkpoint", tracker.explainEmptyStore("waiting"))
	require.Empty(t, tracker.explainEmptyStore(""))
}
