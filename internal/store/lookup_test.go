package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRoundAtTimeEqualsALinearSearch(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	_, err := f.store.RoundAtTime(0)
	require.ErrorIs(t, err, ErrNotPublished)
	generator := newRoundGenerator(f.Builder)
	var rounds []*chain.Round
	for timestampMs := int64(0); len(rounds) < 300; {
		round := generator.generateRound(random.Uint64N(100) / 95 * random.Uint64N(200))
		// Clocks that are far off put timestamps many rounds away from their sample times.
		timestampMs = max(timestampMs+1, f.options.Genesis.SampleTimeMs(round.Header.Round)+random.Int64N(60_000)-30_000)
		round.Header.TimestampMs = timestampMs
		rounds = append(rounds, round)
	}
	require.NoError(t, f.store.Append(rounds...))
	for index, round := range rounds {
		found, err := f.store.RoundAtTime(round.Header.TimestampMs)
		require.NoError(t, err)
		require.Equal(t, round.Header, found.Header)
		if found, err = f.store.RoundAtTime(round.Header.TimestampMs - 1); index == 0 {
			require.ErrorIs(t, err, ErrBeforeFirstRound)
		} else {
			require.Equal(t, rounds[index-1].Header, found.Header)
		}
	}

	f.damageRound(150)
	_, err = f.store.RoundAtTime(rounds[149].Header.TimestampMs)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestOpenKeepsUnrelatedFilesInTheTemporaryDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	unrelated, leftover := filepath.Join(f.directory, "tmp", "notes.txt"), filepath.Join(f.directory, "tmp", temporaryPrefix+"1")
	for _, path := range []string{unrelated, leftover} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	f.reopen()
	require.FileExists(t, unrelated)
	require.NoFileExists(t, leftover)
}

func TestARunOfDamageIsSearchedOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 8)...)
	for index := uint64(2); index <= 7; index++ {
		f.damageRound(index)
	}
	for _, number := range []uint64{4, 7} {
		_, err := f.store.Round(number)
		require.ErrorIs(t, err, ErrDamaged)
	}
	require.Equal(t, []uint64{4}, f.store.DamagedHeights())
	require.Equal(t, []indexRange{{2, 7}}, f.store.damage.list())
	require.NoError(t, f.store.Backfill(f.rounds[1:7]))
	require.Empty(t, f.store.DamagedHeights())
	f.requireAllRounds()
}
