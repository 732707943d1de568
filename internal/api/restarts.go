package api

import (
	"errors"
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

// checkRequestedRound returns why first, the first round of the chain from number on, is no answer for number, or nil.
func checkRequestedRound(number uint64, first *chain.Round) error {
	switch header := &first.Header; {
	case header.IsUnknown(number):
		return &store.UnknownError{Round: number, NextRound: header.Round}
	case !first.IsCertified():
		// An uncertified header proves no gap either, since a rival may have been certified for an earlier round.
		return &store.UnknownError{Round: number}
	case header.Round != number:
		return &store.SkippedError{Round: number, NextRound: header.Round}
	default:
		return nil
	}
}

// includesUncertified reports whether a range or stream has uncertified bases, which only a verifier needs, to link the headers.
func (r representation) includesUncertified() bool { return r.isBinary || r.withProof }

func (r representation) includesRound(round *chain.Round) bool {
	return round.IsCertified() || r.includesUncertified()
}

func (s *Server) serveRestarts(w http.ResponseWriter, r *request) error {
	after := r.getRoundBound("after")
	return respondWithStep(w, r, s, cacheNever, func() (schema.RestartList, error) {
		headers, err := s.store.ListRestarts(after, maxHandoversPerPage)
		if err == nil && len(headers) == 0 && !r.wasRecovered {
			err = errSyncing
		}
		return schema.RestartList{Restarts: append([]chain.CertifiedHeader{}, headers...)}, err
	})
}

func (s *Server) serveOrphans(w http.ResponseWriter, r *request) error {
	after := r.getRoundBound("after")
	return respondWithStep(w, r, s, cacheNever, func() (schema.OrphanList, error) {
		headers, err := s.store.ListOrphans(after, maxHandoversPerPage)
		return schema.OrphanList{Orphans: append([]chain.CertifiedHeader{}, headers...)}, err
	})
}

func (s *Server) serveOrphan(w http.ResponseWriter, r *request) error {
	hash := r.parseHash("orphan", r.PathValue("hash"))
	if r.err != nil {
		return r.err
	}
	var body []byte
	err := s.workers.RunStep(r.Context(), func() error {
		round, transcript, err := s.store.ReadOrphan(hash)
		if err == nil {
			body = appendTranscript(schema.AppendFrame(nil, schema.FrameRound, round.Encode()), transcript)
		}
		return err
	})
	if errors.Is(err, store.ErrNotFound) {
		return newError(http.StatusNotFound, schema.CodeNotFound, "this node has no orphan %s", hash)
	} else if err != nil {
		return err
	}
	writeBody(w, contentFrames, cacheNever, body)
	return nil
}
