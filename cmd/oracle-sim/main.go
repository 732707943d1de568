// Command oracle-sim runs the deterministic simulator: ranges of seeds, searches for attacks, a
// latency benchmark, and the mutation check.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// gcPercent trades memory for speed: the live heap of a small seed is so small that the default
// would collect many times per seed.
const gcPercent = 800

func main() {
	debug.SetGCPercent(gcPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "oracle-sim:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "oracle-sim", Short: "Run the protocol in a deterministic simulation",
		SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRunCommand(), newTraceCommand(), newSearchCommand(), newSlowestCommand(),
		newReplayCommand(), newBenchCommand(), newMutateCommand())
	return root
}
