package cli

import (
	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/node"
)

func newNodeCommand() *cobra.Command {
	var directory string
	var options node.Options
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a validator",
		Long: "Run the validator of a home directory until SIGINT or SIGTERM. A key outside the committee\n" +
			"follows the chain as an observer. The node exits with an error if a write to its disk fails.\n" +
			"SIGHUP reloads log_level and the feed's policy file.",
		Example: "  oracle node --home /var/lib/oracle",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, args []string) error {
			options.Collectors = append(options.Collectors, queueLog(command))
			warnAboutOwner(command, args)
			loaded, err := home.Load(directory)
			if err != nil {
				return err
			}
			options.Logger, options.Reloads = watchReloads(command, loaded)
			return node.Run(command.Context(), loaded, options)
		},
	}
	registerHomeFlag(command, &directory)
	command.Flags().StringVar(&options.CheckpointFile, "checkpoint", "",
		"trusted checkpoint `file`: an empty node starts at it instead of at genesis (default: checkpoint in config.toml)")
	command.Flags().BoolVar(&options.TrustExpiredCheckpoint, "trust-expired-checkpoint", false,
		"start from a genesis file or stored history of any age; safe only if no retired member since then has kept its key")
	return command
}
