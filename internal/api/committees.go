package api

import (
	"errors"
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

const firstRoundHeight = 2

func (s *Server) serveCommittee(w http.ResponseWriter, r *request) error {
	hash := r.parseHash("committee", r.PathValue("hash"))
	if r.err != nil {
		return r.err
	}
	body, isCached := s.committeeBodies.Get(hash)
	if !isCached {
		err := s.workers.RunStep(r.Context(), func() error {
			// Every subscriber asks at a handover, and all but the first find it cached by now.
			body, isCached = s.committeeBodies.Get(hash)
			if isCached {
				return nil
			}
			committee, err := s.store.Committee(hash)
			if err == nil {
				body = encodeJSON(committee)
				s.committeeBodies.Add(hash, body)
			}
			return err
		})
		switch {
		case errors.Is(err, store.ErrNotFound) && !r.wasRecovered:
			return errSyncing
		case errors.Is(err, store.ErrNotFound):
			return newError(http.StatusNotFound, schema.CodeNotFound, "this node has no committee %s", hash)
		case err != nil:
			return err
		}
	}
	writeBody(w, contentJSON, cacheForever, body)
	return nil
}

func (s *Server) serveHandovers(w http.ResponseWriter, r *request) error {
	hash := s.options.Genesis.Committee.Hash()
	if r.query.Has("committee") {
		hash = r.parseHash("committee", r.query.Get("committee"))
	}
	if r.err != nil {
		return r.err
	}
	index, err := s.history.loadIndex(r.Context())
	if err != nil {
		return err
	}
	handovers := s.history.listHandoversFrom(index, hash)
	switch {
	case len(handovers) > 0:
	case !r.wasRecovered:
		return errSyncing
	case hash == index.committee.Hash():
	case index.hasGap:
		return store.ErrDamaged
	case s.store.FirstHeight() > firstRoundHeight:
		return newError(http.StatusGone, schema.CodePruned, "this node started from a checkpoint, and has no handover of committee %s",
			hash)
	default:
		return newError(http.StatusNotFound, schema.CodeNotFound, "committee %s is not active in any round that this node has", hash)
	}
	cacheControl := cacheNever
	if len(handovers) >= maxHandoversPerPage {
		handovers, cacheControl = handovers[:maxHandoversPerPage], cacheForever
	}
	writeList(w, r, s.workers, cacheControl, `{"handovers":`, handovers)
	return nil
}
