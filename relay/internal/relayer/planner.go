package relayer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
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

// action is a call of the verifier, with the round that it submits.
type action struct {
	name     string
	round    uint64
	calldata []byte
}

func newAction(name string, round uint64, calldata []byte, err error) (*action, error) {
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", name, err)
	}
	return &action{name, round, calldata}, nil
}

// planner finds the transaction that is due.
type planner struct {
	source   *source
	policy   Policy
	verifier common.Address
	metrics  *metrics
	warn     func(message string, arguments ...any)

	// auditedTip is the last header of the verifier that was found in the oracle's chain, and auditedCommittee the last
	// committee whose predecessors' handovers were.
	auditedTip       *chain.Header
	auditedCommittee chain.Hash
	// keysDeferredAt is the verifier's round when storeKeys first yielded to a price update, or 0.
	keysDeferredAt uint64
}

// view is what one step knows.
type view struct {
	reader contract.Reader
	state  *contract.State
	latest *client.Snapshot
	header *chain.CertifiedHeader
	// terms end with that of the header's next committee.
	terms []client.Term
}

// findAction returns the most urgent transaction, or nil.
func (p *planner) findAction(ctx context.Context, reader contract.Reader) (*action, error) {
	state, err := reader.ReadState(ctx, p.verifier)
	if err != nil {
		return nil, err
	}
	p.metrics.verifierStatus.Reset()
	p.metrics.verifierStatus.WithLabelValues(state.Status.String()).Set(1)
	p.metrics.verifierTime.WithLabelValues().Set(float64(state.Time))
	if state.Status != contract.Active {
		p.metrics.diverged.Set(0)
		p.warn("the verifier has stopped for good, and its consumers need a new one", "status", state.Status.String())
		return nil, nil
	}

	latest, latestErr := p.source.getLatestRound(ctx)
	if fork, isFork := errors.AsType[*client.ForkError](latestErr); isFork {
		return p.reportFork(ctx, state, fork)
	}
	if latest == nil {
		return nil, latestErr
	}
	v := &view{reader: reader, state: state, latest: latest, header: new(chain.NewCertifiedHeader(latest.WireRound()))}
	v.terms = slices.DeleteFunc(slices.Clone(p.source.Checkpoint().Terms), func(term client.Term) bool {
		return term.FirstRound > latest.Header.Round+1
	})
	if due, isCurrent, err := p.followChain(ctx, v); !isCurrent || latestErr != nil {
		if due != nil {
			return due, nil
		}
		return nil, errors.Join(err, latestErr)
	}
	return p.findPaidAction(ctx, v)
}

func (p *planner) reportFork(ctx context.Context, state *contract.State, fork *client.ForkError) (*action, error) {
	p.warn("the oracle network has forked", "error", fork)
	p.metrics.diverged.Set(1)
	trusted, trustedErr := p.source.addCommittee(ctx, &fork.Trusted)
	conflicting, conflictingErr := p.source.addCommittee(ctx, &fork.Conflicting)
	if err := errors.Join(trustedErr, conflictingErr); err != nil {
		return nil, err
	}
	trusted.HasStoredKeys, conflicting.HasStoredKeys = state.HasKeysOf(trusted.CommitteeHash), state.HasKeysOf(conflicting.CommitteeHash)
	calldata, err := contract.EncodeFork(trusted, conflicting, fork.Proof)
	return newAction("fork", conflicting.Round, calldata, err)
}

// followChain returns the transaction that moves the verifier towards the latest round's committee and incarnation, or that stops it.
// Without one, isCurrent says whether the verifier would accept the latest round.
func (p *planner) followChain(ctx context.Context, v *view) (due *action, isCurrent bool, err error) {
	termIndex := slices.IndexFunc(v.terms, func(term client.Term) bool { return term.CommitteeHash == v.state.CommitteeHash })
	if due, err = p.challengeHandovers(ctx, v, termIndex); due != nil || termIndex < 0 {
		return due, false, err
	} else if err != nil {
		p.warn("the verifier's last handover could not be compared with the oracle's", "error", err)
	}
	target, isLastTerm := contract.SignedHeader{CertifiedHeader: v.header, Committee: v.latest.Committee}, termIndex == len(v.terms)-1
	if !isLastTerm {
		if target, err = p.source.getHandover(ctx, v.header, v.state.CommitteeHash); err != nil {
			return nil, false, err
		}
	}
	target.HasStoredKeys = v.state.HasKeysOf(target.CommitteeHash)
	switch {
	case target.CommitteeHash != v.state.CommitteeHash:
		return nil, false, nil // The successor has no round yet.
	case isLastTerm && target.Incarnation < v.state.Incarnation:
		return nil, false, nil // The oracle's nodes are behind the verifier.
	case target.Round >= v.state.Round && target.Incarnation >= v.state.Incarnation:
		if due, err = p.compareHistory(ctx, v, target); due != nil || err != nil {
			return due, false, err
		}
	}
	if isLastTerm {
		return nil, true, nil
	}
	next, err := p.source.GetCommittee(ctx, target.NextCommitteeHash)
	if err != nil {
		return nil, false, markOracleError(err)
	}
	calldata, err := contract.EncodeHandover(target, next)
	due, err = newAction("handover", target.Round, calldata, err)
	return due, false, err
}

