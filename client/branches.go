package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// maxRefusedChecks ends one pass over the postponed checks, so that it adds little to the load of an overloaded endpoint.
const maxRefusedChecks = 4

// checkBranches compares the chain of e with the trusted headers, if its unverified header cannot show a fork by itself:
// it skips ahead of the checkpoint, or its committee contradicts the verified handovers.
func (v *verifier) checkBranches(ctx context.Context, e *endpoint, header *chain.CertifiedHeader) (err error) {
	isHistoryRead := ctx.Value(historyReadKey{}) != nil
	if isHistoryRead {
		if err := v.checkUnconfirmedRounds(ctx, e, &header.Header); err != nil {
			return err
		}
	}
	checkpoint := v.trust.current.Load()
	trusted := &checkpoint.Header
	if v.trust.hasInheritedChecks && !e.hasAwaitedChecks.Load() {
		// A short-lived process would exit before the answers, as its predecessor did.
		done, deadline := v.startPostponedChecks(e), time.Now().Add(computeCheckWait(e))
		defer func() {
			waitForTask(ctx, done, time.Until(deadline))
			e.hasAwaitedChecks.Store(true)
			err = cmp.Or(v.trust.getFork(), err)
		}()
	} else if header.Height > trusted.Height {
		v.repeatBranchChecks(e)
	}

	skipsAhead := header.Height > trusted.Height && header.CheckParent(trusted) != nil
	contradictsTerms := checkpoint.checkCommittee(&header.Header) != nil
	switch {
	case trusted.Height == 0 || header.NetworkID != v.networkID:
		return nil
	case (skipsAhead || contradictsTerms) && !isHistoryRead:
		return v.checkBranch(ctx, e, checkpoint.getCertifiedHeader())
	case skipsAhead || contradictsTerms:
		return v.checkHistoryBranch(ctx, e, checkpoint.getCertifiedHeader(), header)
	case isHistoryRead:
		return v.checkPastBranch(ctx, e, &header.Header)
	}
	return nil
}

// checkPastBranch compares the checkpoint with e, unless e has shown one from the unverified header on: a fork may precede header.
func (v *verifier) checkPastBranch(ctx context.Context, e *endpoint, header *chain.Header) error {
	if e.shownHeight.Load() >= header.Height {
		return nil
	}
	return v.checkBranchFrom(ctx, e, header)
}

// checkBranchFrom is checkPastBranch for header and all its successors, so no match below the checkpoint suffices.
func (v *verifier) checkBranchFrom(ctx context.Context, e *endpoint, header *chain.Header) error {
	checkpoint := v.trust.current.Load()
	if header.Round >= checkpoint.Header.PreviousRound || e.shownHeight.Load() >= checkpoint.Header.Height {
		return nil
	}
	err := v.compareCheckpoint(ctx, e, checkpoint.getCertifiedHeader())
	if isBehindError(err) {
		return nil
	}
	return err
}

// isBehindError reports whether an endpoint has nothing to compare, because it has not reached the requested round.
func isBehindError(err error) bool {
	return errors.Is(err, ErrNotPublished) || getErrorCode(err) == schema.CodeSyncing
}

// checkUnconfirmedRounds needs the answer of e for each unconfirmed postponed check, unless e is behind. It is not if it has
// shown that round or a later one, as a checkpoint or as the unverified header.
// The checkpoint may have advanced along another branch, so a match with it does not suffice.
func (v *verifier) checkUnconfirmedRounds(ctx context.Context, e *endpoint, header *chain.Header) error {
	if header.NetworkID != v.networkID {
		return nil
	}
	if len(v.trust.postponedChecks.listRequired(e)) > 1 {
		if err := v.compareRequiredRounds(ctx, e); err != nil && !isBehindError(err) {
			return cmp.Or(v.trust.getFork(), err)
		}
	}
	for _, trusted := range v.trust.postponedChecks.listRequired(e) {
		err := v.comparePostponedRound(ctx, e, trusted)
		if isBehindError(err) {
			if header.Round < trusted.Round && e.shownHeight.Load() < trusted.Height {
				continue
			}
			// ErrNotPublished would tell the caller that header's round does not exist.
			err = fmt.Errorf("%w: the endpoint has reached round %d, but lacks it for the fork check", ErrUnavailable, trusted.Round)
		}
		if err != nil {
			return cmp.Or(v.trust.getFork(), err)
		}
	}
	return v.trust.getFork()
}

// compareRequiredRounds sends the checks of checkUnconfirmedRounds concurrently, until one is refused. Reads share one pass.
func (v *verifier) compareRequiredRounds(ctx context.Context, e *endpoint) error {
	_, err := v.checks.share(ctx, checkKey{e, requiredBranchCheck}, func(ctx context.Context) (struct{}, error) {
		checks, ctx := errgroup.WithContext(ctx)
		checks.SetLimit(maxConcurrentChecks)
		for _, trusted := range v.trust.postponedChecks.listRequired(e) {
			if ctx.Err() == nil {
				checks.Go(func() error { return v.comparePostponedRound(ctx, e, trusted) })
			}
		}
		return struct{}{}, checks.Wait()
	})
	return err
}

