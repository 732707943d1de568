package client_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Only the second committee lists the pair, and no later one records that. The first read starts its download in the background.
func TestKnownSnapshotCallsAPairThatWasDelistedInFormat1Unlisted(t *testing.T) {
	t.Parallel()
	network, pairs := newFormat1Network(1), chaintest.NewPairs(4)
	network.HandOver(4, pairs)
	network.HandOver(4, pairs[:3])
	network.IsFormat1 = false
	network.AddRounds(3)
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(network))
		snapshot, err := oracle.GetLatestRound(t.Context())
		require.NoError(t, err)
		var violation error
		if _, err = snapshot.GetPrice(pairs[3]); !errors.Is(err, client.ErrDelisted) {
			violation = err
		}
		knownbug.ExpectFailure(t, "KE25", violation)
		require.ErrorIs(t, err, client.ErrNotListed)

		synctest.Wait()
		_, err = snapshot.GetPrice(pairs[3])
		require.ErrorIs(t, err, client.ErrDelisted, "the wrong status lasts only for that download")
	})
}
