package cli

import (
	"os"
	"runtime/debug"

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
		RunE: func(command *cobra.Command, args []string) error {
			queueLog(command)
			warnAboutOwner(command, args)
			loaded, err := home.Load(directory)
			if err != nil {
				return err
			}
			options.Logger, _ = watchReloads(command, loaded)
			limitGatewayMemory(loaded.Config.API.MaxConnections)
			return gateway.Run(command.Context(), loaded, options)
		},
	}
	registerHomeFlag(command, &directory)
	command.Flags().StringVar(&options.CheckpointFile, "checkpoint", "",
		"trusted checkpoint `file`: an empty gateway starts at it instead of at genesis (default: checkpoint in config.toml)")
	command.Flags().BoolVar(&options.TrustExpiredCheckpoint, "trust-expired-checkpoint", false,
		"start from a genesis file, checkpoint or stored history of any age; safe only if you trust every upstream")
	return command
}

// limitGatewayMemory sets the runtime's soft limit, unless GOMEMLIMIT does. Without one, garbage
// doubles the memory of a gateway whose connections are all in use.
func limitGatewayMemory(maxConnections int) {
	const minBytes, baseBytes, bytesPerConnection = 512 << 20, 192 << 20, 28 << 10
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(minBytes, baseBytes+bytesPerConnection*int64(maxConnections)))
	}
}
