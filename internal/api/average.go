package api

import (
	"net/http"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

type averageAnswer struct {
	*chain.Average
	// IsProvisional means that a round of the window lacks its certificate, whose arrival changes the average.
	IsProvisional bool `json:"provisional,omitzero"`
}

// serveAverage computes from stored rounds. A client verifies it from the range with the same times.
func (s *Server) serveAverage(w http.ResponseWriter, r *request) error {
	pair, fromMs, toMs := r.parsePair(r.PathValue("pair")), r.getTime("from_ms"), r.getTime("to_ms")
	if fromMs == noTime || toMs <= fromMs {
		r.recordError("from_ms is %.20q and to_ms is %.20q, expected two times in Unix milliseconds, the first below the second",
			r.query.Get("from_ms"), r.query.Get("to_ms"))
	}
	if r.err != nil {
		return r.err
	}
	var span heightSpan
	var isFinal bool
	err := s.workers.RunStep(r.Context(), func() (err error) {
		span, isFinal, err = s.findSpan(rangeQuery{limit: maxAverageRounds + 1, fromMs: fromMs, toMs: toMs - 1})
		return err
	})
	switch {
	case err != nil:
		return err
	case span.count > maxAverageRounds:
		return newBadRequestError("from_ms=%d and to_ms=%d span more than %d rounds", fromMs, toMs, maxAverageRounds)
	case !isFinal:
		return store.ErrNotPublished
	}
	averager, wasListed := chain.NewAverager(s.options.Genesis, pair, fromMs, toMs), false
	cacheControl, isProvisional := cacheForever, false
	for index := range span.count {
		err := s.workers.RunStep(r.Context(), func() error {
			round, committee, err := s.rounds.readRound(span.getHeight(index))
			if err != nil {
				return err
			}
			price, pairIndex := chain.NoPrice, committee.FindPair(pair)
			if pairIndex >= 0 {
				price, wasListed = round.Results[pairIndex].Price, true
			}
			if round.IsCertified() {
				averager.AddRound(&round.Header, price, pairIndex >= 0)
			} else {
				averager.AddUncertifiedRound(&round.Header)
				cacheControl, isProvisional = cacheNever, true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if !wasListed {
		if err := s.checkPairsExist(r.Context(), []string{pair}); err != nil {
			return err
		}
	}
	writeBody(w, contentJSON, cacheControl, encodeJSON(averageAnswer{averager.ComputeAverage(), isProvisional}))
	return nil
}
