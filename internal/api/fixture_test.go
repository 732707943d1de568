package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const waitTimeout = 30 * time.Second

var httpClient = &http.Client{Timeout: waitTimeout}

func newNetwork(roundCount int) *apitest.Network {
	network := apitest.NewNetwork(4, 5, time.UnixMilli(1_800_000_000_000))
	network.AddRounds(roundCount)
	return network
}

// newEventfulNetwork has rounds 1 to 4 and 8 to 9. The handover in round 4 replaces T3-USD and
// T4-USD with NEW-USD. In round 9, T1-USD and NEW-USD are no_price; NEW-USD never had a price.
func newEventfulNetwork() *apitest.Network {
	network := newNetwork(1)
	network.HandOver(2, []string{"NEW-USD", "T2-USD", "T1-USD", "BTC-USD"})
	network.AddRound(chaintest.Options{Round: 8, Price: abstainBelow(1)})
	network.AddRound(chaintest.Options{Price: abstainBelow(3)})
	return network
}

// abstainBelow makes every member abstain on the pairs below pairIndex.
func abstainBelow(pairIndex int) func(member, pair int) chain.Price {
	return func(member, pair int) chain.Price {
		if pair < pairIndex {
			return chain.NoPrice
		}
		return chain.Price(2_000_000_000 + 1000*pair + member)
	}
}

type response struct {
	status int
	header http.Header
	body   []byte
}

// sendRequest takes headers as alternating names and values.
func sendRequest(t *testing.T, method, url string, body io.Reader, headers ...string) response {
	t.Helper()
	received := openResponse(t, method, url, body, headers...)
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return response{received.StatusCode, received.Header, data}
}

func openResponse(t *testing.T, method, url string, body io.Reader, headers ...string) *http.Response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	received, err := httpClient.Do(request)
	require.NoError(t, err)
	return received
}

func getResponse(t *testing.T, url string, headers ...string) response {
	t.Helper()
	return sendRequest(t, http.MethodGet, url, nil, headers...)
}

func getJSON[T any](t *testing.T, url string) (value T) {
	t.Helper()
	received := getResponse(t, url)
	require.Equal(t, http.StatusOK, received.status, "%s", received.body)
	require.NoError(t, chain.UnmarshalStrict(received.body, &value))
	return value
}

func (r response) requireError(t *testing.T, status int, code string) schema.Error {
	t.Helper()
	var body schema.ErrorResponse
	require.NoError(t, json.Unmarshal(r.body, &body), "%s", r.body)
	require.Equal(t, status, r.status, "%s", r.body)
	require.Equal(t, code, body.Error.Code)
	return *body.Error
}

func requireProof(t *testing.T, network *apitest.Network, header *schema.CertifiedHeader, result *schema.PairResult) {
	t.Helper()
	require.Equal(t, chain.NewCertifiedHeader(network.Rounds[header.Round]), *header)
	decoded, err := result.ToResult()
	require.NoError(t, err)
	require.NoError(t, header.VerifyResult(network.Committees[header.CommitteeHash], result.Pair, decoded, result.MerklePath))
}
