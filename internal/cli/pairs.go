package cli

import (
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/client"
)

func newPairsCommand() *cobra.Command {
	var reader readerFlags
	var isJSON bool
	command := &cobra.Command{
		Use:     "pairs",
		Short:   "List the pairs, with pending listings and delistings",
		Example: "  oracle pairs --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return reader.runWithClient(func(oracle *client.Client) error {
				list, err := oracle.GetPairs(command.Context())
				if err != nil {
					return err
				}
				if isJSON {
					return printJSON(command.OutOrStdout(), list, nil)
				}
				table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
				fmt.Fprintf(table, "PAIR\tSTATUS IN ROUND %d\n", list.Round)
				for _, listing := range list.Pairs {
					status := listing.Status
					if listing.EffectiveRound != 0 {
						status += fmt.Sprintf(" from round %d", listing.EffectiveRound)
					} else if listing.LastListedRound != 0 {
						status += fmt.Sprintf(" after round %d", listing.LastListedRound)
					}
					fmt.Fprintf(table, "%s\t%s\n", listing.Pair, status)
				}
				return table.Flush()
			})
		},
	}
	reader.register(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
