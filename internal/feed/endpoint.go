package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/support/httpclient"
)

const (
	// A vendor's Retry-After is capped, so that one wrong header cannot disable a source for long.
	maxRetryAfter     = time.Minute
	defaultRetryAfter = time.Second
	// cacheAgeBits limits an Age header to 194 days.
	cacheAgeBits = 24
)

var (
	headerNamePattern   = regexp.MustCompile(`^[A-Za-z0-9_-]*$`)
	variableNamePattern = regexp.MustCompile(`^([A-Za-z_][A-Za-z0-9_]*)?$`)
	apiKeyPattern       = regexp.MustCompile(`^[ -~]+$`)
)

// pollError is a failed poll. Its message never contains the URL, the API key or response bytes.
type pollError struct {
	// reason is a metric label.
	reason     string
	message    string
	retryAfter time.Duration
}

// endpoint sends one source's requests, one at a time.
type endpoint struct {
	request          *http.Request
	transport        http.RoundTripper
	timeout          time.Duration
	maxResponseBytes int64
	body             bytes.Buffer
	// retryAfter is the header of the last response, which may report an error with status 200.
	retryAfter time.Duration
	// cacheAge is the Age header of the last response, plus snapshotInterval.
	cacheAge, snapshotInterval time.Duration
	// serverClock is that of the last response with status 200.
	serverClock stream.ServerClock
	// symbolsQuery is the parameter that lists the symbols, or empty. symbolsRequest is request with that list, or nil.
	symbolsQuery   string
	symbolsRequest atomic.Pointer[http.Request]
}

// parseEndpoint omits the URL from its errors, because an operator may have put a key in it.
func (c *SourceConfig) parseEndpoint() (*url.URL, error) {
	scheme := "http"
	if vendor, isStream := stream.Describe(c.Stream); isStream {
		scheme = vendor.GetScheme()
	}
	address, err := url.Parse(c.URL)
	if err != nil || address.Scheme != scheme && address.Scheme != scheme+"s" || address.Hostname() == "" {
		return nil, fmt.Errorf("url is not of the form %s://host/path or %[1]ss://host/path", scheme)
	}
	return address, c.validateCredentials(address)
}

func (c *SourceConfig) validateCredentials(address *url.URL) error {
	hasKey := c.APIKeyFile != "" || c.APIKeyEnv != ""
	switch {
	case address.User != nil:
		return errors.New("url contains credentials; use api_key_file or api_key_env")
	case c.APIKeyFile != "" && c.APIKeyEnv != "":
		return errors.New("api_key_file and api_key_env are both set, expected at most one")
	case !variableNamePattern.MatchString(c.APIKeyEnv):
		return errors.New("api_key_env is not the name of an environment variable")
	case !headerNamePattern.MatchString(c.APIKeyHeader):
		return errors.New("api_key_header is not the name of an HTTP header")
	case !hasKey && c.APIKeyHeader+c.APIKeyQuery+c.APIKeyPrefix != "":
		return errors.New("api_key_header, api_key_query and api_key_prefix need api_key_file or api_key_env")
	case hasKey && (c.APIKeyHeader == "") == (c.APIKeyQuery == ""):
		return errors.New("an API key needs exactly one of api_key_header and api_key_query")
	case hasKey && address.Scheme == "http" && address.Hostname() != "localhost" && !net.ParseIP(address.Hostname()).IsLoopback():
		return fmt.Errorf("url would send the API key to %s unencrypted, expected https://", address.Hostname())
	}
	return nil
}

// readAPIKey returns the key with its prefix, or "" if none is configured.
func (c *SourceConfig) readAPIKey() (string, error) {
	var key, origin string
	switch {
	case c.APIKeyFile != "":
		content, err := os.ReadFile(c.APIKeyFile)
		if err != nil {
			return "", fmt.Errorf("api_key_file: %w", err)
		}
		if info, err := os.Stat(c.APIKeyFile); err == nil && info.Mode().Perm()&0o004 != 0 {
			return "", fmt.Errorf("api_key_file %s is readable by every user (mode %04o): run chmod 600 on it",
				c.APIKeyFile, info.Mode().Perm())
		}
		key = strings.TrimPrefix(string(content), "\ufeff")
		origin = "api_key_file " + c.APIKeyFile
	case c.APIKeyEnv != "":
		key = os.Getenv(c.APIKeyEnv)
		origin = "the variable that api_key_env names"
	default:
		return "", nil
	}
	if key = strings.TrimSpace(key); key == "" {
		return "", fmt.Errorf("%s is empty or not set", origin)
	}
	if !apiKeyPattern.MatchString(c.APIKeyPrefix + key) {
		return "", fmt.Errorf("%s does not hold one line of printable ASCII", origin)
	}
	return c.APIKeyPrefix + key, nil
}

