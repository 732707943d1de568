package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

func (s *Server) servePrice(w http.ResponseWriter, r *request) error {
	pair, number := r.parsePair(r.PathValue("pair")), r.getInteger("round", 1, maxRoundParameter, 0)
	minRound, isLastPriced := r.getRoundBound("min_round"), r.getSwitch("last_priced", "false", "true")
	if number != 0 && minRound != 0 {
		r.recordError("round=%d and min_round=%d exclude each other", number, minRound)
	}
	if r.err != nil {
		return r.err
	}
	var round *encodedRound
	var age staleness
	var err error
	if number != 0 {
		round, err = s.loadRound(r.Context(), number, representation{pairs: []string{pair}})
	} else {
		round, age, err = s.getLatestRound(minRound)
	}
	if err != nil {
		return err
	}
	index := round.committee.FindPair(pair)
	if index < 0 {
		refusal, err := s.explainUnlisted(r.Context(), pair, round.Header.Round)
		if err != nil {
			return err
		}
		return refusal
	}
	if isLastPriced && !round.Results[index].IsPriced() {
		if round, err = s.loadLastPriced(r.Context(), pair, round); err != nil {
			return err
		}
		if index = round.committee.FindPair(pair); age == fresh {
			age = s.computeStaleness(round, true)
		}
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	fields := round.getPairJSON(index)
	*buffer = append(append((*buffer)[:0], round.getHeaderJSON()...), ',')
	*buffer = age.appendEnd(append(*buffer, fields[1:len(fields)-1]...))
	writeValue(w, r, contentJSON, round, age, *buffer)
	return nil
}

// loadLastPriced returns the newest round up to newest in which pair has a price.
func (s *Server) loadLastPriced(ctx context.Context, pair string, newest *encodedRound) (*encodedRound, error) {
	var number uint64
	err := s.workers.runStep(ctx, func() error {
		round, err := s.store.LastPriced(pair, newest.Header.Height)
		if err == nil {
			number = round.Header.Round
		}
		return err
	})
	if errors.Is(err, store.ErrNotFound) {
		return nil, newError(http.StatusNotFound, schema.CodeNeverPriced, "this node has no priced result of %s up to round %d", pair, newest.Header.Round)
	} else if err != nil {
		return nil, err
	}
	return s.loadRound(ctx, number, representation{pairs: []string{pair}})
}

// explainUnlisted returns the refusal for a pair that the committee of round does not list.
func (s *Server) explainUnlisted(ctx context.Context, pair string, round uint64) (*apiError, error) {
	firstRound, err := s.history.findFirstListing(ctx, pair)
	if firstRound != 0 && firstRound <= round {
		return newError(http.StatusGone, schema.CodeDelisted, "pair %s was delisted by round %d; earlier rounds still have it", pair, round), err
	}
	return newError(http.StatusNotFound, schema.CodeUnknownPair, "pair %s is not listed in round %d", pair, round), err
}
