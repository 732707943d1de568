package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api/httpserver"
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

var errSyncing = newError(http.StatusServiceUnavailable, schema.CodeSyncing, "this node is catching up")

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
func (s *Server) classifyError(r *request, err error) *apiError {
	if refusal, ok := errors.AsType[*apiError](err); ok {
		return refusal
	}
	if skipped, ok := errors.AsType[*store.SkippedError](err); ok {
		return &apiError{http.StatusGone, schema.Error{Code: schema.CodeSkipped, Message: skipped.Error(), NextRound: skipped.NextRound}}
	}
	if unknown, ok := errors.AsType[*store.UnknownError](err); ok {
		return &apiError{http.StatusGone, schema.Error{Code: schema.CodeUnknown, Message: unknown.Error(), NextRound: unknown.NextRound}}
	}
	switch {
	case errors.Is(err, store.ErrMissing), errors.Is(err, store.ErrHistoryMissing):
		return errSyncing
	case errors.Is(err, store.ErrNotPublished) && strings.HasPrefix(r.Pattern, "/v1/history/"):
		return newError(http.StatusServiceUnavailable, schema.CodeBehind, "this node's history has %d leaves",
			s.store.LatestHeader().HistorySize())
	case errors.Is(err, store.ErrNotPublished) && !r.wasRecovered:
		// After a lost or old disk, this node may have served the round before.
		return errSyncing
	case errors.Is(err, store.ErrBeforeFirstRound):
		return newError(http.StatusNotFound, schema.CodeBeforeFirstRound, "%s", err)
	case errors.Is(err, store.ErrNotPublished):
		return newError(http.StatusNotFound, schema.CodeNotPublished, "the round is not published: the latest is %d",
			s.store.LatestHeader().Round)
	case errors.Is(err, store.ErrPruned):
		refusal := newError(http.StatusGone, schema.CodePruned, "%s", err)
		if errors.Is(err, store.ErrBeforeCheckpoint) {
			refusal.body.NextRound = s.store.FirstRound()
		}
		return refusal
	case r.Context().Err() == nil && !errors.Is(err, store.ErrDamaged):
		s.options.Logger.Warn("API read failed", "path", r.URL.Path, "error", err)
	}
	return newError(http.StatusServiceUnavailable, schema.CodeUnavailable, "this node cannot read the data; try another node")
}

func (s *Server) writeError(w http.ResponseWriter, r *request, route string, err error) {
	refusal, header := s.classifyError(r, err), w.Header()
	s.metrics.requests.WithLabelValues(route, refusal.body.Code).Inc()
	header["Content-Type"], header["Cache-Control"] = contentJSON, cacheNever
	if refusal.body.Code == schema.CodeSkipped {
		header["Cache-Control"] = cacheForever
	}
	if refusal.status == http.StatusServiceUnavailable {
		header["Retry-After"], header["Access-Control-Expose-Headers"] = []string{"1"}, anyValue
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

// setStreamedHeaders precedes a body without a length. HTTP/1.0 has no last chunk, so a cache could not see its truncation.
func setStreamedHeaders(w http.ResponseWriter, r *request, contentType, cacheControl []string) {
	if !r.ProtoAtLeast(1, 1) {
		cacheControl = cacheNever
	}
	w.Header()["Content-Type"], w.Header()["Cache-Control"] = contentType, cacheControl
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

// writeList writes a JSON object that ends in a long array, one worker step per item. prefix is the
// text up to the array.
func writeList[T any](w http.ResponseWriter, r *request, workers *httpserver.Workers, cacheControl []string, prefix string, items []T) {
	setStreamedHeaders(w, r, contentJSON, cacheControl)
	_, err := io.WriteString(w, prefix+"[")
	for index := 0; index < len(items) && err == nil; index++ {
		var encoded []byte
		err = workers.RunStep(r.Context(), func() error { encoded = encodeJSON(&items[index]); return nil })
		if index < len(items)-1 {
			encoded = append(encoded, ',')
		}
		if err == nil {
			_, err = w.Write(encoded)
		}
	}
	if err != nil {
		// Ending the body normally would let a cache keep a truncated list.
		panic(http.ErrAbortHandler)
	}
	_, _ = io.WriteString(w, "]}")
}
