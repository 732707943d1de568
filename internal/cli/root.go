// Package cli defines the commands of the oracle binary, one file per command.
package cli

import "github.com/spf13/cobra"

// NewRootCommand returns the oracle command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "oracle",
		Short:         "Run and read a commit-reveal price oracle network",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newMarketCommand(), newFeedCommand())
	root.AddCommand(newDevnetCommand(), newInitCommand(), newRecordCommand(), newGenesisCommand(), newCommitteeCommand(), newDoctorCommand(), newVersionCommand())
	root.AddCommand(newNodeCommand(), newGatewayCommand())
	root.AddCommand(newPriceCommand(), newWatchCommand(), newAuditCommand(), newExportCommand(), newMembersCommand())
	return root
}
