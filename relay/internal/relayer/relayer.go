// Package relayer keeps a PriceVerifier current. It stores nothing: each step compares the contract's state in the latest block
// with the oracle's verified chain, and sends the one transaction that is due. So a crash, a reorganization or another relayer
// needs no recovery.
package relayer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

const (
	// maxHeadAge is the age of a node's latest block beyond which the next node is tried.
	maxHeadAge = time.Minute
	// logInterval separates two warnings of one kind.
	logInterval = time.Minute
)

// errWrongNetwork ends Run, as does evm.ErrUnknownPair.
var errWrongNetwork = errors.New("the verifier follows another network")

// Options configure a Relayer. Every field is required, but Pairs and StandbyDelay may be zero.
type Options struct {
	// Oracle has a Now, which is also the relayer's clock.
	Oracle client.Options
	// Nodes serve one EVM chain. After a failure the next one is used.
	Nodes    []*ethnode.Node
	Account  *ethnode.Account
	Verifier common.Address
	Policy   Policy
	// StandbyDelay is how long a transaction must have been due before this relayer sends it.
	StandbyDelay time.Duration
	// ReplaceAfter is how long a transaction may wait before one with higher fees and a newer round replaces it.
	ReplaceAfter time.Duration
	// MaxFee bounds the fee per gas, and MinBalance is the threshold of the alert. Both are in wei.
	MaxFee, MinBalance *big.Int
	Logger             *slog.Logger
	Registry           prometheus.Registerer
}

// Relayer is not safe for concurrent use.
type Relayer struct {
	Options
	planner *planner
	sender  *sender
	metrics *metrics

	nodeIndex        int
	isNetworkChecked bool
	// dueSince is zero while no transaction is due.
	dueSince    time.Time
	lastWarning map[string]time.Time
}

// New returns a relayer without contacting any node. The caller must call Close.
func New(options Options) (*Relayer, error) {
	source, err := newSource(options.Oracle)
	if err != nil {
		return nil, err
	}
	r := &Relayer{Options: options, metrics: newMetrics(options.Registry), lastWarning: map[string]time.Time{}}
	shared := &environment{&r.Options, source, r.metrics, r.logWarning}
	r.planner = &planner{environment: shared, auditor: auditor{environment: shared}}
	r.sender = &sender{options: &r.Options, metrics: r.metrics}
	r.metrics.minBalance.Set(convertToEther(options.MinBalance))
	return r, nil
}

// Close writes the oracle's checkpoint.
func (r *Relayer) Close() error { return r.planner.source.Close() }

// Run calls Step at every interval until ctx ends. It fails only for a wrong configuration.
func (r *Relayer) Run(ctx context.Context, interval time.Duration) error {
	for {
		err := r.Step(ctx)
		switch {
		case errors.Is(err, errWrongNetwork) || errors.Is(err, evm.ErrUnknownPair):
			return err
		case err != nil && ctx.Err() == nil:
			r.logWarning("a step has failed", "error", err)
		}
		if !ctxtime.Sleep(ctx, interval) {
			return nil
		}
	}
}

// Step sends or replaces at most one transaction. After an error that an EVM node may have caused, the next step uses another.
func (r *Relayer) Step(ctx context.Context) error {
	node, now, previousSentAt := r.Nodes[r.nodeIndex], r.Oracle.Now(), r.sender.sentAt
	head, err := node.HeaderByNumber(ctx, nil)
	if err == nil {
		err = r.relayAtHead(ctx, node, head)
	}
	if _, isOracleError := errors.AsType[oracleError](err); isOracleError {
		r.metrics.errors.WithLabelValues("oracle").Inc()
		return err
	}
	// A node can also fail silently: it falls behind, or does not pass transactions on.
	hasReplaced := !previousSentAt.IsZero() && r.sender.sentAt.After(previousSentAt) && len(r.sender.attempts) > 1
	if err != nil || hasReplaced || now.Sub(time.Unix(int64(head.Time), 0)) > maxHeadAge {
		r.nodeIndex = (r.nodeIndex + 1) % len(r.Nodes)
	}
	if err != nil {
		r.metrics.errors.WithLabelValues("evm").Inc()
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	r.metrics.lastSuccess.Set(float64(now.Unix()))
	return nil
}

func (r *Relayer) relayAtHead(ctx context.Context, node *ethnode.Node, head *types.Header) error {
	reader := node.NewReader(head.Number)
	if err := r.checkNetwork(ctx, reader); err != nil {
		return err
	}
	if err := r.checkBalance(ctx, node, head); err != nil {
		return err
	}
	hasSucceeded, err := r.sender.updateNonce(ctx, node, head)
	if err != nil {
		return err
	}
	due, err := r.planner.findAction(ctx, reader)
	if err != nil {
		return err
	}

	now := r.Oracle.Now()
	if due == nil || hasSucceeded || r.dueSince.IsZero() {
		r.dueSince = now
	}
	r.metrics.overdue.Set(max(0, now.Sub(r.dueSince)-r.StandbyDelay).Seconds())
	if due == nil {
		r.dueSince = time.Time{}
		return nil
	}
	if now.Sub(r.dueSince) < r.StandbyDelay {
		return nil
	}
	return r.sender.send(ctx, node, head, due)
}

func (r *Relayer) checkNetwork(ctx context.Context, reader contract.Reader) error {
	if r.isNetworkChecked {
		return nil
	}
	var networkID [32]byte
	if err := reader.Read(ctx, contract.Verifier, r.Verifier, &networkID, "NETWORK_ID"); err != nil {
		return err
	}
	if expected := r.Oracle.Genesis.NetworkID(); networkID != expected {
		return fmt.Errorf("%w: its network ID is %s, that of the genesis file is %s", errWrongNetwork, chain.Hash(networkID), expected)
	}
	r.isNetworkChecked = true
	return nil
}

func (r *Relayer) checkBalance(ctx context.Context, node *ethnode.Node, head *types.Header) error {
	balance, err := node.BalanceAt(ctx, r.Account.Address, head.Number)
	if err != nil {
		return err
	}
	r.metrics.balance.WithLabelValues().Set(convertToEther(balance))
	if balance.Cmp(r.MinBalance) < 0 {
		r.logWarning("the balance is low", "account", r.Account.Address, "balance_ether", convertToEther(balance))
	}
	return nil
}

// logWarning logs each message at most once per logInterval.
func (r *Relayer) logWarning(message string, arguments ...any) {
	if now := r.Oracle.Now(); now.Sub(r.lastWarning[message]) >= logInterval {
		r.lastWarning[message] = now
		r.Logger.Warn(message, arguments...)
	}
}
