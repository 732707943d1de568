package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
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

// Non-members can keep a request open for any time, with ever new claims.
func TestFetchWithoutProgressDoesNotHideTheLatestRound(t *testing.T) {
	t.Parallel()
	tracker, machine := newStalledTracker(t, replica.Status{IsFetching: true})
	tracker.refresh(machine)
	require.False(t, tracker.getAPIStatus().RefusesLatest)
}

// newStalledTracker returns the tracker of a node that has stored no round since its start a minute ago.
func newStalledTracker(t *testing.T, status replica.Status) (*statusTracker, *scriptedMachine) {
	builder := chaintest.NewBuilder(4, 1, 1)
	rounds, err := store.Open(t.TempDir(), store.Options{Genesis: builder.Tip.Genesis})
	require.NoError(t, err)
	t.Cleanup(func() { rounds.Close() })
	round, _ := builder.Extend(chaintest.Options{})
	require.NoError(t, rounds.Append(round))
	status.Committee = builder.Tip.Committee
	tracker := newStatusTracker(builder.Tip.Genesis, rounds, slog.New(slog.DiscardHandler), status)
	tracker.startedAt = tracker.startedAt.Add(-time.Minute)
	tracker.progressedAt = tracker.startedAt
	return tracker, &scriptedMachine{status: status}
}

func TestStalledCatchUpNamesTheMissingRound(t *testing.T) {
	t.Parallel()
	tracker, machine := newStalledTracker(t, replica.Status{IsBehind: true})
	tracker.refresh(machine)
	require.Regexp(t, "none has supplied the round after 1: .*oracle restore", tracker.getAPIStatus().WaitReason)
}

func TestQuorumMarginOmitsConnectedMembersThatDoNotVote(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.waitForMetric("oracle_quorum_margin_ratio -0.25")
	// Member 1 is connected, and member 2 is not.
	f.machine.update(func() {
		f.machine.status.NonVoting = chain.NewBitmap(4)
		f.machine.status.NonVoting.Set(1)
		f.machine.status.NonVoting.Set(2)
	})
	f.waitForMetric("oracle_quorum_margin_ratio -0.5")
}
