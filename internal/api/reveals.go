package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

// findTranscript returns nil if the store lacks the transcript of a published round.
func (s *Server) findTranscript(number uint64) (*chain.Transcript, error) {
	transcript, err := s.store.Transcript(number)
	if _, isUnknown := errors.AsType[*store.UnknownError](err); isUnknown || errors.Is(err, store.ErrPruned) || errors.Is(err,
		store.ErrNotFound) {
		return nil, nil
	}
	return transcript, err
}

func (s *Server) appendTranscriptFrame(ctx context.Context, buffer []byte, number uint64) ([]byte, error) {
	s.options.AwaitTranscript(ctx, number)
	err := s.workers.RunStep(ctx, func() error {
		transcript, err := s.findTranscript(number)
		buffer = appendTranscript(buffer, transcript)
		return err
	})
	return buffer, err
}

// appendTranscript appends the frame of transcript, which is empty for nil.
func appendTranscript(buffer []byte, transcript *chain.Transcript) []byte {
	if transcript == nil {
		return schema.AppendFrame(buffer, schema.FrameTranscript, nil)
	}
	return schema.AppendFrame(buffer, schema.FrameTranscript, transcript.Encode())
}

func (s *Server) serveReveals(w http.ResponseWriter, r *request) error {
	number := r.getPathRound()
	if r.err != nil {
		return r.err
	}
	s.options.AwaitTranscript(r.Context(), number)
	var prefix string
	var reveals []schema.Reveal
	err := s.workers.RunStep(r.Context(), func() error {
		transcript, err := s.store.Transcript(number)
		if err == nil {
			reveals, prefix = schema.NewTranscript(transcript).Reveals, `{"seal":`+string(encodeJSON(transcript.Seal))+`,"reveals":`
		}
		return err
	})
	if errors.Is(err, store.ErrNotFound) {
		return newError(http.StatusNotFound, schema.CodeNotFound, "this node has round %d without its reveals; retry or try another node",
			number)
	} else if err != nil {
		return err
	}
	writeList(w, r, s.workers, cacheForever, prefix, reveals)
	return nil
}

func (s *Server) serveEvidence(w http.ResponseWriter, r *request) error {
	writeList(w, r, s.workers, cacheNever, `{"evidence":`, s.store.Evidence())
	return nil
}

func (s *Server) serveForks(w http.ResponseWriter, r *request) error {
	writeList(w, r, s.workers, cacheNever, `{"forks":`, s.store.Forks())
	return nil
}
