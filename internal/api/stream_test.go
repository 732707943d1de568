package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

type eventStream struct {
	*bufio.Reader
	close func() error
}

func openStream(t *testing.T, url string, headers ...string) eventStream {
	t.Helper()
	received := openResponse(t, http.MethodGet, url, nil, headers...) //nolint:bodyclose // The cleanup closes it.
	t.Cleanup(func() { received.Body.Close() })
	require.Equal(t, http.StatusOK, received.StatusCode)
	require.Equal(t, "text/event-stream", received.Header.Get("Content-Type"))
	return eventStream{bufio.NewReader(received.Body), received.Body.Close}
}

// readEvent returns nil if the stream ends before an event is complete.
func (s eventStream) readEvent(t *testing.T) *schema.Round {
	t.Helper()
	var id string
	var round *schema.Round
	for {
		line, err := s.ReadString('\n')
		switch field, value, _ := strings.Cut(line, ": "); {
		case err != nil:
			return nil
		case field == "id":
			id = value
		case field == "data":
			require.NoError(t, json.Unmarshal([]byte(value), &round))
		case line == "\n" && round != nil:
			require.Equal(t, fmt.Sprintln(round.Round), id)
			return round
		}
	}
}

func (s eventStream) requireRounds(t *testing.T, numbers ...uint64) {
	t.Helper()
	for _, number := range numbers {
		require.Equal(t, number, s.readEvent(t).Round)
	}
}

func TestStreamStartsWhereRequestedAndContinuesLive(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	node := network.StartNode(t, apitest.NodeOptions{})
	url := node.URL + "/v1/stream"
	latest, past, resumed := openStream(t, url), openStream(t, url+"?from=3"), openStream(t, url+"?from=1", "Last-Event-ID", "4")
	future, bounded := openStream(t, url+"?from=11"), openStream(t, url+"?min_round=11")
	latest.requireRounds(t, 9)
	for range 2 {
		network.AddRounds(1)
		node.Sync(t)
	}
	latest.requireRounds(t, 10, 11)
	past.requireRounds(t, 3, 4, 8, 9, 10, 11)
	resumed.requireRounds(t, 8, 9, 10, 11)
	future.requireRounds(t, 11)
	bounded.requireRounds(t, 11)
	getResponse(t, url, "Last-Event-ID", "x").requireError(t, http.StatusBadRequest, "bad_request")
	require.Equal(t, http.StatusOK, sendRequest(t, http.MethodHead, url, nil).status)
}

func TestStreamOfASyncingNodeStartsAtItsRecovery(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	node := network.StartNode(t, apitest.NodeOptions{})
	node.Status.Store(&api.Status{State: api.StateSyncing, RefusesLatest: true})
	stream := openStream(t, node.URL+"/v1/stream")
	network.AddRounds(2)
	node.Sync(t)
	node.Status.Store(&api.Status{State: api.StateActive, IsRecovered: true})
	event := stream.readEvent(t)
	require.Equal(t, []any{uint64(4), false}, []any{event.Round, *event.Stale})
}

func TestStreamProvesSelectedPairsAcrossAHandover(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.AddRound(chaintest.Options{Approve: network.NewCommittee(0, 4, []string{"NEW-USD", "BTC-USD"})})
	node := network.StartNode(t, apitest.NodeOptions{})
	stream := openStream(t, node.URL+"/v1/stream?from=4&pairs=btc-usd,T1-USD,NEW-USD")
	network.AddRounds(3)
	node.Sync(t)
	for _, expected := range [][]string{{"priced", "priced", "unknown_pair"}, {"priced", "delisted", "priced"}} {
		event := stream.readEvent(t)
		require.Len(t, event.Prices, len(expected))
		for index, result := range event.Prices {
			if require.Equal(t, expected[index], result.Status); result.Status == schema.StatusPriced {
				requireProof(t, network, &event.CertifiedHeader, &result)
			}
		}
	}
}

func TestSlowSubscriberIsDroppedAndResumes(t *testing.T) {
	t.Parallel()
	const roundCount = 40
	network := apitest.NewNetwork(4, 4000, time.Now())
	limits := api.NewGatewayLimits()
	limits.SubscriberTimeout = 2 * time.Second
	node := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true, API: api.Options{Limits: limits}})
	slow, prompt := openStream(t, node.URL+"/v1/stream?from=1"), openStream(t, node.URL+"/v1/stream?from=1&pairs=BTC-USD")
	for number := range uint64(roundCount) {
		network.AddRounds(1)
		node.Sync(t)
		prompt.requireRounds(t, number+1)
	}
	waitForMetric(t, node, "oracle_api_dropped_subscribers_total 1")
	waitForMetric(t, node, "oracle_api_subscribers 1")

	var last uint64
	for event := slow.readEvent(t); event != nil; event = slow.readEvent(t) {
		last++
		require.Equal(t, last, event.Round)
	}
	require.Less(t, last, uint64(roundCount))
	openStream(t, node.URL+"/v1/stream?pairs=BTC-USD", "Last-Event-ID", fmt.Sprint(last)).requireRounds(t, last+1)
}

func waitForMetric(t *testing.T, node *apitest.Node, line string) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !strings.Contains(string(getResponse(t, node.URL+"/metrics").body), "\n"+line+"\n"); {
		require.True(t, time.Now().Before(deadline), "metrics lack %q", line)
		time.Sleep(10 * time.Millisecond)
	}
}
