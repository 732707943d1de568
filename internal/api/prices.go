package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

// selectedRound is the round that the parameters round, time_ms and min_round select.
type selectedRound struct {
	*encodedRound
	age staleness
	// mayBeSuperseded is true for the latest round of a node that is catching up. It proves no pair to be unknown or unpriced.
	mayBeSuperseded bool
	// extraFields is JSON text that follows the other fields of the answer.
	extraFields []byte
	// next is the successor that proves an answer for a time, or nil.
	next *chain.Header
}

// encodeAncestry returns the JSON fields that answer proof=true and tree_size for round.
func (s *Server) encodeAncestry(ctx context.Context, round selectedRound, requested representation) []byte {
	proof := s.encodeHistoryProof(ctx, cmp.Or(round.next, &round.Header), requested)
	if round.age == historical {
		return proof
	}
	return append(proof, s.encodeWindow(round.encodedRound, requested)...)
}

// selectRound also returns the first error in the parameters that the caller has parsed.
func (s *Server) selectRound(r *request, pairs []string) (selected selectedRound, err error) {
	number, timeMs, minRound := r.getInteger("round", 1, maxRoundParameter, 0), r.getTime("time_ms"), r.getRoundBound("min_round")
	if number != 0 && minRound != 0 {
		r.recordError("round=%d and min_round=%d exclude each other", number, minRound)
	}
	r.checkExclusive("time_ms", "round")
	r.checkExclusive("time_ms", "min_round")
	switch {
	case r.err != nil:
		err = r.err
	case number != 0:
		selected.encodedRound, err = s.loadRound(r.Context(), number, representation{pairs: pairs})
	case timeMs != noTime:
		selected, err = s.loadRoundAtTime(r, timeMs, representation{pairs: pairs})
	default:
		r.isUrgent = true
		selected.encodedRound, selected.age, err = s.getLatestRound(minRound)
	}
	selected.mayBeSuperseded = selected.age != historical && !r.wasRecovered
	return selected, err
}

// loadRoundAtTime answers like a read of the latest value until a later round proves the answer final.
func (s *Server) loadRoundAtTime(r *request, timeMs int64, parts representation) (selected selectedRound, err error) {
	for s.getServedHeader().TimestampMs <= timeMs {
		selected.encodedRound, selected.age, err = s.getLatestRound(0)
		if err != nil {
			return selected, err
		}
		if selected.Header.TimestampMs <= timeMs {
			selected.age = fresh
			if !r.wasRecovered || s.isStaleAt(&selected.Header, timeMs) || s.isMisdated(&selected.Header, s.options.Now().UnixMilli()) {
				selected.age = stale
			}
			return selected, nil
		}
	}
	selected.age = historical
	err = s.workers.RunStep(r.Context(), func() error {
		revision := s.store.GetRevision()
		round, err := s.store.RoundAtTime(timeMs)
		if err != nil {
			return err
		}
		next, err := s.store.RoundAtHeight(round.Header.Height + 2)
		if err != nil {
			return err
		}
		// The age at timeMs is final too, so the answer stays historical for caches.
		nextJSON := encodeJSON(chain.NewCertifiedHeader(next))
		selected.extraFields = fmt.Appendf(nil, `,"next":%s,"stale":%t`, nextJSON, s.isStaleAt(&round.Header, timeMs))
		selected.next = &next.Header
		selected.encodedRound, err = s.rounds.encodeRound(revision, round)
		if err == nil {
			selected.encodeParts(parts)
		}
		return err
	})
	return selected, err
}

func (s *Server) servePrice(w http.ResponseWriter, r *request) error {
	pair, isLastPriced := r.parsePair(r.PathValue("pair")), r.getSwitch("last_priced", "false", "true")
	if isLastPriced {
		r.checkExclusive("time_ms", "last_priced")
	}
	requested := r.getRepresentation()
	round, err := s.selectRound(r, []string{pair})
	if err != nil {
		return err
	}
	// The entity tag stays that of the selected round, because a delisting changes the answer too.
	pairIndex, tagged := round.committee.FindPair(pair), round.encodedRound
	if isLastPriced && (pairIndex < 0 || !round.Results[pairIndex].IsPriced()) {
		if round, err = s.loadLastPriced(r.Context(), pair, round); err != nil {
			return err
		}
		pairIndex = round.committee.FindPair(pair)
	}
	if pairIndex < 0 {
		return s.explainUnlisted(r.Context(), pair, round)
	}
	fields := round.getPairJSON(pairIndex)
	ancestry := s.encodeAncestry(r.Context(), round, requested)
	writeValue(w, r, contentJSON, tagged, round.age, func(body *bodyWriter) {
		body.writeBytes(round.getHeaderJSON())
		body.writeText(",")
		body.writeBytes(fields[1 : len(fields)-1])
		body.writeBytes(round.extraFields)
		body.writeBytes(ancestry)
		body.writeText(round.age.getObjectEnd())
	})
	return nil
}

// findLastPricedRound returns the number of the round that store.LastPriced finds.
func (s *Server) findLastPricedRound(ctx context.Context, pair string, height uint64) (number uint64, err error) {
	err = s.workers.RunStep(ctx, func() error {
		round, err := s.store.LastPriced(pair, height)
		if err == nil {
			number = round.Header.Round
		}
		return err
	})
	return number, err
}

