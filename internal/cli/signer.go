package cli

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/home"
)

func newSignerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "signer",
		Short: "Hold a validator's key and log outside its nodes",
		Long: "Run a separate signer until SIGINT or SIGTERM. It lets one node at a time sign, refuses conflicting messages, and\n" +
			"hands over to a standby if that node fails. Never run two signers with one key. See docs/guides/signer.md.",
		Example: "  oracle signer --home /var/lib/oracle-signer --listen 10.0.0.5:7403",
		Args:    cobra.NoArgs,
	}
	directory := registerSignerHomeFlag(command)
	address := command.Flags().String("listen", "", "`address` for the nodes: host:port for mutual TLS, or unix:PATH")
	cobra.CheckErr(command.MarkFlagRequired("listen"))
	command.RunE = func(*cobra.Command, []string) error {
		queueLog(command)
		return home.RunSigner(command.Context(), *directory, *address, newLogger(command, slog.LevelInfo))
	}
	command.AddCommand(newSignerInitCommand(), newSignerAddNodeCommand(), newSignerRecordCommand())
	return command
}

// registerSignerHomeFlag has no default, because a signer's home is never a node's.
func registerSignerHomeFlag(command *cobra.Command) *string {
	directory := command.Flags().String("home", "", "the signer's home `directory`")
	cobra.CheckErr(command.MarkFlagRequired("home"))
	cobra.CheckErr(command.MarkFlagDirname("home"))
	return directory
}

func newSignerInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Move the key and the log of a stopped validator into a new signer home",
		Args:  cobra.NoArgs,
	}
	directory := registerSignerHomeFlag(command)
	source := command.Flags().String("from", "", "the validator's home `directory`")
	cobra.CheckErr(command.MarkFlagRequired("from"))
	command.RunE = func(*cobra.Command, []string) error {
		validator, err := home.Load(*source)
		if err != nil {
			return err
		}
		if err := home.CreateSigner(*directory, validator); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Moved key %s and its log to %s.\nSet signer.address in %s before the node starts.\n",
			validator.GetMemberKey(), *directory, filepath.Join(*source, home.ConfigFileName))
		return nil
	}
	return command
}

func newSignerAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-node NAME",
		Short: "Create the TLS credentials of one node",
		Args:  withUsage(cobra.ExactArgs(1)),
	}
	directory := registerSignerHomeFlag(command)
	output := command.Flags().String("out", "", "the new credentials `file`, for signer.credentials in the node's config.toml")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	command.RunE = func(_ *cobra.Command, args []string) error {
		if err := home.AddSignerNode(*directory, args[0], *output); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Move it to node %s, and keep it secret.\n", *output, args[0])
		return nil
	}
	return command
}

func newSignerRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "record",
		Short: "Sign the member record again, with another address",
		Args:  cobra.NoArgs,
	}
	directory := registerSignerHomeFlag(command)
	address := command.Flags().String("address", "", "the `host:port` that other validators dial")
	cobra.CheckErr(command.MarkFlagRequired("address"))
	command.RunE = func(*cobra.Command, []string) error {
		if _, err := home.SignRecordAgain(*directory, *address); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s.\n", filepath.Join(*directory, home.MemberFileName))
		return nil
	}
	return command
}
