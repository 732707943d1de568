package feed

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

const testKey = "s3cr3t+key"

func fetchOnce(t *testing.T, source SourceConfig, handler http.HandlerFunc) ([]byte, *pollError) {
	server := httptest.NewServer(handler)
	defer server.Close()
	source.Name, source.URL = "a", server.URL+"/quotes?all=1"
	source.Timeout.Duration = time.Hour
	f, err := New(Config{Sources: []SourceConfig{source}}, Options{Period: time.Second})
	require.NoError(t, err)
	return f.sources[0].endpoint.fetchBody(t.Context())
}

func TestAPIKeyIsSentFromAFileOrTheEnvironment(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, []byte("\ufeff"+testKey+"\r\n"), 0o600))
	t.Setenv("VENDOR_KEY", testKey)
	echoKey := func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, "%s|%s|%s", request.Header.Get("Authorization"), request.FormValue("key"), request.FormValue("all"))
	}
	body, _ := fetchOnce(t, SourceConfig{APIKeyFile: keyPath, APIKeyHeader: "Authorization", APIKeyPrefix: "Bearer "}, echoKey)
	require.Equal(t, "Bearer "+testKey+"||1", string(body))
	body, _ = fetchOnce(t, SourceConfig{APIKeyEnv: "VENDOR_KEY", APIKeyQuery: "key"}, echoKey)
	require.Equal(t, "|"+testKey+"|1", string(body))
}

func TestUnusableAPIKeyIsAnErrorWithoutTheKey(t *testing.T) {
	for _, value := range []string{"", testKey + "\nsecond line"} {
		t.Setenv("VENDOR_KEY", value)
		source := newMockSource("a")
		source.APIKeyEnv, source.APIKeyHeader = "VENDOR_KEY", "X-Key"
		_, err := New(Config{Sources: []SourceConfig{source}}, Options{Period: time.Second})
		require.ErrorContains(t, err, "api_key_env")
		require.NotContains(t, err.Error(), "s3cr3t")
	}
}

func TestMissingOrExposedAPIKeyIsNamed(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, []byte(testKey), 0o600))
	require.NoError(t, os.Chmod(keyPath, 0o644))
	for expected, keys := range map[string]string{
		"is empty or not set":                   "api_key_env = 'UNSET_VENDOR_KEY'",
		"is readable by every user (mode 0644)": fmt.Sprintf("api_key_file = %q", keyPath),
	} {
		_, err := New(ParseConfig(t, FormatSources("a\napi_key_header = 'X-Key'\n"+keys)), Options{Period: time.Second})
		require.ErrorContains(t, err, expected)
	}
}

func TestEveryPollResultHasASeriesFromTheStart(t *testing.T) {
	f, err := New(ParseConfig(t, FormatSources("a")), Options{Period: time.Second})
	require.NoError(t, err)
	require.Equal(t, len(pollResults), testutil.CollectAndCount(f.metrics.polls))
}

func TestFailedPollsDiscloseNoKey(t *testing.T) {
	t.Setenv("VENDOR_KEY", testKey)
	var redirectedCount atomic.Int32
	for name, test := range map[string]struct {
		handler http.HandlerFunc
		reason  string
	}{
		"error that echoes the key": {func(writer http.ResponseWriter, request *http.Request) {
			http.Error(writer, request.URL.String(), http.StatusUnauthorized)
		}, "http_status"},
		"invalid HTTP that echoes the key": {func(writer http.ResponseWriter, request *http.Request) {
			connection, _, _ := http.NewResponseController(writer).Hijack()
			defer connection.Close()
			fmt.Fprintf(connection, "%s\r\n\r\n", request.URL)
		}, "network"},
		"redirect": {func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/moved" {
				redirectedCount.Add(1)
			}
			http.Redirect(writer, request, "/moved", http.StatusFound)
		}, "http_status"},
		"declared length above the limit": {serveText(strings.Repeat(" ", 1001)), "too_large"},
		"endless body": {func(writer http.ResponseWriter, _ *http.Request) {
			for err := error(nil); err == nil; {
				_, err = writer.Write(make([]byte, 4096))
			}
		}, "too_large"},
	} {
		_, failure := fetchOnce(t, SourceConfig{APIKeyEnv: "VENDOR_KEY", APIKeyQuery: "key", MaxResponseBytes: 1000}, test.handler)
		require.NotNil(t, failure, name)
		require.Equal(t, test.reason, failure.reason, name)
		require.NotContains(t, failure.message, "s3cr3t", name)
	}
	require.Zero(t, redirectedCount.Load())
}

func TestDropsAreCountedAndNoQuoteIsLoggedOrExported(t *testing.T) {
	var logs bytes.Buffer
	registry := prometheus.NewRegistry()
	synctest.Test(t, func(t *testing.T) {
		pairs := []string{"A-USD", "B-USD", "C-USD", "D-USD", "E-USD", "F-USD"}
		vendor := switchAfter(time.Second, serveText(`{"A-USD": 424242`), func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer,
				`{"A-USD": %f, "B-USD": -424242, "C-USD": "424242x", "D-USD": 424242e30, "E-USD": 1, "E-USD": 2, "UNUSED": 0}`,
				addJitter(424242))
		})
		f := StartFeed(t, ParseConfig(t, "feed.min_sources = 1\n"+FormatSources("a")),
			Options{
				Period: 30 * time.Second, Logger: slog.New(slog.NewTextHandler(&logs, nil)), Registry: registry,
				Transport: HandlerTransport{vendor},
			})
		f.SetPairs(pairs)
		requirePrice(t, 424242, SampleNextRound(f, pairs...)[0])
		successCount := testutil.ToFloat64(f.metrics.polls.WithLabelValues("a", "success"))
		require.GreaterOrEqual(t, successCount, 2.0)
		for _, reason := range []State{
			liveness.StateNotPositive, liveness.StateUnparsable, liveness.StateOutOfRange, liveness.StateDuplicate,
		} {
			require.Equal(t, successCount, testutil.ToFloat64(f.metrics.droppedQuotes.WithLabelValues("a", reason.String())), reason)
		}
		require.Equal(t, 1.0, testutil.ToFloat64(f.metrics.polls.WithLabelValues("a", "malformed")))
		require.Equal(t, 5.0, testutil.ToFloat64(f.metrics.abstainedPairs))
	})
	require.Contains(t, logs.String(), "price source failed")
	require.Contains(t, logs.String(), "price source recovered")
	families, err := registry.Gather()
	require.NoError(t, err)
	require.NotRegexp(t, `4242|A-USD`, logs.String()+fmt.Sprint(families))
}
