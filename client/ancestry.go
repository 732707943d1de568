package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

const cachedAncestorCount = 16 * MaxRangeRounds

// ancestor is a round whose hash a header of the current committee has authenticated.
type ancestor struct {
	round uint64
	hash  chain.Hash
}

func getParentOf(header *chain.Header) ancestor {
	return ancestor{header.PreviousRound, header.PreviousHash}
}

// ancestorPageKey selects the page that ends with last. Concurrent reads share it, whatever their rounds.
type ancestorPageKey struct {
	index    *ancestorIndex
	endpoint *endpoint
	last     ancestor
}

// ancestorIndex keeps the progress of checkAncestry, for later attempts and reads.
type ancestorIndex struct {
	pages  sharedReads[ancestorPageKey, []*chain.CertifiedHeader]
	hashes *lru.Cache[chain.Hash, struct{}]
	// isProvisional is set if the checkpoint was stale at the request for an anchor, whose committee may then have retired already.
	isProvisional atomic.Bool

	mutex sync.Mutex
	// anchors are in order of round, about one for each page.
	anchors []ancestor
}

func newAncestorIndex() *ancestorIndex {
	hashes, _ := lru.New[chain.Hash, struct{}](cachedAncestorCount) // It fails only for a size below 1.
	return &ancestorIndex{hashes: hashes}
}

// hasFinalLink reports whether hash is linked to an anchor that no refresh of the checkpoint can invalidate.
func (a *ancestorIndex) hasFinalLink(hash chain.Hash) bool {
	return a.hashes.Contains(hash) && !a.isProvisional.Load()
}

// searchAnchors requires the mutex.
func (a *ancestorIndex) searchAnchors(round uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(a.anchors, round, func(anchor ancestor, round uint64) int { return cmp.Compare(anchor.round, round) })
}

// findAnchor returns the first anchor from round on.
func (a *ancestorIndex) findAnchor(round uint64) (anchor ancestor, isFound bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index, _ := a.searchAnchors(round); index < len(a.anchors) {
		return a.anchors[index], true
	}
	return anchor, false
}

func (a *ancestorIndex) addAnchor(anchor ancestor) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index, isFound := a.searchAnchors(anchor.round); !isFound {
		a.anchors = slices.Insert(a.anchors, index, anchor)
	}
}

// findAnchorTerm returns the oldest term whose certificates suffice: the checkpoint's, or one whose rounds can still be fresh.
func (v *verifier) findAnchorTerm() Term {
	checkpoint := v.trust.current.Load()
	maxAge := min(convertMs(v.genesis.MaxPriceAgeMs()), v.trust.maxAge)
	return checkpoint.findTerm(min(checkpoint.Header.Round, v.genesis.RoundAt(v.now().Add(-maxAge).UnixMilli())))
}

func (v *verifier) needsAncestry(header *chain.Header) bool {
	return !v.trust.isExpiredTrusted && header.Round < v.findAnchorTerm().FirstRound
}

func (v *verifier) checkAncestries(ctx context.Context, e *endpoint, rounds []*chain.Round) error {
	for _, round := range rounds {
		if err := v.checkAncestry(ctx, e, new(chain.NewCertifiedHeader(round))); err != nil {
			return err
		}
	}
	return nil
}

// checkAncestry authenticates a header of retired keys, whose certificate proves nothing, by the hashes that lead to it
// from the current term.
func (v *verifier) checkAncestry(ctx context.Context, source proofSource, certified *chain.CertifiedHeader) error {
	header := &certified.Header
	e, isOnline := source.(*endpoint)
	if !isOnline || !v.needsAncestry(header) {
		return nil
	}
	if _, isLinked := v.trust.ancestors.Load().hashes.Get(header.Hash()); isLinked {
		return nil
	}
	trusted, committeeErr := v.trust.getContradiction(header), v.trust.current.Load().checkCommittee(header)
	if committeeErr != nil || trusted != nil && !v.trust.hasExpiredKeys(min(trusted.Round, header.Round)) {
		return cmp.Or(v.findFork(ctx, e, certified), markUnverifiable(committeeErr),
			newUnverifiableError("round %d contradicts a verified round", header.Round))
	}

	err := v.linkAcrossEndpoints(ctx, e, header)
	if errors.Is(err, ErrUnverifiable) && !errors.Is(err, ErrFork) || getErrorCode(err) == schema.CodeNotFound {
		// An honest endpoint of another branch fails in the same way, or lacks the committee. The trust store records a fork.
		_ = v.compareCheckpoint(ctx, e, v.trust.current.Load().getCertifiedHeader())
		return cmp.Or(v.trust.getFork(), err)
	}
	if errors.Is(err, ErrNotPublished) {
		// That error would tell the caller that header's round does not exist.
		return fmt.Errorf("%w: the endpoint lacks the later rounds that link round %d to the current committee",
			ErrUnavailable, header.Round)
	}
	return err
}

// isMissingHeadersError reports whether another endpoint could supply what the one that failed with err lacks or refuses.
func isMissingHeadersError(err error) bool {
	return errors.Is(err, ErrNotPublished) || errors.Is(err, ErrPruned) ||
		errors.Is(err, ErrUnavailable) && getErrorCode(err) != schema.CodeNotFound
}

