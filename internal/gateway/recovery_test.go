package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// isOlderRoundFresh starts a wiped gateway that may have served servedRound, with an upstream that lacks that round.
// The quorum's clocks are 15 s ahead, and the gateway's is 15 s behind.
func isOlderRoundFresh(t *testing.T, servedRound int) bool {
	network := apitest.NewNetwork(4, 3, time.Now())
	network.AddRounds(servedRound - 1)
	lagging := network.StartNode(t, apitest.NodeOptions{})
	network.AddRounds(1)
	gateway := newGateway(t, network, lagging.URL)
	gateway.options.Now = func() time.Time { return network.Now().Add(-30 * time.Second) }
	gateway.start().waitForResponse(fmt.Sprint("/v1/rounds/latest?min_round=", servedRound-1), http.StatusOK, "")
	_, body := gateway.get("/v1/rounds/latest")

	lagging.Sync(t)
	gateway.waitForTip()
	return !strings.Contains(body, `"stale":true`)
}

func TestWipedGatewayWithASlowClockServesALaggingUpstreamAsStale(t *testing.T) {
	t.Parallel()
	require.False(t, isOlderRoundFresh(t, 40))
}

func TestKnownGatewayWhoseClockPrecedesTheLaunchServesALaggingUpstreamAsFresh(t *testing.T) {
	t.Parallel()
	var violation error
	if isOlderRoundFresh(t, 20) {
		violation = errors.New("round 19 is served as fresh after round 20")
	}
	knownbug.ExpectFailure(t, "KE13", violation)
}
