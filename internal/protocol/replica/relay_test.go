package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

const relayMemberCount = 16

// newRelayConfig has four regions of four members, so each region is one group.
func newRelayConfig() sim.Config {
	config := sim.NewConfig(relayMemberCount)
	config.RoutingMemberCount, config.Rounds = 120, 14
	config.GetDelay = func(from, to int) time.Duration {
		if from/4 == to/4 {
			return time.Millisecond
		}
		return 50 * time.Millisecond
	}
	return config
}

func isEntry(p sim.Packet) bool { return p.Class == sim.ClassCommit || p.Class == sim.ClassReveal }

func getAuthor(p sim.Packet) int { return int(p.Message.GetEntry()[1]) }

// countOwnEntries counts, by height, the copies of its own entry that author sends.
func countOwnEntries(config *sim.Config, author int) map[uint64]int {
	counts, intercept := map[uint64]int{}, config.Intercept
	config.Intercept = func(p sim.Packet) time.Duration {
		if isEntry(p) && p.From == author && getAuthor(p) == author {
			counts[p.Message.Height]++
		}
		if intercept == nil {
			return 0
		}
		return intercept(p)
	}
	return counts
}

func TestEntriesGoToTheOwnGroupAndOneRelayPerGroup(t *testing.T) {
	config := newRelayConfig()
	counts := countOwnEntries(&config, 5)
	result := runScenario(t, config)
	require.Zero(t, result.Events["withdrawal"])
	for round := uint64(3); round <= config.Rounds; round++ {
		require.Equal(t, []int{6, 6}, []int{counts[2*round-1], counts[2*round]})
		require.Equal(t, relayMemberCount, result.FindRound(round).Round.Header.Counted.Count())
		require.Less(t, getPriceAge(result.FindRound(round)), 5*50*time.Millisecond+30*time.Millisecond)
	}
}

func TestSmallCommitteesSendDirectly(t *testing.T) {
	config := newRelayConfig()
	config.RoutingMemberCount = 0
	require.False(t, runScenario(t, config).HasRelay)
}

func TestRelaysCannotCensorADistantMember(t *testing.T) {
	const victim = 15
	for _, firstHeight := range []uint64{7, 8} {
		config := newRelayConfig()
		getDelay := config.GetDelay
		// The victim's direct entry arrives within the grace interval, but a round trip to it is longer than that.
		config.GetDelay = func(from, to int) time.Duration {
			if from == victim || to == victim {
				return 110 * time.Millisecond
			}
			return getDelay(from, to)
		}
		droppedCount := 0
		config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
			isDropped := isEntry(p) && getAuthor(p) == victim && p.From != victim && p.Message.Height >= firstHeight
			if isDropped {
				droppedCount++
			}
			return isDropped
		})
		result := runScenario(t, config)
		require.Positive(t, droppedCount)
		for _, published := range result.Rounds {
			require.True(t, published.Round.Header.Counted.Has(victim), "round %d", published.Round.Header.Round)
			require.Zero(t, published.SealView+published.Round.Certificate.View)
		}
	}
}

func TestCrashedRelayIsBypassedWithoutATimeout(t *testing.T) {
	config := newRelayConfig()
	config.Faults = []sim.Fault{{At: 4*period - 40*time.Millisecond, Nodes: []int{7}, Effect: sim.Crash{}}}
	counts := countOwnEntries(&config, 0)
	result := runScenario(t, config)
	require.Equal(t, 6+3, counts[7], "node 7 was the relay of node 0")
	require.Zero(t, result.Events["withdrawal"])
	require.Equal(t, relayMemberCount-1, result.FindRound(4).Round.Header.Counted.Count())
}

func TestMembersAvoidRelaysAfterALateEntryAndReturn(t *testing.T) {
	config := newRelayConfig()
	config.Faults = []sim.Fault{{At: 4*period - 40*time.Millisecond, Duration: 5 * time.Second, Nodes: []int{7}, Effect: sim.Pause{}}}
	counts := countOwnEntries(&config, 0)
	result := runScenario(t, config)
	require.Equal(t, relayMemberCount-1, result.FindRound(4).Round.Header.Counted.Count())
	require.Less(t, result.FindRound(4).StoredAt[0]-4*period, 700*time.Millisecond)
	require.Equal(t, relayMemberCount-1, counts[2*6])
	require.Equal(t, 6, counts[2*14])
}

func TestFaultyAuthorsCannotFloodAMemberThroughRelays(t *testing.T) {
	const victim, relay = 0, 1
	config := newRelayConfig()
	config.Rounds, config.GetDelay = 3, sim.NewUniformDelay(linkDelay)
	config.Observe = func(_ time.Duration, _ int, output *replica.Output) {
		for _, envelope := range output.Messages {
			if envelope.Message.GetEntry() != nil {
				envelope.Message.RelayTo = []byte{1 << victim, 0}
			}
		}
	}
	forwardedCount := 0
	config.Intercept = func(p sim.Packet) time.Duration {
		if isEntry(p) && p.Message.Height == 3 && p.From == relay && p.To == victim && getAuthor(p) != relay {
			forwardedCount++
		}
		return 0
	}
	runScenario(t, config)
	require.Equal(t, 3*4, forwardedCount, "15 authors ask, and the group size is 4")
}

func TestWithdrawalIsAnsweredAfterTheDecision(t *testing.T) {
	const victim, height = 12, 8
	config := newRelayConfig()
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		return p.Message.Height == height && p.To == victim && isEntry(p) && getAuthor(p) != p.From
	})
	require.Less(t, getPriceAge(runScenario(t, config).FindRound(height/2)), 600*time.Millisecond)
}
