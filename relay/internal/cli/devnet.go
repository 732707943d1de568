package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/relay/internal/anvil"
)

const (
	devnetPair         = "BTC-USD"
	devnetHeartbeat    = 10 * time.Second
	devnetStartTimeout = 2 * time.Minute
	devnetPollInterval = 200 * time.Millisecond
)

type devnetFlags struct {
	directory, oracleExecutable, anvilExecutable string
	rpcPort                                      int
	// oracleArguments go to `oracle devnet`.
	oracleArguments []string
}

func newDevnetCommand() *cobra.Command {
	var f devnetFlags
	command := &cobra.Command{
		Use:   "devnet [-- FLAGS OF oracle devnet]",
		Short: "Run an oracle devnet, a local EVM node with the contracts, and a relayer",
		Long: "Run `oracle devnet` and anvil on loopback, deploy a verifier and an adapter for " + devnetPair + ", and relay that pair.\n" +
			"The contracts have the same addresses in every run. Ctrl-C stops everything.",
		Example: "  oracle-relay devnet\n  oracle-relay devnet --dir ./devnet -- --validators 4 --standbys 1",
		RunE: func(command *cobra.Command, args []string) error {
			f.oracleArguments = args
			err := f.runDevnet(command.Context(), command.OutOrStdout())
			if command.Context().Err() != nil {
				err = nil // Ctrl-C has interrupted the start.
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "", "directory for the oracle's files and all logs (default: a temporary one, removed on exit)")
	flags.IntVar(&f.rpcPort, "rpc-port", 8545, "port of the EVM node")
	flags.StringVar(&f.oracleExecutable, "oracle", "oracle", "the oracle program")
	flags.StringVar(&f.anvilExecutable, "anvil", "anvil", "Foundry's anvil program")
	return command
}

func (f *devnetFlags) runDevnet(ctx context.Context, output io.Writer) (err error) {
	if f.directory == "" {
		if f.directory, err = os.MkdirTemp("", "oracle-relay-devnet-"); err != nil {
			return err
		}
		defer os.RemoveAll(f.directory)
	}
	if err := os.MkdirAll(f.directory, 0o750); err != nil {
		return fmt.Errorf("--dir: %w", err)
	}
	supervisor, err := devnet.NewSupervisor()
	if err != nil {
		return err
	}
	defer supervisor.Stop()
	rpcURL, err := anvil.Start(ctx, supervisor, f.anvilExecutable, f.rpcPort, filepath.Join(f.directory, "anvil.log"),
		"--block-time", "1", "--prune-history", "64")
	if err != nil {
		return err
	}
	logFile := filepath.Join(f.directory, "oracle.log")
	process, err := supervisor.Start(append([]string{f.oracleExecutable, "devnet", "--dir", f.directory}, f.oracleArguments...), logFile)
	if err != nil {
		return fmt.Errorf("start --oracle: %w", err)
	}

	fmt.Fprintf(output, "Starting the oracle in %s, and an EVM node at %s.\n", f.directory, rpcURL)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-process.Done():
			log, _ := os.ReadFile(logFile) // The log only adds the cause.
			return fmt.Errorf("oracle devnet has exited: %s", log[max(0, len(log)-1000):])
		}
	})
	tasks.Go(func() error { return f.deployAndRelay(ctx, tasks, rpcURL, output) })
	return tasks.Wait()
}

// deployAndRelay starts the relayer in tasks, and returns once the adapter serves a price.
func (f *devnetFlags) deployAndRelay(ctx context.Context, tasks *errgroup.Group, rpcURL string, output io.Writer) error {
	flags := connectionFlags{keyFile: filepath.Join(f.directory, "relayer.key"), rpcURLs: []string{rpcURL}}
	if err := os.WriteFile(flags.keyFile, []byte(anvil.Keys[0]+"\n"), 0o600); err != nil {
		return err
	}
	var c connections
	if err := retryDuringStart(ctx, func() (err error) {
		c, err = f.connectOracle(ctx, flags)
		return err
	}); err != nil {
		return err
	}

	adapterSettings, relayerSettings := newDefaultAdapterFlags(), newDefaultRunFlags()
	verifier, err := deployVerifier(ctx, c, 0)
	if err != nil {
		return err
	}
	adapterSettings.verifier, adapterSettings.maxAge = verifier, time.Minute
	adapter, err := adapterSettings.deployAdapter(ctx, c, devnetPair)
	if err != nil {
		return err
	}
	relayerSettings.verifier = verifier
	relayerSettings.policy.Pairs, relayerSettings.policy.Heartbeat = []string{devnetPair}, devnetHeartbeat
	tasks.Go(func() error { return relayerSettings.runRelayer(ctx, c, output) })
	return retryDuringStart(ctx, func() error {
		line, err := describePrice(ctx, c.nodes[0], adapter)
		if err == nil {
			fmt.Fprintf(output, "Ready: %s. The oracle's API is %s. Read the price with:\n  oracle-relay read --rpc %s --adapter %s\n",
				line, c.oracle.Endpoints[0], rpcURL, adapter)
		}
		return err
	})
}

// connectOracle completes flags from the devnet's manifest, and succeeds once the oracle has a fresh round.
func (f *devnetFlags) connectOracle(ctx context.Context, flags connectionFlags) (connections, error) {
	manifest, err := devnet.ReadManifest(f.directory)
	if err != nil {
		return connections{}, err
	}
	// The last node is a gateway, if there is one.
	flags.genesisFile, flags.oracle.Endpoints = manifest.GenesisFile, []string{manifest.Nodes[len(manifest.Nodes)-1].APIURL}
	flags.oracle.CheckpointFile, flags.oracle.TrustExpiredCheckpoint = filepath.Join(f.directory, "relayer-checkpoint.json"), true
	c, err := flags.load()
	if err != nil {
		return c, err
	}
	oracle, err := client.New(c.oracle)
	if err != nil {
		return c, err
	}
	_, err = oracle.GetLatestRound(ctx)
	return c, errors.Join(err, oracle.Close())
}

func retryDuringStart(ctx context.Context, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, devnetStartTimeout)
	defer cancel()
	for {
		err := attempt()
		if err == nil || !ctxtime.Sleep(ctx, devnetPollInterval) {
			return err
		}
	}
}
