package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/byzantine"
	"github.com/pico-markets/oracle/internal/replica"
	"github.com/pico-markets/oracle/internal/sim"
	"github.com/pico-markets/oracle/internal/wire"
)

func TestMalformedMessageBansAMemberThatTheQuorumDoesNotNeed(t *testing.T) {
	const sentAt = 2*period - time.Second
	noBody := &wire.Message{Height: 3}
	emptyVote := &wire.Message{Height: 3, Body: &wire.Message_Vote{Vote: &wire.Vote{}}}
	oldVote := &wire.Message{Body: emptyVote.Body}
	newFaults := func(at time.Duration, effect sim.Effect) []sim.Fault {
		return []sim.Fault{{At: at, Nodes: []int{2}, Effect: effect}}
	}
	for name, test := range map[string]struct {
		sender  int
		message *wire.Message
		faults  []sim.Fault
		// liftedAt is 0 if no ban is expected.
		liftedAt time.Duration
	}{
		"no body":           {faultyMember, noBody, nil, sentAt + time.Minute},
		"malformed vote":    {faultyMember, emptyVote, nil, sentAt + time.Minute},
		"later crash":       {faultyMember, noBody, newFaults(sentAt+period/2, sim.Crash{}), sentAt + period/2},
		"later pause":       {faultyMember, noBody, newFaults(3*period-time.Second, sim.Pause{}), 3 * period},
		"earlier crash":     {faultyMember, noBody, newFaults(period/2, sim.Crash{}), 0},
		"other drop reason": {faultyMember, oldVote, nil, 0},
		"non-member":        {nonMember, noBody, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			config := newInjectionConfig(test.sender, sentAt-2*period, func() []*wire.Message { return []*wire.Message{test.message, test.message} })
			config.Faults = append(config.Faults, test.faults...)
			var banCounts []int
			var changedAt time.Duration
			config.Observe = func(now time.Duration, node int, output *replica.Output) {
				if node == 0 && output.Banned != nil {
					banCounts, changedAt = append(banCounts, len(output.Banned)), now
				}
			}
			runScenario(t, config)
			if test.liftedAt == 0 {
				require.Empty(t, banCounts)
				return
			}
			require.Equal(t, []int{1, 0}, banCounts)
			require.GreaterOrEqual(t, changedAt, test.liftedAt)
			require.Less(t, changedAt, test.liftedAt+period/3)
		})
	}
}

func TestNoBehaviorCausesTheBanOfAnHonestMember(t *testing.T) {
	withoutFlood := slices.DeleteFunc(slices.Clone(byzantine.Behaviors), func(b byzantine.Behavior) bool { return b == byzantine.Flood })
	// The quorum of 10 would allow a third ban.
	faulty := []int{0, 1}
	for expectedCount, behaviors := range map[int][]byzantine.Behavior{0: withoutFlood, len(faulty): byzantine.Behaviors} {
		config := sim.NewConfig(10)
		setByzantine(&config, faulty, behaviors...)
		banned := map[chain.MemberKey]bool{}
		config.Observe = func(_ time.Duration, node int, output *replica.Output) {
			for _, key := range output.Banned {
				if !slices.Contains(faulty, node) {
					banned[key] = true
				}
			}
		}
		runScenario(t, config)
		require.Len(t, banned, expectedCount)
	}
}
