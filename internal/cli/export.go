package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

func newExportCommand() *cobra.Command {
	var reader readerFlags
	var outputFile string
	command := &cobra.Command{
		Use:   "export ROUND",
		Short: "Write a bundle from which `oracle audit --bundle` recomputes a round offline",
		Long: "Write a round with its transcript and proofs. For a round that a restart has dropped, write its orphan\n" +
			"if a node holds it.",
		Example: "  oracle export 12 --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    withUsage(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			round, err := parseRoundArgument(args[0])
			if err != nil {
				return err
			}
			return reader.runWithClient(func(oracle *client.Client) error {
				bundle, err := oracle.ExportBundle(command.Context(), round)
				kind := "round"
				if errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrTruncated) {
					var orphanErr error
					if bundle, orphanErr = oracle.ExportOrphan(command.Context(), round); orphanErr != nil {
						return errors.Join(err, orphanErr)
					}
					kind = "the orphan of round"
				} else if err != nil {
					return err
				}
				path := cmp.Or(outputFile, fmt.Sprintf("round-%d.json", round))
				if err := jsonfile.Create(path, bundle, 0o644); err != nil {
					return err
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s %d with %d reveals and %d handovers to %s\n",
					kind, round, len(bundle.Transcript.Reveals), len(bundle.Handovers), path)
				return err
			})
		},
	}
	reader.register(command)
	command.Flags().StringVar(&outputFile, "out", "", "the file to create (default: round-ROUND.json)")
	return command
}
