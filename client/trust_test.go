package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestKeptHeadersAreBoundedAndRetainHandovers(t *testing.T) {
	genesis := chaintest.NewBuilder(4, 1, time.Now().UnixMilli()).Tip.Genesis
	trust, err := newTrustStore(Options{Genesis: genesis, Now: time.Now})
	require.NoError(t, err)
	parent := genesis.Header()
	for round := uint64(1); round <= 2*keptHeaderCount; round++ {
		header := chain.Header{
			NetworkID:         parent.NetworkID,
			Height:            2 * round,
			Round:             round,
			PreviousRound:     parent.Round,
			PreviousHash:      parent.Hash(),
			CommitteeHash:     parent.NextCommitteeHash,
			NextCommitteeHash: chain.Hash{1},
		}
		require.NoError(t, trust.acceptHeader(nil, &chain.CertifiedHeader{Header: header}))
		parent = &header
	}
	require.Len(t, trust.headers, keptHeaderCount+2)
	otherHandover := *trust.headers[0]
	otherHandover.NextCommitteeHash = chain.Hash{2}
	require.ErrorIs(t, trust.acceptHeader(nil, &otherHandover), ErrFork)
}
