package historysync_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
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
