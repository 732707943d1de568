package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestOrphanWhoseParentIsNotListedBesideItIsExported(t *testing.T) {
	t.Parallel()
	for name, addRound400 := range map[string]func(*apitest.Network){
		"after a long outage": func(dropped *apitest.Network) { dropped.AddRound(chaintest.Options{Round: 400}) },
		"after an uncertified base": func(dropped *apitest.Network) {
			dropped.AddRound(chaintest.Options{Round: 398})
			dropped.Rounds[398].Certificate = dropped.Restart(400)
			dropped.AddRounds(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dropped, network := newNetwork(8), newNetwork(5)
			addRound400(dropped)
			network.Restart(500)
			network.AddRounds(1)
			node := startNode(t, network)
			appendBranch := func(branch *apitest.Network) {
				require.NoError(t, node.Store.Truncate(10))
				for number := uint64(6); number <= branch.Tip.Header.Round; number++ {
					if round := branch.Rounds[number]; round != nil {
						require.NoError(t, node.Store.PutTranscript(branch.Transcripts[number]))
						require.NoError(t, node.Store.Append(round))
					}
				}
			}
			appendBranch(dropped)
			appendBranch(network)

			oracle := newClient(t, network, client.Options{}, node.URL)
			bundle, err := oracle.ExportOrphan(newContext(t), 400)
			require.NoError(t, err)
			audit, err := client.AuditBundle(client.Options{Genesis: network.Genesis, Now: network.Now}, bundle)
			require.NoError(t, err)
			require.Equal(t, dropped.Rounds[400], audit.WireRound())
			_, err = oracle.ExportOrphan(newContext(t), 398)
			require.ErrorIs(t, err, client.ErrPruned, "no certified round has that number")
		})
	}
}
