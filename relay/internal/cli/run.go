package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os/signal"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/telemetry"
	"github.com/pico-markets/oracle/internal/support/logqueue"
	"github.com/pico-markets/oracle/relay/internal/relayer"
)

const (
	// maxHeartbeat leaves a relayer a week to renew a verifier before that expires.
	maxHeartbeat    = chain.MaxRetirementAge / 2
	auditWait       = time.Second
	logFlushTimeout = time.Second
)

// runFlags are the settings of a relayer, beside its connections.
type runFlags struct {
	verifier                                 common.Address
	policy                                   relayer.Policy
	pollInterval, standbyDelay, replaceAfter time.Duration
	maxFeeGwei, minBalanceEther              string
	metricsAddress                           string
}

func newDefaultRunFlags() runFlags {
	return runFlags{
		policy: relayer.Policy{DeviationBps: 50, Heartbeat: 10 * time.Minute, ToleranceBps: defaultToleranceBps,
			MaxEvidenceAge: chain.MaxFirmEvidenceAge, StoresKeys: true},
		pollInterval: time.Second, replaceAfter: 20 * time.Second, maxFeeGwei: "200", minBalanceEther: "0.5",
	}
}

func newRunCommand() *cobra.Command {
	var connection connectionFlags
	f := newDefaultRunFlags()
	command := &cobra.Command{
		Use:   "run",
		Short: "Submit handovers, restarts and prices to a verifier",
		Long: "Submit every handover and restart to a verifier, the evidence of a fork, and the given pairs after a deviation or a\n" +
			"heartbeat. Several relayers can serve one verifier, each with its own account.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			loaded, err := connection.load()
			if err != nil {
				return err
			}
			// Neither a closed terminal nor a blocked or closed standard error may stop the prices.
			signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
			queue := logqueue.NewWriter(command.ErrOrStderr())
			defer queue.Flush(logFlushTimeout)
			return f.runRelayer(command.Context(), loaded, queue)
		},
	}
	connection.register(command)
	flags, policy := command.Flags(), &f.policy
	flags.Var((*addressFlag)(&f.verifier), "verifier", "the PriceVerifier")
	flags.StringSliceVar(&policy.Pairs, "pair", nil,
		"pair to update; repeat it for more (default: none, for consumers that prove their own)")
	flags.IntVar(&policy.DeviationBps, "deviation-bps", policy.DeviationBps, "update a pair whose estimate has moved this far")
	flags.DurationVar(&policy.Heartbeat, "heartbeat", policy.Heartbeat, "update a pair whose stored result is this old")
	flags.IntVar(&policy.ToleranceBps, "tolerance-bps", policy.ToleranceBps, "the adapters' tolerance; update a pair that crosses it")
	flags.DurationVar(&policy.MaxEvidenceAge, "max-evidence-age", policy.MaxEvidenceAge,
		"the adapters' limit; update a pair that crosses it")
	flags.BoolVar(&policy.StoresKeys, "store-keys", policy.StoresKeys, "store each committee's keys, which makes later updates cheaper")
	flags.DurationVar(&f.standbyDelay, "standby-delay", 0, "send only what another relayer has left undone for this long")
	flags.DurationVar(&f.replaceAfter, "replace-after", f.replaceAfter, "replace a transaction that has waited this long")
	flags.DurationVar(&f.pollInterval, "poll-interval", f.pollInterval, "interval between comparisons of the verifier with the oracle")
	flags.StringVar(&f.maxFeeGwei, "max-fee-gwei", f.maxFeeGwei, "highest fee per gas")
	flags.StringVar(&f.minBalanceEther, "min-balance-ether", f.minBalanceEther, "warn and alert below this balance")
	flags.StringVar(&f.metricsAddress, "metrics-address", "", "HOST:PORT for Prometheus metrics (default: none)")
	markRequired(command, "verifier")
	return command
}

func (f *runFlags) buildOptions(c connections) (options relayer.Options, err error) {
	options = relayer.Options{Oracle: c.oracle, Nodes: c.nodes, Account: c.account, Verifier: f.verifier, Policy: f.policy,
		StandbyDelay: f.standbyDelay, ReplaceAfter: f.replaceAfter, AuditWait: auditWait}
	options.Policy.Pairs = nil
	for _, spelling := range f.policy.Pairs {
		pair, err := chain.NormalizePair(spelling)
		if err != nil {
			return options, fmt.Errorf("--pair: %w", err)
		}
		options.Policy.Pairs = append(options.Policy.Pairs, pair)
	}
	if f.policy.DeviationBps < 1 || f.policy.ToleranceBps < 1 {
		return options, fmt.Errorf("--deviation-bps is %d and --tolerance-bps is %d, expected at least 1", f.policy.DeviationBps,
			f.policy.ToleranceBps)
	}
	if f.policy.Heartbeat < time.Second || f.policy.Heartbeat > maxHeartbeat {
		return options, fmt.Errorf("--heartbeat is %s, expected 1s to %s", f.policy.Heartbeat, maxHeartbeat)
	}
	var feeErr, balanceErr error
	options.MaxFee, feeErr = parseAmount("--max-fee-gwei", f.maxFeeGwei, params.GWei)
	options.MinBalance, balanceErr = parseAmount("--min-balance-ether", f.minBalanceEther, params.Ether)
	return options, errors.Join(feeErr, balanceErr, checkDuration("--max-evidence-age", f.policy.MaxEvidenceAge, 0),
		checkDuration("--standby-delay", f.standbyDelay, 0), checkDuration("--replace-after", f.replaceAfter, time.Second),
		checkDuration("--poll-interval", f.pollInterval, 10*time.Millisecond))
}

// runRelayer relays and serves the metrics until ctx ends.
func (f *runFlags) runRelayer(ctx context.Context, c connections, log io.Writer) (err error) {
	options, err := f.buildOptions(c)
	if err != nil {
		return err
	}
	registry := telemetry.NewRegistry()
	options.Logger, options.Registry = slog.New(slog.NewTextHandler(log, nil)), registry
	options.Oracle.OnCheckpointError = func(err error) { options.Logger.Warn("the checkpoint cannot be written", "error", err) }
	options.Oracle.OnTruncation = func(truncation *client.TruncatedError) {
		options.Logger.Warn("the oracle has lost history", "error", truncation)
	}
	relay, err := relayer.New(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, relay.Close()) }()

	tasks, ctx := errgroup.WithContext(ctx)
	if f.metricsAddress != "" {
		listener, err := net.Listen("tcp", f.metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics-address: %w", err)
		}
		tasks.Go(func() error { return telemetry.Serve(ctx, listener, registry) })
	}
	options.Logger.Info("relaying", "verifier", f.verifier, "account", c.account.Address, "pairs", len(f.policy.Pairs))
	tasks.Go(func() error { return relay.Run(ctx, f.pollInterval) })
	return tasks.Wait()
}
