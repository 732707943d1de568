package historysync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/failover"
)

// handoverCacheLifetime lets a hung source cost a catch-up one crossCheckTimeout per lifetime, and not one per batch.
const handoverCacheLifetime = 10 * time.Second

// handoverCache holds the handovers that the sources have shown since the stored chain's last committee.
type handoverCache struct {
	mutex     sync.Mutex
	expiresAt time.Time
	// pages holds the unverified answer of each source.
	pages [][]chain.CertifiedHeader
	// verified holds the distinct valid handovers in pages, for each committee that was looked up.
	verified map[chain.Hash][]*chain.CertifiedHeader
}

// historyProver is a Source that serves history proofs.
type historyProver interface {
	GetHistoryProof(ctx context.Context, treeSize, index uint64) (*chain.HistoryProof, error)
}

// checkRetiredTerm takes a verified stale header from origin. If a source shows that its committee has retired, the certificate proves
// nothing, and header must be in the history of that handover. If origin then shows another handover, it raises the fork alarm.
func (s *Syncer) checkRetiredTerm(ctx context.Context, origin Source, header *chain.CertifiedHeader) error {
	sources := s.options.ListSources()
	others := slices.DeleteFunc(slices.Clone(sources), func(source Source) bool { return source.Name() == origin.Name() })
	if len(others) == 0 {
		return nil
	}
	handovers, err := s.loadShownHandovers(ctx, sources, header.CommitteeHash)
	if err != nil {
		return err
	}
	for _, handover := range handovers {
		err := proveAncestor(ctx, append([]Source{origin}, others...), &handover.Header, &header.Header)
		if err == nil {
			continue
		}
		// Retired keys may have signed the handover instead, which must not stall the honest origin without an alarm.
		page, _ := origin.FetchHandovers(ctx, header.CommitteeHash, 1)
		var alarm error
		for _, own := range append(page, *header) {
			if own.IsHandover() && own.CommitteeHash == header.CommitteeHash {
				alarm = cmp.Or(alarm, s.recordForkPair(own, *handover))
			}
		}
		return errors.Join(alarm, fmt.Errorf("round %d: %w in round %d, whose history does not prove it: %w",
			header.Round, trust.ErrRetired, handover.Round, err))
	}
	return nil
}

// loadShownHandovers returns the distinct valid handovers of the given stored committee that sources show within crossCheckTimeout.
func (s *Syncer) loadShownHandovers(ctx context.Context, sources []Source, hash chain.Hash) ([]*chain.CertifiedHeader, error) {
	committee, err := s.store.Committee(hash)
	if err != nil {
		return nil, err
	}
	cache := &s.shownHandovers
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiresAt) || len(cache.verified) >= PageSize {
		pages := fetchHandoverPages(ctx, sources, s.store.LatestHeader().NextCommitteeHash)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		cache.pages, cache.verified = pages, map[chain.Hash][]*chain.CertifiedHeader{}
		cache.expiresAt = time.Now().Add(handoverCacheLifetime)
	}
	handovers, isCached := cache.verified[hash]
	if isCached {
		return handovers, nil
	}
	for _, page := range cache.pages {
		handover := findLastHeader(page, hash)
		isKnown := func(known *chain.CertifiedHeader) bool { return known.Hash() == handover.Hash() }
		if handover != nil && handover.IsHandover() && !slices.ContainsFunc(handovers, isKnown) &&
			handover.VerifyLink(s.root.genesis.NetworkID(), committee, &handover.Certificate) == nil {
			handovers = append(handovers, handover)
		}
	}
	cache.verified[hash] = handovers
	return handovers, nil
}

// fetchHandoverPages returns the unverified handovers from the given committee on, for each source that answers within crossCheckTimeout.
func fetchHandoverPages(ctx context.Context, sources []Source, committeeHash chain.Hash) [][]chain.CertifiedHeader {
	ctx, cancel := context.WithTimeout(ctx, crossCheckTimeout)
	defer cancel()
	pages := make([][]chain.CertifiedHeader, len(sources))
	var requests sync.WaitGroup
	for index, source := range sources {
		requests.Go(func() { pages[index], _ = source.FetchHandovers(ctx, committeeHash, PageSize) })
	}
	requests.Wait()
	return pages
}

// proveAncestor checks that header is handover, or in its history, with a proof from the first of sources that has one.
// A handover of format 1 has no history root, so it excludes only a header that contradicts it.
func proveAncestor(ctx context.Context, sources []Source, handover, header *chain.Header) error {
	if err := chain.CheckSameChain(header, handover); err != nil || header.Height+2 >= handover.Height ||
		handover.FormatVersion == chain.Format1 {
		return err
	}
	proof, err := failover.Hedge(ctx, sources, hedgeDelay, func(ctx context.Context, source Source) (*chain.HistoryProof, error) {
		prover, isProver := source.(historyProver)
		if !isProver {
			return nil, fmt.Errorf("%w: %s serves no history proofs", trust.ErrUnavailable, source.Name())
		}
		proof, err := prover.GetHistoryProof(ctx, handover.HistorySize(), header.HistorySize())
		if err != nil {
			return nil, err
		}
		return proof, handover.VerifyLeaf(header.HistorySize(), *proof)
	})
	if err == nil {
		_, err = handover.VerifyAncestor(header, *proof)
	}
	return err
}
