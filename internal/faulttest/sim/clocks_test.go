package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Nodes 0 to 3 and 4 to 6 are partitioned for ten minutes, and the faulty nodes reach both sides. Nodes 0 to 3
// commit for round 2 at the start. Just before the end, the faulty nodes send their own commits for round 2
// and that of node 0, which invites nodes 4 to 6 to sample round 2 now.
func TestOldSampleIsNotPublishedWithAFreshTimestamp(t *testing.T) {
	const sealHeight, round = 3, 2
	const partitionAt, healAt = 2*period - 5*time.Second, 2*period + 10*time.Minute + 10*time.Second
	config, s := newAttack(10, 3)
	config.Faults = []sim.Fault{{At: partitionAt, Duration: healAt - partitionAt, Nodes: sim.ListNodes(0, 4),
		Effect: sim.Partition{Others: sim.ListNodes(4, 7)}}}
	var honestCommit *wire.Message
	s.observeMessage = func(_ int, message *wire.Message) {
		if message.Height == sealHeight && isCommitOf(0, message) {
			honestCommit = message
		}
	}
	s.isDelivered = func(_, _ int, message *wire.Message) bool {
		return message.Height != sealHeight && message.Height != sealHeight+1 || message.GetStatus() != nil
	}
	s.onStart = func() {
		s.Schedule(healAt-time.Second, func() {
			require.NotNil(t, honestCommit)
			for _, node := range s.faulty {
				reveal := &chain.Reveal{Member: node, Salt: chain.Salt{byte(node)},
					Report:      chain.NewExactReport([]chain.Price{chain.MinPrice, chain.MinPrice}),
					SampledAtMs: s.Result().Genesis.GenesisTimeMs + healAt.Milliseconds()}
				commit := s.FindTip(sealHeight).SignCommit(s.GetSigner(node), round, reveal)
				s.sendToHonest(node, honestCommit, newEntryMessage(sealHeight, commit.Encode()),
					newEntryMessage(sealHeight+1, reveal.Encode()))
			}
		})
	}
	result := runAttack(t, config)
	published := result.Rounds[1]
	if header := &published.Round.Header; header.Round == round {
		require.True(t, result.Genesis.IsStale(header.TimestampMs, result.Genesis.GenesisTimeMs+published.StoredAt[0].Milliseconds()))
	}
}

// No member is Byzantine. Four of ten clocks are each one year ahead for 10 s, two minutes apart.
func TestCorrectedClockErrorsDoNotAccumulate(t *testing.T) {
	const year = 365 * 24 * time.Hour
	config := sim.NewConfig(10)
	for node := range 4 {
		config.Faults = append(config.Faults, sim.Fault{At: time.Duration(node)*4*period + 35*time.Second, Duration: 10 * time.Second,
			Nodes: []int{node}, Effect: sim.ClockStep{Min: year, Max: year}})
	}
	result := runAttack(t, &config)
	require.EqualValues(t, len(result.Rounds), result.Rounds[len(result.Rounds)-1].Round.Header.Round, "no round is skipped")
}