// linkAcrossEndpoints is followHashLinks with the headers that e lacks from the other endpoints, whose failures it does not
// attribute to e. Their order is random, so that a hung one does not block every attempt.
func (v *verifier) linkAcrossEndpoints(ctx context.Context, e *endpoint, header *chain.Header) error {
	err := v.followHashLinks(ctx, e, header)
	for passCount := 1; passCount < len(v.linkSources) && isMissingHeadersError(err) && ctx.Err() == nil; passCount++ {
		firstAnchor, _ := v.trust.ancestors.Load().findAnchor(header.Round)
		for _, index := range rand.Perm(len(v.linkSources)) {
			if other := v.linkSources[index]; other != e && v.followHashLinks(ctx, other, header) == nil {
				return nil
			}
			if err := cmp.Or(v.trust.getFork(), ctx.Err()); err != nil {
				return err
			}
		}
		if anchor, _ := v.trust.ancestors.Load().findAnchor(header.Round); anchor == firstAnchor {
			break
		}
		err = v.followHashLinks(ctx, e, header)
	}
	return err
}

// followHashLinks goes backwards to header, so each page is verified progress.
func (v *verifier) followHashLinks(ctx context.Context, e *endpoint, header *chain.Header) (err error) {
	ancestors, hash := v.trust.ancestors.Load(), header.Hash()
	anchor, isFound := ancestors.findAnchor(header.Round)
	if !isFound {
		if v.isStale(&v.trust.current.Load().Header) {
			ancestors.isProvisional.Store(true)
		}
		if anchor, err = v.fetchAnchor(ctx, e); err != nil {
			return fmt.Errorf("link round %d to the current committee: %w", header.Round, err)
		}
		ancestors.addAnchor(anchor)
	}
	for anchor.round >= header.Round {
		key := ancestorPageKey{ancestors, e, anchor}
		page, err := ancestors.pages.share(ctx, key, func(ctx context.Context) ([]*chain.CertifiedHeader, error) {
			return v.loadAncestors(ctx, key, header.Round)
		})
		if slices.ContainsFunc(page, func(h *chain.CertifiedHeader) bool { return h.Round == header.Round && h.Hash() == hash }) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("link round %d to the current committee, through round %d: %w", header.Round, anchor.round, err)
		}
		anchor = getParentOf(&page[0].Header)
	}
	return newUnverifiableError("round %d is no ancestor of the current committee's rounds, and its own committee has retired",
		header.Round)
}

// fetchAnchor returns the last round of retired keys, as the first round of the next term names it.
func (v *verifier) fetchAnchor(ctx context.Context, e *endpoint) (anchor ancestor, err error) {
	term := v.findAnchorTerm()
	round, err := e.getFirstRoundFrom(ctx, term.FirstRound)
	if err != nil {
		return anchor, err
	}
	if err := checkFirstRound(&round.Header, term.FirstRound); err != nil {
		return anchor, err
	}
	if err := v.checkPastBranch(ctx, e, &round.Header); err != nil {
		return anchor, err
	}
	committee, err := v.loadCommittee(ctx, e, term.CommitteeHash)
	if err != nil {
		return anchor, err
	}
	if err := v.verifyHeader(e, committee, new(chain.NewCertifiedHeader(round))); err != nil {
		return anchor, err
	}
	return getParentOf(&round.Header), nil
}

// loadAncestors returns one authenticated page of headers, none of which precedes minRound.
// If the endpoint has pruned the start of the page, it returns the rest together with ErrPruned.
func (v *verifier) loadAncestors(ctx context.Context, key ancestorPageKey, minRound uint64) ([]*chain.CertifiedHeader, error) {
	headers, err := v.loadAncestorPage(ctx, key, minRound)
	refusal, isRefusal := errors.AsType[*schema.Error](err)
	if !isRefusal || refusal.Code != schema.CodePruned || refusal.NextRound <= minRound || refusal.NextRound > key.last.round {
		return headers, err
	}
	headers, pageErr := v.loadAncestorPage(ctx, key, refusal.NextRound)
	if pageErr != nil {
		return nil, pageErr
	}
	key.index.addAnchor(getParentOf(&headers[0].Header))
	return headers, err
}

func (v *verifier) loadAncestorPage(ctx context.Context, key ancestorPageKey, minRound uint64) ([]*chain.CertifiedHeader, error) {
	headers, err := v.fetchHeaderPage(ctx, key.endpoint, func(roundCount uint64) (from, to uint64) {
		return key.last.round - min(key.last.round-minRound, roundCount-1), key.last.round
	})
	if err != nil {
		return nil, err
	}
	expected := key.last
	for _, header := range slices.Backward(headers) {
		if hash := header.Hash(); hash != expected.hash {
			return nil, newUnverifiableError("round %d has hash %s, expected round %d with %s",
				header.Round, hash, expected.round, expected.hash)
		}
		key.index.hashes.Add(expected.hash, struct{}{})
		expected = getParentOf(&header.Header)
	}
	if key.last.round-expected.round >= minHeaderPageRounds {
		key.index.addAnchor(expected)
	}
	return headers, nil
}
