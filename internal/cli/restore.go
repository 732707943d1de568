package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/restore"
)

const overrideWarning = `THIS CAN FORK THE CHAIN. A validator that has lost its votes waits, because it may have helped to
certify a round that it no longer has. With the override it votes anyway. If anyone holds a later round
than this node, the network then certifies a second, contradicting one.
Use it only if the network is halted, no lost disk can be recovered, and every operator has fetched the
newest round of every gateway with "oracle restore". It applies to the next start and the next round only.`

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

func newOverrideCommand() *cobra.Command {
	const roundFlag = "accept-fork-after-round"
	var directory string
	command := &cobra.Command{
		Use:    "override-lost-votes",
		Short:  "CAN FORK THE CHAIN: let a stopped validator vote although it has lost its votes",
		Long:   overrideWarning,
		Args:   cobra.NoArgs,
		PreRun: warnAboutOwner,
	}
	registerHomeFlag(command, &directory)
	latestRound := new(uint64)
	command.Flags().Var((*decimalFlag)(latestRound), roundFlag,
		"the newest `round` that the operators have found anywhere; it must be this node's newest")
	urls := command.Flags().StringArray("url", nil, "API URL of a node, which must answer and have no later round (repeatable)")
	command.RunE = func(*cobra.Command, []string) error {
		fmt.Fprintln(command.OutOrStdout(), overrideWarning)
		loaded, err := home.Load(directory)
		if err != nil {
			return err
		}
		logger := newLogger(command, loaded.Config.LogLevel.Level)
		if !command.Flags().Changed(roundFlag) {
			header, err := restore.ReadLatestHeader(loaded, logger)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "\nNewest round: %d (height %d, hash %s)\n", header.Round, header.Height, header.Hash())
			return errors.New("nothing was changed: compare that round with the other operators, and confirm it with --" + roundFlag)
		}
		if err := restore.OverrideLostVotes(command.Context(), loaded, *latestRound, *urls, logger); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "\nThe next start of this node continues the chain after round %d.\n", *latestRound)
		return nil
	}
	return command
}
