package host

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// A validator's limits in docs/reference/api.md.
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
		"/v1/prices/" + strings.Repeat("A", 48<<10):                         http.StatusRequestHeaderFieldsTooLarge,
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
func probeConnectionLimit(ctx context.Context, address string, limit int) error {
	servedCount, err := requestHealth(ctx, address, limit+1, 1)
	if err == nil {
		return fmt.Errorf("none of %d connections was refused", limit+1)
	}
	// Other clients hold less than half of the connections.
	if !errors.Is(err, errOverloaded) || servedCount < limit/2 {
		return fmt.Errorf("connection %d: %w", servedCount+1, err)
	}
	return retry(ctx, func() error { _, err := requestHealth(ctx, address, limit/2, 1); return err })
}

// probeRateLimit sends the requests of 3 s. All must succeed, and those beyond a burst of 1 s must be delayed.
func probeRateLimit(ctx context.Context, address string, requestsPerSecond int) error {
	startTime := time.Now()
	servedCount, err := requestHealth(ctx, address, 1, 3*requestsPerSecond)
	if err != nil {
		return fmt.Errorf("request %d: %w", servedCount+1, err)
	}
	if elapsed := time.Since(startTime); elapsed < 2*time.Second {
		return fmt.Errorf("%d requests took %s, expected at least 2s", servedCount, elapsed)
	}
	return nil
}

var errOverloaded = errors.New("/healthz has status 503")

// requestHealth keeps every connection open until it returns. It cannot use http.Transport,
// which discards a refusal that arrives before the request is sent.
func requestHealth(ctx context.Context, address string, connectionCount, requestsPerConnection int) (servedCount int, err error) {
	for range connectionCount {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return servedCount, err
		}
		defer connection.Close()
		defer context.AfterFunc(ctx, func() { connection.Close() })()
		reader := bufio.NewReader(connection)
		for range requestsPerConnection {
			_, writeErr := io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: "+address+"\r\n\r\n")
			if err := errors.Join(readHealth(reader), writeErr); err != nil {
				return servedCount, err
			}
			servedCount++
		}
	}
	return servedCount, nil
}

func readHealth(reader *bufio.Reader) error {
	response, err := http.ReadResponse(reader, nil)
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
