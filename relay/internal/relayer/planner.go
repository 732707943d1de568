package relayer

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

// action is a call of the verifier, with the round that it submits.
type action struct {
	name  string
	round uint64
	// encode returns the calldata. It may wait for late votes, so it runs only before a transaction is sent.
	encode func(context.Context) ([]byte, error)
	// causes identify what the action resolves. Each stays the same from step to step until anybody resolves it.
	causes []string
	// isOptional marks an action that only saves gas.
	isOptional bool
	// quotes are those of an update, by pair, and roundTime is their time in Unix seconds.
	quotes    map[string]quote
	roundTime int64
	// correctsWaiting is set if the waiting transaction would store a result that the oracle has since left.
	correctsWaiting bool
}

// newAction returns an action that stays due while the verifier has the committee and the incarnation of state.
func newAction(name string, round uint64, state *contract.State, encode func(context.Context) ([]byte, error)) *action {
	cause := fmt.Sprintln(name, state.CommitteeHash, state.Incarnation, state.MissingKeyCount)
	return &action{name: name, round: round, encode: encode, causes: []string{cause}}
}

// environment is what the parts of a relayer share.
type environment struct {
	*Options
	source  *source
	metrics *metrics
	warn    func(message string, arguments ...any)
	// settings are nil until the first step has read them.
	settings *contract.Settings
}

// block is what a step has read from the latest block of an EVM node.
type block struct {
	node    *ethnode.Node
	head    *types.Header
	reader  contract.Reader
	state   *contract.State
	balance *big.Int
}

// planner finds the transactions that are due.
type planner struct {
	*environment
	auditor *auditor
	// keysDeferredAt is the verifier's round when storeKeys first yielded to a price update, or 0.
	keysDeferredAt uint64
	// missingTip is the last tip whose header no endpoint has proven, from missingSince on.
	missingTip   contract.Tip
	missingSince time.Time
}

// view is what one step knows.
type view struct {
	*block
	latest *client.Snapshot
	header *chain.CertifiedHeader
	// terms end with that of the header's next committee.
	terms []client.Term
	// waiting is the action of the transaction that waits for a block, or nil.
	waiting *action
}

// findActions returns the transactions that are due, from the most urgent on. An error does not invalidate them.
func (p *planner) findActions(ctx context.Context, at *block, waiting *action) ([]*action, error) {
	p.metrics.verifierStatus.Reset()
	p.metrics.verifierStatus.WithLabelValues(at.state.Status.String()).Set(1)
	p.metrics.verifierTime.WithLabelValues().Set(float64(at.state.Time))
	if at.state.Status != contract.Active {
		p.metrics.diverged.Set(0)
		p.metrics.uncompared.Set(0)
		p.warn("the verifier has stopped for good, and its consumers need a new one", "status", at.state.Status.String())
		return nil, nil
	}

	latest, err := p.source.getLatestRound(ctx)
	terms := p.source.Checkpoint().Terms
	actions, isDiverged := p.auditor.audit(ctx, at, terms, err != nil)
	if fork, isFork := errors.AsType[*client.ForkError](err); isFork {
		p.warn("the oracle network has forked", "error", fork)
		actions, isDiverged = slices.Insert(actions, 0, p.newForkAction(at.state, &fork.Trusted, &fork.Conflicting, fork.Proof)), true
	} else if latest != nil {
		v := &view{block: at, latest: latest, header: new(chain.NewCertifiedHeader(latest.WireRound())), waiting: waiting}
		v.terms = slices.DeleteFunc(slices.Clone(terms), func(term client.Term) bool { return term.FirstRound > latest.Header.Round+1 })
		due, followErr := p.followChain(ctx, v)
		actions, err = append(actions, due...), errors.Join(followErr, err)
		isDiverged = isDiverged || errors.Is(followErr, errForeignCommittee)
	}
	p.metrics.diverged.Set(map[bool]float64{true: 1}[isDiverged])
	return actions, err
}

func (e *environment) newForkAction(state *contract.State, a, b *chain.CertifiedHeader, proof *chain.HistoryProof) *action {
	return newAction("fork", b.Round, state, func(ctx context.Context) ([]byte, error) {
		signedA, errA := e.source.addCommittee(ctx, a)
		signedB, errB := e.source.addCommittee(ctx, b)
		if err := errors.Join(errA, errB); err != nil {
			return nil, err
		}
		signedA.HasStoredKeys, signedB.HasStoredKeys = state.HasKeysOf(a.CommitteeHash), state.HasKeysOf(b.CommitteeHash)
		return contract.EncodeFork(signedA, signedB, proof)
	})
}

