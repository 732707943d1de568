package main

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/record"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

type loadLine struct {
	LatencyMs int64       `json:"latency_ms"`
	Pair      string      `json:"pair"`
	Round     uint64      `json:"round,omitzero"`
	Price     chain.Price `json:"price,omitzero"`
	Error     string      `json:"error,omitzero"`
}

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
			encoder := json.NewEncoder(command.OutOrStdout())
			record.IssueReads(command.Context(), options.Genesis, load, time.Now().UnixNano(), []*client.Client{sdk},
				func(read *history.Read) {
					mutex.Lock()
					defer mutex.Unlock()
					if err == nil {
						err = encoder.Encode(loadLine{read.Latency.Milliseconds(), options.Genesis.Committee.Pairs[read.Pair], read.Round,
							read.Price, read.Error})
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
		Use:    record.SubscribersCommandName,
		Short:  "Run the subscribers of a scenario",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return record.RunSubscribers(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
