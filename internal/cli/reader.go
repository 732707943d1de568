package cli

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/client"
)

// readerFlags are shared by the commands that read from nodes through the SDK.
type readerFlags struct {
	options     client.Options
	genesisFile string
}

func (f *readerFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.options.Endpoints, "url", nil, "API URL of a validator or gateway; repeat it for failover")
	flags.StringVar(&f.genesisFile, "genesis", "", "the network's genesis file")
	flags.StringVar(&f.options.CheckpointFile, "checkpoint", "", "file that keeps the verified handovers between runs; created if missing")
	flags.DurationVar(&f.options.MaxCheckpointAge, "max-checkpoint-age", client.DefaultMaxCheckpointAge, "refuse an older checkpoint")
	flags.DurationVar(&f.options.RequestTimeout, "timeout", client.DefaultRequestTimeout, "timeout of one request to one node")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
}

func (f *readerFlags) loadOptions() (options client.Options, err error) {
	if options = f.options; options.RequestTimeout <= 0 || options.MaxCheckpointAge <= 0 {
		return options, fmt.Errorf("--timeout is %s and --max-checkpoint-age is %s, expected positive durations", options.RequestTimeout, options.MaxCheckpointAge)
	}
	options.Genesis, err = client.LoadGenesis(f.genesisFile)
	return options, err
}

// runWithClient calls run, and then writes the checkpoint.
func (f *readerFlags) runWithClient(run func(*client.Client) error) error {
	if len(f.options.Endpoints) == 0 {
		return errors.New("--url is missing, expected the API URL of a validator or gateway")
	}
	options, err := f.loadOptions()
	if err != nil {
		return err
	}
	oracle, err := client.New(options)
	if err != nil {
		return err
	}
	return errors.Join(run(oracle), oracle.Close())
}

func parseRoundArgument(text string) (uint64, error) {
	round, err := strconv.ParseUint(text, 10, 64)
	if err != nil || round == 0 {
		return 0, fmt.Errorf("ROUND is %q, expected a positive integer", text)
	}
	return round, nil
}

func formatTimestamp(timestampMs int64) string {
	return time.UnixMilli(timestampMs).UTC().Format("2006-01-02T15:04:05.000Z")
}
