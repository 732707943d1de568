// Command oracle-check deploys networks under faults, records what their clients see, and checks the records
// against the promises of docs/guarantees.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/recorder"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/faultproxy"
)

// mutationInterval is how long the fault proxy keeps one set of response mutations.
const mutationInterval = 20 * time.Second

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "oracle-check", Short: "Check a running network's promises from outside", SilenceUsage: true}
	root.AddCommand(newGenerateCommand(), newHostCommand(), newRecordCommand(), newTimelineCommand(), newVerifyCommand())
	return root
}

func newRecordCommand() *cobra.Command {
	options := recorder.Options{Consumers: map[record.Kind]string{}}
	var watchCommand, liquidatorCommand, sdkCommand, proxyAddress string
	command := &cobra.Command{
		Use:   "record GENESIS_FILE NODES_FILE RECORD_FILE",
		Short: "Put the network under load until SIGINT or SIGTERM, then read each node's history",
		Args:  cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, paths []string) error {
			genesis, err := os.ReadFile(paths[0])
			if err != nil {
				return err
			}
			if err := json.Unmarshal(genesis, &options.Genesis); err != nil {
				return fmt.Errorf("%s: %w", paths[0], err)
			}
			if err := errors.Join(readStrictJSON(paths[1], &options.Nodes), validateOptions(&options)); err != nil {
				return err
			}
			for kind, consumer := range map[record.Kind]string{record.Watch: watchCommand,
				record.Liquidator: liquidatorCommand, record.SDKRead: sdkCommand} {
				if consumer != "" {
					options.Consumers[kind] = consumer
				}
			}
			if err := listenAsFaultProxy(&options, proxyAddress); err != nil {
				return err
			}
			output, err := os.OpenFile(paths[2], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			if err != nil {
				return err
			}
			return errors.Join(recorder.Run(command.Context(), options, output), output.Close())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Index, "index", 0, "this recorder's index, as in the nodes file")
	flags.IntVar(&options.Count, "count", 1, "the number of recorders, which share the transcripts")
	flags.StringVar(&options.MarketURL, "market", "http://127.0.0.1:7800", "URL of a market simulator with the network's market file")
	flags.IntVar(&options.ReadsPerSecond, "reads-per-second", 200, "rate of Zipf-distributed reads")
	flags.IntVar(&options.SubscriberCount, "subscribers", 10, "streams that fail over between the gateways")
	flags.StringVar(&watchCommand, "watch", "", "shell command that runs oracle watch --json")
	flags.StringVar(&liquidatorCommand, "liquidator", "", "shell command that runs the liquidator")
	flags.StringVar(&sdkCommand, "sdk-load", "", "shell command that runs oracle-lab load")
	flags.StringVar(&proxyAddress, "lying-endpoint", "",
		"HOST:PORT at which to serve altered answers of a gateway; list it first in the consumers' URLs")
	return command
}

// listenAsFaultProxy puts a fault proxy in front of the first gateway, unless address is empty.
func listenAsFaultProxy(options *recorder.Options, address string) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--lying-endpoint: %w", err)
	}

	gateway := options.Nodes[slices.IndexFunc(options.Nodes, func(node record.Node) bool { return node.IsGateway })]
	options.FaultProxyListener = listener
	options.FaultProxy = faultproxy.NewProxy(faultproxy.Options{Upstream: gateway.URL,
		Seed:    uint64(options.Genesis.GenesisTimeMs) + uint64(options.Index)<<32,
		Timeout: client.DefaultRequestTimeout, SeedInterval: mutationInterval})
	return nil
}

func validateOptions(options *recorder.Options) error {
	switch {
	case options.Genesis.PeriodMs < 1 || len(options.Genesis.Committee.Pairs) == 0:
		return errors.New("the genesis file lacks period_ms or pairs")
	case options.Index < 0 || options.Index >= options.Count:
		return fmt.Errorf("--index is %d, expected 0 to %d", options.Index, options.Count-1)
	case options.ReadsPerSecond < 1:
		return fmt.Errorf("--reads-per-second is %d, expected at least 1", options.ReadsPerSecond)
	case !slices.ContainsFunc(options.Nodes, func(node record.Node) bool { return node.Recorder == options.Index }):
		return fmt.Errorf("the nodes file has no node with recorder %d", options.Index)
	case !slices.ContainsFunc(options.Nodes, func(node record.Node) bool { return node.IsGateway }):
		return errors.New("the nodes file has no gateway")
	}
	return nil
}

func newVerifyCommand() *cobra.Command {
	var optionalNames []string
	command := &cobra.Command{
		Use:   "verify TIMELINE_FILE RECORD_FILE...",
		Short: "Check the records of one network; exit 0 only if every promise held",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			var timeline verify.Timeline
			if err := readStrictJSON(paths[0], &timeline); err != nil {
				return err
			}
			records, err := record.ReadFiles(paths[1:]...)
			if err != nil {
				return err
			}
			report, err := verify.Run(records, &timeline)
			if err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), report)
			if names := report.ListViolated(); names != nil {
				return fmt.Errorf("violated: %v", names)
			}
			if names := report.ListNotShown(optionalNames); names != nil {
				return fmt.Errorf("not shown: %v; name with --optional the rows that this run cannot show", names)
			}
			return nil
		},
	}
	command.Flags().StringSliceVar(&optionalNames, "optional", nil, "rows that may have no case")
	return command
}

func readStrictJSON(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
