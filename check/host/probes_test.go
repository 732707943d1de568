package host

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestProbesFailIfNothingIsRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer,
			`{"format_version": 2, "hash": "%s", "prices": [{"pair": "BTC-USD", "status": "no_price", "reason": "no_sources"}]}`,
			(&chain.Header{FormatVersion: chain.FormatVersion}).Hash())
	}))
	defer server.Close()
	require.ErrorContains(t, probeLimits(t.Context(), server.URL), "has status 200")
	require.ErrorContains(t, probeConnectionLimit(t.Context(), server.Listener.Addr().String(), 4), "none of 5 connections was refused")
	require.ErrorContains(t, probeRateLimit(t.Context(), server.Listener.Addr().String(), 1), "3 requests took")

	directory := t.TempDir()
	require.NoError(t, os.Symlink("/bin/true", filepath.Join(directory, "oracle")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "round-1.json"), nil, 0o600))
	r, current := &runner{Options: Options{ProgramDirectory: directory}}, &node{home: directory, url: server.URL}
	current.genesis.Committee.Pairs = []string{"BTC-USD"}
	require.ErrorContains(t, r.probeLock(t.Context(), current), "not refused")
	require.ErrorContains(t, r.probeBundle(t.Context(), current, 1), "audit accepted round 1")
	require.ErrorContains(t, r.probeRetiredKeys(t.Context(), current), "was not rejected")
}

func TestLimitProbesFailIfEverythingIsRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	require.ErrorIs(t, probeConnectionLimit(t.Context(), server.Listener.Addr().String(), 4), errOverloaded)
	require.ErrorIs(t, probeRateLimit(t.Context(), server.Listener.Addr().String(), 1), errOverloaded)
}

func TestRefusalRequiresNoConnectionAndBothNetworkIDs(t *testing.T) {
	logPath := filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(logPath, []byte("started cccc\nthe peer has aaaa, expected bbbb\n"), 0o600))
	require.NoError(t, verifyRefusal(nodeStatus{NetworkID: "aaaa"}, "bbbb", logPath))
	require.ErrorContains(t, verifyRefusal(nodeStatus{NetworkID: "aaaa"}, "cccc", logPath), "no line")
	require.ErrorContains(t, verifyRefusal(nodeStatus{NetworkID: "aaaa", ConnectedWeight: 1}, "bbbb", logPath), "expected no peer")
}
