package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/byzantine"
	"github.com/pico-markets/oracle/internal/sim"
	"github.com/pico-markets/oracle/internal/wire"
)

func TestLateEntryOfOneHolderReachesTheVotersWithoutARequest(t *testing.T) {
	const author, holder = 6, 5
	config := newLANConfig(7)
	config.Byzantine, config.Faults = []int{author}, []sim.Fault{{At: period / 2, Nodes: []int{0}, Effect: sim.Crash{}}}
	config.Intercept = func(p sim.Packet) time.Duration {
		switch {
		case p.From == author && p.To == holder && p.Class == sim.ClassCommit:
			return 90 * time.Millisecond
		case p.SentAt > period/2 && (p.Class == sim.ClassFetch || p.From == author && p.Class != sim.ClassStatus):
			return sim.Drop
		}
		return 0
	}
	for _, published := range runScenario(t, config).Rounds {
		require.True(t, published.Round.Header.Sealed.Has(author))
		require.EqualValues(t, 1, published.SealView)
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
