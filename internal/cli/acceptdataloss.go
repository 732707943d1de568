package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
)

func newAcceptDataLossCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "accept-data-loss",
		Short: "Let a running validator that has lost its log help to restart a halted network",
		Long: "This is needed only after a third of the weight has lost its logs. You state that no later committee exists, and\n" +
			"accept that rounds which no running member holds become unknown. First fetch the rounds of every gateway with\n" +
			"`oracle restore`, and compare the committee with the other operators: if a later one exists, both can publish.\n" +
			"The acceptance is not stored. It ends when the node stops or the network resumes.",
		Args: cobra.NoArgs,
	}
	registerHomeFlag(command, &directory)
	encodedHash := command.Flags().String("committee", "", "`hash` of the current committee, as printed by \"oracle committee status\"")
	cobra.CheckErr(command.MarkFlagRequired("committee"))
	command.RunE = func(*cobra.Command, []string) error {
		var hash chain.Hash
		if err := hash.UnmarshalText([]byte(*encodedHash)); err != nil {
			return fmt.Errorf("--committee: %w", err)
		}
		validator, err := newAdminClient(directory)
		if err != nil {
			return err
		}
		acceptance, err := validator.AcceptDataLoss(command.Context(), hash)
		switch {
		case err != nil:
			return err
		case acceptance.WasNeeded:
			fmt.Fprintf(command.OutOrStdout(), "Accepted: rounds after %d become unknown, unless another member holds them.\n",
				acceptance.LatestRound)
		default:
			fmt.Fprintln(command.OutOrStdout(), "Nothing to accept: this validator is not waiting for an acceptance.")
		}
		return nil
	}
	return command
}
