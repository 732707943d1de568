package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The tests of this package script executions of the simulator, which checks every invariant and
// the deadlines by itself. Each test asserts in addition that its execution took place.

const (
	// period is that of sim.NewConfig.
	period    = 30 * time.Second
	linkDelay = 10 * time.Millisecond
)

// newLANConfig has a timeout unit of about 60 ms and a grace interval of about 110 ms.
func newLANConfig(memberCount int) sim.Config {
	config := sim.NewConfig(memberCount)
	config.GetDelay = sim.NewUniformDelay(linkDelay)
	return config
}

func runScenario(t *testing.T, config sim.Config) *sim.Result {
	t.Helper()
	result, err := sim.Run(config)
	require.NoError(t, err)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return result
}

func setByzantine(config *sim.Config, nodes []int, behaviors ...byzantine.Behavior) {
	config.Byzantine, config.Plan = nodes, byzantine.Plan{Behaviors: behaviors, SkewBps: 5000, FloodRate: 10}
}

// newInterceptor delays or drops the packets that isMatch accepts.
func newInterceptor(delay time.Duration, isMatch func(sim.Packet) bool) func(sim.Packet) time.Duration {
	return func(packet sim.Packet) time.Duration {
		if isMatch(packet) {
			return delay
		}
		return 0
	}
}

// sentMessage is a message that a node's machine produced.
type sentMessage struct {
	*wire.Message
	at    time.Duration
	node  int
	class sim.Class
	view  uint32
}

type messageLog []sentMessage

func recordMessages(config *sim.Config) *messageLog {
	log := new(messageLog)
	config.Observe = func(now time.Duration, node int, output *replica.Output) {
		for _, envelope := range output.Messages {
			class, view := sim.Classify(envelope.Message)
			*log = append(*log, sentMessage{envelope.Message, now, node, class, view})
		}
	}
	return log
}

func (l *messageLog) findMessages(node int, height uint64, class sim.Class) (found []sentMessage) {
	for _, sent := range *l {
		if sent.node == node && sent.Height == height && sent.class == class {
			found = append(found, sent)
		}
	}
	return found
}

// recordFirstEvent, called after recordMessages, records the time of node's first event of kind.
func recordFirstEvent(config *sim.Config, node int, kind replica.EventKind) *time.Duration {
	at, observe := new(time.Duration), config.Observe
	config.Observe = func(now time.Duration, id int, output *replica.Output) {
		if *at == 0 && id == node && slices.ContainsFunc(output.Events, func(event replica.Event) bool { return event.Kind == kind }) {
			*at = now
		}
		observe(now, id, output)
	}
	return at
}

// getLastStoreTime returns when the last honest node stored the round.
func getLastStoreTime(published *sim.RoundResult) (last time.Duration) {
	for _, storedAt := range published.StoredAt {
		last = max(last, storedAt)
	}
	return last
}

func getPriceAge(published *sim.RoundResult) time.Duration {
	return getLastStoreTime(published) - time.Duration(published.Round.Header.Round)*period
}

// requireRecovery requires a round sampled in the period before healedAt, or later, within two periods.
func requireRecovery(t *testing.T, result *sim.Result, healedAt time.Duration) {
	t.Helper()
	for _, published := range result.Rounds {
		if published.SampledAt >= healedAt-period {
			require.True(t, published.Round.Results[0].IsPriced())
			require.Less(t, getLastStoreTime(&published), healedAt+2*period)
			return
		}
	}
	t.Fatalf("no round was sampled after %v", healedAt-period)
}
