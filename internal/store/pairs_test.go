package store

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestReadPairsFollowsAHandoverWithoutTheLock(t *testing.T) {
	f := newFixture(t)
	genesis := f.store.options.Genesis
	requirePairs := func(directory string, expected ...string) {
		t.Helper()
		pairs, err := ReadPairs(directory, genesis)
		require.NoError(t, err)
		require.Equal(t, expected, pairs)
	}
	requirePairs(filepath.Join(t.TempDir(), "missing"), genesis.Committee.Pairs...)
	requirePairs(f.store.Directory(), genesis.Committee.Pairs...)

	kept := genesis.Committee.Pairs[0]
	f.appendRounds(chaintest.Options{Approve: f.NewCommittee(1, 4, []string{kept, "ZZZ-USD"})})
	requirePairs(f.store.Directory(), slices.Concat(genesis.Committee.Pairs, []string{"ZZZ-USD"})...)
	f.appendRounds(chaintest.Options{Round: 4}, chaintest.Options{})
	requirePairs(f.store.Directory(), kept, "ZZZ-USD")
}
