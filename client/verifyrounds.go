package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// maxSharedBatchRounds is the largest batch that is verified round by round, through the cache that
// all subscriptions of a client share. A larger one is catch-up, for which a batched pairing is faster.
const maxSharedBatchRounds = 8

func (v *verifier) verifyRound(ctx context.Context, source proofSource, round *chain.Round) (*Snapshot, error) {
	committee, err := v.findCommittee(ctx, source, new(chain.NewCertifiedHeader(round)))
	if err != nil {
		return nil, err
	}
	return v.verifyRoundUnder(source, committee, round)
}

// verifyRoundUnder may return an earlier snapshot of round, with another valid certificate.
func (v *verifier) verifyRoundUnder(source proofSource, committee *chain.Committee, round *chain.Round) (*Snapshot, error) {
	header := chain.NewCertifiedHeader(round)
	mutex := &v.roundMutexes[round.Header.Round%cachedRoundCount]
	mutex.Lock()
	defer mutex.Unlock()
	cached, isCached := v.snapshots.Get(header.Round)
	if isCached && cached.hash == header.HeaderHash && slices.Equal(cached.round.Results, round.Results) {
		return cached, nil
	}
	if err := round.CheckResults(committee); err != nil {
		return nil, markUnverifiable(err)
	}
	if err := v.verifyHeader(source, committee, &header); err != nil {
		return nil, err
	}
	snapshot := v.newSnapshot(round, header.HeaderHash, committee)
	v.snapshots.Add(header.Round, snapshot)
	return snapshot, nil
}

func (v *verifier) verifyDecodedRound(ctx context.Context, source proofSource, decoded *schema.Round) (*Snapshot, error) {
	if err := v.checkAncestry(ctx, source, &decoded.CertifiedHeader); err != nil {
		return nil, err
	}
	committee, err := v.findCommittee(ctx, source, &decoded.CertifiedHeader)
	if err != nil {
		return nil, err
	}
	round, err := decoded.ToRound(committee.Pairs)
	if err != nil {
		return nil, markUnverifiable(err)
	}
	return v.verifyRoundUnder(source, committee, round)
}

// checkFirstRound checks that header is the first published round from round from on, unless from is 0.
func checkFirstRound(header *chain.Header, from uint64) error {
	if from != 0 && (header.Round < from || header.PreviousRound >= from) {
		return newUnverifiableError(
			"round %d, which follows round %d, is not the first from round %d on",
			header.Round,
			header.PreviousRound,
			from,
		)
	}
	return nil
}

// verifyRange checks that rounds are the consecutive published rounds from round from on. With
// from 0, they may start anywhere.
func (v *verifier) verifyRange(ctx context.Context, source proofSource, from uint64, rounds []*chain.Round) ([]*Snapshot, error) {
	if err := checkFirstRound(&rounds[0].Header, from); err != nil {
		return nil, err
	}
	first, err := v.verifyRound(ctx, source, rounds[0])
	if err != nil {
		return nil, err
	}
	rest, err := v.verifySuccessors(ctx, source, &first.Header, rounds[1:])
	if err != nil {
		return nil, err
	}
	return append([]*Snapshot{first}, rest...), nil
}

// verifyPastRange is verifyRange for a read of history.
func (v *verifier) verifyPastRange(ctx context.Context, e *endpoint, from uint64, rounds []*chain.Round) ([]*Snapshot, error) {
	last := &rounds[len(rounds)-1].Header
	if err := v.checkPastBranch(ctx, e, last); err != nil {
		return nil, err
	}
	if err := v.checkUnconfirmedRounds(ctx, e, last); err != nil {
		return nil, err
	}
	if err := v.checkAncestries(ctx, e, rounds); err != nil {
		return nil, err
	}
	return v.verifyRange(ctx, e, from, rounds)
}

