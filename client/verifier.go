package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

const cachedCommitteeCount = 16

// proofSource supplies the unverified documents that link a header to the root of trust.
type proofSource interface {
	getCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error)
	// getHandovers returns the first few handovers, from the one that the given committee signed on.
	getHandovers(ctx context.Context, committeeHash chain.Hash) ([]schema.CertifiedHeader, error)
}

// verifier checks answers against the root of trust, and advances it.
type verifier struct {
	genesis    *chain.Genesis
	networkID  chain.Hash
	now        func() time.Time
	trust      *trustStore
	committees *lru.Cache[chain.Hash, *chain.Committee]
	// lastVerified avoids repeating the pairing check when many pairs of one round are read.
	lastVerified atomic.Pointer[schema.CertifiedHeader]

	listingMutex sync.Mutex
	// listedRounds maps a pair to the lowest round known to list it.
	listedRounds map[string]uint64
}

func newVerifier(options Options) (*verifier, error) {
	if options.Genesis == nil {
		return nil, errors.New("Options.Genesis is nil")
	}
	v := &verifier{genesis: options.Genesis, networkID: options.Genesis.NetworkID(), now: options.Now, listedRounds: map[string]uint64{}}
	if v.now == nil {
		v.now = time.Now
	}
	v.committees, _ = lru.New[chain.Hash, *chain.Committee](cachedCommitteeCount) // Fails only for a size below 1.
	v.recordListing(v.genesis.Committee, 1)
	var err error
	v.trust, err = newTrustStore(v.genesis, options.CheckpointFile, cmp.Or(options.MaxCheckpointAge, DefaultMaxCheckpointAge), v.now())
	return v, err
}

// loadCommittee returns the document with the given hash, which authenticates it.
func (v *verifier) loadCommittee(ctx context.Context, source proofSource, hash chain.Hash) (*chain.Committee, error) {
	if hash == v.genesis.Committee.Hash() {
		return v.genesis.Committee, nil
	}
	if committee, ok := v.committees.Get(hash); ok {
		return committee, nil
	}
	committee, err := source.getCommittee(ctx, hash)
	if err != nil {
		return nil, err
	}
	if committee.Hash() != hash {
		return nil, newUnverifiableError("committee document has hash %s, expected %s", committee.Hash(), hash)
	}
	v.committees.Add(hash, committee)
	for _, term := range v.trust.current.Load().Terms {
		if term.CommitteeHash == hash {
			v.recordListing(committee, term.FirstRound)
		}
	}
	return committee, nil
}

func (v *verifier) recordListing(committee *chain.Committee, round uint64) {
	v.listingMutex.Lock()
	defer v.listingMutex.Unlock()
	for _, pair := range committee.Pairs {
		v.listedRounds[pair] = min(round, cmp.Or(v.listedRounds[pair], round))
	}
}

func (v *verifier) wasListedBefore(pair string, round uint64) bool {
	v.listingMutex.Lock()
	defer v.listingMutex.Unlock()
	listedRound, ok := v.listedRounds[pair]
	return ok && listedRound < round
}

// findCommittee follows handovers until it reaches the committee of header, which must be active.
func (v *verifier) findCommittee(ctx context.Context, source proofSource, header *chain.Header) (*chain.Committee, error) {
	for {
		checkpoint := v.trust.current.Load()
		if err := checkpoint.CheckHeader(header); err != nil {
			return nil, markUnverifiable(err)
		}
		if checkpoint.findTerm(header.Round).CommitteeHash == header.CommitteeHash {
			return v.loadCommittee(ctx, source, header.CommitteeHash)
		}
		handovers, err := source.getHandovers(ctx, checkpoint.Header.NextCommitteeHash)
		if err != nil {
			return nil, err
		}
		for index := range handovers {
			if err := v.verifyHandover(ctx, source, &handovers[index], header.Round); err != nil {
				return nil, err
			}
		}
		if len(v.trust.current.Load().Terms) == len(checkpoint.Terms) {
			return nil, newUnverifiableError("no handover leads to committee %s of round %d", header.CommitteeHash, header.Round)
		}
	}
}

// verifyHandover ignores a handover in or after targetRound, so that a walk ends at the round that caused it.
func (v *verifier) verifyHandover(ctx context.Context, source proofSource, handover *schema.CertifiedHeader, targetRound uint64) error {
	if handover.Round >= targetRound {
		return nil
	}
	committee, err := v.loadCommittee(ctx, source, v.trust.current.Load().findTerm(handover.Round).CommitteeHash)
	if err != nil {
		return err
	}
	return v.verifyHeader(committee, handover)
}