// historyReadKey marks the context of a read that may depend on an endpoint's history, unlike one of the latest round.
type historyReadKey struct{}

func markHistoryRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, historyReadKey{}, true)
}

// compareCheckpoint returns nil if e shows trusted, and records its answer.
func (v *verifier) compareCheckpoint(ctx context.Context, e *endpoint, trusted *chain.CertifiedHeader) error {
	other, err := fetchOtherHeader(ctx, e, trusted)
	if other != nil {
		e.contradictedHeight.Store(trusted.Height)
		return v.proveContradiction(ctx, e, trusted, other)
	}
	if err == nil {
		e.contradictedHeight.Store(0)
		e.recordMatch(&trusted.Header)
	}
	return err
}

// checkHistoryBranch needs the answer of e for trusted, and then the hash links to header, unless e has pruned that round.
func (v *verifier) checkHistoryBranch(ctx context.Context, e *endpoint, trusted, header *chain.CertifiedHeader) error {
	switch err := v.compareCheckpoint(ctx, e, trusted); {
	case errors.Is(err, ErrPruned) && e.contradictedHeight.Load() == trusted.Height:
		return v.newContradictionError(trusted)
	case errors.Is(err, ErrPruned):
		return v.trust.postponedChecks.addHeader(trusted)
	case err != nil || header.PreviousRound <= trusted.Round || v.trust.current.Load().checkCommittee(&header.Header) != nil:
		return err
	}
	return v.checkDescent(ctx, e, trusted, header)
}

// checkBranch returns an error if e shows another round in place of trusted. A refusal only postpones the check.
func (v *verifier) checkBranch(ctx context.Context, e *endpoint, trusted *chain.CertifiedHeader) error {
	compareTrusted := func(ctx context.Context) error { return v.compareCheckpoint(ctx, e, trusted) }
	err := v.runCheck(ctx, e, branchCheck, compareTrusted)
	if err == nil && e.contradictedHeight.Load() == trusted.Height {
		// The wait has ended between the answer and its proof. A read of history would continue after its refresh, before the alarm.
		err = v.runCheck(ctx, e, branchCheck, compareTrusted)
	}
	if errors.Is(err, ErrUnverifiable) {
		return err
	}

	// err cannot show these: the check may still run, or runCheck has joined that of another header.
	if e.contradictedHeight.Load() == trusted.Height {
		return v.newContradictionError(trusted)
	}
	if e.matchedHeight.Load() == trusted.Height {
		return nil
	}
	err = v.trust.postponedChecks.addHeader(trusted)
	if err == nil {
		return nil
	}
	// The list is full, so only the answer lets the read continue.
	_ = v.shareCheck(ctx, e, branchCheck, compareTrusted)
	if e.matchedHeight.Load() == trusted.Height {
		return nil
	}
	return cmp.Or(v.trust.getFork(), err)
}

// checkMinRoundHeader compares the checkpoint with the header that e has attached to a response. That header is
// unverified, but it rejects only e's own response, and a dishonest endpoint could as well attach a matching one.
func (v *verifier) checkMinRoundHeader(ctx context.Context, e *endpoint, field string) error {
	header, trusted := new(chain.CertifiedHeader), v.trust.current.Load().getCertifiedHeader()
	if err := schema.Decode(strings.NewReader(field), header, 0); err != nil {
		return newUnverifiableError("header field %s: %w", schema.MinRoundHeader, err)
	}
	if trusted.Height == 0 || header.NetworkID != v.networkID {
		return nil
	}
	if chain.CheckSameChain(&trusted.Header, &header.Header) == nil {
		if header.Height == trusted.Height || header.PreviousHash == trusted.HeaderHash {
			e.recordMatch(&trusted.Header)
		}
		return nil
	}

	err := v.runCheck(ctx, e, minRoundCheck, func(ctx context.Context) error { return v.proveContradiction(ctx, e, trusted, header) })
	if errors.Is(err, ErrUnverifiable) {
		return err
	}
	return v.newContradictionError(trusted)
}

// newContradictionError rejects an answer while the proof of a fork is still missing, and else returns the *ForkError.
func (v *verifier) newContradictionError(trusted *chain.CertifiedHeader) error {
	return cmp.Or(v.trust.getFork(), newUnverifiableError("the endpoint contradicts the verified round %d", trusted.Round))
}

// repeatBranchChecks starts the postponed checks that e has not answered. The checkpoint may have
// advanced along another branch since, and no later check would expose that.
func (v *verifier) repeatBranchChecks(e *endpoint) {
	if len(v.trust.postponedChecks.listUnanswered(e)) > 0 {
		v.startPostponedChecks(e)
	}
}

func (v *verifier) startPostponedChecks(e *endpoint) (done <-chan struct{}) {
	return v.tasks.start(func(ctx context.Context) { v.runPostponedChecks(ctx, e) })
}

// runPostponedChecks makes one pass over the checks, or joins the running one. The trust store records a fork.
func (v *verifier) runPostponedChecks(ctx context.Context, e *endpoint) {
	_ = v.shareCheck(ctx, e, repeatedBranchCheck, func(ctx context.Context) error { return v.comparePostponedRounds(ctx, e) })
}

