package apiclient

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
)

const (
	// maxRetryAfter bounds the time for which one response suspends requests.
	maxRetryAfter = time.Minute
	allRoutes     = "*"
)

// routePattern matches the part of a path that a node limits separately, so that refused history suspends no latest value.
var routePattern = regexp.MustCompile(`^/v1/[a-z]+(/latest|/)?`)

// retryTimes maps a route, or allRoutes, to its newest *suspension.
type retryTimes struct{ suspensions sync.Map }

type suspension struct {
	until   time.Time
	refusal error
}

// checkRequest repeats the refusal that has suspended the requests for path, or returns nil.
func (r *retryTimes) checkRequest(path string) error {
	for _, route := range []string{allRoutes, routePattern.FindString(path)} {
		stored, _ := r.suspensions.Load(route)
		if s, ok := stored.(*suspension); ok && time.Now().Before(s.until) {
			return fmt.Errorf("%w; waiting for the end of its Retry-After", s.refusal)
		}
	}
	return nil
}

// recordRefusal applies the Retry-After of a rate limit or an overload. A node's other refusals, such as syncing, can end at any moment.
func (r *retryTimes) recordRefusal(path string, response *http.Response, refusal error) {
	var delay time.Duration
	field := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(field, 10, 32); err == nil {
		delay = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(field); err == nil {
		delay = time.Until(date)
	}

	suspended := &suspension{time.Now().Add(min(delay, maxRetryAfter)), refusal}
	switch code := GetErrorCode(refusal); {
	case delay <= 0:
	case response.StatusCode == http.StatusTooManyRequests:
		r.suspensions.Store(allRoutes, suspended)
	case code == "" || code == schema.CodeOverloaded:
		r.suspensions.Store(routePattern.FindString(path), suspended)
	}
}
