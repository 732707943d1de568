package client_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
)

func TestUpdateProvesTheLatestRound(t *testing.T) {
	t.Parallel()
	network, pairs, options := newNetwork(3), []string{"btc/usd"}, evm.Options{IncludeKeys: true}
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	expected, err := evm.NewUpdate(network.Rounds[3], network.Tip.Committee, pairs, options)
	require.NoError(t, err)
	update, err := oracle.GetUpdate(newContext(t), pairs, options)
	require.NoError(t, err)
	require.Equal(t, expected, update)

	_, err = oracle.GetUpdate(newContext(t), []string{"NOPE-USD"}, options)
	require.ErrorIs(t, err, client.ErrNotListed)
	network.AdvanceClock(time.Minute)
	_, err = oracle.GetUpdate(newContext(t), pairs, options)
	require.ErrorIs(t, err, client.ErrStale)
}

// certificateObserver is a transport that is called before each request for late votes.
type certificateObserver func(*http.Request)

func (observe certificateObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/certificate") {
		observe(request)
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestWaitForLateVotesReturnsNoStaleUpdate(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	var requestTimeout time.Duration
	transport := certificateObserver(func(request *http.Request) {
		deadline, _ := request.Context().Deadline()
		requestTimeout = time.Until(deadline)
		network.AdvanceClock(time.Minute)
	})
	oracle := newClient(t, network, client.Options{HTTPClient: &http.Client{Transport: transport}}, startNode(t, network).URL)
	staleAt := time.UnixMilli(network.Genesis.QuoteTimeMs(&network.Rounds[3].Header) + network.Genesis.MaxPriceAgeMs())
	network.AdvanceClock(staleAt.Sub(network.Now()) - time.Second)

	_, err := oracle.GetUpdate(newContext(t), []string{"BTC-USD"}, evm.Options{})
	require.ErrorIs(t, err, client.ErrStale)
	require.NotZero(t, requestTimeout)
	require.LessOrEqual(t, requestTimeout, time.Second/2, "an endpoint that does not answer must leave the round fresh")
}

// A history proof makes the certificate of a past round unnecessary for a client, but a contract needs it.
func TestUpdateHasAValidCertificateDespiteALyingEndpoint(t *testing.T) {
	t.Parallel()
	network, pairs := newNetwork(5), []string{"BTC-USD"}
	forged := cloneRound(t, network.Rounds[2])
	forged.Certificate = network.Rounds[1].Certificate
	oracle := newClient(t, network, client.Options{}, startRoundsNode(t, network, "/v1/rounds", forged), startNode(t, network).URL)
	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
	snapshot, err := oracle.GetRound(newContext(t), 2)
	require.NoError(t, err)

	expected, err := evm.NewUpdate(network.Rounds[2], network.Tip.Committee, pairs, evm.Options{})
	require.NoError(t, err)
	update, err := snapshot.GetUpdate(pairs, evm.Options{})
	require.NoError(t, err)
	require.Equal(t, expected, update)
}
