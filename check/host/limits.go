package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// A validator's limits in docs/api.md.
const (
	maxSubscriberCount   = 64
	maxConnectionCount   = 256
	maxRequestsPerSecond = 1000
)

func probeLimits(ctx context.Context, url string) error {
	// Each response stays open until this cancellation, so that the streams add up.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	getStatusCode := func(path string) (int, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+path, nil)
		if err != nil {
			return 0, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		context.AfterFunc(ctx, func() { response.Body.Close() })
		return response.StatusCode, nil
	}
	for path, expected := range map[string]int{
		"/v1/rounds?limit=1001": http.StatusBadRequest,
		"/v1/rounds/latest?pairs=BTC-USD" + strings.Repeat(",BTC-USD", 512): http.StatusBadRequest,
		"/v1/prices/" + strings.Repeat("A", 32<<10):                         http.StatusRequestHeaderFieldsTooLarge,
	} {
		if statusCode, err := getStatusCode(path); statusCode != expected {
			return errors.Join(fmt.Errorf("%.40s has status %d, expected %d", path, statusCode, expected), errors.Unwrap(err))
		}
	}
	for range maxSubscriberCount + 1 {
		if statusCode, err := getStatusCode("/v1/stream?pairs=BTC-USD"); err != nil || statusCode == http.StatusServiceUnavailable {
			return err
		}
	}
	return fmt.Errorf("none of %d subscribers was refused", maxSubscriberCount+1)
}

// probeConnectionLimit requires a refusal by connection limit+1, and service again once the connections are closed.
func probeConnectionLimit(ctx context.Context, url string, limit int) error {
	if err := exhaustConnections(ctx, url, limit); err != nil {
		return err
	}
	transport := &http.Transport{DisableKeepAlives: true}
	return retry(ctx, func() error { return requestHealth(ctx, transport, url) })
}

func exhaustConnections(ctx context.Context, url string, limit int) error {
	for count := range limit + 1 {
		// Each transport keeps one idle connection.
		transport := &http.Transport{}
		defer transport.CloseIdleConnections()
		// Other clients hold less than half of the connections.
		if err := requestHealth(ctx, transport, url); errors.Is(err, errOverloaded) && count >= limit/2 {
			return nil
		} else if err != nil {
			return fmt.Errorf("connection %d: %w", count+1, err)
		}
	}
	return fmt.Errorf("none of %d connections was refused", limit+1)
}

// probeRateLimit sends the requests of 3 s. All must succeed, and those beyond a burst of 1 s must be delayed.
func probeRateLimit(ctx context.Context, url string, requestsPerSecond int) error {
	startTime, requestCount := time.Now(), 3*requestsPerSecond
	for index := range requestCount {
		if err := requestHealth(ctx, http.DefaultTransport, url); err != nil {
			return fmt.Errorf("request %d: %w", index+1, err)
		}
	}
	if elapsed := time.Since(startTime); elapsed < 2*time.Second {
		return fmt.Errorf("%d requests took %s, expected at least 2s", requestCount, elapsed)
	}
	return nil
}

var errOverloaded = errors.New("/healthz has status 503")

func requestHealth(ctx context.Context, transport http.RoundTripper, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		_, err = io.Copy(io.Discard, response.Body)
		return err
	case http.StatusServiceUnavailable:
		return errOverloaded
	}
	return fmt.Errorf("/healthz has status %d, expected 200 or 503", response.StatusCode)
}
