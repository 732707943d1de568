package relayer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/relay/internal/contract"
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

// environment is what a planner and its auditor share.
type environment struct {
	*Options
	source  *source
	metrics *metrics
	warn    func(message string, arguments ...any)
}

// planner finds the transaction that is due.
type planner struct {
	*environment
	auditor auditor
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
	state, err := reader.ReadState(ctx, p.Verifier)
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
	if due, err = p.auditor.challengeHandovers(ctx, v, termIndex); due != nil || termIndex < 0 {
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
	case isLastTerm || target.Round >= v.state.Round:
		if due, err = p.auditor.compareTip(ctx, v, target); due != nil || err != nil {
			return due, false, err
		}
	}
	if isLastTerm {
		return nil, target.Incarnation == v.state.Incarnation, nil
	}
	next, err := p.source.GetCommittee(ctx, target.NextCommitteeHash)
	if err != nil {
		return nil, false, markOracleError(err)
	}
	target.CertifiedHeader = new(*target.CertifiedHeader)
	target.Certificate = p.source.FetchCertificate(ctx, &target.Header, target.Committee, target.Certificate)
	calldata, err := contract.EncodeHandover(target, next)
	due, err = newAction("handover", target.Round, calldata, err)
	return due, false, err
}

// findPaidAction returns a price update or storeKeys. While both are due, storeKeys yields to one update.
func (p *planner) findPaidAction(ctx context.Context, v *view) (*action, error) {
	update, err := p.findUpdate(ctx, v)
	if err != nil || !p.Policy.StoresKeys || v.state.MissingKeyCount == 0 {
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
	pairIDs := make([]uint16, len(p.Policy.Pairs))
	for index, pair := range p.Policy.Pairs {
		id, err := evm.FindPairID(committee, pair)
		if err != nil {
			return nil, markOracleError(err)
		}
		pairIDs[index] = uint16(id)
	}
	storedPrices, err := v.reader.ReadStoredPrices(ctx, p.Verifier, pairIDs...)
	if err != nil {
		return nil, err
	}

	var pairs []string
	var isAnyDue bool
	for index, pair := range p.Policy.Pairs {
		p.metrics.priceTime.WithLabelValues(pair).Set(float64(storedPrices[index].Time.Int64()))
		var result chain.Result
		if pairIndex := committee.FindPair(pair); pairIndex >= 0 {
			result = round.Results[pairIndex]
		}
		isDue, isNearlyDue := p.Policy.assess(storedPrices[index], result, time.UnixMilli(v.latest.TimestampMs()))
		if isAnyDue = isAnyDue || isDue; isNearlyDue {
			pairs = append(pairs, pair)
		}
	}
	if !isAnyDue {
		return nil, nil
	}
	update, err := v.latest.FetchLateVotes(ctx).GetUpdate(pairs, evm.Options{IncludeKeys: v.state.MissingKeyCount > 0})
	if err != nil {
		return nil, markOracleError(err)
	}
	return &action{"update", update.Round, update.Calldata}, nil
}
