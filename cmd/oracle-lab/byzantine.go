package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/faulttest/lab/child"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

func newByzantineCommand() *cobra.Command {
	var homeDirectory string
	var attack child.Attack
	var fromSeconds, untilSeconds int64
	command := &cobra.Command{
		Use:   "byzantine --home DIR --behaviors A,B",
		Short: "Run the validator of a test network's home as a Byzantine member",
		Long: "Run the validator of a test network's home as a Byzantine member. When it stops, it prints how often each " +
			"behavior fired, as JSON.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if attack.From = time.Unix(fromSeconds, 0); untilSeconds != 0 {
				if attack.Until = time.Unix(untilSeconds, 0); untilSeconds <= fromSeconds {
					return fmt.Errorf("--until is %d, expected a time after --from, which is %d", untilSeconds, fromSeconds)
				}
			}
			firings, err := child.RunByzantine(command.Context(), homeDirectory, attack)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(firings)
		},
	}
	flags := command.Flags()
	flags.StringVar(&homeDirectory, "home", "", "the validator's home directory")
	flags.StringSliceVar(&attack.Behaviors, "behaviors", nil, "behaviors, as in scenario files, except report_frozen")
	flags.Float64Var(&attack.SkewBps, "skew-bps", scenario.DefaultSkewBps, "shift of the behavior skew")
	flags.StringVar(&attack.MarketFile, "market-config", "", "market file whose true prices skew shifts (default: the member's own sample)")
	flags.StringSliceVar(&attack.Colluders, "colluders", nil, "public keys of the other Byzantine members")
	flags.Int64Var(&fromSeconds, "from", 0, "Unix seconds at which the behaviors start (default: at once)")
	flags.Int64Var(&untilSeconds, "until", 0, "Unix seconds at which they end (default: never)")
	return requireFlags(command, "home", "behaviors")
}
