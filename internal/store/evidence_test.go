package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestDamagedEvidenceIsRewrittenFromItsCopy(t *testing.T) {
	t.Parallel()
	f, evidence := newFixture(t), &chain.Evidence{Height: 1}
	require.NoError(t, f.store.PutEvidence(evidence))
	require.NoError(t, f.store.repairEvidence(t.Context()))
	path := f.store.getEvidencePath(evidence)
	for _, damagedPath := range []string{path, path + evidenceCopySuffix} {
		f.flipBit(damagedPath, 20)
		f.openWithoutScrub()
		require.Equal(t, []*chain.Evidence{evidence}, f.store.Evidence())
		require.NoError(t, f.store.repairEvidence(t.Context()))
	}
}
