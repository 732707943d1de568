// Package faultproxy is a mock endpoint for tests: a reverse proxy in front of an honest node that alters,
// inflates, delays, truncates and replays its answers. One seed decides what it does on each route.
//
// Its test lists it before an honest endpoint, and requires the right answers within two request
// timeouts and 256 MB from the Go SDK, a gateway and, with -typescript, the TypeScript SDK:
//
//	go test ./internal/faulttest/faultproxy -v -first-seed 1 -seeds 200
package faultproxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/httpclient"
)

// Options configure a Proxy. Upstream and Timeout are required.
type Options struct {
	// Upstream is the base URL of the node whose answers the proxy changes.
	Upstream string
	Seed     uint64
	// Timeout is the request timeout of the clients, to which the delays are scaled.
	Timeout time.Duration
	// SeedInterval, if not 0, advances the seed and ends all responses after each such interval.
	SeedInterval time.Duration
	// Branches are the base URLs of nodes with other answers: one that lags, or a forged chain.
	Branches []string
	// RefusalCodes are claimed in addition to the usual ones.
	RefusalCodes []string
	// Headers are public certified headers, by increasing round, for inflated lists and fork claims.
	// The default is the latest one of Upstream.
	Headers []chain.CertifiedHeader
	// CertifyWithRetiredKeys, if not nil, moves header to a committee whose keys have leaked, and signs it.
	CertifyWithRetiredKeys func(header *chain.Header) chain.Certificate
}

// Proxy is an http.Handler.
type Proxy struct {
	options    Options
	httpClient *http.Client
	start      time.Time
	documents  *documentCache

	mutex     sync.Mutex
	mutations map[string]string
}

// NewProxy returns a proxy without contacting any node.
func NewProxy(options Options) *Proxy {
	transport := httpclient.NewTransport(httpclient.Options{Timeout: options.Timeout})
	p := &Proxy{options: options, httpClient: httpclient.NewClient(transport), start: time.Now(), mutations: map[string]string{}}
	p.documents, _ = lru.New[documentKey, func() []byte](cachedDocumentCount) // It fails only for a size below 1.
	return p
}

// DescribeMutations returns the last mutation on each route that was requested, for the report of a failure.
func (p *Proxy) DescribeMutations() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return fmt.Sprint(p.mutations)
}

// ServeHTTP implements http.Handler.
func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	seed := p.options.Seed
	if interval := p.options.SeedInterval; interval > 0 {
		intervalCount := time.Since(p.start) / interval
		seed += uint64(intervalCount)
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, p.start.Add((intervalCount+1)*interval))
		defer cancel()
	}

	route := classifyRoute(r.URL)
	mutation := drawMutation(seed, route, &p.options)
	if mutation.String() != "" {
		p.mutex.Lock()
		p.mutations[route] = mutation.String()
		p.mutex.Unlock()
	}
	if err := p.forwardRequest(ctx, w, r, mutation); err != nil {
		panic(http.ErrAbortHandler)
	}
}

func (p *Proxy) forwardRequest(ctx context.Context, w http.ResponseWriter, r *http.Request, mutation *responseMutation) error {
	if mutation.refusalCode != "" {
		body := fmt.Sprintf(`{"error":{"code":%q,"message":"","next_round":%d}}`, mutation.refusalCode, mutation.random.Uint32())
		http.Error(w, body, http.StatusServiceUnavailable)
		return nil
	}
	ctxtime.Sleep(ctx, mutation.responseDelay)

	getLatestRound := func() uint64 {
		headers := p.getHeaders(ctx)
		return headers[len(headers)-1].Round
	}
	response, err := p.sendRequest(ctx, mutation.rewriteURL(*r.URL, getLatestRound), r.Header)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for _, name := range []string{"Content-Type", "ETag", schema.StaleHeader} {
		w.Header()[http.CanonicalHeaderKey(name)] = response.Header.Values(name)
	}
	if mutation.flagsStale {
		w.Header().Set(schema.StaleHeader, "true")
	}
	w.WriteHeader(response.StatusCode)
	if response.StatusCode != http.StatusOK {
		_, err := io.Copy(w, response.Body)
		return err
	}

	editor := &editor{
		responseMutation: mutation, options: &p.options, documents: p.documents,
		getHeaders: func() []chain.CertifiedHeader { return p.getHeaders(ctx) },
	}
	return editor.copyBody(ctx, w, response)
}

func (p *Proxy) sendRequest(ctx context.Context, url string, header http.Header) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{"Accept", "If-None-Match", "Last-Event-Id"} {
		request.Header[name] = header.Values(name)
	}
	return p.httpClient.Do(request)
}

// getHeaders returns at least one header, which is zero if the upstream has no round.
func (p *Proxy) getHeaders(ctx context.Context) []chain.CertifiedHeader {
	if len(p.options.Headers) > 0 {
		return p.options.Headers
	}
	var latest schema.Round
	response, err := p.sendRequest(ctx, p.options.Upstream+"/v1/rounds/latest", nil)
	if err == nil {
		defer response.Body.Close()
		_ = schema.Decode(response.Body, &latest, chain.MaxPairs)
	}
	return []chain.CertifiedHeader{latest.CertifiedHeader}
}
