package cli

import (
	"fmt"
	"net"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/market"
)

func newMarketCommand() *cobra.Command {
	var configPath, listenAddress string
	var recordingPaths []string
	var validatorIndex uint16
	command := &cobra.Command{
		Use:   "market",
		Short: "Serve simulated or recorded vendor quotes over HTTP and WebSocket",
		Long: "Serve simulated or recorded vendor quotes over HTTP and WebSocket. Prices and faults depend only\n" +
			"on the market file and the clock, so simulators on different hosts agree.",
		Example: "  oracle market --config market.toml --listen 127.0.0.1:7800\n" +
			"  oracle market --replay binance.log.gz --replay fx.csv.gz\n" +
			"  oracle market --config market.toml --print-sources 0",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			simulator, err := loadMarket(configPath, recordingPaths)
			if err != nil {
				return err
			}
			if command.Flags().Changed("print-sources") {
				return toml.NewEncoder(command.OutOrStdout()).Encode(map[string]any{
					"feed": simulator.FeedConfig("http://"+listenAddress, int(validatorIndex)),
				})
			}
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			fmt.Fprintf(command.OutOrStdout(), "Serving %d pairs from %d vendors at http://%s\n",
				len(simulator.Pairs()), simulator.CountVendors(), listener.Addr())
			return simulator.Serve(command.Context(), listener)
		},
	}
	command.Flags().StringVar(&configPath, "config", "",
		"market file with the seed, pairs, vendors and faults (default: a healthy market of 400 pairs)")
	command.Flags().StringArrayVar(&recordingPaths, "replay", nil, "recording to serve from its start, in real time; repeatable")
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:7800", "address to listen on")
	command.Flags().Uint16Var(&validatorIndex, "print-sources", 0, "print the [feed] table of the validator with this index, and exit")
	return command
}

func loadMarket(configPath string, recordingPaths []string) (_ *market.Market, err error) {
	config := market.DefaultConfig()
	config.Streams = len(recordingPaths) > 0
	if configPath != "" {
		if config, err = market.ReadConfig(configPath); err != nil {
			return nil, err
		}
	}
	for _, path := range recordingPaths {
		config.Recordings = append(config.Recordings, market.Recording{Path: path})
	}
	return market.New(config)
}
