package historysync_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestFetchRoundsReturnsTheCompleteFramesOfATruncatedResponse(t *testing.T) {
	t.Parallel()
	expected := chaintest.NewBuilder(4, 2, 1000).ExtendWithoutTranscripts(3)
	var body []byte
	for _, round := range expected {
		body = schema.AppendFrame(body, schema.FrameRound, round.Encode())
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body[:len(body)-1]) }))
	defer server.Close()

	actual, err := newHTTPSource(t, server.URL).FetchRounds(t.Context(), historysync.Position{Height: 2, Round: 1}, 3)
	require.NoError(t, err)
	require.Equal(t, expected[:2], actual)
}

// handlerTransport answers without a socket, so that waits run in the virtual time of synctest.
type handlerTransport http.HandlerFunc

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h(recorder, request)
	return recorder.Result(), nil
}

func newMemorySource(t *testing.T, handle http.HandlerFunc) historysync.HTTPSource {
	client, err := apiclient.New("http://127.0.0.1:1", apiclient.Options{HTTPClient: &http.Client{Transport: handlerTransport(handle)}})
	require.NoError(t, err)
	return historysync.HTTPSource{Client: client}
}

func refuseAsOverloaded(w http.ResponseWriter) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, `{"error":{"code":"overloaded","message":"8 concurrent bulk requests"}}`, http.StatusServiceUnavailable)
}

func TestPageKeepsItsFirstPartDuringAnOverload(t *testing.T) {
	t.Parallel()
	expected := chaintest.NewBuilder(4, 2, 1000).ExtendWithoutTranscripts(2)
	synctest.Test(t, func(t *testing.T) {
		var requestedRounds []string
		source := newMemorySource(t, func(w http.ResponseWriter, r *http.Request) {
			if requestedRounds = append(requestedRounds, r.URL.Query().Get("from")); len(requestedRounds) == 2 {
				refuseAsOverloaded(w)
				return
			}
			_, _ = w.Write(schema.AppendFrame(nil, schema.FrameRound, expected[len(requestedRounds)/2].Encode()))
		})
		actual, err := source.FetchRoundsUpTo(t.Context(), historysync.Position{Height: 4, Round: 2}, 2)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, []string{"1", "2", "2"}, requestedRounds)
	})
}
