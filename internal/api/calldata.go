package api

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/store"
)

func (s *Server) serveCalldata(w http.ResponseWriter, r *request) error {
	if !r.query.Has("pairs") {
		r.recordError("pairs is missing, expected one or more pairs such as BTC-USD,ETH-USD")
	}
	pairs, options := r.parsePairList(r.query.Get("pairs")), evm.Options{IncludeKeys: r.getSwitch("include_keys", "false", "true")}
	if r.err == nil {
		// A caller indexes pair_ids by its request, so repeated pairs stay.
		pairs = strings.Split(r.query.Get("pairs"), ",")
	}
	round, err := s.selectCalldataRound(r)
	if err != nil {
		return err
	}
	var fields []byte
	encoder := s.getEncoder(round.encodedRound)
	if round.age == fresh {
		// At a short period, the wait for late votes can exceed the round's remaining freshness.
		round.age = s.computeStaleness(round.encodedRound, r.wasRecovered)
	}
	err = s.workers.RunStep(r.Context(), func() error {
		update, err := encoder.EncodeUpdate(pairs, options)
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
	if s.getServedHeader().TimestampMs < afterMs {
		_, _, err := s.getLatestRound(0)
		return selectedRound{}, cmp.Or(err, store.ErrNotPublished)
	}
	var first *chain.Round
	err := s.workers.RunStep(r.Context(), func() error {
		// As in provePriceAfter, the parent needs no certificate.
		parent, err := s.store.RoundAtOrBeforeTime(afterMs - 1)
		if err == nil {
			first, err = s.store.RoundAtHeight(parent.Header.Height + 2)
		}
		return err
	})
	if err != nil {
		return selectedRound{}, err
	}
	if header := &first.Header; header.FollowsRestart() && afterMs <= s.options.Genesis.SampleTimeMs(header.Incarnation) {
		return selectedRound{}, &store.UnknownError{Round: header.PreviousRound + 1, NextRound: header.Round}
	}
	round, err := s.loadRound(r.Context(), first.Header.Round, representation{pairs: []string{}})
	return selectedRound{encodedRound: round, age: historical}, err
}

func (s *Server) serveCertificate(w http.ResponseWriter, r *request) error {
	number := r.getPathRound()
	if r.err != nil {
		return r.err
	}
	r.isSmallRead = true
	round, err := s.loadRound(r.Context(), number, representation{pairs: []string{}})
	if err != nil {
		return err
	}
	// Another node, or this one after its next start, can have more signers.
	writeBody(w, contentJSON, cacheNever, encodeJSON(new(s.getFullestCertificate(round))))
	return nil
}

// getFullestCertificate may wait for peers or upstreams, so it must not occupy a worker.
func (s *Server) getFullestCertificate(round *encodedRound) chain.Certificate {
	// The copy of the header keeps the round's results out of the cache.
	request := latevotes.Request{Header: new(round.Header), Committee: round.committee, Certificate: round.Certificate}
	return s.certificates.GetCertificate(request, s.store.LatestHeight())
}

func (s *Server) getEncoder(round *encodedRound) *evm.Encoder {
	if round.encoder.Load() == nil {
		withLateVotes := *round.Round
		withLateVotes.Certificate = s.getFullestCertificate(round)
		round.encoder.CompareAndSwap(nil, evm.NewEncoder(&withLateVotes, round.committee, round.getTree))
	}
	return round.encoder.Load()
}
