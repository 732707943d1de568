package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

// Header values, shared between responses to avoid allocations.
var (
	cacheForever    = []string{"public, max-age=31536000, immutable"}
	cacheRevalidate = []string{"public, no-cache"}
	cacheNever      = []string{"no-store"}
	contentJSON     = []string{"application/json"}
	contentFrames   = []string{schema.FramesContentType}
	anyValue        = []string{"*"}
	noSniff         = []string{"nosniff"}
)

// bufferPool holds the buffers in which responses are assembled from cached parts.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// apiError is a refusal with its HTTP status.
type apiError struct {
	status int
	body   schema.Error
}

func (e *apiError) Error() string { return e.body.Message }

func (e *apiError) encodeBody() []byte {
	return append(encodeJSON(schema.ErrorResponse{Error: &e.body}), '\n')
}

func newError(status int, code, format string, arguments ...any) *apiError {
	return &apiError{status, schema.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}}
}

func newBadRequestError(format string, arguments ...any) *apiError {
	return newError(http.StatusBadRequest, schema.CodeBadRequest, format, arguments...)
}

func newOverloadError(limit string) *apiError {
	return newError(http.StatusServiceUnavailable, schema.CodeOverloaded, "this node is at its limit of %s", limit)
}

// classifyError hides the text of unexpected errors, which can name files.
func (s *Server) classifyError(r *http.Request, err error) *apiError {
	if refusal, ok := errors.AsType[*apiError](err); ok {
		return refusal
	}
	if skipped, ok := errors.AsType[*store.SkippedError](err); ok {
		return &apiError{http.StatusGone, schema.Error{Code: schema.CodeSkipped, Message: skipped.Error(), NextRound: skipped.NextRound}}
	}
	switch {
	case errors.Is(err, store.ErrNotPublished):
		return newError(http.StatusNotFound, schema.CodeNotPublished, "the round is not published: the latest is %d", s.store.LatestHeader().Round)
	case errors.Is(err, store.ErrPruned):
		return newError(http.StatusGone, schema.CodePruned, "%s", err)
	case r.Context().Err() == nil && !errors.Is(err, store.ErrDamaged):
		s.options.Logger.Warn("API read failed", "path", r.URL.Path, "error", err)
	}
	return newError(http.StatusServiceUnavailable, schema.CodeUnavailable, "this node cannot read the data; try another node")
}

func (s *Server) writeError(w http.ResponseWriter, r *http.Request, route string, err error) {
	refusal, header := s.classifyError(r, err), w.Header()
	s.metrics.requests.WithLabelValues(route, refusal.body.Code).Inc()
	header["Content-Type"], header["Cache-Control"] = contentJSON, cacheNever
	if refusal.body.Code == schema.CodeSkipped {
		header["Cache-Control"] = cacheForever
	}
	if refusal.status == http.StatusServiceUnavailable {
		header.Set("Retry-After", "1")
	}
	w.WriteHeader(refusal.status)
	_, _ = w.Write(refusal.encodeBody())
}

// writeBody ignores a failed write, which means that the client has gone.
func writeBody(w http.ResponseWriter, contentType, cacheControl []string, body []byte) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"], header["Content-Length"] = contentType, cacheControl, []string{strconv.Itoa(len(body))}
	_, _ = w.Write(body)
}

// staleness is the `stale` field of a response.
type staleness int

const (
	// historical answers name their round, and have no such field.
	historical staleness = iota
	fresh
	stale
)

// appendEnd closes the JSON object that buffer holds.
func (s staleness) appendEnd(buffer []byte) []byte {
	return append(buffer, [...]string{historical: "}", fresh: `,"stale":false}`, stale: `,"stale":true}`}[s]...)
}

// writeValue writes a body that depends only on the URL, round and age.
func writeValue(w http.ResponseWriter, r *request, contentType []string, round *encodedRound, age staleness, body []byte) {
	if age == historical {
		writeBody(w, contentType, cacheForever, body)
		return
	}
	// The tag is weak because nodes hold different certificates.
	header, tag := w.Header(), round.entityTags[age]
	header["Etag"] = tag
	if contentType[0] == schema.FramesContentType {
		header[schema.StaleHeader], header["Access-Control-Expose-Headers"] = []string{strconv.FormatBool(age == stale)}, anyValue
	}
	if strings.Contains(r.Header.Get("If-None-Match"), tag[0]) {
		header["Cache-Control"] = cacheRevalidate
		w.WriteHeader(http.StatusNotModified)
		return
	}
	writeBody(w, contentType, cacheRevalidate, body)
}

// encodeJSON panics on a type that JSON cannot hold, which is a programming error.
func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}

// encodeOpenObject encodes a struct without its closing brace, so that fields can follow.
func encodeOpenObject(value any) []byte {
	data := encodeJSON(value)
	return data[:len(data)-1]
}

// appendList appends a long JSON array, one worker step per item.
func appendList[T any](ctx context.Context, workers *workerPool, buffer []byte, items []T) ([]byte, error) {
	buffer = append(buffer, '[')
	for index := range items {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if err := workers.runStep(ctx, func() error { buffer = append(buffer, encodeJSON(&items[index])...); return nil }); err != nil {
			return nil, err
		}
	}
	return append(buffer, ']'), nil
}
