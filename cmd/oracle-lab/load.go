package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/lab/clients"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

func newLoadCommand() *cobra.Command {
	var genesisFile string
	var load scenario.Load
	options := client.Options{Genesis: new(chain.Genesis)}
	command := &cobra.Command{
		Use:   "load --genesis FILE --url A,B",
		Short: "Read single prices of any network through the SDK, and print a JSON line for each read",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := tomlfile.CheckRange("--reads-per-second", load.ReadsPerSecond, 0.001, 1e6); err != nil {
				return err
			}
			if err := jsonfile.Read(genesisFile, options.Genesis); err != nil {
				return err
			}
			sdk, err := client.New(options)
			if err != nil {
				return err
			}
			defer sdk.Close()
			var mutex sync.Mutex
			clients.IssueReads(command.Context(), options.Genesis, load, time.Now().UnixNano(), []*client.Client{sdk},
				func(event *record.Event, _ uint64) {
					mutex.Lock()
					defer mutex.Unlock()
					if err == nil {
						_, err = fmt.Fprintln(command.OutOrStdout(), event.Body)
					}
				})
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&genesisFile, "genesis", "", "the network's genesis file")
	flags.StringSliceVar(&options.Endpoints, "url", nil, "API URLs, in order of preference")
	flags.Float64Var(&load.ReadsPerSecond, "reads-per-second", 100, "open-loop rate")
	flags.Float64Var(&load.PairZipf, "pair-zipf", 1.1, "exponent of the pairs' popularity")
	return requireFlags(command, "genesis", "url")
}

func newSubscribersCommand() *cobra.Command {
	return &cobra.Command{
		Use:    clients.SubscribersCommandName,
		Short:  "Run the subscribers of a scenario",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return clients.RunSubscribers(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
