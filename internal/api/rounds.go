package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

// checkFork refuses latest values after a fork, because nothing says which branch is the right one.
func (s *Server) checkFork() error {
	if forks := s.store.Forks(); len(forks) > 0 {
		return newError(http.StatusServiceUnavailable, schema.CodeFork, "the chain has forked by round %d; /v1/forks has both certificates",
			forks[0].GetRound())
	}
	return nil
}

// getLatestRound returns the newest round if this node may answer with it.
func (s *Server) getLatestRound(minRound uint64) (*encodedRound, staleness, error) {
	if err := s.checkFork(); err != nil {
		return nil, stale, err
	}
	// The status is read first, so that IsRecovered never applies to a round read before the recovery.
	status := s.options.Status()
	round, err := s.rounds.getLatest()
	switch {
	case err != nil:
		return nil, stale, err
	case !status.IsRecovered && status.RefusesLatest:
		return nil, stale, errSyncing
	case round == nil:
		return nil, stale, newError(http.StatusServiceUnavailable, schema.CodeNoRound, "this node has no round yet")
	case round.Header.Round < minRound:
		return nil, stale, newError(http.StatusServiceUnavailable, schema.CodeBehind, "min_round is %d, this node's latest round is %d",
			minRound, round.Header.Round)
	}
	if err := s.checkArrival(&round.Header); err != nil {
		return nil, stale, err
	}
	return round, s.computeStaleness(round, status.IsRecovered), nil
}

// getServedHeader returns the newest certified header, or that of the genesis.
func (s *Server) getServedHeader() *chain.Header {
	if round := s.store.LatestCertified(); round != nil {
		return &round.Header
	}
	return s.options.Genesis.Header()
}

// isHistory reports whether the first published round from number on precedes the latest one.
func (s *Server) isHistory(number uint64) bool { return number <= s.getServedHeader().PreviousRound }

// isRecent reports whether the rounds from number on are among the last CachedRounds.
func (s *Server) isRecent(number uint64) bool {
	return !s.isHistory(number) || number+uint64(s.options.Limits.CachedRounds) > s.store.LatestHeader().Round
}

// findLatestAtOrAfter returns the first published round from number on if that is the latest one, and nil if it is history.
func (s *Server) findLatestAtOrAfter(number uint64) (*encodedRound, error) {
	round, err := s.rounds.getLatest()
	switch {
	case err != nil:
		return nil, err
	case round == nil || number > round.Header.Round:
		return nil, store.ErrNotPublished
	case number > round.Header.PreviousRound:
		return round, nil
	}
	return nil, nil
}

// loadAtOrAfter returns the first published round from number on. Only the latest round is served
// without a worker, so that history never delays it.
func (s *Server) loadAtOrAfter(ctx context.Context, number uint64, selected representation) (*encodedRound, error) {
	round, err := s.findLatestAtOrAfter(number)
	if round != nil || err != nil {
		return round, err
	}
	err = s.workers.RunStep(ctx, func() error {
		round, err = s.rounds.loadAtOrAfter(number)
		if err == nil {
			round.encodeParts(selected)
		}
		return err
	})
	return round, err
}

func (s *Server) loadRound(ctx context.Context, number uint64, selected representation) (*encodedRound, error) {
	round, err := s.loadAtOrAfter(ctx, number, selected)
	if err == nil {
		err = checkRequestedRound(number, round.Round)
	}
	return round, err
}

// loadIndexFor returns the index that writeOpenRound needs, which is nil if round lists every selected pair.
func (s *Server) loadIndexFor(ctx context.Context, round *encodedRound, selected representation) (*termIndex, error) {
	return s.loadListings(ctx, round.committee, round.Header.Round, selected.pairs)
}

// loadListings returns nil if committee lists all pairs, and store.ErrDamaged if damage may hide an earlier listing of one.
func (s *Server) loadListings(ctx context.Context, committee *chain.Committee, round uint64, pairs []string) (index *termIndex, err error) {
	for _, pair := range pairs {
		if committee.FindPair(pair) >= 0 {
			continue
		}
		if index == nil {
			if index, err = s.history.loadIndex(ctx); err != nil {
				return nil, err
			}
		}
		if index.hasGap && index.classifyUnlisted(pair, round) == schema.CodeUnknownPair {
			return nil, store.ErrDamaged
		}
	}
	return index, nil
}

// writeRound writes a JSON object or a frame. ancestry holds JSON fields, or the preceding frame.
func (b *bodyWriter) writeRound(round *encodedRound, selected representation, index *termIndex, age staleness, ancestry []byte) {
	if selected.isBinary {
		b.writeBytes(ancestry)
		b.writeBytes(round.getFrame())
		return
	}
	b.writeOpenRound(round, selected.pairs, index)
	b.writeBytes(ancestry)
	b.writeText(age.getObjectEnd())
}

// writeOpenRound writes a JSON object without its closing brace. Nil pairs select the whole round.
func (b *bodyWriter) writeOpenRound(round *encodedRound, pairs []string, index *termIndex) {
	if !round.IsCertified() {
		pairs = []string{}
	}
	if pairs == nil {
		b.writeBytes(round.getWholeJSON())
		return
	}
	b.writeBytes(round.getHeaderJSON())
	b.writeText(`,"prices":[`)
	for position, pair := range pairs {
		if position > 0 {
			b.writeText(",")
		}
		if pairIndex := round.committee.FindPair(pair); pairIndex >= 0 {
			b.writeBytes(round.getPairJSON(pairIndex))
			continue
		}
		// A normalized pair needs no escaping.
		for _, text := range [...]string{`{"pair":"`, pair, `","status":"`, index.classifyUnlisted(pair, round.Header.Round), `"}`} {
			b.writeText(text)
		}
	}
	b.writeText("]")
}

func (r representation) getContentType() []string {
	if r.isBinary {
		return contentFrames
	}
	return contentJSON
}

func (s *Server) serveLatestRound(w http.ResponseWriter, r *request) error {
	minRound, selected := r.getRoundBound("min_round"), r.getRepresentation()
	if r.err != nil {
		return r.err
	}
	round, age, err := s.getLatestRound(minRound)
	if err != nil {
		return err
	}
	isListed := func(pair string) bool { return round.committee.FindPair(pair) >= 0 }
	if !r.wasRecovered && selected.pairs != nil && !slices.ContainsFunc(selected.pairs, isListed) {
		// A later round may list them. Beside a listed pair, a refusal would hide that pair's last price in a halt.
		return errSyncing
	}
	return s.respondWithRound(w, r, round, selected, age)
}

func (s *Server) serveRound(w http.ResponseWriter, r *request) error {
	number, selected := r.getPathRound(), r.getRepresentation()
	if r.err != nil {
		return r.err
	}
	respond := func(w http.ResponseWriter, r *request) error {
		round, err := s.loadRound(r.Context(), number, selected)
		if err != nil {
			return err
		}
		return s.respondWithRound(w, r, round, selected, historical)
	}
	if s.isHistory(number) {
		respond = s.limitRange(1, selected, respond)
	}
	return respond(w, r)
}

func (s *Server) respondWithRound(w http.ResponseWriter, r *request, round *encodedRound, selected representation, age staleness) error {
	index, err := s.loadIndexFor(r.Context(), round, selected)
	if err != nil {
		return err
	}
	ancestry := s.encodeHistoryProof(r.Context(), &round.Header, selected)
	if age != historical {
		ancestry = s.encodeWindow(round, selected)
	}
	writeValue(w, r, selected.getContentType(), round, age, func(body *bodyWriter) {
		body.writeRound(round, selected, index, age, ancestry)
	})
	return nil
}
