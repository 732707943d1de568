package api

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	pendingCommitteeTimeout      = 2 * time.Second
	pendingCommitteePollInterval = 50 * time.Millisecond
)

func (s *Server) servePairs(w http.ResponseWriter, r *request) error {
	minRound, requested := r.getRoundBound("min_round"), r.getRepresentation()
	if r.err != nil {
		return r.err
	}
	round, age, err := s.getLatestRound(minRound)
	if err != nil {
		return err
	}
	// One encoding per round is shared by all clients, also by those that do not read.
	listings := round.listingsJSON.Load()
	if listings == nil {
		s.waitForPendingCommittee(r.Context(), &round.Header)
		index, err := s.history.loadIndex(r.Context())
		if err != nil {
			return err
		}
		err = s.workers.RunStep(r.Context(), func() error {
			listings = round.listingsJSON.Load()
			if listings != nil {
				return nil
			}
			list, err := s.listPairs(round, index)
			if err == nil {
				listings = new(encodeJSON(list))
				round.listingsJSON.Store(listings)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	ancestry := s.encodeWindow(round, requested)
	writeValue(w, r, contentJSON, round, age, func(body *bodyWriter) {
		body.writeBytes(round.getHeaderJSON())
		body.writeText(`,"pairs":`)
		body.writeBytes(*listings)
		body.writeBytes(ancestry)
		body.writeText(age.getObjectEnd())
	})
	return nil
}

// waitForPendingCommittee returns once the store has the pending committee of header, or after pendingCommitteeTimeout.
// A node serves a round before it fetches that document.
func (s *Server) waitForPendingCommittee(ctx context.Context, header *chain.Header) {
	ctx, cancel := context.WithTimeout(ctx, pendingCommitteeTimeout)
	defer cancel()
	for {
		if _, _, err := s.findUpcomingCommittee(header); err == nil || !ctxtime.Sleep(ctx, pendingCommitteePollInterval) {
			return
		}
	}
}

// listPairs returns the listed pairs in the committee's order, then the pending ones, and then the delisted ones by name.
func (s *Server) listPairs(round *encodedRound, index *termIndex) ([]schema.PairListing, error) {
	upcoming, effectiveRound, err := s.findUpcomingCommittee(&round.Header)
	if err != nil {
		return nil, err
	}
	var list []schema.PairListing
	for _, pair := range round.committee.Pairs {
		if upcoming.FindPair(pair) >= 0 {
			list = append(list, schema.PairListing{Pair: pair, Status: schema.StatusListed})
		} else {
			list = append(list, schema.PairListing{Pair: pair, Status: schema.StatusPendingDelisting, EffectiveRound: effectiveRound})
		}
	}
	for _, pair := range upcoming.Pairs {
		if round.committee.FindPair(pair) < 0 {
			list = append(list, schema.PairListing{Pair: pair, Status: schema.StatusPendingListing, EffectiveRound: effectiveRound})
		}
	}
	for _, pair := range slices.Sorted(maps.Keys(index.listings)) {
		if round.committee.FindPair(pair) >= 0 || upcoming.FindPair(pair) >= 0 {
			continue
		}
		if index.listings[pair].hasLostEnding {
			return nil, store.ErrDamaged
		}
		// A delisting before the first stored round has no known round, and a client could not verify it.
		for ending := range index.iterateListingEnds(pair, round.Header.Round) {
			list = append(list, schema.PairListing{Pair: pair, Status: schema.CodeDelisted, LastListedRound: ending.Round})
			break
		}
	}
	return list, nil
}

// findUpcomingCommittee returns the committee that is scheduled to replace that of header, with its
// earliest round, or else the next round's.
func (s *Server) findUpcomingCommittee(header *chain.Header) (*chain.Committee, uint64, error) {
	hash, effectiveRound := header.NextCommitteeHash, header.Round+1
	if !header.PendingCommitteeHash.IsZero() {
		hash, effectiveRound = header.PendingCommitteeHash, header.ActivationRound
	}
	committee, err := s.store.Committee(hash)
	if err != nil {
		return nil, 0,
			newError(http.StatusServiceUnavailable, schema.CodeUnavailable, "this node does not have the pending committee %s yet", hash)
	}
	return committee, effectiveRound, nil
}

// checkPairsExist refuses a pair that no past, current or pending committee lists. Without all of them, it accepts any pair.
func (s *Server) checkPairsExist(ctx context.Context, pairs []string) error {
	if len(pairs) == 0 {
		return nil
	}
	upcoming, _, upcomingErr := s.findUpcomingCommittee(s.store.LatestHeader())
	for _, pair := range pairs {
		if upcomingErr == nil && upcoming.FindPair(pair) >= 0 {
			continue
		}
		index, err := s.history.loadIndex(ctx)
		switch {
		case err != nil:
			return err
		case index.listings[pair].firstRound != 0 || !index.hasAllListings():
		case upcomingErr != nil:
			return upcomingErr
		case !s.options.Status().IsRecovered:
			return errSyncing
		default:
			return newError(http.StatusNotFound, schema.CodeUnknownPair, "pair %s is not listed", pair)
		}
	}
	return nil
}
