package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/faulttest/lab/harness"
)

const suiteHeader = `| Scenario | Result | Published | Skipped | Misses | Violations | Age p50 / p99 ms | Recovery ms | CPU wait ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|`

func newSuiteCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "suite FILE... --out DIR",
		Short: "Run scenarios one after another, and print a table row for each; exit 0 only if all pass",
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
				runs[index].OutputDirectory, runs[index].DataDirectory, runs[index].Progress = directory, filepath.Join(directory, nodeDirectoryName), io.Discard
			}
			return runSuite(command, runs)
		},
	}
	command.Flags().StringVar(&outputDirectory, "out", "", "directory with one subdirectory per scenario; only failed ones keep their nodes' homes and logs")
	return requireFlags(command, "out")
}

func runSuite(command *cobra.Command, runs []harness.Options) error {
	fmt.Fprintln(command.OutOrStdout(), suiteHeader)
	var failed []string
	for _, options := range runs {
		name, result := filepath.Base(options.OutputDirectory), "PASS"
		if err := runScenario(command, options); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		r, err := writeReport(name, options.OutputDirectory, options.OutputDirectory)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if !r.Passed {
			result, failed = "FAIL", append(failed, filepath.Join(options.OutputDirectory, reportFileName))
		} else if err := os.RemoveAll(options.DataDirectory); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "| %s | %s | %d | %d | %d | %d | %.0f / %.0f | %.0f | %.0f |\n", name, result,
			r.RoundsPublished, r.RoundsSkipped, r.DeadlineMisses, len(r.Violations), r.PriceAgeMs.P50, r.PriceAgeMs.P99, r.RecoveryMs, r.CPUWaitMsPerRound.P50)
	}
	if len(failed) > 0 {
		return fmt.Errorf("%d of %d scenarios failed; see %s", len(failed), len(runs), strings.Join(failed, ", "))
	}
	return nil
}
