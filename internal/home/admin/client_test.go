package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissingRouteNamesTheOtherRelease(t *testing.T) {
	homeDirectory := t.TempDir()
	listener, err := listenSocket(homeDirectory)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.NotFoundHandler()}}
	server.Start()
	defer server.Close()

	_, err = NewClient(homeDirectory).ListProposals(t.Context())
	require.ErrorContains(t, err, "GET /v1/proposals, so it runs another release")
}
