package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/chain"
)

const (
	cachedCommitteeCount = 16
	cachedRoundCount     = 64
)

// proofSource supplies the unverified documents that link a header to the root of trust.
type proofSource interface {
	getCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error)
	// getHandovers returns the first few handovers, from the one that the given committee signed on.
	getHandovers(ctx context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error)
}

// verifier checks answers against the root of trust, and advances it.
type verifier struct {
	genesis   *chain.Genesis
	networkID chain.Hash
	now       func() time.Time
	trust     *trustStore
	// snapshots holds recently verified rounds by number. Whoever verifies a round holds its element
	// of roundMutexes, so that all subscriptions of a client share one pairing check.
	snapshots    *lru.Cache[uint64, *Snapshot]
	roundMutexes [cachedRoundCount]sync.Mutex

	// linkSources are the endpoints that can supply the hash links for a round of another one.
	linkSources []*endpoint

	tasks  *backgroundTasks
	checks sharedReads[checkKey, struct{}]

	// spellings maps spellings such as btc/usd to their pair.
	spellings spellingCache[string]

	listingMutex sync.Mutex
	// listedRounds maps a pair to the lowest round known to list it.
	listedRounds map[string]uint64
}

func newVerifier(options Options) (*verifier, error) {
	if options.Genesis == nil {
		return nil, errors.New("Options.Genesis is nil")
	}
	if options.Now == nil {
		options.Now = time.Now
	}
	v := &verifier{
		genesis: options.Genesis, networkID: options.Genesis.NetworkID(), now: options.Now,
		tasks: newBackgroundTasks(), listedRounds: map[string]uint64{},
	}
	// It fails only for a size below 1.
	v.snapshots, _ = lru.New[uint64, *Snapshot](cachedRoundCount)
	v.recordListing(1, v.genesis.Committee.Pairs...)
	var err error
	v.trust, err = newTrustStore(options)
	return v, err
}

// loadCommittee returns the document with the given hash, which authenticates it.
func (v *verifier) loadCommittee(ctx context.Context, source proofSource, hash chain.Hash) (*chain.Committee, error) {
	if committee, ok := v.trust.getLoadedCommittee(hash); ok {
		return committee, nil
	}
	committee, err := source.getCommittee(ctx, hash)
	if err != nil {
		return nil, err
	}
	if committee.Hash() != hash {
		return nil, newUnverifiableError("committee document has hash %s, expected %s", committee.Hash(), hash)
	}
	v.trust.committees.Add(hash, committee)
	for _, term := range v.trust.current.Load().Terms {
		if term.CommitteeHash == hash {
			v.recordListing(term.FirstRound, committee.Pairs...)
		}
	}
	return committee, nil
}

func (v *verifier) recordListing(round uint64, pairs ...string) {
	v.listingMutex.Lock()
	defer v.listingMutex.Unlock()
	for _, pair := range pairs {
		v.listedRounds[pair] = min(round, cmp.Or(v.listedRounds[pair], round))
	}
}

func (v *verifier) wasListedBefore(pair string, round uint64) bool {
	v.listingMutex.Lock()
	defer v.listingMutex.Unlock()
	listedRound, ok := v.listedRounds[pair]
	return ok && listedRound < round
}

// findCommittee returns the committee that must have certified header.
func (v *verifier) findCommittee(ctx context.Context, source proofSource, header *chain.CertifiedHeader) (*chain.Committee, error) {
	if err := v.trust.checkRoot(nil); err != nil {
		return nil, err
	}
	if e, isOnline := source.(*endpoint); isOnline {
		if err := v.checkBranches(ctx, e, header); err != nil {
			return nil, err
		}
	}
	if trusted := v.trust.getContradiction(&header.Header); trusted != nil {
		// recordFork needs the committee of a header from a file, and reports its absence.
		_, _ = v.loadCommittee(ctx, source, trusted.CommitteeHash)
	}
	return v.followHandovers(ctx, source, &header.Header)
}

