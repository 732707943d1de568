package ethnode

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/internal/support/httpclient"
)

const (
	maxResponseBytes = 16 << 20
	maxMessageBytes  = 500
	// maxRetryAfter bounds the time for which one response silences a node.
	maxRetryAfter = time.Minute
	// minSecretLength exempts parts of a URL such as "v3", whose removal would garble a message.
	minSecretLength = 6
)

// targetTransport sends each request to its URL, so the errors of net/http name only the request's own, which is just the host.
// It passes on no redirect, and no text of the node that repeats a part of that URL.
type targetTransport struct {
	url  *url.URL
	next http.RoundTripper
	// secretPattern is nil for a URL without credentials, path and query.
	secretPattern *regexp.Regexp
	retryAt       atomic.Pointer[time.Time]
}

// rpcFailure is a JSON-RPC response, if it has an error.
type rpcFailure struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id,omitempty"`
	Error   *struct {
		Code    int             `json:"code"`
		Message string          `json:"message"`
		Data    json.RawMessage `json:"data,omitempty"`
	} `json:"error"`
}

func newTargetTransport(target *url.URL, timeout time.Duration) *targetTransport {
	return &targetTransport{url: target, secretPattern: compileSecretPattern(target),
		next: httpclient.NewTransport(httpclient.Options{Timeout: timeout, MaxIdleConnections: 4})}
}

func compileSecretPattern(target *url.URL) *regexp.Regexp {
	password, _ := target.User.Password()
	query, _ := url.QueryUnescape(target.RawQuery) // The raw query covers a malformed one.
	parts := []string{target.User.Username(), password, target.RawQuery}
	if target.User != nil {
		parts = append(parts, base64.StdEncoding.EncodeToString([]byte(target.User.Username()+":"+password)))
	}
	for _, text := range []string{target.Path, target.EscapedPath(), target.RawQuery, query} {
		parts = append(append(parts, text), strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune("/&=;", r) })...)
	}
	parts = slices.DeleteFunc(parts, func(part string) bool { return len(part) < minSecretLength && (part == "" || part != password) })
	if len(parts) == 0 {
		return nil
	}
	slices.SortFunc(parts, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	for index, part := range parts {
		parts[index] = regexp.QuoteMeta(strings.ToValidUTF8(part, "\uFFFD"))
	}
	return regexp.MustCompile("(?i)" + strings.Join(parts, "|"))
}

func (t *targetTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if retryAt := t.retryAt.Load(); retryAt != nil && time.Now().Before(*retryAt) {
		return nil, fmt.Errorf("the node's Retry-After lasts for another %s", time.Until(*retryAt).Round(time.Second))
	}
	request = request.Clone(request.Context())
	request.URL = t.url
	if user := t.url.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	response, err := t.next.RoundTrip(request)
	var body []byte
	if err == nil {
		body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1))
		_ = response.Body.Close()
	}
	switch {
	case err != nil:
		return nil, cmp.Or(request.Context().Err(), errors.New(t.redactMessage(err.Error())))
	case len(body) > maxResponseBytes:
		return nil, fmt.Errorf("the response exceeds %d bytes", maxResponseBytes)
	case response.StatusCode != http.StatusOK:
		t.retryAt.Store(new(time.Now().Add(httpclient.ParseRetryAfter(response.Header, maxRetryAfter))))
	}

	var failure rpcFailure
	if json.Unmarshal(body, &failure) == nil && failure.Error != nil {
		// Some nodes send a JSON-RPC error with an HTTP error.
		failure.Error.Message = t.redactMessage(failure.Error.Message)
		body, _ = json.Marshal(failure) // It was decoded from JSON.
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body)), Request: request}, nil
}

func (t *targetTransport) redactMessage(message string) string {
	if t.secretPattern != nil {
		message = t.secretPattern.ReplaceAllString(message, "[redacted]")
	}
	return message[:min(len(message), maxMessageBytes)]
}
