package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/faulttest/lab/harness"
)

func newVendorsCommand() *cobra.Command {
	var options harness.Options
	var genesisSeconds int64
	var address string
	command := &cobra.Command{
		Use:   "vendors FILE --genesis-time T --listen HOST:PORT",
		Short: "Serve a scenario's simulated vendors to the hosts that name this address in --vendors, until the run ends",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := loadScenario(command, arguments[0], &options); err != nil {
				return err
			}
			genesisTime := time.Unix(genesisSeconds, 0)
			if err := checkGenesisTime(options.Plan, genesisTime); err != nil {
				return err
			}
			return harness.ServeVendors(command.Context(), options.Plan, genesisTime, address)
		},
	}
	command.Flags().Int64Var(&genesisSeconds, "genesis-time", 0, "Unix seconds, as on the hosts")
	command.Flags().StringVar(&address, "listen", "", "address to listen on")
	return requireFlags(command, "genesis-time", "listen")
}
