package cli

import (
	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/gateway"
	"github.com/pico-markets/oracle/internal/home"
)

func newGatewayCommand() *cobra.Command {
	var directory string
	var options gateway.Options
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway",
		Long: "Run the gateway of a home directory until SIGINT or SIGTERM. A gateway holds no keys: it follows\n" +
			"validators or other gateways, verifies and stores every round, and serves the HTTP API.",
		Example: "  oracle gateway --home /var/lib/oracle-gateway",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			loaded, err := home.Load(directory)
			if err != nil {
				return err
			}
			options.Logger, _ = watchReloads(command, loaded)
			return gateway.Run(command.Context(), loaded, options)
		},
	}
	registerHomeFlag(command, &directory)
	command.Flags().StringVar(&options.CheckpointFile, "checkpoint", "",
		"trusted checkpoint `file`: an empty gateway starts after it instead of at genesis, and no round may contradict it")
	command.Flags().BoolVar(&options.TrustExpiredCheckpoint, "trust-expired-checkpoint", false,
		"start from a genesis file, checkpoint or stored history of any age; safe only if you trust every upstream")
	return command
}