func newEndpoint(config *SourceConfig, transport http.RoundTripper) (*endpoint, error) {
	key, err := config.readAPIKey()
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequest(http.MethodGet, config.URL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", "application/json")
	request.Header.Set("Cache-Control", "no-cache")
	request.Header.Set("User-Agent", "pico-oracle")
	if config.APIKeyHeader != "" {
		request.Header.Set(config.APIKeyHeader, key)
	}
	query := request.URL.Query()
	addedQuery := presets[config.Preset].query
	for name, value := range addedQuery {
		if !query.Has(name) {
			query.Set(name, value)
		}
	}
	if config.APIKeyQuery != "" {
		query.Set(config.APIKeyQuery, key)
	}
	if config.APIKeyQuery != "" || len(addedQuery) > 0 {
		request.URL.RawQuery = query.Encode()
	}
	created := &endpoint{
		request: request, transport: transport, timeout: config.Timeout.Duration, maxResponseBytes: config.MaxResponseBytes,
		snapshotInterval: presets[config.Preset].snapshotInterval,
	}
	if currencies := config.getCurrencyVendor(); currencies != nil {
		created.symbolsQuery = currencies.symbolsQuery
	}
	return created, nil
}

// setSymbols selects the symbols of later requests, if the vendor takes a list. It may be called during fetchBody.
func (e *endpoint) setSymbols(symbols []string) {
	if e.symbolsQuery == "" {
		return
	}
	request := e.request.Clone(context.Background())
	query := request.URL.Query()
	query.Set(e.symbolsQuery, strings.Join(symbols, ","))
	request.URL.RawQuery = query.Encode()
	e.symbolsRequest.Store(request)
}

// newTransport returns the transport that all polled sources share.
func newTransport(sources []SourceConfig) *http.Transport {
	timeout := defaultTimeout
	for index := range sources {
		timeout = max(timeout, sources[index].Timeout.Duration)
	}
	return httpclient.NewTransport(httpclient.Options{Timeout: timeout, MaxIdleConnections: maxSourceCount})
}

// fetchBody returns a buffer that the next call overwrites. It follows no redirect, which could
// forward the API key to another host.
func (e *endpoint) fetchBody(ctx context.Context) ([]byte, *pollError) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	e.retryAfter = 0
	response, err := e.transport.RoundTrip(cmp.Or(e.symbolsRequest.Load(), e.request).WithContext(ctx))
	if err != nil {
		return nil, e.classifyError(ctx, err)
	}
	defer response.Body.Close()
	e.retryAfter = httpclient.ParseRetryAfter(response.Header, maxRetryAfter)
	if response.StatusCode != http.StatusOK {
		return nil, newStatusError(response)
	}
	e.cacheAge = parseCacheAge(response.Header) + e.snapshotInterval
	e.serverClock = stream.ParseServerClock(response.Header)
	e.body.Reset()
	if response.ContentLength <= e.maxResponseBytes {
		if _, err := e.body.ReadFrom(io.LimitReader(response.Body, e.maxResponseBytes+1)); err != nil {
			return nil, e.classifyError(ctx, err)
		}
	}
	if max(response.ContentLength, int64(e.body.Len())) > e.maxResponseBytes {
		e.body = bytes.Buffer{}
		return nil, &pollError{reason: "too_large", message: fmt.Sprintf("response exceeds max_response_bytes (%d)", e.maxResponseBytes)}
	}
	return e.body.Bytes(), nil
}

// parseCacheAge returns the largest valid value of the Age header (RFC 9111, section 5.1), or 0.
func parseCacheAge(header http.Header) (age time.Duration) {
	for value := range strings.SplitSeq(strings.Join(header.Values("Age"), ","), ",") {
		// ParseUint returns 0 for invalid text, and its maximum after an overflow.
		seconds, _ := strconv.ParseUint(strings.TrimSpace(value), 10, cacheAgeBits)
		age = max(age, time.Duration(seconds)*time.Second)
	}
	return age
}

// classifyError keeps only messages that cannot quote the request or the response.
func (e *endpoint) classifyError(ctx context.Context, err error) *pollError {
	if ctx.Err() != nil {
		return &pollError{reason: "timeout", message: fmt.Sprintf("no complete response within timeout (%s)", e.timeout)}
	}
	if message, ok := httpclient.DescribeNetworkError(err); ok {
		return &pollError{reason: "network", message: message}
	}
	return &pollError{reason: "network", message: "connection closed without a valid HTTP response"}
}

func newStatusError(response *http.Response) *pollError {
	failure := &pollError{reason: "http_status", message: stream.DescribeStatus(response.StatusCode)}
	if delay, isLimited := stream.ParseRateLimit(response); isLimited {
		failure.reason = "rate_limited"
		failure.retryAfter = max(delay, defaultRetryAfter)
	}
	return failure
}
