package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// readerFlags are shared by the commands that read from nodes through the SDK.
type readerFlags struct {
	options         client.Options
	genesisFile     string
	hasNoCheckpoint bool
	// needsCheckpointWrite makes a failed write an error. Otherwise a full disk must not fail a verified read.
	needsCheckpointWrite bool
	// pendingClose is set while a slow checkpoint write continues after runWithClient.
	pendingClose <-chan error
	// checkAge is set by a command that has read a fresh latest value, and fails once that is stale.
	checkAge func() error
}

// newReaderCommands returns the commands that read from nodes.
func newReaderCommands() []*cobra.Command {
	return []*cobra.Command{newPriceCommand(), newRateCommand(), newAverageCommand(), newHistoryCommand(), newCandlesCommand(),
		newPairsCommand(), newWatchCommand(), newAuditCommand(), newExportCommand(), newMembersCommand(), newRewardsCommand(),
		newCheckpointCommand()}
}

func (f *readerFlags) register(command *cobra.Command) {
	f.options.OnCheckpointError = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "oracle: warning:", err) }
	f.options.OnTruncation = func(truncation *client.TruncatedError) {
		fmt.Fprintf(command.ErrOrStderr(),
			"oracle: warning: %v; review what relied on the lost rounds, and then run `oracle checkpoint --acknowledge-truncation %d`\n",
			truncation, truncation.Restart)
	}
	command.PreRun = makeOutputInterruptible
	run := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error { return f.finishClose(run(command, args)) }
	flags := command.Flags()
	flags.StringSliceVar(&f.options.Endpoints, "url", nil, "API URL of a validator or gateway; repeat it for failover")
	flags.StringVar(&f.genesisFile, "genesis", "", "the network's genesis file")
	flags.StringVar(&f.options.CheckpointFile, "checkpoint", "",
		"file that keeps what was verified between runs; created if missing (default: one per network in $XDG_STATE_HOME/oracle)")
	flags.BoolVar(&f.hasNoCheckpoint, "no-checkpoint", false, "start from the genesis file, and keep nothing")
	flags.DurationVar(&f.options.MaxCheckpointAge, "max-checkpoint-age", client.DefaultMaxCheckpointAge,
		"refuse an older checkpoint or genesis file")
	flags.BoolVar(&f.options.TrustExpiredCheckpoint, "trust-expired-checkpoint", false,
		"accept a checkpoint or genesis file of any age; safe only if you trust every --url")
	flags.DurationVar(&f.options.RequestTimeout, "timeout", client.DefaultRequestTimeout, "timeout of one request to one node")
	command.MarkFlagsMutuallyExclusive("checkpoint", "no-checkpoint")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
}

func (f *readerFlags) loadOptions() (options client.Options, err error) {
	options = f.options
	if options.RequestTimeout <= 0 || options.MaxCheckpointAge <= 0 {
		return options, fmt.Errorf("--timeout is %s and --max-checkpoint-age is %s, expected positive durations",
			options.RequestTimeout, options.MaxCheckpointAge)
	}
	options.Genesis, err = client.LoadGenesis(f.genesisFile)
	if err != nil || options.CheckpointFile != "" || f.hasNoCheckpoint {
		return options, err
	}
	if options.CheckpointFile, err = client.PrepareDefaultCheckpointFile(options.Genesis); err != nil {
		return options, fmt.Errorf("%w; pass --checkpoint FILE or --no-checkpoint", err)
	}
	return options, nil
}

// runWithClient calls run, and then writes the checkpoint. It completes f.options first.
func (f *readerFlags) runWithClient(run func(*client.Client) error) (err error) {
	if len(f.options.Endpoints) == 0 {
		return errors.New("--url is missing, expected the API URL of a validator or gateway")
	}
	if f.options, err = f.loadOptions(); err != nil {
		return err
	}
	oracle, err := client.New(f.options)
	if err != nil {
		return err
	}
	err = run(oracle)
	return f.recheckAge(errors.Join(err, f.closeClient(oracle)))
}

// readError is the "error" field of the JSON output of a failed read.
type readError struct {
	schema.Error
	// Trusted and Conflicting prove a fork.
	Trusted     *chain.CertifiedHeader `json:"trusted,omitempty"`
	Conflicting *chain.CertifiedHeader `json:"conflicting,omitempty"`
	// HistoryProof completes that proof if the two headers alone are no contradiction.
	HistoryProof *chain.HistoryProof    `json:"history_proof,omitempty"`
	Truncation   *client.TruncatedError `json:"truncation,omitempty"`
}

// newReadError passes nil through.
func newReadError(err error) *readError {
	if err == nil {
		return nil
	}
	output := &readError{Error: schema.Error{Code: classifyReadError(err), Message: err.Error()}}
	if skipped, ok := errors.AsType[*client.SkippedError](err); ok {
		output.NextRound = skipped.NextRound
	}
	if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
		output.NextRound = unknown.NextRound
	}
	output.Truncation, _ = errors.AsType[*client.TruncatedError](err)
	if fork, ok := errors.AsType[*client.ForkError](err); ok {
		output.Trusted, output.Conflicting, output.HistoryProof = &fork.Trusted, &fork.Conflicting, fork.Proof
	}
	return output
}

// classifyReadError returns the code of the most specific SDK error that err matches.
func classifyReadError(err error) string {
	for _, class := range []struct {
		cause error
		code  string
	}{
		{client.ErrFork, schema.CodeFork}, {client.ErrCheckpointExpired, "checkpoint_expired"}, {client.ErrFuture, "future"},
		{client.ErrStale, schema.CodeStale}, {client.ErrNoPrice, schema.StatusNoPrice}, {client.ErrSkipped, schema.CodeSkipped},
		{client.ErrIncomplete, "incomplete"}, {client.ErrBeforeFirstRound, schema.CodeBeforeFirstRound},
		{client.ErrTruncated, "truncated"}, {client.ErrUnknown, schema.CodeUnknown}, {client.ErrUnsupportedFormat, "unsupported_format"},
		{client.ErrDelisted, schema.CodeDelisted}, {client.ErrNotListed, schema.CodeUnknownPair}, {client.ErrUnverifiable, "unverifiable"},
		{client.ErrNotPublished, schema.CodeNotPublished}, {client.ErrPruned, schema.CodePruned},
		{client.ErrUnavailable, schema.CodeUnavailable},
	} {
		if errors.Is(err, class.cause) {
			return class.code
		}
	}
	return "error"
}

// printJSON writes value as one line, and returns readErr too.
func printJSON(output io.Writer, value any, readErr error) error {
	return errors.Join(readErr, json.NewEncoder(output).Encode(value))
}

func parseRoundArgument(text string) (uint64, error) {
	round, err := strconv.ParseUint(text, 10, 64)
	if err != nil || round == 0 {
		return 0, fmt.Errorf("ROUND is %q, expected a positive integer", text)
	}
	return round, nil
}

func formatTimestamp(timestampMs int64) string {
	return time.UnixMilli(timestampMs).UTC().Format("2006-01-02T15:04:05.000Z")
}
