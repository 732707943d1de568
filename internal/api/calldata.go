package api

import (
	"errors"
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/store"
)

func (s *Server) serveCalldata(w http.ResponseWriter, r *request) error {
	if !r.query.Has("pairs") {
		r.recordError("pairs is missing, expected one or more pairs such as BTC-USD,ETH-USD")
	}
	pairs, options := r.parsePairList(r.query.Get("pairs")), evm.Options{IncludeKeys: r.getSwitch("include_keys", "false", "true")}
	round, err := s.selectCalldataRound(r)
	if err != nil {
		return err
	}
	var fields []byte
	err = s.workers.RunStep(r.Context(), func() error {
		update, err := round.getEncoder().EncodeUpdate(pairs, options)
		if err == nil {
			fields = encodeOpenObject(update)
		}
		return err
	})
	switch isUnknownPair := errors.Is(err, evm.ErrUnknownPair); {
	case (isUnknownPair || errors.Is(err, evm.ErrFormat1)) && round.mayBeSuperseded:
		return errSyncing
	case isUnknownPair:
		return newError(http.StatusNotFound, schema.CodeUnknownPair, "round %d: %s", round.Header.Round, err)
	case errors.Is(err, evm.ErrFormat1):
		return newError(http.StatusNotFound, schema.CodeNotFound, "%s", err)
	case err != nil:
		return err
	}
	writeValue(w, r, contentJSON, round.encodedRound, round.age, func(body *bodyWriter) {
		body.writeBytes(fields)
		body.writeText(round.age.getObjectEnd())
	})
	return nil
}

// selectCalldataRound is selectRound with the parameter after_ms, which selects the successor of the round just before that time.
func (s *Server) selectCalldataRound(r *request) (selectedRound, error) {
	afterMs := r.getTime("after_ms")
	r.checkExclusive("after_ms", "round")
	r.checkExclusive("after_ms", "min_round")
	if afterMs == noTime || r.err != nil {
		return s.selectRound(r, []string{})
	}
	parent, err := s.loadRoundAtTime(r, afterMs-1, representation{pairs: []string{}})
	if err != nil {
		return selectedRound{}, err
	}
	if parent.next == nil {
		return selectedRound{}, store.ErrNotPublished
	}
	round, err := s.loadRound(r.Context(), parent.next.Round, representation{pairs: []string{}})
	return selectedRound{encodedRound: round, age: historical}, err
}