// comparePostponedRounds returns the *ForkError, or nil. Its order is random, so that
// no header which e always refuses blocks the others, in this process or the next.
func (v *verifier) comparePostponedRounds(ctx context.Context, e *endpoint) error {
	headers := v.trust.postponedChecks.listUnanswered(e)
	refusalCount := 0
	for _, index := range rand.Perm(len(headers)) {
		err := v.comparePostponedRound(ctx, e, headers[index])
		if err != nil {
			refusalCount++
		}
		if refusalCount == maxRefusedChecks || ctx.Err() != nil || errors.Is(err, ErrFork) {
			break
		}
	}
	return v.trust.getFork()
}

// comparePostponedRound records the answer of e for trusted. It returns the *ForkError, the refusal of e, or nil.
func (v *verifier) comparePostponedRound(ctx context.Context, e *endpoint, trusted *chain.CertifiedHeader) error {
	err := v.compareRound(ctx, e, trusted)
	if err == nil || errors.Is(err, ErrPruned) || errors.Is(err, ErrUnverifiable) && !errors.Is(err, errCommitteeNotLoaded) {
		v.trust.postponedChecks.recordAnswer(trusted, e, err == nil)
		return v.trust.getFork()
	}
	return err
}

func (v *verifier) compareRound(ctx context.Context, e *endpoint, trusted *chain.CertifiedHeader) error {
	other, err := fetchOtherHeader(ctx, e, trusted)
	if other == nil {
		return err
	}
	return v.proveContradiction(ctx, e, trusted, other)
}

// fetchOtherHeader returns the unverified, contradicting header that e shows in place of trusted, or nil.
func fetchOtherHeader(ctx context.Context, e *endpoint, trusted *chain.CertifiedHeader) (*chain.CertifiedHeader, error) {
	round, err := e.getFirstRoundFrom(ctx, trusted.Round)
	switch {
	case err != nil || round.Header.Hash() == trusted.Hash():
		return nil, err
	case checkFirstRound(&round.Header, trusted.Round) != nil || chain.CheckSameChain(&trusted.Header, &round.Header) == nil:
		return nil, newUnverifiableError("answer is for round %d, expected the verified round %d", round.Header.Round, trusted.Round)
	}
	return new(chain.NewCertifiedHeader(round)), nil
}

// proveContradiction returns the *ForkError, or why header, which contradicts trusted, proves none.
func (v *verifier) proveContradiction(ctx context.Context, e *endpoint, trusted, header *chain.CertifiedHeader) error {
	committee, err := v.findBranchCommittee(ctx, e, &header.Header)
	if err != nil {
		// A refused handover or committee must not count as an answer.
		return err
	}
	if err := v.checkCertificate(committee, header); err != nil {
		return err
	}
	// recordFork needs the committee of a header from a file, and reports its absence.
	_, _ = v.loadCommittee(ctx, e, trusted.CommitteeHash)
	return v.trust.recordContradiction(trusted, header)
}

// findBranchCommittee returns the committee of a header of another branch, whose terms can differ from the verified
// ones. That is a verified committee whose keys have not expired, or one to which such a committee has handed over.
func (v *verifier) findBranchCommittee(ctx context.Context, e *endpoint, header *chain.Header) (*chain.Committee, error) {
	checkpoint := v.trust.current.Load()
	isKnown := checkpoint.hasCommittee(header.CommitteeHash)
	failure := newUnverifiableError("round %d has committee_hash %s, to which no unexpired committee leads",
		header.Round, header.CommitteeHash)
	for _, term := range slices.Backward(checkpoint.Terms) {
		if v.trust.hasExpiredKeys(term.FirstRound) {
			break
		}
		isReached := term.CommitteeHash == header.CommitteeHash
		if !isKnown {
			var err error
			if isReached, err = v.followBranchHandovers(ctx, e, checkpoint, term.CommitteeHash, header.CommitteeHash); err != nil {
				failure = err
			}
		}
		if isReached {
			return v.loadCommittee(ctx, e, header.CommitteeHash)
		}
	}
	return nil, failure
}

// followBranchHandovers reports whether certified handovers lead from committeeHash to targetHash,
// through committees that checkpoint lacks. It trusts none of them.
func (v *verifier) followBranchHandovers(
	ctx context.Context, e *endpoint, checkpoint *Checkpoint, committeeHash, targetHash chain.Hash,
) (isReached bool, err error) {
	for committeeHash != targetHash {
		handovers, err := e.getHandovers(ctx, committeeHash)
		if err != nil || len(handovers) == 0 || checkpoint.hasCommittee(handovers[0].NextCommitteeHash) || !handovers[0].IsHandover() {
			return false, err
		}
		committee, err := v.loadCommittee(ctx, e, committeeHash)
		if err != nil {
			return false, err
		}
		if err := v.checkCertificate(committee, &handovers[0]); err != nil {
			return false, err
		}
		committeeHash = handovers[0].NextCommitteeHash
	}
	return true, nil
}
