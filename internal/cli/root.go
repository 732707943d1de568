// Package cli defines the commands of the oracle binary, one file per command.
package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

// RunCommand runs the command that the process's arguments name, prints its error, and returns the exit status.
func RunCommand(ctx context.Context) int {
	root := NewRootCommand()
	setDefaultLogger(root)
	defer flushLog(root)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "oracle:", err)
		return 1
	}
	return 0
}

// NewRootCommand returns the oracle command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "oracle",
		Short:         "Run and read a commit-reveal price oracle network",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newMarketCommand(), newFeedCommand())
	root.AddCommand(newDevnetCommand(), newInitCommand(), newRecordCommand(), newGenesisCommand(),
		newCommitteeCommand(), newDoctorCommand(), newVersionCommand())
	root.AddCommand(newNodeCommand(), newSignerCommand(), newGatewayCommand())
	root.AddCommand(newRestoreCommand(), newAcceptDataLossCommand(), newOKToStopCommand())
	root.AddCommand(newReaderCommands()...)
	return root
}

// newCommandGroup is runnable so that an unknown subcommand is an error, not a help page with status 0.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	group.AddCommand(subcommands...)
	return group
}

// withUsage adds the usage line to the error of checkArguments, which does not name the arguments.
func withUsage(checkArguments cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, args []string) error {
		if err := checkArguments(command, args); err != nil {
			return fmt.Errorf("%w; usage: %s", err, command.UseLine())
		}
		return nil
	}
}
