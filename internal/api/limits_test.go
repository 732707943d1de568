package api_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func startLimitedNode(t *testing.T, options api.Options, change func(*api.Limits)) *apitest.Node {
	options.Limits = api.NewValidatorLimits()
	change(&options.Limits)
	return newNetwork(2).StartNode(t, apitest.NodeOptions{API: options})
}

func TestSubscriberLimitLeavesReadsAvailable(t *testing.T) {
	t.Parallel()
	node := startLimitedNode(t, api.Options{}, func(limits *api.Limits) { limits.MaxSubscribers = 1 })
	first := openStream(t, node.URL+"/v1/stream")
	refused := getResponse(t, node.URL+"/v1/stream")
	refused.requireError(t, http.StatusServiceUnavailable, "overloaded")
	require.Equal(t, "1", refused.header.Get("Retry-After"))
	event := getResponse(t, node.URL+"/v1/stream", "Accept", "text/event-stream")
	require.Equal(t, []any{http.StatusOK, "text/event-stream"}, []any{event.status, event.header.Get("Content-Type")})
	require.Regexp(t, `^retry: [23]\d{3}\n: \{.*"overloaded".*\}\n\n$`, string(event.body))
	require.Equal(t, http.StatusOK, getResponse(t, node.URL+"/v1/rounds/latest").status)
	require.NoError(t, first.close())
	waitForMetric(t, node, "oracle_api_subscribers 0")
	openStream(t, node.URL+"/v1/stream").requireRounds(t, 2)
}

func TestConnectionLimitRefusesAtOnceAndRecovers(t *testing.T) {
	t.Parallel()
	node := startLimitedNode(t, api.Options{}, func(limits *api.Limits) { limits.MaxConnections = 2 })
	connect := func() (net.Conn, int) {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		fmt.Fprint(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
		received, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer received.Body.Close()
		return connection, received.StatusCode
	}
	first, firstStatus := connect()
	_, secondStatus := connect()
	_, thirdStatus := connect()
	require.Equal(t, []int{200, 200, 503}, []int{firstStatus, secondStatus, thirdStatus})
	require.NoError(t, first.Close())
	require.Eventually(t, func() bool { _, status := connect(); return status == http.StatusOK }, waitTimeout, 10*time.Millisecond)
}

func TestBulkLimitLeavesLatestValuesAvailable(t *testing.T) {
	t.Parallel()
	entered := make(chan struct{})
	options := api.Options{AwaitTranscript: func(ctx context.Context, _ uint64) { close(entered); <-ctx.Done() }}
	node := startLimitedNode(t, options, func(limits *api.Limits) { limits.MaxBulkRequests = 1 })
	connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
	require.NoError(t, err)
	fmt.Fprint(connection, "GET /v1/rounds/1/reveals HTTP/1.1\r\nHost: node\r\n\r\n")
	<-entered
	getResponse(t, node.URL+"/v1/members/stats").requireError(t, http.StatusServiceUnavailable, "overloaded")
	require.Equal(t, http.StatusOK, getResponse(t, node.URL+"/v1/prices/BTC-USD").status)
	require.NoError(t, connection.Close())
	require.Equal(t, http.StatusOK, getResponse(t, node.URL+"/v1/members/stats").status)
}

func TestHistoryLoadDoesNotBlockTheLatestPrice(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	entered := make(chan struct{})
	options := api.Options{Limits: api.NewValidatorLimits(), AwaitTranscript: func(ctx context.Context, _ uint64) {
		close(entered)
		<-ctx.Done()
	}}
	options.Limits.MaxBulkRequests = 1
	node := network.StartNode(t, apitest.NodeOptions{API: options})
	reader, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{node.URL}, Now: network.Now})
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.GetPrice(t.Context(), "BTC-USD")
	require.NoError(t, err)

	connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprint(connection, "GET /v1/rounds/1/reveals HTTP/1.1\r\nHost: node\r\n\r\n")
	<-entered
	network.HandOver(1, chaintest.NewPairs(5))
	network.AddRounds(20)
	node.Sync(t)

	latestRound := network.Tip.Header.Round
	price, err := reader.GetPrice(t.Context(), "BTC-USD")
	require.NoError(t, err)
	require.Equal(t, latestRound, price.Round)
	// The released SDKs send these for their branch check and for the last price.
	for _, query := range []string{"format=binary&from=2&limit=1", "from=2&limit=1&pairs=BTC-USD", "pairs=BTC-USD&limit=16&from=9"} {
		require.Equal(t, http.StatusOK, getResponse(t, node.URL+"/v1/rounds?"+query).status, query)
	}
	openStream(t, fmt.Sprint(node.URL, "/v1/stream?from=", latestRound-2)).requireRounds(t, latestRound-2, latestRound-1, latestRound)
	getResponse(t, node.URL+"/v1/rounds?format=binary&limit=2").requireError(t, http.StatusServiceUnavailable, "overloaded")
}

