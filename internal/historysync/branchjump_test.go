package historysync_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestUnlinkedRoundWithoutAValidRestartChangesNoStoredRound(t *testing.T) {
	t.Parallel()
	handOver := func(network *apitest.Network) *apitest.Network {
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRounds(10)
		return network
	}
	forged := newNetwork(6).AddRestart(50, true)
	forged.Rounds[54].Certificate = forged.Rounds[53].Certificate
	for name, test := range map[string]struct{ stored, served *apitest.Network }{
		"an invalid certificate":                 {newNetwork(20), forged},
		"a restart by retired keys":              {handOver(newNetwork(6)), newNetwork(6).AddRestart(50, true)},
		"a restart before the stored round":      {newNetwork(20), newNetwork(6).AddRestart(18, true)},
		"a restart after a rival handover":       {newNetwork(20), handOver(newNetwork(6)).AddRestart(50, true)},
		"a restart below the committee's term":   {handOver(newNetwork(20)), handOver(newNetwork(2)).AddRestart(50, true)},
		"an incarnation that the store has left": {newNetwork(6).AddRestart(50, true), newNetwork(6).AddRestart(30, true)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			latestRound := test.served.Tip.Header.Round
			source := newHTTPSource(t, startNode(t, test.served, latestRound-1).URL)
			// The second store starts at its handover or its restart, if it has one.
			for _, firstRound := range []uint64{0, max(test.stored.Tip.Header.Round-10, test.stored.Tip.Header.Incarnation)} {
				d := newDestination(t, test.served, startNode(t, test.stored, firstRound))
				_ = d.JumpAcrossRestart(t.Context(), source, latestRound, func() {}) // Some of these rounds are only no target.
				require.Equal(t, test.stored.Tip.Header, d.store.LatestHeader())
				d.requireRounds(t, test.stored, firstRound)
			}
		})
	}
}

// The restart has dropped no round, and the source of the jump withholds the hashes that show it.
func TestUnlinkedRoundHidesNoStoredRoundBeforeOtherSourcesHaveHadTime(t *testing.T) {
	t.Parallel()
	for name, isCanceled := range map[string]bool{"another source delivers": false, "the context ends the wait": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stored, restarted := newNetwork(20), newNetwork(20).AddRestart(50, true)
			d := newDestination(t, restarted, startNode(t, stored, 0))
			withholding, complete := newHTTPSource(t, startNode(t, restarted, 53).URL), newHTTPSource(t, startNode(t, restarted, 0).URL)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			wait := func() { require.NoError(t, d.Extend(ctx, complete, []*chain.Round{restarted.Rounds[50]})) }
			expectedRound, expectedErr := 50, error(nil)
			if isCanceled {
				wait, expectedRound, expectedErr = cancel, 20, context.Canceled
			}

			require.ErrorIs(t, d.JumpAcrossRestart(ctx, withholding, 54, wait), expectedErr)
			require.EqualValues(t, expectedRound, d.store.LatestHeader().Round)
			d.requireRounds(t, stored, 1)
		})
	}
}

// The store holds rounds 1 to 3 and 20, and the height of the new round is in between.
func TestUnlinkedRoundAtAHeightInAGapKeepsTheRoundsBeforeIt(t *testing.T) {
	t.Parallel()
	dropped, restarted := newNetwork(20), newNetwork(6).AddRestart(50, true)
	d := newDestination(t, restarted, startNode(t, newNetwork(3), 0))
	require.NoError(t, d.JumpOverGap(t.Context(), newHTTPSource(t, startNode(t, dropped, 0).URL), 20))

	require.NoError(t, d.JumpAcrossRestart(t.Context(), newHTTPSource(t, startNode(t, restarted, 53).URL), 54, func() {}))
	require.Equal(t, restarted.Tip.Header, d.store.LatestHeader())
	orphans, err := d.store.ListOrphans(0, 10)
	require.NoError(t, err)
	require.Equal(t, []chain.CertifiedHeader{chain.NewCertifiedHeader(dropped.Rounds[20])}, orphans)
}
