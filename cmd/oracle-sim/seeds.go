package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

const (
	maxMembers   = 1000
	membersUsage = "size of the genesis committee; 0 draws it from the seed"
	periodUsage  = "period of overlapping rounds, such as 1s; 0 draws the period from the seed"
)

func checkMemberCount(memberCount int) error {
	if memberCount < chain.MinMembers || memberCount > maxMembers {
		return fmt.Errorf("--members is %d, expected %d to %d", memberCount, chain.MinMembers, maxMembers)
	}
	return nil
}

// checkSeedOptions accepts 0 for both values.
func checkSeedOptions(memberCount int, period time.Duration) error {
	if period != 0 && period < chain.MinPeriodMs*time.Millisecond {
		return fmt.Errorf("--period is %v, expected 0 or at least %dms", period, chain.MinPeriodMs)
	}
	return checkMemberCount(cmp.Or(memberCount, chain.MinMembers))
}

func newRunCommand() *cobra.Command {
	var sweep sim.Sweep
	command := &cobra.Command{Use: "run", Short: "Run a range of seeds, and list those that violate an invariant", Args: cobra.NoArgs}
	command.Flags().Uint64Var(&sweep.FirstSeed, "first", 0, "first seed")
	command.Flags().Uint64Var(&sweep.SeedCount, "seeds", 10_000, "number of seeds")
	command.Flags().IntVar(&sweep.MemberCount, "members", 0, membersUsage)
	command.Flags().DurationVar(&sweep.Period, "period", 0, periodUsage)
	command.Flags().IntVar(&sweep.WorkerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run in parallel")
	command.Flags().IntVar(&sweep.MaxFailures, "max-failures", 20, "stop after this many failing seeds")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkSeedOptions(sweep.MemberCount, sweep.Period); err != nil {
			return err
		}
		if sweep.WorkerCount < 1 || sweep.MaxFailures < 1 {
			return fmt.Errorf("--workers is %d and --max-failures is %d, expected at least 1 each", sweep.WorkerCount, sweep.MaxFailures)
		}
		startedAt := time.Now()
		result, err := sweep.Run(command.Context())
		if err != nil {
			return err
		}
		out := command.OutOrStdout()
		for _, name := range slices.Sorted(maps.Keys(result.Totals)) {
			fmt.Fprintf(out, "%14d %s\n", result.Totals[name], name)
		}
		for _, failure := range result.Failures {
			fmt.Fprintf(out, "seed %d: %v\n", failure.Seed, failure.Violation)
		}
		fmt.Fprintf(out, "%d seeds in %v, %d failed\n", result.Totals["seeds"], time.Since(startedAt).Round(time.Second),
			len(result.Failures))
		if len(result.Failures) > 0 {
			return fmt.Errorf("seeds failed; `oracle-sim trace %d --members %d --period %v` replays the first",
				result.Failures[0].Seed, sweep.MemberCount, sweep.Period)
		}
		return command.Context().Err()
	}
	return command
}

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{Use: "trace SEED", Short: "Print the configuration and every step of one seed", Args: cobra.ExactArgs(1)}
	memberCount := command.Flags().Int("members", 0, membersUsage)
	period := command.Flags().Duration("period", 0, periodUsage)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		seed, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return fmt.Errorf("SEED is %q, expected an unsigned integer", arguments[0])
		}
		if err := checkSeedOptions(*memberCount, *period); err != nil {
			return err
		}
		out := bufio.NewWriter(command.OutOrStdout())
		config := sim.GenerateWithPeriod(seed, *memberCount, *period)
		config.Trace = out
		result, err := sim.Run(config)
		if err == nil && result.Violation != nil {
			err = result.Violation
		}
		return errors.Join(err, out.Flush())
	}
	return command
}
