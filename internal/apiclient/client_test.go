package apiclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

type memoryHost func(http.ResponseWriter, *http.Request)

func (h memoryHost) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	h(recorder, request)
	return recorder.Result(), nil
}

func newMemoryClient(t *testing.T, baseURL string, host memoryHost) *Client {
	c, err := New(baseURL, Options{HTTPClient: &http.Client{Transport: host}})
	require.NoError(t, err)
	return c
}

func getPath(c *Client, path string) error {
	return c.Get(context.Background(), path, func(*http.Response) error { return nil })
}

func TestReadsDoNotShareAnHTTP2Connection(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	c, err := New(server.URL, Options{Timeout: time.Minute})
	require.NoError(t, err)
	c.readClient.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: roots}
	require.NoError(t, c.Get(t.Context(), "/", func(response *http.Response) error {
		require.Equal(t, "HTTP/1.1", response.Proto)
		return nil
	}))
}

func TestRedactedURLKeepsOnlyTheSchemeAndHost(t *testing.T) {
	t.Parallel()
	for rawURL, expected := range map[string]string{
		"http://node:8080/":              `^http://node:8080$`,
		"https://user:secret@node":       `^https://node$`,
		"https://node/v2/secret":         `^https://node/redacted-[0-9a-f]{6}$`,
		"https://node?key=secret":        `^https://node/redacted-`,
		"https://node/secret@secret":     `^https://node/redacted-`,
		"https://node#secret":            `^https://node`,
		"node:8080/secret":               `^node:8080/redacted-`,
		"https://user:secret%zz@node/a":  `^https://node/redacted-`,
		"https://node/%zzsecret@secret2": `^https://`,
		"https://user:secret/a@node":     `^https://`,
	} {
		require.Regexp(t, expected, RedactURL(rawURL))
		require.NotContains(t, RedactURL(rawURL), "secret", rawURL)
	}
	require.NotEqual(t, RedactURL("http://node/a"), RedactURL("http://node/b"))
}

func TestErrorsHoldNoKey(t *testing.T) {
	t.Parallel()
	quoting := newMemoryClient(t, "http://user:secret@node/secret", func(w http.ResponseWriter, r *http.Request) {
		require.Equal(t, "/secret/v1/status", r.URL.Path)
		http.Error(w, `{"error":{"code":"not_found","message":"no route `+r.URL.Path+`"}}`, http.StatusNotFound)
	})
	_, refusal := quoting.GetStatus(t.Context())
	require.Equal(t, schema.CodeNotFound, GetErrorCode(refusal))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, transportErr := quoting.GetStatus(canceled)
	require.ErrorIs(t, transportErr, trust.ErrUnavailable)
	_, parseErr := New("http://node/secret?secret", Options{})
	require.ErrorContains(t, parseErr, "http://node")
	require.NotContains(t, fmt.Sprint(refusal, transportErr, parseErr, quoting.Name()), "secret")
}

func TestRetryAfterSuspendsTheLimitedRoutes(t *testing.T) {
	t.Parallel()
	const historyPath, latestPath = "/v1/rounds?from=1", "/v1/rounds/latest"
	for name, test := range map[string]struct {
		status                    int
		code, retryAfter          string
		historyDelay, latestDelay time.Duration
	}{
		"rate limit":          {http.StatusTooManyRequests, "", "7", 7 * time.Second, 7 * time.Second},
		"date":                {http.StatusTooManyRequests, "", "Sat, 01 Jan 2000 00:00:09 GMT", 9 * time.Second, 9 * time.Second},
		"a day":               {http.StatusTooManyRequests, "", "86400", time.Minute, time.Minute},
		"malformed":           {http.StatusTooManyRequests, "", "-3", 0, 0},
		"overloaded history":  {http.StatusServiceUnavailable, schema.CodeOverloaded, "2", 2 * time.Second, 0},
		"refusal of a proxy":  {http.StatusServiceUnavailable, "", "2", 2 * time.Second, 0},
		"node that is behind": {http.StatusServiceUnavailable, schema.CodeSyncing, "2", 0, 0},
	} {
		for path, expectedDelay := range map[string]time.Duration{historyPath: test.historyDelay, latestPath: test.latestDelay} {
			synctest.Test(t, func(t *testing.T) {
				requestCount, start := 0, time.Now()
				c := newMemoryClient(t, "http://node", func(w http.ResponseWriter, _ *http.Request) {
					if requestCount++; requestCount == 1 {
						w.Header().Set("Retry-After", test.retryAfter)
						http.Error(w, `{"error":{"code":"`+test.code+`"}}`, test.status)
					}
				})
				require.ErrorIs(t, getPath(c, historyPath), trust.ErrUnavailable)
				for getPath(c, path) != nil {
					time.Sleep(time.Second)
				}
				require.Equal(t, []any{expectedDelay, 2}, []any{time.Since(start), requestCount}, "%s, %s", name, path)
			})
		}
	}
}

func TestRangeKeepsTheRoundsBeforeAFailure(t *testing.T) {
	t.Parallel()
	round, _ := chaintest.NewBuilder(4, 2, 1000).Extend(chaintest.Options{})
	frame := string(schema.AppendFrame(nil, schema.FrameRound, round.Encode()))
	for body, expected := range map[string]struct {
		roundCount int
		err        error
	}{
		"":                       {0, trust.ErrNotPublished},
		frame + frame:            {2, nil},
		frame + frame[:20]:       {1, trust.ErrUnavailable},
		frame + "malformed":      {1, trust.ErrUnverifiable},
		strings.Repeat(frame, 3): {0, trust.ErrUnverifiable},
	} {
		c := newMemoryClient(t, "http://node", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
		rounds, err := c.GetRange(t.Context(), 1, 2)
		require.ErrorIs(t, err, expected.err)
		require.Len(t, rounds, expected.roundCount)
	}
}

func TestOnlyAVerifiedLatestRoundMakesRequestsConditional(t *testing.T) {
	t.Parallel()
	round, _ := chaintest.NewBuilder(4, 2, 1000).Extend(chaintest.Options{})
	window := &chain.HistoryWindow{Frontier: chain.Frontier{{1}}, Leaves: []chain.Hash{{2}}}
	var conditions []string
	c := newMemoryClient(t, "http://node", func(w http.ResponseWriter, r *http.Request) {
		conditions = append(conditions, r.Header.Get("If-None-Match"))
		if r.Header.Get("If-None-Match") != "" {
			w.WriteHeader(http.StatusNotModified)
			return
		}
		w.Header().Set("ETag", `"1"`)
		_, _ = w.Write(schema.AppendFrame(schema.AppendFrame(nil, schema.FrameHistory, window.Encode()), schema.FrameRound, round.Encode()))
	})
	for _, isVerified := range []bool{false, true, true} {
		answer, err := c.GetLatestRound(t.Context(), true)
		require.NoError(t, err)
		require.Equal(t, []any{round.Header, window}, []any{answer.Round.Header, answer.Window})
		if isVerified {
			c.CacheLatestRound(answer)
		}
	}
	require.Equal(t, []string{"", "", `"1"`}, conditions)
}

func TestConnectionThatATimeoutHasClosedIsReportedAsThatTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryClient(t, "http://127.0.0.1:1", func(http.ResponseWriter, *http.Request) {})
		err := c.Get(t.Context(), "/v1/rounds", func(*http.Response) error {
			time.Sleep(2 * DefaultTimeout)
			return MarkUnavailable(net.ErrClosed)
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorIs(t, err, trust.ErrUnavailable)
	})
}
