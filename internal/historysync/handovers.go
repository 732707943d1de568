package historysync

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
)

// crossCheckTimeout bounds the delay of the first fresh round after a start or a halt by a hung source.
const crossCheckTimeout = time.Second

// compareHandovers finds a fork that no comparison of rounds shows, because a jump has passed over it or a restart seems to explain it.
// It returns the store's *ForkError, or nil.
func (s *Syncer) compareHandovers(ctx context.Context, source Source) (alarm error) {
	if own, conflicting := s.findConflictingHandover(ctx, source, nil); conflicting != nil {
		return s.recordForkPair(*own, *conflicting)
	}
	return nil
}

// crossCheck must precede the write of verified headers from origin. If they extend a stale chain, retired keys may
// have signed them, so it asks the other sources for their handovers. The error matches trust.ErrRetired if one contradicts them.
func (s *Syncer) crossCheck(ctx context.Context, origin Source, headers []chain.CertifiedHeader) error {
	if !s.root.isStale(s.store.LatestHeader()) {
		return nil
	}
	if s.root.isStale(&headers[len(headers)-1].Header) {
		for index := range headers {
			if err := s.checkRetiredTerm(ctx, origin, &headers[index]); err != nil {
				return err
			}
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, crossCheckTimeout)
	defer cancel()
	requests, ctx := errgroup.WithContext(ctx)
	for _, source := range s.options.ListSources() {
		if source.Name() == origin.Name() {
			continue
		}
		requests.Go(func() error {
			own, conflicting := s.findConflictingHandover(ctx, source, headers)
			if conflicting == nil {
				return nil
			}
			err := fmt.Errorf("round %d: %w in round %d, as %s shows", own.Round, trust.ErrRetired, conflicting.Round, source.Name())
			if own.IsHandover() {
				// Either handover may be the forged one.
				return errors.Join(s.recordForkPair(*own, *conflicting), err)
			}
			return err
		})
	}
	return requests.Wait()
}

// findConflictingHandover compares the handovers of source with the stored chain, which the verified headers in unstored continue.
// It returns a verified handover of an unexpired committee, and a header of that committee which no chain holds beside it, or two nils.
func (s *Syncer) findConflictingHandover(
	ctx context.Context, source Source, unstored []chain.CertifiedHeader,
) (own, conflicting *chain.CertifiedHeader) {
	// A failure leaves a list short, which proves nothing.
	hash := s.store.FindOldestUnexpiredCommittee()
	headers, _ := s.store.ListHandovers(hash, math.MaxInt)
	headers = slices.Concat(headers, []chain.CertifiedHeader{*s.getStoredTip()}, unstored)
	for {
		page, _ := source.FetchHandovers(ctx, hash, PageSize)
		for index := range page {
			own, conflicting = findLastHeader(headers, hash), &page[index]
			switch {
			case own == nil || conflicting.CommitteeHash != hash || !conflicting.IsHandover() || mayPrecedeHandover(own, conflicting):
				return nil, nil
			case own.Hash() == conflicting.Hash():
				hash = own.NextCommitteeHash
				continue
			}
			committee, err := s.store.Committee(hash)
			if err != nil || conflicting.VerifyLink(own.NetworkID, committee, &conflicting.Certificate) != nil {
				return nil, nil
			}
			return own, conflicting
		}
		if len(page) < PageSize {
			return nil, nil
		}
	}
}

// mayPrecedeHandover reports whether one chain may hold header, and later the handover of its committee.
// If header is the base of a restart, that handover must follow the restart.
func mayPrecedeHandover(header, handover *chain.CertifiedHeader) bool {
	return !header.IsHandover() && header.Round < handover.Round &&
		header.Certificate.Incarnation <= max(handover.Incarnation, handover.Certificate.Incarnation)
}

// findLastHeader returns the last of headers that the given committee has signed, or nil.
func findLastHeader(headers []chain.CertifiedHeader, committeeHash chain.Hash) *chain.CertifiedHeader {
	for index := range slices.Backward(headers) {
		if headers[index].CommitteeHash == committeeHash {
			return &headers[index]
		}
	}
	return nil
}
