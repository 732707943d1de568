package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestDamagedOrphanHidesNoOther(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 4)...)
	require.NoError(t, f.store.Truncate(2))
	damagedHash := f.rounds[2].Header.Hash()
	f.flipBit(f.store.getOrphanPath(orphanID{3, damagedHash}), 50)

	headers, err := f.store.ListOrphans(0, 2)
	require.NoError(t, err)
	require.Len(t, headers, 2)
	require.Equal(t, []uint64{2, 4}, []uint64{headers[0].Round, headers[1].Round})
	_, _, err = f.store.ReadOrphan(damagedHash)
	require.ErrorIs(t, err, ErrDamaged)
}