// compareHistory returns submitHistory if target follows a restart, is far newer than the verifier's tip, or does not descend from it.
func (p *planner) compareHistory(ctx context.Context, v *view, target contract.SignedHeader) (*action, error) {
	isRequired := target.Incarnation > v.state.Incarnation ||
		len(p.policy.Pairs) == 0 && !target.IsHandover() && target.TimestampMs/1000-int64(v.state.Time) > int64(keepAliveAge/time.Second)
	if !isRequired {
		if p.auditedTip != nil && v.state.IsTip(p.auditedTip) {
			return nil, nil
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, auditTimeout)
		defer cancel()
	}
	ancestor, err := p.source.getFirstHeader(ctx, target.CertifiedHeader, v.state.Round)
	switch {
	case err != nil && isRequired:
		return nil, err
	case err != nil:
		p.warn("the verifier's newest round could not be compared with the oracle's", "round", v.state.Round, "error", err)
		return nil, nil
	case !v.state.IsTip(&ancestor.Header):
		p.metrics.diverged.Set(1)
		p.warn("the verifier has accepted a round that is not in the oracle's chain", "round", v.state.Round)
	case !isRequired:
		p.auditedTip = &ancestor.Header
		return nil, nil
	}
	calldata, err := contract.EncodeHistory(target, &ancestor.Header, ancestor.proof)
	return newAction("history", target.Round, calldata, err)
}

// challengeHandovers returns challengeHandover if the verifier has retired a committee with another header than the oracle's chain.
// termIndex is that of the verifier's committee, or -1.
func (p *planner) challengeHandovers(ctx context.Context, v *view, termIndex int) (*action, error) {
	p.metrics.diverged.Set(0)
	if termIndex < 0 && v.state.Round > v.header.Round || v.state.CommitteeHash == p.auditedCommittee {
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
		handoverHash, err := v.reader.ReadChallengeableHandover(ctx, p.verifier, term.CommitteeHash, time.UnixMilli(v.header.TimestampMs))
		if err != nil {
			return nil, err
		}
		if handoverHash.IsZero() {
			continue
		}
		// This is the latest round if the committee is still active.
		last, err := p.source.getHandover(ctx, v.header, term.CommitteeHash)
		if err != nil {
			return nil, err
		}
		if last.Hash() != handoverHash {
			p.metrics.diverged.Set(1)
			p.warn("the verifier has followed a handover that is not in the oracle's chain", "hash", handoverHash)
			calldata, err := contract.EncodeChallenge(last)
			return newAction("challenge", last.Round, calldata, err)
		}
	}
	if termIndex < 0 {
		p.metrics.diverged.Set(1)
		return nil, markOracleError(fmt.Errorf("the verifier's committee %s is not in the oracle's chain", v.state.CommitteeHash))
	}
	p.auditedCommittee = v.state.CommitteeHash
	return nil, nil
}

// findPaidAction returns a price update or storeKeys. While both are due, storeKeys yields to one update.
func (p *planner) findPaidAction(ctx context.Context, v *view) (*action, error) {
	update, err := p.findUpdate(ctx, v)
	if err != nil || !p.policy.StoresKeys || v.state.MissingKeyCount == 0 {
		p.keysDeferredAt = 0
		return update, err
	}
	if update != nil && (p.keysDeferredAt == 0 || p.keysDeferredAt == v.state.Round) {
		p.keysDeferredAt = v.state.Round
		return update, nil
	}
	calldata, err := contract.EncodeStoreKeys(v.latest.Committee, v.state.MissingKeyCount)
	return newAction("keys", v.header.Round, calldata, err)
}

func (p *planner) findUpdate(ctx context.Context, v *view) (*action, error) {
	committee, round := v.latest.Committee, v.latest.WireRound()
	pairIDs := make([]uint16, len(p.policy.Pairs))
	for index, pair := range p.policy.Pairs {
		id, err := evm.FindPairID(committee, pair)
		if err != nil {
			return nil, markOracleError(err)
		}
		pairIDs[index] = uint16(id)
	}
	storedPrices, err := v.reader.ReadStoredPrices(ctx, p.verifier, pairIDs...)
	if err != nil {
		return nil, err
	}

	var pairs []string
	var isAnyDue bool
	for index, pair := range p.policy.Pairs {
		p.metrics.priceTime.WithLabelValues(pair).Set(float64(storedPrices[index].Time.Int64()))
		var result chain.Result
		if pairIndex := committee.FindPair(pair); pairIndex >= 0 {
			result = round.Results[pairIndex]
		}
		isDue, isNearlyDue := p.policy.assess(storedPrices[index], result, time.UnixMilli(v.latest.TimestampMs()))
		if isAnyDue = isAnyDue || isDue; isNearlyDue {
			pairs = append(pairs, pair)
		}
	}
	if !isAnyDue {
		return nil, nil
	}
	update, err := v.latest.GetUpdate(pairs, evm.Options{IncludeKeys: v.state.MissingKeyCount > 0})
	if err != nil {
		return nil, markOracleError(err)
	}
	return &action{"update", update.Round, update.Calldata}, nil
}