var errForeignCommittee = errors.New("the verifier's committee is not in the oracle's chain")

// followChain returns the transactions that move the verifier towards the latest round.
func (p *planner) followChain(ctx context.Context, v *view) (actions []*action, err error) {
	termIndex := slices.IndexFunc(v.terms, func(term client.Term) bool { return term.CommitteeHash == v.state.CommitteeHash })
	switch isLastTerm := termIndex == len(v.terms)-1; {
	case termIndex < 0 && v.state.Round > v.header.Round:
		return nil, nil // The oracle's nodes may be behind. The auditor compares the handover.
	case termIndex < 0:
		return nil, markOracleError(fmt.Errorf("%w: %s", errForeignCommittee, v.state.CommitteeHash))
	case isLastTerm && v.header.IsHandover():
		if p.settings.Version == 1 {
			return nil, nil // It verifies no round of a retired committee.
		}
		return p.findUpdates(ctx, v)
	case isLastTerm && v.header.Incarnation == v.state.Incarnation:
		return p.findPaidActions(ctx, v)
	}

	target, err := p.source.getHandover(ctx, v.header, v.state.CommitteeHash)
	if err != nil {
		return nil, err
	}
	target.HasStoredKeys = v.state.HasKeysOf(target.CommitteeHash)
	switch {
	case target.Incarnation > v.state.Incarnation:
		if target.Round < v.state.Round {
			return nil, nil // The tip is on another branch, which the auditor proves once the oracle has reached its round.
		}
		return []*action{newAction("history", target.Round, v.state, func(ctx context.Context) ([]byte, error) {
			return p.encodeRestart(ctx, v.state, target)
		})}, nil
	case !target.IsHandover():
		return nil, nil // The oracle's nodes lack the verifier's restart.
	case target.Round == v.header.Round && target.Incarnation == v.state.Incarnation:
		// This update also ends the committee's term, so it delays the handover without risk.
		actions, err = p.findUpdates(ctx, v)
	}
	return append(actions, p.newHandoverAction(v.state, target)), err
}

// encodeRestart returns submitHistory for target, the newest header of the verifier's committee.
func (p *planner) encodeRestart(ctx context.Context, state *contract.State, target contract.SignedHeader) ([]byte, error) {
	ancestor, err := p.source.getFirstHeader(ctx, target.CertifiedHeader, state.Round)
	switch {
	case err == nil:
		return contract.SubmitHistory.Encode(target, &ancestor.Header, ancestor.proof)
	case p.settings.Version == 1:
		return nil, fmt.Errorf("a verifier of version 1 follows a restart only with a --url that has round %d: %w", state.Round, err)
	}
	if p.missingTip != state.Tip {
		p.missingTip, p.missingSince = state.Tip, p.Oracle.Now()
	}
	if apiclient.GetErrorCode(err) != schema.CodePruned && p.Oracle.Now().Sub(p.missingSince) < p.ReplaceAfter {
		return nil, err // A brief failure is no reason to void the results.
	}
	p.warn("no endpoint has the verifier's newest round, so the restart voids its stored results", "round", state.Round, "error", err)
	return contract.SubmitHistory.Encode(target, nil, nil)
}

func (e *environment) newHandoverAction(state *contract.State, handover contract.SignedHeader) *action {
	return newAction("handover", handover.Round, state, func(ctx context.Context) ([]byte, error) {
		next, err := e.source.GetCommittee(ctx, handover.NextCommitteeHash)
		if err != nil {
			return nil, markOracleError(err)
		}
		withLateVotes := handover
		withLateVotes.CertifiedHeader = new(*handover.CertifiedHeader)
		withLateVotes.Certificate = e.source.FetchCertificate(ctx, &handover.Header, handover.Committee, handover.Certificate)
		return contract.EncodeHandover(withLateVotes, next)
	})
}

// findPaidActions returns price updates and storeKeys. While both are due, storeKeys yields to one update.
func (p *planner) findPaidActions(ctx context.Context, v *view) ([]*action, error) {
	updates, err := p.findUpdates(ctx, v)
	if err != nil || !p.Policy.StoresKeys || v.state.MissingKeyCount == 0 {
		p.keysDeferredAt = 0
		return updates, err
	}
	keys := newAction("keys", v.header.Round, v.state, func(context.Context) ([]byte, error) {
		return contract.EncodeStoreKeys(v.latest.Committee, v.state.MissingKeyCount)
	})
	keys.isOptional = true
	if len(updates) > 0 && (p.keysDeferredAt == 0 || p.keysDeferredAt == v.state.Round) {
		p.keysDeferredAt = v.state.Round
		return updates, nil
	}
	return slices.Insert(updates, 0, keys), nil
}
