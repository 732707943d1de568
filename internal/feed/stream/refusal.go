package stream

import (
	"fmt"
	"net/http"
	"time"

	"github.com/pico-markets/oracle/internal/support/httpclient"
)

const (
	// Binance and MEXC report a ban with status 418, and document its duration as minBanTime to maxBanTime.
	minBanTime = 2 * time.Minute
	maxBanTime = 72 * time.Hour
	// maxRateLimitTime caps the Retry-After of status 429, so that one wrong header cannot disable a source for long.
	maxRateLimitTime = 10 * time.Minute
)

// ParseRateLimit returns the delay that a response with status 418 or 429 demands, which may be 0, and false for any other status.
// It applies to polls and to handshakes.
func ParseRateLimit(response *http.Response) (time.Duration, bool) {
	switch response.StatusCode {
	case http.StatusTooManyRequests:
		return httpclient.ParseRetryAfter(response.Header, maxRateLimitTime), true
	case http.StatusTeapot:
		if delay := httpclient.ParseRetryAfter(response.Header, maxBanTime); delay > 0 {
			return delay, true
		}
		return minBanTime, true
	}
	return 0, false
}

// DescribeStatus returns an HTTP status with the cause that vendors document for it.
func DescribeStatus(statusCode int) string {
	description := fmt.Sprintf("HTTP status %d", statusCode)
	switch statusCode {
	case http.StatusUnauthorized:
		return description + ": the vendor requires a valid API key"
	case http.StatusForbidden:
		return description + ": the vendor refuses this region, address or account"
	case http.StatusTeapot:
		return description + ": the vendor has banned this address"
	case http.StatusUnavailableForLegalReasons:
		return description + ": the vendor does not serve this region"
	}
	return description
}
