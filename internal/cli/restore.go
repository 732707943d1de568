package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/restore"
)

func newRestoreCommand() *cobra.Command {
	var directory, checkpointFile string
	var urls []string
	var isExpiredTrusted bool
	command := &cobra.Command{
		Use:   "restore",
		Short: "Fetch missing rounds from gateways into a stopped validator",
		Long: "Repair the validator's damaged rounds, and store those that follow its newest one or its checkpoint, from each\n" +
			"--url in turn. It is needed only if no other validator has them. It verifies every round and signs nothing,\n" +
			"so it cannot fork the chain.",
		Example: "  oracle restore --home /var/lib/oracle --url https://gateway.example.com",
		Args:    cobra.NoArgs,
		PreRun:  warnAboutOwner,
		RunE: func(command *cobra.Command, _ []string) error {
			loaded, err := home.Load(directory)
			if err != nil {
				return err
			}
			loaded.CheckpointFile = cmp.Or(checkpointFile, loaded.CheckpointFile)
			header, err := restore.FetchRounds(command.Context(), loaded, urls, isExpiredTrusted,
				newLogger(command, loaded.Config.LogLevel.Level))
			if header != nil {
				fmt.Fprintf(command.OutOrStdout(), "Newest round: %d (height %d, hash %s)\n", header.Round, header.Height, header.Hash())
			}
			return err
		},
	}
	registerHomeFlag(command, &directory)
	command.Flags().StringSliceVar(&urls, "url", nil, "API URL of a gateway or validator (repeatable)")
	command.Flags().StringVar(&checkpointFile, "checkpoint", "",
		"trusted checkpoint `file`: an empty node starts at it instead of at genesis (default: checkpoint in config.toml)")
	command.Flags().BoolVar(&isExpiredTrusted, "trust-expired-checkpoint", false,
		"continue a genesis file or stored history of any age; safe only if you trust every --url")
	cobra.CheckErr(command.MarkFlagRequired("url"))
	return command
}
