package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/client"
)

func newCheckpointCommand() *cobra.Command {
	reader := readerFlags{needsCheckpointWrite: true}
	var restart uint64
	command := &cobra.Command{
		Use:   "checkpoint",
		Short: "Create or advance a checkpoint file, and print its round and committee",
		Long: "Verify the latest round and store it as the root of trust of later reads. After --trust-expired-checkpoint,\n" +
			"compare the printed committee with that of an operator whom you trust.",
		Example: "  oracle checkpoint --url http://127.0.0.1:8080 --genesis genesis.json --checkpoint checkpoint.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if reader.hasNoCheckpoint {
				return errors.New("--no-checkpoint leaves `oracle checkpoint` no file to write")
			}
			var checkpoint client.Checkpoint
			err := reader.runWithClient(func(oracle *client.Client) error {
				_, err := oracle.GetLatestRound(command.Context())
				if command.Flags().Changed("acknowledge-truncation") {
					err = errors.Join(err, oracle.AcknowledgeTruncation(restart))
				}
				checkpoint = oracle.Checkpoint()
				return err
			})
			// In a halt, the checkpoint is still as new as it can be.
			if header := &checkpoint.Header; header.Round > 0 && (err == nil || errors.Is(err, client.ErrStale)) {
				_, writeErr := fmt.Fprintf(command.OutOrStdout(), "File:       %s\nRound:      %d at %s\nHash:       %s\nCommittee:  %s\n",
					reader.options.CheckpointFile, header.Round, formatTimestamp(header.TimestampMs),
					header.Hash(), header.NextCommitteeHash)
				return errors.Join(err, writeErr)
			}
			return err
		},
	}
	reader.register(command)
	command.Flags().Var((*decimalFlag)(&restart), "acknowledge-truncation",
		"allow reads of history again after the restart with this number")
	return command
}
