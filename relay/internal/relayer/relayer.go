// Package relayer keeps a PriceVerifier current. It stores nothing: each step compares the contract's state in the latest block
// with the oracle's verified chain, and sends the most urgent transaction that is due. So a crash, a reorganization or another relayer
// needs no recovery.
package relayer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

const (
	// maxHeadAge is the age of a node's latest block beyond which the next node is tried.
	maxHeadAge = time.Minute
	// maxReadLatency is the duration of a read beyond which the next node is tried. A step has about 10 requests.
	maxReadLatency = time.Second
	// logInterval separates two warnings of one kind.
	logInterval = time.Minute
)

// These errors end Run, as does evm.ErrUnknownPair.
var (
	errWrongNetwork  = errors.New("the verifier follows another network")
	errNewerVerifier = errors.New("the verifier needs a newer relayer")
)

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
	// AuditWait bounds the delay of a step by the comparison of the verifier's headers with the oracle's, which then continues.
	AuditWait time.Duration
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

	nodeIndex int
	// rotationCount is the number of consecutive steps that have left their node.
	rotationCount int
	// isSlow is set if a read of the current step has exceeded maxReadLatency.
	isSlow bool
	// headNumber is that of the previous step, or nil.
	headNumber *big.Int
	// dueSince has the causes of the actions that are due.
	dueSince    map[string]time.Time
	lastWarning map[string]time.Time
}

// New returns a relayer without contacting any node. The caller must call Close.
func New(options Options) (*Relayer, error) {
	source, err := newSource(options.Oracle)
	if err != nil {
		return nil, err
	}
	r := &Relayer{Options: options, metrics: newMetrics(options.Registry), lastWarning: map[string]time.Time{}}
	shared := &environment{Options: &r.Options, source: source, metrics: r.metrics, warn: r.logWarning}
	r.planner = &planner{environment: shared, auditor: newAuditor(shared)}
	r.sender = &sender{environment: shared}
	r.metrics.minBalance.Set(convertToEther(options.MinBalance))
	return r, nil
}

// Close ends the comparisons in the background, and writes the oracle's checkpoint.
func (r *Relayer) Close() error {
	r.planner.auditor.tasks.Stop()
	return r.planner.source.Close()
}

// Run calls Step at every interval until ctx ends. It fails only for a wrong configuration.
func (r *Relayer) Run(ctx context.Context, interval time.Duration) error {
	for {
		err := r.Step(ctx)
		switch {
		case errors.Is(err, errWrongNetwork) || errors.Is(err, errNewerVerifier) || errors.Is(err, evm.ErrUnknownPair):
			return err
		case err != nil && ctx.Err() == nil:
			r.logWarning("a step has failed", "error", err)
		}
		if !ctxtime.Sleep(ctx, interval) {
			return nil
		}
	}
}

// Step sends or replaces at most one transaction. After a failure that an EVM node may have caused, the next step uses another.
func (r *Relayer) Step(ctx context.Context) error {
	node, now := r.Nodes[r.nodeIndex], r.Oracle.Now()
	var isSuspect bool
	head, err := r.fetchHead(ctx, node)
	if r.isSlow = false; err == nil {
		err = r.checkLatency("its latest block", now)
	}
	if err == nil {
		isSuspect, err = r.relayAtHead(ctx, node, head)
	}
	_, isOracleError := errors.AsType[oracleError](err)
	// A node can also fail silently: it is slow, falls behind, or does not pass transactions on.
	if err != nil && !isOracleError || isSuspect || r.isSlow || now.Sub(time.Unix(int64(head.Time), 0)) > maxHeadAge {
		r.nodeIndex, r.rotationCount = (r.nodeIndex+1)%len(r.Nodes), r.rotationCount+1
	} else {
		r.rotationCount = 0
	}
	switch {
	case isOracleError:
		r.metrics.errors.WithLabelValues("oracle").Inc()
		return err
	case err != nil:
		r.metrics.errors.WithLabelValues("evm").Inc()
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	r.metrics.lastSuccess.Set(float64(now.Unix()))
	return nil
}

// checkLatency takes a read that began at start. It ends the step at a slow node, unless the steps before it have left every node.
func (r *Relayer) checkLatency(readName string, start time.Time) error {
	r.isSlow = r.isSlow || r.Oracle.Now().Sub(start) > maxReadLatency
	if r.isSlow && len(r.Nodes) > 1 && r.rotationCount < len(r.Nodes) {
		return fmt.Errorf("%s took over %s", readName, maxReadLatency)
	}
	return nil
}

// fetchHead returns the latest block. A lower one than before counts only if the node has no block with the earlier number,
// because it usually comes from a lagging backend of a load balancer.
func (r *Relayer) fetchHead(ctx context.Context, node *ethnode.Node) (*types.Header, error) {
	head, err := node.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil, err
	}
	if r.headNumber != nil && head.Number.Cmp(r.headNumber) < 0 {
		higher, err := ethnode.RetryRead(ctx, func() (*types.Header, error) { return node.HeaderByNumber(ctx, r.headNumber) })
		if err == nil {
			head = higher
		}
	}
	r.headNumber = head.Number
	return head, nil
}