// searchListings is findLastPricedRound over each listing of pair that ended before newest. It also returns the last round of those.
func (s *Server) searchListings(ctx context.Context, pair string, newest selectedRound) (number, lastListedRound uint64, err error) {
	index, err := s.history.loadIndex(ctx)
	switch {
	case err != nil:
		return 0, 0, err
	case newest.committee.FindPair(pair) < 0 && index.classifyUnlisted(pair, newest.Header.Round) == schema.CodeUnknownPair:
		return 0, 0, s.explainUnlisted(ctx, pair, newest)
	case index.hasGap:
		return 0, 0, store.ErrDamaged
	}
	for ending := range index.iterateListingEnds(pair, newest.Header.Round) {
		lastListedRound = max(lastListedRound, ending.Round)
		if number, err = s.findLastPricedRound(ctx, pair, ending.Height); !errors.Is(err, store.ErrNotFound) {
			return number, lastListedRound, err
		}
	}
	return 0, 0, store.ErrNotFound
}

// loadLastPriced returns the newest round up to newest in which pair has a price.
func (s *Server) loadLastPriced(ctx context.Context, pair string, newest selectedRound) (selectedRound, error) {
	selected, isListed := selectedRound{age: newest.age}, newest.committee.FindPair(pair) >= 0
	var lastListedRound uint64
	number, err := s.findLastPricedRound(ctx, pair, newest.Header.Height)
	if former := newest.committee.FindFormerPair(pair); err == nil && former != nil {
		var endings []chain.CertifiedHeader
		if endings, err = s.store.ListHandovers(former.CommitteeHash, 1); len(endings) > 0 {
			lastListedRound = endings[0].Round
		}
	}
	if errors.Is(err, store.ErrNotFound) {
		number, lastListedRound, err = s.searchListings(ctx, pair, newest)
	}
	if !isListed && lastListedRound != 0 {
		selected.extraFields = fmt.Appendf(nil, `,"last_listed_round":%d`, lastListedRound)
	}
	switch isMissing := errors.Is(err, store.ErrNotFound); {
	case isMissing && newest.mayBeSuperseded:
		return selected, errSyncing
	case isMissing && s.store.FirstHeight() > firstRoundHeight:
		return selected, fmt.Errorf("any price of %s up to round %d %w", pair, newest.Header.Round, store.ErrBeforeCheckpoint)
	case isMissing:
		return selected, newError(http.StatusNotFound, schema.CodeNeverPriced, "this node has no priced result of %s up to round %d",
			pair, newest.Header.Round)
	case err != nil:
		return selected, err
	}
	selected.encodedRound, err = s.loadRound(ctx, number, representation{pairs: []string{pair}})
	if err == nil && selected.age == fresh {
		selected.age = s.computeStaleness(selected.encodedRound, isListed)
	}
	return selected, err
}

// explainUnlisted returns the refusal for a pair that the committee of selected does not list.
func (s *Server) explainUnlisted(ctx context.Context, pair string, selected selectedRound) error {
	round := selected.Header.Round
	index, err := s.history.loadIndex(ctx)
	switch {
	case err != nil:
		return err
	case index.classifyUnlisted(pair, round) == schema.CodeDelisted:
		return newError(http.StatusGone, schema.CodeDelisted, "pair %s was delisted by round %d; last_priced=true returns its last price",
			pair, round)
	case selected.mayBeSuperseded:
		return errSyncing
	case index.hasAllListings():
	case index.hasGap:
		return store.ErrDamaged
	default:
		return fmt.Errorf("pair %s is not listed in round %d, and any listing %w", pair, round, store.ErrBeforeCheckpoint)
	}
	return newError(http.StatusNotFound, schema.CodeUnknownPair, "pair %s is not listed in round %d", pair, round)
}

func (s *Server) serveRate(w http.ResponseWriter, r *request) error {
	pair := r.parsePair(r.PathValue("pair"))
	requested := r.getRepresentation()
	round, err := s.selectRound(r, []string{})
	if err != nil {
		return err
	}
	var legs []string
	var rateField []byte
	err = s.workers.RunStep(r.Context(), func() error {
		for _, leg := range round.committee.FindRoute(pair) {
			legs = append(legs, leg.Pair)
		}
		if legs == nil && round.mayBeSuperseded {
			return errSyncing
		}
		if legs == nil {
			return newError(http.StatusNotFound, schema.CodeUnknownPair, "no pair or two pairs of round %d connect the assets of %s",
				round.Header.Round, pair)
		}
		if rate, _ := round.committee.ComputeRate(round.Results, pair); rate != nil {
			rateField = append([]byte(`,"rate":`), encodeJSON(rate)...)
		}
		round.encodeParts(representation{pairs: legs})
		return nil
	})
	if err != nil {
		return err
	}
	ancestry := s.encodeAncestry(r.Context(), round, requested)
	writeValue(w, r, contentJSON, round.encodedRound, round.age, func(body *bodyWriter) {
		body.writeOpenRound(round.encodedRound, legs, nil)
		body.writeBytes(rateField)
		body.writeBytes(round.extraFields)
		body.writeBytes(ancestry)
		body.writeText(round.age.getObjectEnd())
	})
	return nil
}