// followHandovers verifies handovers until it reaches the committee of header, which must be active.
func (v *verifier) followHandovers(ctx context.Context, source proofSource, header *chain.Header) (*chain.Committee, error) {
	for {
		checkpoint := v.trust.current.Load()
		if err := checkpoint.checkCommittee(header); err != nil {
			return nil, markUnverifiable(err)
		}
		if checkpoint.findTerm(header.Round).CommitteeHash == header.CommitteeHash {
			return v.loadCommittee(ctx, source, header.CommitteeHash)
		}

		if err := v.verifyHandovers(ctx, source, checkpoint.Header.NextCommitteeHash, header.Round); err != nil {
			return nil, err
		}
		if len(v.trust.current.Load().Terms) == len(checkpoint.Terms) {
			return nil, newUnverifiableError("no handover leads to committee %s of round %d", header.CommitteeHash, header.Round)
		}
	}
}

// verifyHandovers verifies one page of handovers, from that of committeeHash up to targetRound. Each
// pairing check either proves one more term or ends the walk, so source cannot cause any other work.
func (v *verifier) verifyHandovers(ctx context.Context, source proofSource, committeeHash chain.Hash, targetRound uint64) error {
	handovers, err := source.getHandovers(ctx, committeeHash)
	if err != nil {
		return err
	}
	for index := range handovers {
		handover := &handovers[index]
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case handover.Round >= targetRound:
			return nil
		case handover.CommitteeHash != committeeHash:
			return newUnverifiableError("handovers[%d] has committee_hash %s, expected %s", index, handover.CommitteeHash, committeeHash)
		case !handover.IsHandover():
			return newUnverifiableError("handovers[%d], round %d, names no new committee", index, handover.Round)
		}

		committee, err := v.loadCommittee(ctx, source, committeeHash)
		if err != nil {
			return err
		}
		if err := v.verifyHeader(source, committee, handover); err != nil {
			return err
		}
		committeeHash = handover.NextCommitteeHash
	}
	return nil
}

// verifyHeader checks the certificate under a committee from findCommittee, and records the header.
func (v *verifier) verifyHeader(source proofSource, committee *chain.Committee, header *chain.CertifiedHeader) error {
	if !v.trust.hasVerified(header) {
		if err := v.checkCertificate(committee, header); err != nil {
			return err
		}
	}
	return v.trust.acceptHeader(source, header)
}

func (v *verifier) checkCertificate(committee *chain.Committee, header *chain.CertifiedHeader) error {
	return markUnverifiable(errors.Join(header.CheckHash(), header.Verify(v.networkID, committee, &header.Certificate)))
}

// checkAge returns an error without a value if round, with the given quote time, is stale or in the future, or nil.
func (v *verifier) checkAge(round uint64, quoteTimeMs int64) *StaleError {
	now := v.now()
	nowMs := now.UnixMilli()
	switch early := v.trust.earlyRound.Load(); {
	case isInFuture(v.genesis, round, nowMs):
		return &StaleError{Round: round, Age: convertMs(nowMs - v.genesis.SampleTimeMs(round))}
	case v.genesis.IsStale(quoteTimeMs, nowMs):
		return &StaleError{Round: round, Age: convertMs(nowMs - quoteTimeMs)}
	case early != nil && round <= early.round && now.Sub(early.verifiedAt) > convertMs(v.genesis.MaxPriceAgeMs()):
		return &StaleError{Round: round, Age: now.Sub(early.verifiedAt)}
	}
	return nil
}

func isInFuture(genesis *chain.Genesis, round uint64, nowMs int64) bool {
	return genesis.SampleTimeMs(round)-nowMs > genesis.PeriodMs+genesis.MaxClockSkewMs
}

func (v *verifier) isStale(header *chain.Header) bool {
	return v.checkAge(header.Round, v.genesis.QuoteTimeMs(header)) != nil
}

func checkRoundNumber(name string, round uint64) error {
	if round == 0 || round > chain.MaxRound {
		return fmt.Errorf("%s is %d, expected 1 to %d", name, round, uint64(chain.MaxRound))
	}
	return nil
}
