package historysync_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRestartTruncatesTheChainAndKeepsOrphans(t *testing.T) {
	t.Parallel()
	withOtherBase := newNetwork(6)
	withOtherBase.AddRound(chaintest.Options{Price: getMinPrice})
	for name, test := range map[string]struct {
		restarted           *apitest.Network
		firstRound          uint64
		expectedOrphanCount int
	}{
		"certified base":             {newNetwork(6).AddRestart(30, true), 0, 14},
		"uncertified base":           {newNetwork(6).AddRestart(30, false), 0, 14},
		"base of another branch":     {withOtherBase.AddRestart(30, false), 0, 14},
		"genesis header as the base": {newNetwork(0).AddRestart(30, true), 0, 20},
		"base before the checkpoint": {newNetwork(6).AddRestart(30, true), 11, 10},
		"two restarts":               {newNetwork(6).AddRestart(30, true).AddRestart(40, false), 0, 14},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dropped := newNetwork(20)
			d := newDestination(t, dropped, startNode(t, dropped, test.firstRound))
			dropped.AddRounds(3)
			for _, source := range []*apitest.Network{test.restarted, dropped} {
				_, err := d.followNode(t, startNode(t, source, 0))
				require.NoError(t, err)
				require.Equal(t, test.restarted.Tip.Header, d.store.LatestHeader())
				require.Empty(t, d.store.Forks())
			}
			orphans, err := d.store.ListOrphans(0, 100)
			require.NoError(t, err)
			require.Len(t, orphans, test.expectedOrphanCount)
		})
	}
}

func TestRetiredKeysCauseNoTruncation(t *testing.T) {
	t.Parallel()
	network := newNetwork(10)
	addTerms(network, 25)
	d := newDestination(t, network, startNode(t, network, 0))
	_, err := d.followNode(t, startNode(t, newNetwork(6).AddRestart(30, true), 0))
	require.ErrorIs(t, err, store.ErrConflict)
	d.requireRounds(t, network, 1)
}

func TestLaterRestartHidesNoFork(t *testing.T) {
	t.Parallel()
	network, forked := newNetwork(20), newNetwork(6)
	forked.AddRound(chaintest.Options{Price: getMinPrice})
	d := newDestination(t, network, startNode(t, network, 0))
	err, _ := d.followNode(t, startNode(t, forked.AddRestart(30, true), 0))
	require.ErrorIs(t, err, store.ErrFork)
	d.requireRounds(t, network, 1)
}

func TestUncertifiedHandoverIsFollowedAndGetsItsCertificate(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, connect func(*apitest.Node) historysync.Source) {
		network := newNetwork(2)
		node := startNode(t, network, 0)
		handover := network.HandOver(1, chaintest.NewPairs(3))
		d := newDestination(t, network, node)
		holder, base, tip := startNode(t, network, 0), *handover, network.Tip
		base.Certificate = network.Restart(30)
		network.Rounds[base.Header.Round], network.Tip = &base, tip
		network.AddRound(chaintest.Options{Round: 30})
		_, err := d.followNode(t, startNode(t, network, 0))
		require.NoError(t, err)
		d.requireRounds(t, network, 1)

		d.FetchBaseCertificates(t.Context(), connect(holder))
		network.Rounds[base.Header.Round] = handover
		d.requireRounds(t, network, 1)
	})
}

func TestEveryUncertifiedBaseGetsItsCertificate(t *testing.T) {
	t.Parallel()
	network, certified := newNetwork(2), map[uint64]*chain.Round{}
	d := newDestination(t, network, startNode(t, network, 0))
	// A handover that another one follows shows no restart in the later headers.
	for firstID := 1; firstID <= 2; firstID++ {
		handover := network.HandOver(firstID, chaintest.NewPairs(3))
		base, tip := *handover, network.Tip
		base.Certificate = network.Restart(base.Header.Round + 1)
		certified[base.Header.Round], network.Rounds[base.Header.Round], network.Tip = handover, &base, tip
		network.AddRounds(1)
	}
	for range 17 {
		last := network.Tip.Header.Round
		certified[last] = network.Rounds[last]
		network.AddRestart(last+1, false)
	}
	_, err := d.followNode(t, startNode(t, network, 0))
	require.NoError(t, err)
	require.Len(t, d.store.ListUncertifiedHeights(), len(certified))

	maps.Copy(network.Rounds, certified)
	d.FetchBaseCertificates(t.Context(), newPeerSource(startNode(t, network, 0)))
	d.requireRounds(t, network, 1)
}
