package historysync_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestOneProvableRoundSufficesForTheForkSearch(t *testing.T) {
	t.Parallel()
	const roundCount = 40
	genesisTime := time.Now()
	network := apitest.NewNetwork(4, 1, genesisTime)
	network.AddRounds(roundCount)
	for _, forkRound := range []uint64{1, 2, 9, 17, 30} {
		branch := apitest.NewNetwork(4, 1, genesisTime)
		branch.AddRounds(int(forkRound - 1))
		handoverRound := branch.HandOver(7, chaintest.NewPairs(1)).Header.Round
		branch.AddRounds(int(roundCount - handoverRound))

		destination := newDestination(t, network, network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true}))
		err := destination.SearchFork(t.Context(), roundSource{getRound: func(number uint64) (*chain.Round, error) {
			if number != forkRound && number <= handoverRound+2 {
				return nil, errors.New("the round is damaged")
			}
			return branch.Rounds[number], nil
		}}, 2*roundCount)
		require.ErrorIs(t, err, store.ErrFork, "fork in round %d", forkRound)
	}
}
