package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/host"
)

const (
	programsUsage   = "directory of oracle and oracle-lab (default: search PATH)"
	oldProgramUsage = "oracle binary of an earlier release, on which the nodes run until their upgrade"
)

func newGenerateCommand() *cobra.Command {
	var options deploy.Options
	var programDirectory, oldProgram string
	var genesisDelay time.Duration
	command := &cobra.Command{
		Use:   "generate DEPLOYMENT_DIRECTORY HOST...",
		Short: "Create homes, genesis files and a fault schedule; the hosts are validators, then standbys, then gateways",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Addresses = arguments[1:]
			options.OracleProgram = cmp.Or(oldProgram, filepath.Join(programDirectory, "oracle"))
			options.HasOldRelease = oldProgram != ""
			options.GenesisTime = time.Now().Add(genesisDelay).Truncate(time.Second)
			_, err := deploy.Generate(command.Context(), options, arguments[0])
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.StandbyCount, "standbys", 40, "hosts that join the committee in the rotation")
	flags.IntVar(&options.GatewayCount, "gateways", 5, "hosts that run gateways")
	flags.IntVar(&options.RecorderCount, "recorders", 3, "the number of recorders of each network")
	flags.IntVar(&options.PairCount, "pairs", 400, "the number of pairs")
	flags.IntVar(&options.FirstPort, "first-port", 9000, "the lowest port; no two hosts use the same one")
	flags.DurationSliceVar(&options.Periods, "periods", []time.Duration{30 * time.Second, 3 * time.Second}, "the period of each network")
	flags.DurationVar(&genesisDelay, "genesis-delay", time.Minute, "time from now until the genesis time")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the market and of the faults' hosts")
	flags.StringVar(&options.Schedule, "schedule", "full", "full (20 minutes), short (11 minutes) or a schedule file")
	flags.StringVar(&oldProgram, "old-oracle", "", oldProgramUsage)
	flags.StringVar(&programDirectory, "programs", "", programsUsage)
	return command
}

func newHostCommand() *cobra.Command {
	var options host.Options
	command := &cobra.Command{
		Use:   "host DEPLOYMENT_DIRECTORY DATA_DIRECTORY OUTPUT_DIRECTORY",
		Short: "Run one host's market, nodes and scheduled faults until SIGINT or SIGTERM",
		Args:  cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, paths []string) error {
			var deployment deploy.Deployment
			if err := readStrictJSON(filepath.Join(paths[0], deploy.FileName), &deployment); err != nil {
				return err
			}
			options.DeploymentDirectory = paths[0]
			options.DataDirectory = paths[1]
			options.OutputDirectory = paths[2]
			return host.Run(command.Context(), &deployment, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Index, "index", 0, "this host's index among the hosts given to generate")
	flags.StringVar(&options.ProgramDirectory, "programs", "", programsUsage)
	flags.StringVar(&options.OldProgram, "old-oracle", "", oldProgramUsage)
	flags.BoolVar(&options.IsDedicated, "dedicated", false, "also step this machine's clock, and fill the file system of DATA_DIRECTORY")
	return command
}

func newTimelineCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "timeline DEPLOYMENT_DIRECTORY NETWORK LOG_FILE...",
		Short: "Print a network's timeline, from the fault logs of the hosts and of the external injector",
		Args:  cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			var deployment deploy.Deployment
			if err := readStrictJSON(filepath.Join(arguments[0], deploy.FileName), &deployment); err != nil {
				return err
			}
			entries, err := readLogs(arguments[2:])
			if err != nil {
				return err
			}
			timeline, omitted, err := deployment.BuildTimeline(arguments[1], entries)
			if err != nil {
				return err
			}
			if omitted != nil {
				command.PrintErrln("NOT INJECTED:", omitted)
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(timeline)
		},
	}
}

func readLogs(paths []string) (entries []deploy.LogEntry, err error) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		decoder := json.NewDecoder(bytes.NewReader(content))
		decoder.DisallowUnknownFields()
		for decoder.More() {
			var entry deploy.LogEntry
			if err := decoder.Decode(&entry); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			entries = append(entries, entry)
		}
	}
	return entries, nil
}