// verifySuccessors checks that rounds extend the trusted header parent.
func (v *verifier) verifySuccessors(
	ctx context.Context,
	source proofSource,
	parent *chain.Header,
	rounds []*chain.Round,
) ([]*Snapshot, error) {
	if err := v.trust.checkRoot(parent); err != nil {
		return nil, err
	}
	snapshots := make([]*Snapshot, 0, len(rounds))
	for len(rounds) > 0 {
		committee, err := v.loadCommittee(ctx, source, parent.NextCommitteeHash)
		// Another branch may never have had that committee, and a caller's parent may be on another branch than the checkpoint.
		first := &rounds[0].Header
		if err != nil && first.CheckParent(parent) != nil || v.trust.current.Load().checkCommittee(first) != nil {
			err = cmp.Or(v.findFork(ctx, source, new(chain.NewCertifiedHeader(rounds[0]))), err)
		}
		if err != nil {
			return nil, err
		}
		if err := rounds[0].Header.CheckParent(parent); err != nil {
			return nil, cmp.Or(v.findForkAfter(ctx, source, parent, committee, rounds[0]), markUnverifiable(err))
		}
		// One term at a time: the next committee is fetched only after its handover is verified.
		count := countLinkedRounds(rounds)
		verified, err := v.verifyLinkedRounds(source, parent, committee, rounds[:count])
		if err != nil {
			return nil, err
		}
		snapshots = append(snapshots, verified...)
		parent = &rounds[count-1].Header
		rounds = rounds[count:]
	}
	return snapshots, nil
}

// countLinkedRounds returns how many leading rounds extend each other under one committee.
func countLinkedRounds(rounds []*chain.Round) int {
	for index, round := range rounds[1:] {
		parent := &rounds[index].Header
		if parent.IsHandover() || round.Header.CheckParent(parent) != nil {
			return index + 1
		}
	}
	return len(rounds)
}

// findForkAfter returns the *ForkError that round proves by not extending parent, or nil.
// committee is the one that parent names.
func (v *verifier) findForkAfter(
	ctx context.Context,
	source proofSource,
	parent *chain.Header,
	committee *chain.Committee,
	round *chain.Round,
) error {
	header := new(chain.NewCertifiedHeader(round))
	contradictsParent := chain.CheckSameChain(parent, &round.Header) != nil
	if !contradictsParent && !v.trust.isContradicted(&round.Header) {
		return nil
	}
	var err error
	// The checkpoint may not have reached the committee of a parent that the caller supplied.
	if header.Round <= parent.Round || header.CommitteeHash != committee.Hash() {
		committee, err = v.findCommittee(ctx, source, header)
	}
	if err == nil {
		err = v.verifyHeader(source, committee, header)
	}
	if err == nil && contradictsParent && parent.Height > 0 {
		// The trust store lacks parent, which it has evicted or which contradicted a verified header.
		err = v.trust.recordContradiction(&chain.CertifiedHeader{Header: *parent, HeaderHash: parent.Hash()}, header)
	}
	if errors.Is(err, ErrFork) {
		return err
	}
	return nil
}

// verifyLinkedRounds verifies rounds of one committee whose links from parent on are checked.
func (v *verifier) verifyLinkedRounds(
	source proofSource,
	parent *chain.Header,
	committee *chain.Committee,
	rounds []*chain.Round,
) (snapshots []*Snapshot, err error) {
	snapshots = make([]*Snapshot, len(rounds))
	if len(rounds) <= maxSharedBatchRounds {
		for index, round := range rounds {
			snapshots[index], err = v.verifyRoundUnder(source, committee, round)
			if err != nil {
				return nil, err
			}
		}
		return snapshots, nil
	}
	getCommittee := func(chain.Hash) (*chain.Committee, error) { return committee, nil }
	if err := chain.VerifyChain(chain.StandardVerifier{}, parent, rounds, getCommittee); err != nil {
		return nil, markUnverifiable(err)
	}
	for index, round := range rounds {
		header := chain.NewCertifiedHeader(round)
		if err := v.trust.acceptHeader(source, &header); err != nil {
			return nil, err
		}
		snapshots[index] = v.newSnapshot(round, header.HeaderHash, committee)
	}
	return snapshots, nil
}
