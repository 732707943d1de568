package httpclient

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"
)

// DescribeNetworkError returns the message of the socket or certificate error in err. It reports false
// for any other error, whose message could quote the URL, an API key or the response.
func DescribeNetworkError(err error) (message string, ok bool) {
	if networkError, ok := errors.AsType[*net.OpError](err); ok {
		return networkError.Error(), true
	}
	if certificateError, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return certificateError.Error(), true
	}
	return "", false
}

// ParseRetryAfter returns the delay of the Retry-After header, from 0 to maxDelay. It measures a date
// from the server's Date header, so that clock skew has no effect.
func ParseRetryAfter(header http.Header, maxDelay time.Duration) time.Duration {
	value := header.Get("Retry-After")
	seconds, err := strconv.ParseUint(value, 10, 64)
	if err == nil || errors.Is(err, strconv.ErrRange) {
		if seconds > uint64(maxDelay/time.Second) {
			return maxDelay
		}
		return time.Duration(seconds) * time.Second
	}

	retryAt, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	serverTime, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		serverTime = time.Now()
	}
	return min(max(retryAt.Sub(serverTime), 0), maxDelay)
}
