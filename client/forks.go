package client

import (
	"context"
	"errors"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// maxForkClaims bounds the pairing checks that an endpoint causes by claiming forks.
const maxForkClaims = 4

type checkKind int

const (
	branchCheck checkKind = iota
	repeatedBranchCheck
	requiredBranchCheck
	minRoundCheck
	forkClaimCheck
	handoverCheck
	checkKindCount
)

// checkKey identifies the one check of a kind that runs for an endpoint.
type checkKey struct {
	endpoint *endpoint
	kind     checkKind
}

// shareCheck runs check under one request timeout, or joins the running one.
func (v *verifier) shareCheck(ctx context.Context, e *endpoint, kind checkKind, check func(context.Context) error) error {
	_, err := v.checks.share(ctx, checkKey{e, kind}, func(ctx context.Context) (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, e.timeout)
		defer cancel()
		return struct{}{}, check(ctx)
	})
	return err
}

// runCheck calls shareCheck in the background. It returns the result if that comes soon, and else nil.
// A fork that check proves later still stops the client.
func (v *verifier) runCheck(ctx context.Context, e *endpoint, kind checkKind, check func(context.Context) error) error {
	var err error
	done := v.tasks.start(func(ctx context.Context) { err = v.shareCheck(ctx, e, kind, check) })
	if waitForTask(ctx, done, computeCheckWait(e)) {
		return err
	}
	return nil
}

// computeCheckWait leaves half of the timeout for the caller's attempt.
func computeCheckWait(e *endpoint) time.Duration { return min(maxBackgroundWait, e.timeout/2) }

// findHiddenFork returns the *ForkError behind the unsigned refusal of an endpoint that has seen a
// fork, if its certificates prove one, and else refusal.
func (v *verifier) findHiddenFork(ctx context.Context, e *endpoint, refusal error) error {
	if getErrorCode(refusal) != schema.CodeFork {
		return refusal
	}
	err := v.runCheck(ctx, e, forkClaimCheck, func(ctx context.Context) error { return v.verifyForkClaims(ctx, e) })
	if errors.Is(err, ErrFork) {
		return err
	}
	return refusal
}

func (v *verifier) verifyForkClaims(ctx context.Context, e *endpoint) error {
	list, err := getJSON[schema.ForkList](ctx, e, "/v1/forks", schema.MaxForkElements)
	if err != nil {
		return err
	}
	for _, claim := range list.Forks[:min(len(list.Forks), maxForkClaims)] {
		if fork := v.findFork(ctx, e, &claim.Stored, &claim.Conflicting); fork != nil {
			return fork
		}
		if err := v.verifyEquivocation(ctx, e, &claim.Stored, &claim.Conflicting); errors.Is(err, ErrFork) {
			return err
		}
	}
	return nil
}

// findFork verifies headers that are suspected to contradict each other or an earlier one, and
// returns the *ForkError, or nil if they prove none.
func (v *verifier) findFork(ctx context.Context, source proofSource, headers ...*chain.CertifiedHeader) error {
	for _, header := range headers {
		committee, err := v.findCommittee(ctx, source, header)
		if err == nil {
			err = v.verifyHeader(source, committee, header)
		}
		if errors.Is(err, ErrFork) {
			return err
		}
	}
	return nil
}

// verifyEquivocation returns the *ForkError if one committee has certified both headers at one height.
// The term of that committee need hold only one of them: a branch that skips the round of a handover
// keeps the old committee for a later round.
func (v *verifier) verifyEquivocation(ctx context.Context, source proofSource, first, second *chain.CertifiedHeader) error {
	if first.Height != second.Height || first.CommitteeHash != second.CommitteeHash || first.Hash() == second.Hash() {
		return nil
	}
	if second.Round < first.Round {
		first, second = second, first
	}

	committee, err := v.findCommittee(ctx, source, first)
	if err != nil {
		return err
	}
	if err := errors.Join(v.checkCertificate(committee, first), v.checkCertificate(committee, second)); err != nil {
		return err
	}
	return v.trust.recordContradiction(first, second)
}
