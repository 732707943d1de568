package store

import (
	"archive/zip"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var releaseOutput = flag.String("release-output", "", "in a checkout of a release, the directory for its store of testdata/releases")

// newFormat2ReleaseFixture writes 14 rounds with a handover, a restart, archives and packs. It returns the 2 dropped rounds.
func newFormat2ReleaseFixture(t *testing.T) (f *fixture, orphans []*chain.Round) {
	f = newFixture(t)
	f.options.spanSize, f.options.packSize = 4, 4
	f.reopen()
	successor := f.NewCommittee(1, 4, []string{"NEW-USD", "T1-USD", "BTC-USD"})
	f.appendRounds(chaintest.Options{}, chaintest.Options{Approve: successor})
	f.appendRounds(make([]chaintest.Options, 6)...)
	require.Equal(t, successor.Hash(), f.Tip.Committee.Hash())
	orphans = f.rounds[6:]
	f.restartChain(6, 10)
	require.NoError(t, f.store.Truncate(12))
	f.appendRounds(make([]chaintest.Options, 8)...)
	f.compactStore()
	f.closeStore()
	if *releaseOutput != "" {
		require.NoError(t, os.CopyFS(*releaseOutput, os.DirFS(f.directory)))
		t.SkipNow()
	}
	return f, orphans
}

// The rounds that this release builds must also equal those in the archive, because the signed format is fixed.
func TestStoreOfEveryFormat2ReleaseOpensAndContinues(t *testing.T) {
	t.Parallel()
	f, orphans := newFormat2ReleaseFixture(t)
	archive, err := zip.OpenReader("testdata/releases/b6434fc0.zip")
	require.NoError(t, err)
	defer archive.Close()
	f.directory = t.TempDir()
	require.NoError(t, os.CopyFS(f.directory, archive))
	f.findFiles("rounds/*.archive")

	for range 2 {
		f.reopen()
		f.requireAllRounds()
		f.requireAllTranscripts()
		f.requireOrphans(orphans...)
		require.NoError(t, f.store.FindDamage(t.Context()))
		require.Empty(t, f.store.ListGaps())
		loaded, err := f.store.LoadTip(t.Context())
		require.NoError(t, err)
		require.Equal(t, f.Tip.History, loaded.History)
		proof, err := f.store.ProveHistory(12, 1)
		require.NoError(t, err)
		require.Equal(t, f.buildProof(12, 1), proof)

		f.appendRounds(make([]chaintest.Options, 5)...)
		f.compactStore()
	}
}
