package cli

import (
	"context"
	"os"
	"os/signal"
	"regexp"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/devnet"
)

const parentPollInterval = 100 * time.Millisecond

// goRunExecutable matches a binary in the go command's work directory or build cache.
var goRunExecutable = regexp.MustCompile(`/(go-build\d+/b\d+/exe|[0-9a-f]{64}-d)/[^/]+$`)

func newDevnetCommand() *cobra.Command {
	var options devnet.Options
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run validators, a gateway and a simulated market on this machine",
		Long: "Run validators, a gateway and the market simulator as separate processes on free loopback ports, and\n" +
			"print each round as the SDK verifies it. A process that dies is not restarted: manifest.json in the\n" +
			"directory has its command. Ctrl-C stops them all.",
		Example: "  oracle devnet\n  oracle devnet --validators 4 --standbys 1 --epoch-rounds 5 --dir ./devnet",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.IsFlagSet, options.Output = command.Flags().Changed, command.OutOrStdout()
			ctx, stop := watchTerminal(command.Context())
			defer stop()
			if goRunExecutable.MatchString(options.Executable) {
				go stopWithParent(ctx, stop)
			}
			return devnet.Run(ctx, options)
		},
	}
	flags, settings := command.Flags(), &options.Settings
	flags.IntVar(&settings.Validators, "validators", 7, "members of the genesis committee")
	flags.IntVar(&settings.Standbys, "standbys", 0, "validators that run outside the committee, for a later handover")
	flags.IntVar(&settings.Gateways, "gateways", 1, "gateways")
	flags.IntVar(&settings.Pairs, "pairs", 400, "pairs")
	flags.DurationVar(&settings.Period.Duration, "period", 2*time.Second, "interval between rounds")
	settings.EpochRounds = 10
	flags.Var((*decimalFlag)(&settings.EpochRounds), "epoch-rounds", "rounds between the points at which the committee can change")
	flags.StringVar(&options.Directory, "dir", "", "directory to create or resume (default: a temporary one, removed on exit)")
	flags.StringVar(&options.MarketFile, "market", "",
		"market file of a new devnet, with faults or recordings (default: healthy streaming vendors)")
	command.MarkFlagsMutuallyExclusive("market", "pairs")
	cobra.CheckErr(command.MarkFlagDirname("dir"))
	return command
}

// watchTerminal turns a closed terminal into a cancellation, except under nohup, and a closed
// output pipe into a write error. Both would otherwise end the process before its cleanup.
func watchTerminal(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// stopWithParent is needed under `go run`, which dies of SIGTERM without forwarding it.
func stopWithParent(ctx context.Context, stop func()) {
	for parent := os.Getppid(); os.Getppid() == parent && ctx.Err() == nil; {
		time.Sleep(parentPollInterval)
	}
	stop()
}
