package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestEntryOfOneHolderCostsNoRoundTrip(t *testing.T) {
	const author, holder, delay = 6, 5, 100 * time.Millisecond
	// The grace interval ends 350 ms after the sample time.
	for _, entryDelay := range []time.Duration{0, 230 * time.Millisecond} {
		config := sim.NewConfig(7)
		config.GetDelay, config.Byzantine = sim.NewUniformDelay(delay), []int{0, author}
		config.Intercept = func(p sim.Packet) time.Duration {
			switch {
			case p.From == author && p.To == holder && p.Class == sim.ClassCommit && getAuthor(p) == author:
				return entryDelay
			case p.SentAt > period/2 && slices.Contains(config.Byzantine, p.From) && p.Class != sim.ClassStatus:
				return sim.Drop
			}
			return 0
		}
		log := recordMessages(&config)
		for _, published := range runScenario(t, config).Rounds {
			header := published.Round.Header
			require.True(t, header.Sealed.Has(author))
			require.EqualValues(t, 1, published.SealView)
			// View 0 takes up to three delays, and the votes of view 1 take two.
			require.Less(t, log.findMessages(1, header.Height, sim.ClassReveal)[0].at-published.SampledAt, 350*time.Millisecond+5*delay+delay/2)
		}
	}
}

func TestSealProposalsCarryOnlyLateAndEquivocatedCommits(t *testing.T) {
	for _, behavior := range []byzantine.Behavior{byzantine.SilentLeader, byzantine.Equivocate} {
		config := sim.NewConfig(10)
		config.Rounds = 12
		setByzantine(&config, []int{0, 1, 2}, behavior)
		log := recordMessages(&config)
		runScenario(t, config)
		var authors []int
		for _, sent := range *log {
			if sent.node > 2 && wire.IsSealHeight(sent.Height) {
				for _, entry := range sent.GetProposal().GetBlock().GetEntries() {
					authors = append(authors, int(entry[1]))
				}
			}
		}
		require.NotEmpty(t, authors, behavior)
		require.Subset(t, config.Byzantine, authors, behavior)
	}
}