func TestRangesThatAreNotReadDoNotBlockAudits(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(4, 400, time.Now())
	network.AddRounds(1)
	limits := api.NewValidatorLimits()
	limits.MaxBulkRequests, limits.WorkerDutyPercent = 2, 100
	node := network.StartNode(t, apitest.NodeOptions{API: api.Options{Limits: limits}})
	require.NoError(t, node.Store.Append(network.ExtendWithoutTranscripts(200)...))
	for range limits.MaxBulkRequests {
		defer openResponse(t, http.MethodGet, node.URL+"/v1/rounds?limit=1000", nil).Body.Close()
	}
	// Without preemption, the slots are held for longer than waitTimeout.
	require.Eventually(t, func() bool {
		return getResponse(t, node.URL+"/v1/rounds/1/reveals").status == http.StatusOK
	}, waitTimeout, time.Millisecond)
}

func TestRequestRateIsPacedNotRefused(t *testing.T) {
	t.Parallel()
	node := startLimitedNode(t, api.Options{}, func(limits *api.Limits) { limits.RequestsPerSecond = 50 })
	start := time.Now()
	for range 11 {
		require.Equal(t, http.StatusOK, getResponse(t, node.URL+"/v1/rounds/latest").status)
	}
	require.GreaterOrEqual(t, time.Since(start), 190*time.Millisecond)
}

func TestRequestShapeIsLimited(t *testing.T) {
	t.Parallel()
	node := startLimitedNode(t, api.Options{}, func(*api.Limits) {})
	url := node.URL + "/v1/status"
	sendRequest(t, http.MethodPost, url, nil).requireError(t, http.StatusMethodNotAllowed, "method_not_allowed")
	sendRequest(t, http.MethodGet, url, strings.NewReader("body")).requireError(t, http.StatusRequestEntityTooLarge, "bad_request")
	require.Equal(t, http.StatusOK, getResponse(t, url, "Padding", strings.Repeat("x", 16_000)).status)
	for _, size := range []int{20_000, 40_000} {
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, getResponse(t, url, "Padding", strings.Repeat("x", size)).status)
	}
	longestPairs := make([]string, 512)
	for index := range longestPairs {
		longestPairs[index] = fmt.Sprintf("%020d%%2F%020d", index, index)
	}
	require.Len(t, getJSON[schema.Round](t, node.URL+"/v1/rounds/latest?pairs="+strings.Join(longestPairs, "%2C")).Prices, 512)
	preflight := sendRequest(t, http.MethodOptions, url, nil, "Origin", "https://example.com",
		"Access-Control-Request-Headers", "last-event-id")
	require.Equal(t, []any{204, "*"}, []any{preflight.status, preflight.header.Get("Access-Control-Allow-Headers")})
	require.Contains(t, string(getResponse(t, node.URL+"/").body), "<title>Price oracle</title>")
	getResponse(t, node.URL+"/v1/nothing").requireError(t, http.StatusNotFound, "not_found")
}

func FuzzRequest(f *testing.F) {
	for _, target := range []string{"/v1/rounds?from=3&limit=2&pairs=A-B",
		"/v1/prices/t1/usd?last_priced=true&round=9", "/v1/members/stats?from=0&to=6", "/v1/rounds/4/reveals",
		"/v1/rounds?from_ms=1800000002000&to_ms=1800000008000", "/v1/averages/T4-USD?from_ms=0&to_ms=1800000009000",
		"/v1/rates/T1-BTC?time_ms=1800000002000"} {
		f.Add(target)
	}
	network := newEventfulNetwork()
	options := api.Options{
		Genesis: network.Genesis, Store: network.StartNode(f, apitest.NodeOptions{}).Store, Limits: api.Limits{MaxConnections: 1},
	}
	options.Status = func() api.Status { return api.Status{IsRecovered: true} }
	_, err := api.New(options)
	require.ErrorContains(f, err, "MaxSubscribers:0")
	options.Limits = api.NewGatewayLimits()
	server, err := api.New(options)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, target string) {
		request, err := http.NewRequest(http.MethodHead, "http://node"+target, nil)
		if err != nil {
			return
		}
		recorder := httptest.NewRecorder()
		server.ServeHTTP(recorder, request)
		require.NotContains(t, recorder.Body.String(), `"code":"unavailable"`)
	})
}
