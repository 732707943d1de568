package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// requireStaleRound waits for round as the latest one, and gives the recovery time to end too early.
func (g *testGateway) requireStaleRound(round int) {
	g.t.Helper()
	g.waitForResponse(fmt.Sprint("/v1/rounds/latest?min_round=", round), http.StatusOK, "")
	require.Never(g.t, func() bool {
		_, body := g.get("/v1/rounds/latest")
		return !strings.Contains(body, `"stale":true`)
	}, 5*statusPollInterval, pollInterval, "round %d is served as fresh", round)
}

// The gateway may have served servedRound. The quorum's clocks are 15 s ahead, and the gateway's is 15 s behind,
// so at round 20 it precedes the launch.
func TestWipedGatewayWithASlowClockServesALaggingUpstreamAsStale(t *testing.T) {
	t.Parallel()
	for _, servedRound := range []int{20, 40} {
		network := newNetwork(servedRound - 1)
		lagging := network.StartNode(t, apitest.NodeOptions{})
		network.AddRounds(1)
		gateway := newRecoveringGateway(t, network, lagging.URL)
		gateway.options.Now = func() time.Time { return network.Now().Add(-30 * time.Second) }
		gateway.start().requireStaleRound(servedRound - 1)
		lagging.Sync(t)
		gateway.waitForTip()
	}
}

// The upstream replays the network with a delay of 30 s, its clock included, and the gateway's clock is as slow.
// From its start on, the gateway therefore has the inputs of TestStartedGatewayIsFreshFromTheNextRound.
func TestKnownWipedGatewayTrustsAnUpstreamThatLagsAsMuchAsItsClock(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	lagging := network.StartNode(t, apitest.NodeOptions{})
	network.AddRounds(29)
	current := network.StartNode(t, apitest.NodeOptions{})
	gateway := newRecoveringGateway(t, network, current.URL).start()
	gateway.waitForResponse("/v1/status", http.StatusOK, "stale until round 34 shows")
	network.AddRounds(1)
	current.Sync(t)
	gateway.waitForTip()
	gateway.stop()

	network.AdvanceClock(-30 * time.Second)
	gateway = newRecoveringGateway(t, network, lagging.URL)
	// This bounds the bug: a round from before the start, by those clocks, stays stale.
	gateway.start().requireStaleRound(4)
	network.AdvanceClock(time.Second)
	require.NoError(t, lagging.Store.PutTranscript(network.Transcripts[5]))
	require.NoError(t, lagging.Store.Append(network.Rounds[5]))
	// After a fix, this wait fails.
	gateway.waitForResponse("/v1/rounds/latest?min_round=5", http.StatusOK, `"stale":false`)
	violation := errors.New("round 5 is fresh, although the gateway has served round 34")
	knownbug.ExpectFailure(t, "KE13", violation)
}

func TestStartedGatewayIsFreshFromTheNextRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	gateway := newRecoveringGateway(t, network, upstream.URL)
	// The first start has an empty store, and the second an intact one.
	for range 2 {
		gateway.start().requireStaleRound(len(network.Rounds))
		network.AddRounds(1)
		upstream.Sync(t)
		gateway.waitForTip()
		gateway.stop()
	}
}

func TestGatewayThatStartsWithAFastClockIsFreshAfterTheCorrection(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	gateway := newRecoveringGateway(t, network, upstream.URL)
	var clockError atomic.Int64
	clockError.Store(int64(time.Hour))
	startTime := network.Now()
	gateway.options.Now = func() time.Time { return network.Now().Add(time.Duration(clockError.Load())) }
	gateway.options.getUptime = func() time.Duration { return network.Now().Sub(startTime) }
	gateway.start().requireStaleRound(4)

	clockError.Store(0)
	gateway.waitForResponse("/v1/status", http.StatusOK, "stale until round 5 shows")
	network.AddRounds(1)
	upstream.Sync(t)
	gateway.waitForTip()
}

func TestCaughtUpGatewayNamesTheRoundThatItWaitsFor(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	gateway := newRecoveringGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL).start()
	gateway.waitForResponse("/v1/status", http.StatusOK, "stale until round 5 shows")
}

func TestGatewayThatStartsTwiceTheSkewBeforeTheLaunchServesRoundOneAsFresh(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	network.AdvanceClock(-30 * time.Second)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	gateway := newRecoveringGateway(t, network, upstream.URL).start()
	network.AddRounds(1)
	upstream.Sync(t)
	gateway.waitForTip()
}
