package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// buildUncertifiedBases returns count rounds that each have only the certificate of a restart.
func (f *fixture) buildUncertifiedBases(count int) (bases []*chain.Round) {
	for range count {
		round := f.buildRound(chaintest.Options{})
		bases = append(bases, withCertificate(round, f.Restart(round.Header.Round+1)))
	}
	return bases
}

func TestManifestListsEachBaseUntilItsCertificateArrives(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openWithoutScrub()
	f.appendRounds(chaintest.Options{})
	bases := f.buildUncertifiedBases(3)
	f.buildRound(chaintest.Options{})
	require.NoError(t, f.store.Append(bases[0]))
	f.jumpToNewest()
	require.NoError(t, f.store.Backfill(bases[1:]))

	f.openWithoutScrub()
	require.Equal(t, []uint64{4, 6, 8}, f.store.ListUncertifiedHeights())
	require.NoError(t, f.store.PutCertificate(&bases[1].Header, &f.rounds[2].Certificate))
	require.Equal(t, []uint64{4, 8}, f.store.ListUncertifiedHeights())
	require.Equal(t, []*chain.Header{&bases[0].Header, &bases[2].Header}, f.store.ListUncertifiedBases())

	require.NoError(t, f.store.Truncate(4))
	require.NoError(t, f.store.Append(f.rounds[2:]...))
	require.Len(t, f.store.ListUncertifiedBases(), 1)
	require.Equal(t, []uint64{4}, f.store.ListUncertifiedHeights())
}

func TestScrubListsTheBasesThatTheManifestLacks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.options.spanSize = 4
	f.openWithoutScrub()
	f.appendRounds(chaintest.Options{})
	require.NoError(t, f.store.Append(f.buildUncertifiedBases(2)...))
	f.appendRounds(make([]chaintest.Options, 12)...)
	require.NoError(t, f.store.Compact(t.Context()))
	require.NotEmpty(t, *f.store.segments.archives.Load())
	require.NoError(t, f.store.updateManifest(func(m *manifest) { m.UncertifiedHeights = nil }))

	require.NoError(t, f.store.FindDamage(t.Context()))
	require.Equal(t, []uint64{4, 6}, f.store.ListUncertifiedHeights())
}
