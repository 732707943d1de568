// Command oracle-lab runs fault scenarios on real processes, and checks their histories.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{Use: "oracle-lab", Short: "Run fault scenarios on real processes, and check every invariant", SilenceUsage: true}
	root.SetErrPrefix("oracle-lab:")
	root.AddCommand(newRunCommand(), newSuiteCommand(), newHostCommand(), newVendorsCommand(), newCheckCommand(),
		newByzantineCommand(), newLoadCommand(), newChildCommand())
	root.AddCommand(newSubscribersCommand())
	if root.ExecuteContext(ctx) != nil {
		stop()
		os.Exit(1) //nolint:gocritic // The deferred call has run.
	}
}

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("command %s: %v", command.Name(), err))
		}
	}
	return command
}
