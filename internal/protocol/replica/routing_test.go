package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

const neighborCount = 10

// newNeighborhoodConfig has members so close together that three aggregators serve them all.
func newNeighborhoodConfig() sim.Config {
	config := sim.NewConfig(neighborCount)
	config.GetDelay, config.Rounds = sim.NewUniformDelay(time.Millisecond), 7
	return config
}

// listAggregators returns the nodes whose last status at the seal height of round claims the role.
func (l *messageLog) listAggregators(round uint64) (aggregators []int) {
	for node := range neighborCount {
		if statuses := l.findMessages(
			node,
			2*round-1,
			sim.ClassStatus,
		); len(statuses) > 0 &&
			statuses[len(statuses)-1].GetStatus().IsAggregator {
			aggregators = append(aggregators, node)
		}
	}
	return aggregators
}

// recordVoteRecipients collects, by height, the nodes to which sender's view-0 notarize vote goes.
func recordVoteRecipients(config *sim.Config, sender int) map[uint64]map[int]bool {
	recipients, intercept := map[uint64]map[int]bool{}, config.Intercept
	config.Intercept = func(p sim.Packet) time.Duration {
		if height := p.Message.Height; p.From == sender && p.Class == sim.ClassNotarize && p.View == 0 {
			if recipients[height] == nil {
				recipients[height] = map[int]bool{}
			}
			recipients[height][p.To] = true
		}
		if intercept == nil {
			return 0
		}
		return intercept(p)
	}
	return recipients
}

func requireUndelayedRounds(t *testing.T, result *sim.Result, maxAge time.Duration) {
	t.Helper()
	for index, published := range result.Rounds {
		require.EqualValues(t, index+1, published.Round.Header.Round)
		require.True(t, published.Round.Results[0].IsPriced())
		require.Less(t, published.StoredAt[neighborCount-1]-published.SampledAt, maxAge, "round %d", index+1)
	}
}

func TestElectionSettlesOnTheHeaviestNeighbors(t *testing.T) {
	config := newNeighborhoodConfig()
	config.Committees[0].Weights[5] = 2
	log, recipients := recordMessages(&config), recordVoteRecipients(&config, 9)
	requireUndelayedRounds(t, runScenario(t, config), 50*time.Millisecond)
	for round := uint64(3); round <= 7; round++ {
		require.Equal(t, []int{0, 1, 5}, log.listAggregators(round))
		require.Equal(t, map[int]bool{0: true, 1: true, 5: true}, recipients[2*round])
	}
}

func TestMembersWithoutNeighborsVoteToEveryone(t *testing.T) {
	config := sim.NewConfig(neighborCount)
	config.GetDelay = sim.NewUniformDelay(50 * time.Millisecond)
	recipients := recordVoteRecipients(&config, 9)
	runScenario(t, config)
	require.Len(t, recipients[8], neighborCount-1)
}

func TestLossOfAllAggregatorsDelaysOneRoundByLessThanASecond(t *testing.T) {
	afterReveal := sim.Trigger{After: sim.ClassReveal}
	for name, effect := range map[string]sim.Effect{
		"crash": sim.Crash{}, "silent crash": sim.Crash{IsSilent: true}, "pause": sim.Pause{},
		"crash after the reveal": sim.Crash{Trigger: afterReveal, IsSilent: true},
		"pause after the reveal": sim.Pause{Trigger: afterReveal},
	} {
		t.Run(name, func(t *testing.T) {
			config := newNeighborhoodConfig()
			config.Faults = []sim.Fault{{At: 4*period - 100*time.Millisecond, Nodes: []int{0, 1, 2}, Effect: effect}}
			log := recordMessages(&config)
			result := runScenario(t, config)
			require.Equal(t, []int{0, 1, 2}, log.listAggregators(4))
			requireUndelayedRounds(t, result, time.Second)
			require.Subset(t, log.listAggregators(6), []int{3, 4, 5})
			require.Less(t, getPriceAge(result.FindRound(6)), 50*time.Millisecond)
		})
	}
}

func TestAggregatorsThatWithholdDelayNoRoundByASecond(t *testing.T) {
	config := newNeighborhoodConfig()
	setByzantine(&config, []int{0, 1, 2}, byzantine.SelectiveSend)
	log := recordMessages(&config)
	requireUndelayedRounds(t, runScenario(t, config), time.Second)
	require.NotContains(t, log.listAggregators(1), 9, "the faulty members have displaced the honest aggregators")
}

func TestDisputeSendsTheFirstVoteOfOneHeightToEveryMember(t *testing.T) {
	config := newNeighborhoodConfig()
	// In round 4, half of the members freeze without the commit of node 8.
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		isCommitOfNode8 := p.Class == sim.ClassCommit && p.Message.GetEntry()[1] == 8
		return p.Message.Height == 7 && isCommitOfNode8 && p.To%2 == 1 && p.SentAt < 4*period+700*time.Millisecond
	})
	recipients := recordVoteRecipients(&config, 9)
	result := runScenario(t, config)
	requireUndelayedRounds(t, result, time.Second)
	require.Positive(t, result.FindRound(4).SealView)
	require.Len(t, recipients[5], 3)
	require.Len(t, recipients[7], neighborCount-1)
}

func TestMemberOnADegradedLinkDoesNotAggregate(t *testing.T) {
	config := newNeighborhoodConfig()
	config.Faults = []sim.Fault{{At: 7 * period / 2, Nodes: []int{9}, Effect: sim.SlowLinks{Delay: 10 * time.Millisecond}}}
	log := recordMessages(&config)
	requireUndelayedRounds(t, runScenario(t, config), 100*time.Millisecond)
	require.Equal(t, []int{0, 1, 2}, log.listAggregators(7))
}