// relayAtHead reports whether node has refused a transaction, or has not brought the previous one into a block.
func (r *Relayer) relayAtHead(ctx context.Context, node *ethnode.Node, head *types.Header) (isSuspect bool, err error) {
	reader := node.NewReader(head.Number)
	if err := r.loadSettings(ctx, reader); err != nil {
		return false, err
	}
	start := r.Oracle.Now()
	state, err := reader.ReadState(ctx, r.Verifier)
	if err != nil {
		return false, err
	}
	// A provider can serve the latest block from a cache.
	if err := r.checkLatency("the verifier's state", start); err != nil {
		return false, err
	}
	balance, err := r.readBalance(ctx, node, head)
	if err != nil {
		return false, err
	}
	if err := r.sender.updateNonce(ctx, node, head); err != nil {
		return false, err
	}
	at := &block{node, head, reader, state, balance}
	actions, err := r.planner.findActions(ctx, at, r.sender.getWaitingAction())
	if len(actions) == 0 && err != nil {
		return false, err
	} else if err != nil {
		r.logWarning("a part of a step has failed", "error", err)
	}
	return r.sender.sendFirst(ctx, at, r.selectOverdue(actions))
}

// selectOverdue returns the actions that have been due for StandbyDelay, or that replace a waiting transaction.
func (r *Relayer) selectOverdue(actions []*action) (selected []*action) {
	now, dueSince := r.Oracle.Now(), map[string]time.Time{}
	var maxOverdue time.Duration
	for _, due := range actions {
		var delay time.Duration
		for _, cause := range due.causes {
			dueSince[cause] = cmp.Or(r.dueSince[cause], now)
			delay = max(delay, now.Sub(dueSince[cause]))
		}
		if !due.isOptional {
			maxOverdue = max(maxOverdue, delay-r.StandbyDelay)
		}
		if delay >= r.StandbyDelay || due.correctsWaiting {
			selected = append(selected, due)
		}
	}
	r.dueSince = dueSince
	r.metrics.overdue.Set(maxOverdue.Seconds())
	return selected
}

func (r *Relayer) loadSettings(ctx context.Context, reader contract.Reader) error {
	if r.planner.settings != nil {
		return nil
	}
	settings, err := reader.ReadSettings(ctx, r.Verifier)
	switch expected := r.Oracle.Genesis.NetworkID(); {
	case err != nil:
		return err
	case settings.NetworkID != expected:
		return fmt.Errorf("%w: its network ID is %s, that of the genesis file is %s", errWrongNetwork, settings.NetworkID, expected)
	case settings.Version > contract.Version:
		return fmt.Errorf("%w: its version is %d, expected at most %d", errNewerVerifier, settings.Version, contract.Version)
	case settings.Version < contract.Version:
		r.Logger.Warn("the verifier has an earlier version, which a truncation stops for good: deploy a new one, as CHANGELOG.md describes",
			"version", settings.Version)
	}
	r.planner.settings = settings
	return nil
}

func (r *Relayer) readBalance(ctx context.Context, node *ethnode.Node, head *types.Header) (*big.Int, error) {
	balance, err := ethnode.RetryRead(ctx, func() (*big.Int, error) { return node.BalanceAt(ctx, r.Account.Address, head.Number) })
	if err != nil {
		return nil, err
	}
	r.metrics.balance.WithLabelValues().Set(convertToEther(balance))
	if balance.Cmp(r.MinBalance) < 0 {
		r.logWarning("the balance is low", "account", r.Account.Address, "balance_ether", convertToEther(balance))
	}
	return balance, nil
}

// logWarning logs each message at most once per logInterval.
func (r *Relayer) logWarning(message string, arguments ...any) {
	if now := r.Oracle.Now(); now.Sub(r.lastWarning[message]) >= logInterval {
		r.lastWarning[message] = now
		r.Logger.Warn(message, arguments...)
	}
}
