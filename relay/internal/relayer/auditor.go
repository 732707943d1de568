package relayer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

const (
	// keepAliveAge is the age of the verifier's newest header at which it gets another, long before it would expire.
	keepAliveAge = 24 * time.Hour
	// auditTimeout bounds the delay of a price update by a comparison of the verifier's headers with the oracle's chain.
	auditTimeout = time.Second
	// maxChallengedTerms bounds the search for the handover at which a verifier has left the oracle's chain.
	maxChallengedTerms = 32
)

// auditor compares the verifier's headers with the oracle's chain.
type auditor struct {
	*environment
	// auditedTip is the last tip that was found in the oracle's chain, and auditedCommittee the last committee whose
	// predecessor's handover was.
	auditedTip       contract.Tip
	auditedCommittee chain.Hash
	// aheadTip was ahead of the oracle, and waits for its comparison. Its round is 0 if there is none.
	aheadTip contract.Tip
	// forgedRound is that of the last such tip, if the oracle's chain lacks it, and else 0.
	forgedRound uint64
}

// compareTip returns submitHistory if target follows a restart, is far newer than the verifier's tip, or does not descend from it.
// target is the newest header of the verifier's committee.
func (a *auditor) compareTip(ctx context.Context, v *view, target contract.SignedHeader) (*action, error) {
	tip := v.state.Tip
	if target.Round < tip.Round {
		return a.compareEarlierTip(ctx, v, target)
	}
	a.aheadTip, a.forgedRound = contract.Tip{}, 0
	isExpiring := target.TimestampMs/1000-int64(tip.Time) > int64(keepAliveAge/time.Second)
	isRequired := target.Incarnation != tip.Incarnation || isExpiring && len(a.Policy.Pairs) == 0 && !target.IsHandover()
	if !isRequired && tip == a.auditedTip {
		return nil, nil
	}
	ancestor, err := a.findAncestor(ctx, target, tip, isRequired)
	switch {
	case ancestor == nil:
		return nil, err
	case !tip.IsHeader(&ancestor.Header):
		a.reportDivergence(tip)
	case !isRequired:
		a.auditedTip = tip
		return nil, nil
	}
	calldata, err := contract.SubmitHistory.Encode(target, &ancestor.Header, ancestor.proof)
	return newAction("history", target.Round, calldata, err)
}

// compareEarlierTip handles a verifier that is ahead of the oracle, as after another relayer's update. A forged branch can stay
// ahead for ever, so it compares a remembered tip once the oracle has reached that. If they differ, it pins a tip to prove it.
func (a *auditor) compareEarlierTip(ctx context.Context, v *view, target contract.SignedHeader) (*action, error) {
	if a.aheadTip.Round == 0 {
		a.aheadTip = v.state.Tip
	}
	tip := a.aheadTip
	if a.forgedRound != 0 {
		var err error
		if tip, err = v.reader.ReadPinnedTip(ctx, a.Verifier, a.Account.Address); err != nil {
			return nil, err
		}
		if tip.Round < a.forgedRound {
			return &action{"pin", v.state.Round, contract.Verifier.EncodeCall("pinTip")}, nil
		}
	}
	if target.Round < tip.Round {
		return nil, nil
	}
	ancestor, err := a.findAncestor(ctx, target, tip, a.forgedRound != 0)
	switch {
	case ancestor == nil:
		return nil, err
	case tip.IsHeader(&ancestor.Header):
		a.aheadTip, a.forgedRound = v.state.Tip, 0
		return nil, nil
	case a.forgedRound == 0:
		a.forgedRound = tip.Round
		a.reportDivergence(tip)
		return a.compareEarlierTip(ctx, v, target)
	}
	calldata, err := contract.ChallengeTip.Encode(target, &ancestor.Header, ancestor.proof)
	return newAction("challenge", target.Round, calldata, err)
}

// findAncestor returns the header that the chain of target has in place of tip, or nil. Unless isRequired, a failure is only
// a warning, so that it stops no price update.
func (a *auditor) findAncestor(ctx context.Context, target contract.SignedHeader, tip contract.Tip, isRequired bool) (
	*provenHeader, error,
) {
	if !isRequired {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, auditTimeout)
		defer cancel()
	}
	ancestor, err := a.source.getFirstHeader(ctx, target.CertifiedHeader, tip.Round)
	switch {
	case err == nil:
		return &ancestor, nil
	case isRequired:
		return nil, err
	}
	a.warn("the verifier's newest round could not be compared with the oracle's", "round", tip.Round, "error", err)
	return nil, nil
}

func (a *auditor) reportDivergence(tip contract.Tip) {
	a.metrics.diverged.Set(1)
	a.warn("the verifier has accepted a round that is not in the oracle's chain", "round", tip.Round)
}

// challengeHandovers returns challengeHandover if the verifier has retired a committee with another header than the oracle's chain.
// termIndex is that of the verifier's committee, or -1.
func (a *auditor) challengeHandovers(ctx context.Context, v *view, termIndex int) (*action, error) {
	a.metrics.diverged.Set(0)
	if a.forgedRound != 0 {
		a.metrics.diverged.Set(1)
	}
	if termIndex < 0 && v.state.Round > v.header.Round || v.state.CommitteeHash == a.auditedCommittee {
		return nil, nil
	}
	terms := v.terms[max(0, len(v.terms)-maxChallengedTerms):]
	if termIndex >= 0 {
		terms = v.terms[max(0, termIndex-1):termIndex]
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, auditTimeout)
		defer cancel()
	}
	for _, term := range slices.Backward(terms) {
		handoverHash, err := v.reader.ReadChallengeableHandover(ctx, a.Verifier, term.CommitteeHash, time.UnixMilli(v.header.TimestampMs))
		if err != nil {
			return nil, err
		}
		if handoverHash.IsZero() {
			continue
		}
		// This is the latest round if the committee is still active.
		last, err := a.source.getHandover(ctx, v.header, term.CommitteeHash)
		if err != nil {
			return nil, err
		}
		if last.Hash() != handoverHash {
			a.metrics.diverged.Set(1)
			a.warn("the verifier has followed a handover that is not in the oracle's chain", "hash", handoverHash)
			calldata, err := contract.EncodeChallenge(last)
			return newAction("challenge", last.Round, calldata, err)
		}
	}
	if termIndex < 0 {
		a.metrics.diverged.Set(1)
		return nil, markOracleError(fmt.Errorf("the verifier's committee %s is not in the oracle's chain", v.state.CommitteeHash))
	}
	a.auditedCommittee = v.state.CommitteeHash
	return nil, nil
}
