// Package apiclient fetches unverified data from the HTTP API of one node. It bounds each response, honors Retry-After,
// and keeps the credentials of its URL out of every error. Errors match those of package trust, and a refusal wraps a *schema.Error.
package apiclient

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/support/httpclient"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 5 * time.Second

const (
	streamPath            = "/v1/stream"
	defaultMaxConnections = 16
	maxErrorBytes         = 64 << 10
	// minStallDuration without any response suggests that the open connections are dead.
	minStallDuration = 250 * time.Millisecond
)

// Options configure a Client. All are optional.
type Options struct {
	// Timeout bounds each request but a stream.
	Timeout time.Duration
	// HTTPClient must have no Timeout, which would end streams.
	HTTPClient *http.Client
	// MaxConnections bounds the connections of the default HTTPClient, other than streams.
	MaxConnections int
}

// Client is safe for concurrent use.
type Client struct {
	baseURL                  *url.URL
	name                     string
	timeout                  time.Duration
	readClient, streamClient *http.Client
	retryTimes               retryTimes
	latest                   atomic.Pointer[LatestAnswer]
	responseCount            atomic.Uint64
}

// New returns a client for baseURL without contacting it.
func New(baseURL string, options Options) (*Client, error) {
	parsed, err := url.Parse(strings.TrimRight(baseURL, "/"))
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || strings.ContainsAny(baseURL, "?#") {
		return nil, fmt.Errorf("endpoint %.200q is not an http or https URL without a query, such as http://127.0.0.1:8080",
			RedactURL(baseURL))
	}
	timeout := cmp.Or(options.Timeout, DefaultTimeout)
	return &Client{
		baseURL: parsed, name: RedactURL(baseURL), timeout: timeout,
		readClient:   cmp.Or(options.HTTPClient, newHTTPClient(timeout, cmp.Or(options.MaxConnections, defaultMaxConnections))),
		streamClient: cmp.Or(options.HTTPClient, newHTTPClient(timeout, 0)),
	}, nil
}

// newHTTPClient bounds the connections by maxConnections. With 0 they are unbounded and never reused, which suits streams.
func newHTTPClient(timeout time.Duration, maxConnections int) *http.Client {
	transport := httpclient.NewTransport(
		httpclient.Options{Timeout: timeout, MaxConnections: maxConnections, MaxIdleConnections: maxConnections})
	// With HTTP/2, history would congest the connection of the latest round, and keep a dead one from becoming idle.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	return httpclient.NewClient(transport)
}

// RedactURL returns the scheme and host of a URL, which may be malformed. Its other parts can hold a key, so a short hash
// replaces the path and query, which still tells two endpoints of one host apart.
func RedactURL(rawURL string) string {
	scheme, rest := "", strings.TrimRight(rawURL, "/")
	if before, after, hasScheme := strings.Cut(rest, "://"); hasScheme {
		scheme, rest = before+"://", after
	}
	hostIndex := strings.LastIndex(rest, "@") + 1
	host := rest[hostIndex:]
	if parsed, err := url.Parse(scheme + rest); err == nil && parsed.Host != "" {
		host = parsed.Host + strings.TrimSuffix(parsed.RequestURI(), "/")
	} else if strings.ContainsAny(rest[:hostIndex], "/?#") {
		// The @ may end a password or lie in the path, so no part is known to be the host.
		host = "/" + rest
	}
	if index := strings.IndexAny(host, "/?#"); index >= 0 {
		host = fmt.Sprintf("%s/redacted-%.3x", host[:index], sha256.Sum256([]byte(host[index:])))
	}
	return scheme + host
}

// Name returns the redacted URL.
func (c *Client) Name() string { return c.name }

// CountResponses returns the number of successful responses that were read to their end.
func (c *Client) CountResponses() uint64 { return c.responseCount.Load() }

// CloseIdleConnections closes the connections that carry no request.
func (c *Client) CloseIdleConnections() { c.readClient.CloseIdleConnections() }

// Get passes the successful response for path to read, within the timeout.
func (c *Client) Get(ctx context.Context, path string, read func(*http.Response) error) error {
	return c.getIfModified(ctx, path, "", read)
}

// GetJSON decodes a response of at most maxElements array elements. The result is never nil.
func GetJSON[T any](ctx context.Context, c *Client, path string, maxElements int) (*T, error) {
	value := new(T)
	return value, c.Get(ctx, path, func(response *http.Response) error {
		return classifyReadError(schema.Decode(response.Body, value, maxElements))
	})
}

func (c *Client) getIfModified(ctx context.Context, path, entityTag string, read func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	start, responseCount := time.Now(), c.CountResponses()
	response, err := c.sendRequest(ctx, c.readClient, path, entityTag)
	if err != nil {
		// A firewall that has lost its state drops the data of every open connection, and each would cost another read.
		if ctx.Err() != nil && time.Since(start) >= min(minStallDuration, c.timeout/2) && c.CountResponses() == responseCount {
			c.CloseIdleConnections()
		}
		return err
	}
	defer response.Body.Close()

	if err := read(response); errors.Is(err, net.ErrClosed) && ctx.Err() != nil {
		// net/http can report the closing of the connection instead of the timeout that has caused it.
		return MarkUnavailable(context.Cause(ctx))
	} else if err != nil {
		return err
	}
	c.responseCount.Add(1)
	return nil
}

// sendRequest returns a response with status 200, or 304 if entityTag is current. The caller closes its body.
func (c *Client) sendRequest(ctx context.Context, httpClient *http.Client, path, entityTag string) (*http.Response, error) {
	if err := c.retryTimes.checkRequest(path); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.baseURL.String()+path, nil)
	if err != nil {
		return nil, c.redactError(err, path)
	}
	if entityTag != "" {
		request.Header.Set("If-None-Match", entityTag)
	}
	if strings.HasPrefix(path, streamPath) {
		request.Header.Set("Accept", schema.CompactMediaType+", */*")
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, MarkUnavailable(c.redactError(err, path))
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotModified && entityTag != "" {
		return response, nil
	}
	defer response.Body.Close()
	refusal := c.readRefusal(response)
	c.retryTimes.recordRefusal(path, response, refusal)
	return nil, refusal
}

func (c *Client) redactError(err error, path string) error {
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		urlError.URL = c.name + path
	}
	return err
}

func (c *Client) readRefusal(response *http.Response) error {
	var body schema.ErrorResponse
	if err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&body); err != nil || body.Error == nil {
		return fmt.Errorf("%w: HTTP status %d without the oracle API's error body", trust.ErrUnavailable, response.StatusCode)
	}
	if c.baseURL.Path != "" {
		// A node quotes a path that it does not know.
		body.Error.Message = strings.ReplaceAll(body.Error.Message, c.baseURL.Path, "/redacted")
	}
	switch body.Error.Code {
	case schema.CodeNotPublished:
		return fmt.Errorf("%w: %w", trust.ErrNotPublished, body.Error)
	case schema.CodePruned:
		return fmt.Errorf("%w: %w", trust.ErrPruned, body.Error)
	default:
		return MarkUnavailable(body.Error)
	}
}

// MarkUnavailable makes err match trust.ErrUnavailable.
func MarkUnavailable(err error) error { return fmt.Errorf("%w: %w", trust.ErrUnavailable, err) }

// GetErrorCode returns the unverified code with which a node refused a request, or "".
func GetErrorCode(err error) string {
	if refusal, ok := errors.AsType[*schema.Error](err); ok {
		return refusal.Code
	}
	return ""
}
