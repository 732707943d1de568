package main

import (
	_ "embed"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/faulttest/mutation"
)

//go:embed survivors.txt
var survivorList string

// mutatedPatterns select the code that decides what is signed or accepted.
var mutatedPatterns = []string{
	"internal/protocol/signing/*.go", "internal/protocol/consensus/*.go", "internal/protocol/pool/*.go",
	"internal/protocol/absence/*.go", "internal/protocol/restart/*.go", "internal/protocol/blocksync/verification/*.go",
	"internal/migration/votelog/*.go",
	"chain/committee.go", "chain/evidence.go", "chain/fork.go", "chain/header.go", "chain/merkle.go", "chain/results.go", "chain/reveal.go",
	"chain/round.go", "chain/seal.go", "chain/tip.go", "chain/transcript.go", "chain/verifier.go", "chain/vote.go",
	"chain/build.go", "chain/ed25519.go", "chain/edwards.go", "chain/handover.go", "chain/quantiles.go", "chain/restart.go",
	"chain/history.go",
}

func listFiles(patterns []string) (paths []string, err error) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern) // The patterns are well formed.
		if len(matches) == 0 {
			return nil, fmt.Errorf("no file matches %s; run this command in the repository root", pattern)
		}
		paths = append(paths, matches...)
	}
	return paths, nil
}

func newMutateCommand() *cobra.Command {
	check := mutation.Check{Root: ".", ExpectedSurvivors: strings.Split(survivorList, "\n")}
	command := &cobra.Command{Use: "mutate [REGEXP]", Args: cobra.MaximumNArgs(1),
		Short: "Check that the tests catch a change of each condition in the safety code; run it in the repository root"}
	command.Flags().IntVar(&check.WorkerCount, "workers", runtime.GOMAXPROCS(0), "mutants that run in parallel")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if check.Filter, err = regexp.Compile(strings.Join(arguments, "")); err != nil {
			return fmt.Errorf("REGEXP: %w", err)
		}
		if check.WorkerCount < 1 {
			return fmt.Errorf("--workers is %d, expected at least 1", check.WorkerCount)
		}
		if check.Files, err = listFiles(mutatedPatterns); err != nil {
			return err
		}
		check.Files = slices.DeleteFunc(check.Files, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
		// Only the mutated packages' own tests count. What a simulation catches changes with every change of policy.
		for _, path := range check.Files {
			check.Packages = slices.Compact(append(check.Packages, filepath.Dir(path)))
		}
		startedAt := time.Now()
		outcomes, err := check.Run(command.Context())
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%d mutants in %v\n", len(outcomes), time.Since(startedAt).Round(time.Second))
		return compareSurvivors(command.OutOrStdout(), outcomes, survivorList, check.Filter)
	}
	return command
}

// compareSurvivors fails on a survivor that list lacks, and on a name in list that is no mutant. A listed
// mutant that is caught is only printed, because any change of the protocol moves what the random runs reach.
func compareSurvivors(out io.Writer, outcomes []mutation.Outcome, list string, filter *regexp.Regexp) error {
	listed := slices.DeleteFunc(strings.Split(list, "\n"), func(line string) bool {
		return line == "" || line[0] == '#' || !filter.MatchString(line)
	})
	var caughtCount, unlistedCount int
	for _, outcome := range outcomes {
		index := slices.Index(listed, outcome.Name)
		if outcome.CaughtBy != "" {
			caughtCount++
		}
		switch {
		case index >= 0 && outcome.CaughtBy != "":
			fmt.Fprintf(out, "listed, but caught by %s: %s\n", outcome.CaughtBy, outcome.Name)
		case index < 0 && outcome.CaughtBy == "":
			unlistedCount++
			fmt.Fprintf(out, "survives (line %d, changes a value in a test: %t): %s\n", outcome.Line, outcome.IsReached, outcome.Name)
		}
		listed = slices.DeleteFunc(listed, func(name string) bool { return name == outcome.Name })
	}
	for _, name := range listed {
		fmt.Fprintf(out, "listed, but no mutant: %s\n", name)
	}
	fmt.Fprintf(out, "%d caught, %d survive with a reason\n", caughtCount, len(outcomes)-caughtCount-unlistedCount)
	if len(outcomes) == 0 || unlistedCount+len(listed) > 0 {
		return fmt.Errorf("of %d mutants, %d need a test or a reason in cmd/oracle-sim/survivors.txt, and %d names there are outdated",
			len(outcomes), unlistedCount, len(listed))
	}
	return nil
}
