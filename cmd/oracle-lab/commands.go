package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/faulttest/lab/child"
	"github.com/pico-markets/oracle/internal/faulttest/lab/harness"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/plot"
	"github.com/pico-markets/oracle/internal/faulttest/lab/report"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const (
	reportFileName    = "report.json"
	nodeDirectoryName = "nodes"
	plotFileName      = "price-age.svg"
	// defaultFirstPort keeps the ports of 2,000 nodes below 16384, and clear of those that devnet picks for up to 400.
	defaultFirstPort = 9000
)

// loadScenario completes options from the scenario file at path.
func loadScenario(command *cobra.Command, path string, options *harness.Options) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if options.Plan, err = scenario.Parse(text); err == nil {
		err = errors.Join(report.ValidateExpectations(options.Plan), options.CheckOldProgram())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	options.Progress = command.OutOrStdout()
	options.Executable, err = os.Executable()
	return err
}

// runScenario first removes the results of an earlier run, which could pass for those of this one.
func runScenario(command *cobra.Command, options harness.Options) error {
	for _, name := range []string{reportFileName, plotFileName, history.FileName, history.CompressedFileName,
		history.RecordFileName, "manifest.json"} {
		if err := os.Remove(filepath.Join(options.OutputDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return harness.Run(command.Context(), options)
}

func addProfileFlag(command *cobra.Command, options *harness.Options) {
	command.Flags().IntSliceVar(&options.ProfiledNodes, "profile", nil, "IDs of the nodes that write a CPU profile to --out")
}

func newRunCommand() *cobra.Command {
	var options harness.Options
	command := &cobra.Command{
		Use:   "run FILE --out DIR",
		Short: "Run a scenario on this machine; exit 0 only if every invariant held",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.DataDirectory = filepath.Join(options.OutputDirectory, nodeDirectoryName)
			if err := loadScenario(command, arguments[0], &options); err != nil {
				return err
			}
			if err := runScenario(command, options); err != nil {
				return err
			}
			return checkHistories(command.OutOrStdout(), filepath.Base(arguments[0]), options.OutputDirectory, options.OutputDirectory)
		},
	}
	command.Flags().StringVar(&options.OutputDirectory, "out", "",
		"directory for the manifest, history, record, report, plot, and the nodes' homes and logs")
	command.Flags().StringVar(&options.OldProgram, "old-oracle", "", "the oracle binary that the nodes run until the scenario's upgrade")
	addProfileFlag(command, &options)
	return requireFlags(command, "out")
}

func checkHostOptions(options *harness.Options) error {
	for _, address := range options.VendorAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--vendors: %w", err)
		}
	}
	lastPort := options.FirstPort + devnet.PortsPerNode*options.Plan.NodeCount() - 1
	switch {
	case slices.Contains(options.Hosts, ""):
		return fmt.Errorf("--hosts is %q, expected no empty name", options.Hosts)
	case options.HostIndex < 0 || options.HostIndex >= len(options.Hosts):
		return fmt.Errorf("--host-index is %d, expected 0 to %d", options.HostIndex, len(options.Hosts)-1)
	case options.FirstPort < 1 || lastPort > 65535:
		return fmt.Errorf("--first-port is %d, which gives ports up to %d, expected 1 to 65535", options.FirstPort, lastPort)
	case len(options.VendorAddresses) > 0 && len(options.Plan.ListMarketOccurrences()) > 0:
		return errors.New("--vendors needs a scenario without market faults, because only a host's own vendors record their effects")
	}
	return checkGenesisTime(options.Plan, options.GenesisTime)
}

func checkGenesisTime(plan *scenario.Plan, genesisTime time.Time) error {
	if untilFirstRound := time.Until(genesisTime.Add(plan.GetSampleTime(1))); untilFirstRound <= 0 || untilFirstRound > 24*time.Hour {
		return fmt.Errorf("--genesis-time is %d, expected Unix seconds that put round 1 within the next 24 hours", genesisTime.Unix())
	}
	return nil
}

