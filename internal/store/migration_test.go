package store

import (
	"archive/zip"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/disktest"
)

// newReleaseFixture has the chain of testdata/releases/generate.go, and an unopened copy of a store that release wrote.
func newReleaseFixture(t *testing.T, release, storeName string) *fixture {
	f := newFormat1Fixture(t)
	successor := f.NewCommittee(1, 4, []string{"NEW-USD", "T1-USD", "BTC-USD"})
	for _, number := range []uint64{1, 2, 4, 5, 6, 9} {
		options := chaintest.Options{Round: number, IsHandoverRefused: true, Price: func(_, pair int) chain.Price {
			if number <= 2 || f.Tip.Committee.Pairs[pair] == "BTC-USD" {
				return chain.Price(1000 + number)
			}
			return chain.NoPrice
		}}
		if number == 2 {
			options.Approve = successor
		}
		f.buildRound(options)
	}

	archive, err := zip.OpenReader("testdata/releases/" + release + ".zip")
	require.NoError(t, err)
	defer archive.Close()
	files, err := fs.Sub(archive, storeName)
	require.NoError(t, err)
	f.closeStore()
	f.directory = t.TempDir()
	require.NoError(t, os.CopyFS(f.directory, files))
	return f
}

// requireReleaseData checks the rounds, transcripts and evidence that the release has stored.
func (f *fixture) requireReleaseData(storeName string) {
	firstPosition := map[string]int{"genesis": 0, "checkpoint": 3}[storeName]
	require.Equal(f.t, f.rounds[firstPosition].Header.Height, f.store.FirstHeight())
	f.requireAllRounds()
	for _, expected := range f.transcripts[firstPosition:] {
		transcript, err := f.store.Transcript(expected.Seal.Round)
		require.NoError(f.t, err)
		require.Equal(f.t, expected.Encode(), transcript.Encode())
	}
	require.Len(f.t, f.store.Evidence(), 1)
}

func TestStoreOfEveryReleaseOpensAndContinuesInFormat2(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"df30b80", "0fe89c5", "4f00945", "9cdf2d5"} {
		for _, storeName := range []string{"genesis", "checkpoint"} {
			t.Run(release+"/"+storeName, func(t *testing.T) {
				t.Parallel()
				f := newReleaseFixture(t, release, storeName)
				f.options.spanSize, f.options.packSize = 4, 4
				f.reopen()
				paths := slices.Concat(f.findFiles("rounds/*"), f.findFiles("transcripts/0/*"))
				f.compactStore()
				require.Equal(t, paths, slices.Concat(f.findFiles("rounds/*"), f.findFiles("transcripts/0/*")),
					"the release can still read them")
				f.requireReleaseData(storeName)
				if storeName == "checkpoint" {
					_, err := f.store.LoadTip(t.Context())
					require.ErrorIs(t, err, ErrHistoryMissing)
					_, err = f.store.LastPriced("T1-USD", 12)
					require.ErrorIs(t, err, ErrBeforeCheckpoint)
					require.NoError(t, f.store.Backfill(f.rounds[:3]))
				}
				f.requireLastPriced("T1-USD", 12, 2)
				loaded, err := f.store.LoadTip(t.Context())
				require.NoError(t, err)
				require.Equal(t, f.Tip.History, loaded.History)

				f.IsFormat1 = false
				f.appendRounds(make([]chaintest.Options, 4)...)
				f.compactStore()
				f.requireFiles("rounds/*.archive", "1-000000000004.archive", "5-000000000008.archive")
				require.NoFileExists(t, f.store.getTranscriptPath(9))
				f.reopen()
				f.requireLastPriced("T1-USD", 12, 2)
				transcript, err := f.store.Transcript(9)
				require.NoError(t, err)
				require.Equal(t, f.transcripts[5].Encode(), transcript.Encode())
				require.NoError(t, f.store.FindDamage(t.Context()))
				require.Empty(t, f.store.ListGaps())
				f.requireAllRounds()
				proof, err := f.store.ProveHistory(7, 0)
				require.NoError(t, err)
				require.Equal(t, f.buildProof(7, 0), proof)
			})
		}
	}
}

func TestCrashAtEveryWriteOfTheMigrationLosesNothing(t *testing.T) {
	t.Parallel()
	for _, storeName := range []string{"genesis", "checkpoint"} {
		f := newReleaseFixture(t, "9cdf2d5", storeName)
		recorder, err := disktest.NewRecorder(f.directory)
		require.NoError(t, err)
		f.options.syncFile, f.options.writeSynced = recorder.Sync, recorder.WriteSynced
		require.NoError(t, openIdleStore(t, f.directory, f.options).Close())
		points, err := recorder.TakeCrashPoints()
		require.NoError(t, err)
		require.NoError(t, recorder.Close())

		f.options.skipSyncs()
		for position, point := range points {
			for _, survivalProbability := range []float64{0, 0.5, 1} {
				f.directory = t.TempDir()
				require.NoError(t, point.WriteImage(f.directory, survivalProbability, rand.New(rand.NewPCG(uint64(position), 0))))
				f.reopen()
				f.requireReleaseData(storeName)
			}
		}
	}
}

// Release 0fe89c5 could store such rounds in a repair.
func TestDamagedRoundOfFormat1HidesOnlyEarlierRoundsThatALinkContradicts(t *testing.T) {
	t.Parallel()
	f, branch := newFormat1Fixture(t), newFormat1Fixture(t)
	f.appendRounds(make([]chaintest.Options, 8)...)
	for range 2 {
		round := branch.buildRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
		forged, err := f.store.newRecord(nil, round)
		require.NoError(t, err)
		require.NoError(t, f.store.segments.writeRecords([]*record{forged}))
	}
	f.damageRound(6)
	f.openWithoutFiles(historyTreeName, "manifest.*")
	f.requireNoWrongAnswer()
	_, err := f.store.Round(4)
	require.NoError(t, err)
	_, err = f.store.LoadTip(t.Context())
	require.ErrorIs(t, err, ErrHistoryMissing)

	f.restore()
	f.requireAllRounds()
	loaded, err := f.store.LoadTip(t.Context())
	require.NoError(t, err)
	require.Equal(t, f.Tip.History, loaded.History)
}

func TestLastPriceBeforeAFormerCheckpointOutlastsDamageToBothManifests(t *testing.T) {
	t.Parallel()
	f := newReleaseFixture(t, "9cdf2d5", "checkpoint")
	f.reopen()
	require.NoError(t, f.store.Backfill(f.rounds[:3]))
	f.closeStore()
	for _, path := range f.findFiles("manifest.*") {
		f.flipBit(path, f.getFileSize(path)-1)
	}
	for range 2 {
		f.reopen()
		f.requireLastPriced("T1-USD", 12, 2)
		require.Empty(t, f.store.ListGaps())
	}
}