// verifyHeader checks the certificate under a committee from findCommittee, and records the header.
func (v *verifier) verifyHeader(committee *chain.Committee, header *schema.CertifiedHeader) error {
	if !reflect.DeepEqual(v.lastVerified.Load(), header) {
		if err := errors.Join(header.CheckHash(), header.Verify(v.networkID, committee, &header.Certificate)); err != nil {
			return markUnverifiable(err)
		}
		v.lastVerified.Store(new(*header))
	}
	return v.trust.acceptHeader(&header.Header)
}

func (v *verifier) verifyRound(ctx context.Context, source proofSource, round *chain.Round) (*Snapshot, error) {
	committee, err := v.findCommittee(ctx, source, &round.Header)
	if err != nil {
		return nil, err
	}
	if err := round.CheckResults(committee); err != nil {
		return nil, markUnverifiable(err)
	}
	if err := v.verifyHeader(committee, new(schema.NewCertifiedHeader(round))); err != nil {
		return nil, err
	}
	return &Snapshot{round, committee, v}, nil
}

func (v *verifier) verifyDecodedRound(ctx context.Context, source proofSource, decoded *schema.Round) (*Snapshot, error) {
	committee, err := v.findCommittee(ctx, source, &decoded.Header)
	if err != nil {
		return nil, err
	}
	round, err := decoded.ToRound(committee.Pairs)
	if err != nil {
		return nil, markUnverifiable(err)
	}
	return v.verifyRound(ctx, source, round)
}

// verifyRange checks that rounds are the consecutive published rounds from round from on. With
// from 0, they may start anywhere.
func (v *verifier) verifyRange(ctx context.Context, source proofSource, from uint64, rounds []*chain.Round) ([]*Snapshot, error) {
	header := &rounds[0].Header
	if from != 0 && (header.Round < from || header.PreviousRound >= from) {
		return nil, newUnverifiableError("round %d, which follows round %d, is not the first from round %d on", header.Round, header.PreviousRound, from)
	}
	first, err := v.verifyRound(ctx, source, rounds[0])
	if err != nil {
		return nil, err
	}
	rest, err := v.verifySuccessors(ctx, source, header, rounds[1:])
	if err != nil {
		return nil, err
	}
	return append([]*Snapshot{first}, rest...), nil
}

// verifySuccessors checks that rounds extend the trusted header parent.
func (v *verifier) verifySuccessors(ctx context.Context, source proofSource, parent *chain.Header, rounds []*chain.Round) ([]*Snapshot, error) {
	snapshots := make([]*Snapshot, 0, len(rounds))
	for len(rounds) > 0 {
		committee, err := v.loadCommittee(ctx, source, parent.NextCommitteeHash)
		if err != nil {
			return nil, err
		}
		// One term at a time: the next committee is fetched only after its handover is verified.
		count := 1
		for count < len(rounds) && rounds[count-1].Header.NextCommitteeHash == committee.Hash() {
			count++
		}
		getCommittee := func(chain.Hash) (*chain.Committee, error) { return committee, nil }
		if err := chain.VerifyChain(chain.StandardVerifier{}, parent, rounds[:count], getCommittee); err != nil {
			return nil, markUnverifiable(err)
		}
		for _, round := range rounds[:count] {
			if err := v.trust.acceptHeader(&round.Header); err != nil {
				return nil, err
			}
			snapshots = append(snapshots, &Snapshot{round, committee, v})
		}
		parent, rounds = &rounds[count-1].Header, rounds[count:]
	}
	return snapshots, nil
}

// checkAge returns an error without a value if header is stale, or nil.
func (v *verifier) checkAge(header *chain.Header) *StaleError {
	nowMs := v.now().UnixMilli()
	if !v.genesis.IsStale(header.TimestampMs, nowMs) {
		return nil
	}
	return &StaleError{Round: header.Round, Age: time.Duration(nowMs-header.TimestampMs) * time.Millisecond}
}

func checkRoundNumber(name string, round uint64) error {
	if round == 0 || round > chain.MaxRound {
		return fmt.Errorf("%s is %d, expected 1 to %d", name, round, uint64(chain.MaxRound))
	}
	return nil
}
