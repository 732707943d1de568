package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRetentionRemovesOldRoundsAndKeepsTheirHashesAndHandovers(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	f.appendRounds(chaintest.Options{Approve: f.NewCommittee(1, 4, chaintest.NewPairs(3))})
	f.appendRounds(make([]chaintest.Options, 25)...)
	handovers, err := f.store.ListHandovers(f.Tip.Committee.PreviousHash, 1)
	require.NoError(t, err)
	f.options.RoundRetention = 10 * time.Second
	f.openWithoutScrub()
	f.compactStore()

	for range 2 {
		require.Equal(t, uint64(33), f.store.FirstRound())
		f.requireFiles("rounds/*.archive", "33-000000000040.archive")
		f.requireFiles("transcripts/0/*.pack", "32.pack")
		f.requireAllRounds()
		_, err = f.store.Round(32)
		require.ErrorIs(t, err, ErrPruned)
		require.Equal(t, handovers, f.store.ListHandoversBefore(f.Tip.Committee.Hash()))
		proof, err := f.store.ProveHistory(44, 2)
		require.NoError(t, err)
		require.Equal(t, f.buildProof(44, 2), proof)

		require.NoError(t, f.store.FindDamage(t.Context()))
		require.Empty(t, f.store.DamagedHeights())
		_, missingEnd := f.store.FindMissingHistory()
		require.Zero(t, missingEnd)
		// A longer retention restores nothing, and harms nothing.
		f.options.RoundRetention = 0
		f.reopen()
	}
}

func TestRetentionKeepsTheNewestCertifiedRound(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	f.appendRounds(make([]chaintest.Options, 5)...)
	base := f.buildRound(chaintest.Options{Round: 1000})
	require.NoError(t, f.store.Append(withCertificate(base, f.Restart(1001))))
	f.options.RoundRetention = time.Second
	f.openWithoutScrub()
	f.compactStore()
	f.reopen()
	require.Equal(t, f.rounds[23], f.store.LatestCertified())
}

func TestUsageFollowsTheNewestFiles(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	usage, err := ReadUsage(f.directory)
	require.NoError(t, err)
	require.Equal(t, Usage{19 * usage.BytesPerRound, 19 * usage.BytesPerTranscript, int64(len((&record{round: f.rounds[0]}).encode())),
		int64(len(f.transcripts[0].Encode()) + 10), false}, usage)

	f.compactStore()
	usage, err = ReadUsage(f.directory)
	require.NoError(t, err)
	require.Equal(t, f.getFileSize(f.findFiles("rounds/*.archive")[1])/8, usage.BytesPerRound)
	require.Equal(t, f.getFileSize(f.store.getPackPath(8))/8, usage.BytesPerTranscript)
	require.True(t, usage.HasCompressedFile)

	usage, err = ReadUsage(t.TempDir())
	require.NoError(t, err)
	require.Zero(t, usage)
}

func TestForecastEndsTheGrowthOfEachKindAtItsRetention(t *testing.T) {
	t.Parallel()
	const day, daySeconds = 24 * time.Hour, 86_400
	// With its indexes, a round takes 10,000 bytes.
	usage := Usage{TranscriptBytes: 90_000 * daySeconds, BytesPerRound: 10_000 - 72 - 1024, BytesPerTranscript: 90_000}
	for _, test := range []struct {
		roundRetention, transcriptRetention time.Duration
		freeBytes                           uint64
		expected                            time.Duration
	}{
		{0, 0, 1_000_000 * daySeconds, 10 * day}, {0, 2 * day, 1_000_000 * daySeconds, 91 * day},
		{day, 0, (9928 + 7200) * daySeconds, 100 * day}, {day, day, 1 << 40, MaxForecast},
	} {
		options := Options{Genesis: &chain.Genesis{PeriodMs: 1000}, RoundRetention: test.roundRetention,
			TranscriptRetention: test.transcriptRetention}
		require.InDelta(t, test.expected, usage.EstimateTimeUntilFull(test.freeBytes, options), float64(time.Minute))
	}
}
