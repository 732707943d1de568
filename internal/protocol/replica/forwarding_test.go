package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
)

// The quorum needs the vote of splitHolder, which alone has frozen the commit of splitAuthor.
func TestLostOfferCostsNoView(t *testing.T) {
	config := newSplitConfig(shortDelay)
	overrideDelay(&config, sim.Drop, func(p sim.Packet) bool { return p.Message.GetBlock() != nil || p.Message.GetEntryRequest() != nil })
	log := recordMessages(&config)
	published := runScenario(t, config).FindRound(1)

	require.EqualValues(t, pacemaker.FirstLedView, published.SealView)
	require.NotEqual(t, splitHolder, log.findProposer(t, 1))
	require.True(t, published.Round.Header.Sealed.Has(splitAuthor))
}
