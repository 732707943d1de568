package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/internal/faulttest/lab/harness"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const suiteHeader = `| Scenario | Result | Published | Skipped | Misses | Violations | Age p50 / p99 ms | Recovery ms | CPU wait ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|`

func newSuiteCommand() *cobra.Command {
	var outputDirectory string
	var parallelCount int
	command := &cobra.Command{
		Use:   "suite FILE... --out DIR",
		Short: "Run scenarios, and print a table row for each; exit 0 only if all pass",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			// Every file is checked first, so that a mistake does not surface an hour into the suite.
			runs := make([]harness.Options, len(paths))
			for index, path := range paths {
				directory := filepath.Join(outputDirectory, strings.TrimSuffix(filepath.Base(path), ".toml"))
				if slices.ContainsFunc(runs, func(other harness.Options) bool { return other.OutputDirectory == directory }) {
					return fmt.Errorf("%s: an earlier file has the same name, and would share %s", path, directory)
				}
				if err := loadScenario(command, path, &runs[index]); err != nil {
					return err
				}
				runs[index].OutputDirectory, runs[index].DataDirectory, runs[index].Progress = directory,
					filepath.Join(directory, nodeDirectoryName), io.Discard
			}
			if err := tomlfile.CheckRange("--parallel", parallelCount, 1, 1000); err != nil {
				return err
			}
			return runSuite(command, runs, parallelCount)
		},
	}
	command.Flags().StringVar(&outputDirectory, "out", "",
		"directory with one subdirectory per scenario; only failed ones keep their nodes' homes and logs")
	command.Flags().IntVar(&parallelCount, "parallel", 1, "the number of scenarios that run at the same time")
	return requireFlags(command, "out")
}

func runSuite(command *cobra.Command, runs []harness.Options, parallelCount int) error {
	fmt.Fprintln(command.OutOrStdout(), suiteHeader)
	var group errgroup.Group
	group.SetLimit(parallelCount)
	errs := make([]error, len(runs))
	for index, options := range runs {
		group.Go(func() error {
			if err := runSuiteScenario(command, options); err != nil {
				errs[index] = fmt.Errorf("%s: %w", options.OutputDirectory, err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(errs...))
}

// runSuiteScenario prints the scenario's row. If it fails, the error holds its summary.
func runSuiteScenario(command *cobra.Command, options harness.Options) error {
	name := filepath.Base(options.OutputDirectory)
	if err := command.Context().Err(); err != nil {
		return err
	}
	if err := runScenario(command, options); err != nil {
		return err
	}
	r, err := writeReport(name, options.OutputDirectory, options.OutputDirectory)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "| %s | %s | %d | %d | %d | %d | %.0f / %.0f | %.0f | %.0f |\n", name,
		map[bool]string{true: "PASS", false: "FAIL"}[r.Passed],
		r.RoundsPublished, r.RoundsSkipped, r.DeadlineMisses, len(r.Violations), r.PriceAgeMs.P50, r.PriceAgeMs.P99, r.RecoveryMs,
		r.CPUWaitMsPerRound.P50)
	if r.Passed {
		return os.RemoveAll(options.DataDirectory)
	}
	var summary strings.Builder
	r.WriteSummary(&summary)
	return fmt.Errorf("the scenario failed:\n%s", &summary)
}
