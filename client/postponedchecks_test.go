package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestPostponedChecksEvictOnlyAnsweredOnes(t *testing.T) {
	t.Parallel()
	var postponed postponedChecks
	addHeight := func(height uint64) { postponed.addHeader(&chain.CertifiedHeader{Header: chain.Header{Height: height}}) }
	for height := range uint64(maxPostponedChecks + 1) {
		addHeight(height)
		addHeight(height)
	}
	require.Len(t, postponed.checks, maxPostponedChecks)
	require.EqualValues(t, maxPostponedChecks-1, postponed.checks[maxPostponedChecks-1].trusted.Height)

	first, second := new(endpoint), new(endpoint)
	postponed.recordAnswer(postponed.findUnanswered(first), first)
	require.EqualValues(t, 1, postponed.findUnanswered(first).trusted.Height)
	require.EqualValues(t, 0, postponed.findUnanswered(second).trusted.Height)

	addHeight(5000)
	require.Len(t, postponed.checks, maxPostponedChecks)
	require.EqualValues(t, 1, postponed.findUnanswered(second).trusted.Height)
	require.EqualValues(t, 5000, postponed.checks[maxPostponedChecks-1].trusted.Height)
}
