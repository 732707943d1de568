package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

// findTranscript returns nil if the store lacks the transcript of a published round.
func (s *Server) findTranscript(number uint64) (*chain.Transcript, error) {
	transcript, err := s.store.Transcript(number)
	if errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrNotFound) {
		return nil, nil
	}
	return transcript, err
}

func (s *Server) serveReveals(w http.ResponseWriter, r *request) error {
	number := r.getPathRound()
	if r.err != nil {
		return r.err
	}
	body, isCached := s.revealBodies.Get(number)
	if !isCached || number < s.store.FirstRetainedRound() {
		var err error
		if body, err = s.encodeReveals(r.Context(), number); err != nil {
			return err
		}
		s.revealBodies.Add(number, body)
	}
	writeBody(w, contentJSON, cacheForever, body)
	return nil
}

func (s *Server) encodeReveals(ctx context.Context, number uint64) ([]byte, error) {
	s.options.AwaitTranscript(ctx, number)
	var body []byte
	var reveals []schema.Reveal
	err := s.workers.runStep(ctx, func() error {
		transcript, err := s.store.Transcript(number)
		if err == nil {
			reveals = schema.NewTranscript(transcript).Reveals
			body = append(append([]byte(`{"seal":`), encodeJSON(transcript.Seal)...), `,"reveals":`...)
		}
		return err
	})
	if errors.Is(err, store.ErrNotFound) {
		return nil, newError(http.StatusNotFound, schema.CodeNotFound, "this node has round %d without its reveals; retry or try another node", number)
	} else if err != nil {
		return nil, err
	}
	body, err = appendList(ctx, s.workers, body, reveals)
	return append(body, '}'), err
}

func (s *Server) serveEvidence(w http.ResponseWriter, r *request) error {
	body, err := appendList(r.Context(), s.workers, []byte(`{"evidence":`), s.store.Evidence())
	if err == nil {
		writeBody(w, contentJSON, cacheNever, append(body, '}'))
	}
	return err
}
