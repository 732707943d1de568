package client_test

import (
	"context"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// hangRequest is the memoryHost of a paused process.
func hangRequest(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func refuseRequest(*http.Request) (*http.Response, error) { return newRefusal("overloaded") }

func refuseAsPruned(*http.Request) (*http.Response, error) { return newRefusal(schema.CodePruned) }

// newRefusingHost refuses each request with code.
func newRefusingHost(code string) memoryHost {
	return func(*http.Request) (*http.Response, error) { return newRefusal(code) }
}

// overridePath returns a host that passes the requests for urlPath to override.
func (h memoryHost) overridePath(urlPath string, override memoryHost) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		if request.URL.Path == urlPath {
			return override(request)
		}
		return h(request)
	}
}

// overrideProofs returns a host that passes the requests for history proofs to override.
func (h memoryHost) overrideProofs(override memoryHost) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		if strings.HasPrefix(request.URL.Path, "/v1/history/") {
			return override(request)
		}
		return h(request)
	}
}

// overrideUntil passes every request before endTime to override.
func (h memoryHost) overrideUntil(endTime time.Time, override memoryHost) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		if time.Now().Before(endTime) {
			return override(request)
		}
		return h(request)
	}
}

// refuseUntil refuses every request before endTime.
func (h memoryHost) refuseUntil(endTime time.Time) memoryHost {
	return h.overrideUntil(endTime, refuseRequest)
}

// omitAttachedProofs returns a host that attaches no window or path to an answer, as a node that lacks those leaves does.
func (h memoryHost) omitAttachedProofs() memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		query, stripped := request.URL.Query(), request.Clone(request.Context())
		query.Del("proof")
		query.Del("tree_size")
		stripped.URL.RawQuery = query.Encode()
		return h(stripped)
	}
}

// pruneBefore refuses the requests for rounds before firstRound.
func (h memoryHost) pruneBefore(firstRound uint64) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		round, _ := strconv.ParseUint(path.Base(request.URL.Path), 10, 64)
		if round = max(round, parseParameter(request, "from")); round > 0 && round < firstRound {
			refusal := &schema.Error{Code: schema.CodePruned, NextRound: firstRound}
			return newJSONResponse(http.StatusGone, schema.ErrorResponse{Error: refusal})
		}
		return h(request)
	}
}

func (h memoryHost) addLatency(latency time.Duration) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		select {
		case <-time.After(latency):
			return h(request)
		case <-request.Context().Done():
			return hangRequest(request)
		}
	}
}

func (h memoryHost) flagAsStale() memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		response, err := h(request)
		response.Header.Set(schema.StaleHeader, "true")
		return response, err
	}
}

// forgeFirstAnswer lets forged answer the first request for a range or stream.
func (h memoryHost) forgeFirstAnswer(forged *apitest.Network) memoryHost {
	var hasForged atomic.Bool
	serve := func(request *http.Request) (*http.Response, error) {
		if hasForged.Swap(true) {
			return h(request)
		}
		return newMemoryHost(forged)(request)
	}
	return h.overridePath("/v1/rounds", serve).overridePath("/v1/stream", serve)
}

// limitPagesToOneRound answers each range with its first round, after delay.
func (h memoryHost) limitPagesToOneRound(delay time.Duration) memoryHost {
	return h.overridePath("/v1/rounds", func(request *http.Request) (*http.Response, error) {
		if !ctxtime.Sleep(request.Context(), delay) {
			return hangRequest(request)
		}
		query, limited := request.URL.Query(), request.Clone(request.Context())
		query.Set("limit", "1")
		limited.URL.RawQuery = query.Encode()
		return h(limited)
	})
}

// countRequests returns a host that counts its requests in count.
func (h memoryHost) countRequests(count *atomic.Int64) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		count.Add(1)
		return h(request)
	}
}
