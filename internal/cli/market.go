package cli

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/market"
)

func newMarketCommand() *cobra.Command {
	var configPath, listenAddress string
	command := &cobra.Command{
		Use:   "market",
		Short: "Serve simulated vendor quotes over HTTP",
		Long: "Serve simulated vendor quotes over HTTP. Prices and faults depend only on the market file and\n" +
			"the clock, so simulators on different hosts agree.",
		Example: "  oracle market --config market.toml --listen 127.0.0.1:7800",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config := market.DefaultConfig()
			if configPath != "" {
				if config, err = market.ReadConfig(configPath); err != nil {
					return err
				}
			}
			simulator, err := market.New(config)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			fmt.Fprintf(command.OutOrStdout(), "Serving %d pairs from %d vendors at http://%s\n", config.Pairs, config.Vendors, listener.Addr())
			return simulator.Serve(command.Context(), listener)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "market file with the seed, pairs, vendors and faults (default: a healthy market of 400 pairs)")
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:7800", "address to listen on")
	return command
}