func newHostCommand() *cobra.Command {
	var options harness.Options
	var genesisSeconds int64
	command := &cobra.Command{
		Use:   "host FILE --hosts A,B,C --host-index I --genesis-time T --data DIR --out DIR",
		Short: "Run this host's share of a scenario on the real network, and record its history",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := loadScenario(command, arguments[0], &options); err != nil {
				return err
			}
			options.GenesisTime = time.Unix(genesisSeconds, 0)
			if err := checkHostOptions(&options); err != nil {
				return err
			}
			return runScenario(command, options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "names or addresses of all hosts; node i runs on host i mod their count")
	flags.IntVar(&options.HostIndex, "host-index", 0, "position of this host in --hosts, from 0")
	flags.Int64Var(&genesisSeconds, "genesis-time", 0, "Unix seconds, equal on all hosts; round 1 is one period later")
	flags.IntVar(&options.FirstPort, "first-port", defaultFirstPort, "node i listens on three ports from this one + 3i on")
	flags.StringSliceVar(&options.VendorAddresses, "vendors", nil,
		"addresses of the vendors command on other machines; node i reads address i mod their count")
	flags.BoolVar(&options.EmulatesTopology, "emulate-topology", false,
		"apply the scenario's topology and loss_percent, for hosts on one local network")
	flags.StringVar(&options.DataDirectory, "data", "", "directory for the nodes' homes and logs; those of an earlier run are replaced")
	flags.StringVar(&options.OutputDirectory, "out", "", "directory for "+history.CompressedFileName+" and "+history.RecordFileName)
	addProfileFlag(command, &options)
	return requireFlags(command, "hosts", "host-index", "genesis-time", "data", "out")
}

func newCheckCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Merge and check recorded histories; exit 0 only if every invariant held",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			if outputDirectory == "" {
				outputDirectory = directories[0]
			}
			return checkHistories(command.OutOrStdout(), filepath.Base(outputDirectory), outputDirectory, directories...)
		},
	}
	command.Flags().StringVar(&outputDirectory, "out", "", "directory for the report and the plot (default: the first DIR)")
	return command
}

// writeReport checks the histories in directories, and writes the report and the plot.
func writeReport(title, outputDirectory string, directories ...string) (*report.Report, error) {
	recorded, err := history.ReadDirectories(directories...)
	if err != nil {
		return nil, err
	}
	result, err := report.Build(recorded)
	if err != nil {
		return nil, err
	}
	return result,
		errors.Join(os.MkdirAll(outputDirectory, 0o750), jsonfile.Write(filepath.Join(outputDirectory, reportFileName), result, 0o644),
			os.WriteFile(filepath.Join(outputDirectory, plotFileName), plot.Draw(title, result), 0o644))
}

func checkHistories(output io.Writer, title, outputDirectory string, directories ...string) error {
	result, err := writeReport(title, outputDirectory, directories...)
	if err != nil {
		return err
	}
	if result.WriteSummary(output); !result.Passed {
		return fmt.Errorf("%d violations and %d other failures; see %s", len(result.Violations), len(result.Failures),
			filepath.Join(outputDirectory, reportFileName))
	}
	return nil
}

func newChildCommand() *cobra.Command {
	var homeDirectory, profilePath string
	var id int
	command := &cobra.Command{
		Use:    "child --home DIR --id ID",
		Short:  "Run one node of a scenario",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if profilePath != "" {
				file, err := os.Create(profilePath)
				if err != nil {
					return err
				}
				defer file.Close()
				if err := pprof.StartCPUProfile(file); err != nil {
					return err
				}
				defer pprof.StopCPUProfile()
			}
			return child.Run(command.Context(), homeDirectory, id)
		},
	}
	command.Flags().StringVar(&homeDirectory, "home", "", "the node's home directory")
	command.Flags().IntVar(&id, "id", 0, "the node's ID")
	command.Flags().StringVar(&profilePath, "cpu-profile", "", "file for a CPU profile")
	return requireFlags(command, "home", "id")
}
