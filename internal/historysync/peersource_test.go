package historysync_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestLateResponseDoesNotAnswerTheNextRequest(t *testing.T) {
	committee := chaintest.NewBuilder(4, 3, 1000).Tip.Committee
	ctx, cancel := context.WithCancel(t.Context())
	var source *historysync.PeerSource
	var requestIDs []uint64
	source = historysync.NewPeerSource(chain.MemberKey{}, nil, func(request *wire.Message) error {
		if requestIDs = append(requestIDs, request.GetSyncRequest().GetRequestId()); len(requestIDs) == 1 {
			cancel()
			return nil
		}
		require.False(t, source.OfferResponse(&wire.SyncResponse{RequestId: requestIDs[0], HistoryWindow: []byte{1}}))
		require.True(t, source.OfferResponse(&wire.SyncResponse{RequestId: requestIDs[1], Committees: [][]byte{committee.Encode()}}))
		return nil
	})
	_, err := source.FetchLeaves(ctx, 10, 10)
	require.ErrorIs(t, err, context.Canceled)
	fetched, err := source.FetchCommittee(t.Context(), committee.Hash())
	require.NoError(t, err)
	require.Equal(t, committee.Hash(), fetched.Hash())
}

func TestRequestsEndWithTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connected, disconnect := context.WithCancel(t.Context())
		requestCount, startedAt := 0, time.Now()
		source := historysync.NewPeerSource(chain.MemberKey{}, connected.Done(), func(*wire.Message) error {
			requestCount++
			disconnect()
			return nil
		})
		for range 2 {
			_, err := source.FetchLeaves(t.Context(), 10, 10)
			require.ErrorIs(t, err, trust.ErrUnavailable)
		}
		require.Equal(t, 1, requestCount)
		require.Less(t, time.Since(startedAt), historysync.PeerTimeout/10)
	})
}
