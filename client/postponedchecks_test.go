package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestPostponedChecksEvictOnlyAnsweredOnes(t *testing.T) {
	t.Parallel()
	var postponed postponedChecks
	addHeight := func(height uint64) error {
		return postponed.addHeader(&chain.CertifiedHeader{Header: chain.Header{Height: height}})
	}
	for height := range uint64(maxPostponedChecks) {
		require.NoError(t, addHeight(height))
		require.NoError(t, addHeight(height))
	}
	require.ErrorIs(t, addHeight(maxPostponedChecks), ErrUnavailable)
	require.Len(t, postponed.checks, maxPostponedChecks)
	require.EqualValues(t, maxPostponedChecks-1, postponed.checks[maxPostponedChecks-1].trusted.Height)

	first, second := new(endpoint), new(endpoint)
	postponed.recordAnswer(postponed.listUnanswered(first)[0], first, true)
	require.EqualValues(t, 1, postponed.listUnanswered(first)[0].Height)
	require.EqualValues(t, 0, postponed.listUnanswered(second)[0].Height)

	require.NoError(t, addHeight(5000))
	require.Len(t, postponed.checks, maxPostponedChecks)
	require.EqualValues(t, 1, postponed.listUnanswered(second)[0].Height)
	require.EqualValues(t, 5000, postponed.checks[maxPostponedChecks-1].trusted.Height)
}
