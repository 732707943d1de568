package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/faulttest/adversary"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/faulttest/workload"
)

// searchOptions are the flags that both searches have.
type searchOptions struct {
	outputDirectory       string
	duration              time.Duration
	seed                  uint64
	workerCount, runCount int
	startedAt             time.Time
}

func (o *searchOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.outputDirectory, "output", "findings", "directory for the attacks that are found")
	flags.DurationVar(&o.duration, "duration", time.Minute, "how long to search")
	flags.IntVar(&o.runCount, "runs", 0, "stop after this many runs; 0 is unlimited")
	flags.Uint64Var(&o.seed, "seed", uint64(time.Now().Unix()), "seed of the search; the default is the time")
	flags.IntVar(&o.workerCount, "workers", runtime.GOMAXPROCS(0), "runs in parallel")
}

// runSearch calls search with a context that ends after the duration.
func (o *searchOptions) runSearch(ctx context.Context, search func(ctx context.Context) error) error {
	if o.workerCount < 1 || o.duration <= 0 || o.runCount < 0 {
		return fmt.Errorf("--workers is %d, --duration is %v and --runs is %d, expected positive values",
			o.workerCount, o.duration, o.runCount)
	}
	if err := os.MkdirAll(o.outputDirectory, 0o750); err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	o.startedAt = time.Now()
	ctx, cancel := context.WithTimeout(ctx, o.duration)
	defer cancel()
	return search(ctx)
}

func (o *searchOptions) getElapsed() time.Duration { return time.Since(o.startedAt).Round(time.Second) }

// writeAttack stores attack under a name that includes the seed, so that searches can share a directory.
func (o *searchOptions) writeAttack(out io.Writer, name string, attack *adversary.Attack) error {
	path := filepath.Join(o.outputDirectory, fmt.Sprintf("%d-%s.json", o.seed, name))
	fmt.Fprintf(out, "%v %s: %.200s [%s]\n", o.getElapsed(), path, attack.Comment, attack.Summarize())
	return os.WriteFile(path, attack.Encode(), 0o600)
}

func newSearchCommand() *cobra.Command {
	var o searchOptions
	command := &cobra.Command{Use: "search", Short: "Search for attacks that violate an invariant, shrink them and store them",
		Args: cobra.NoArgs}
	o.addFlags(command)
	var size adversary.NetworkSize
	skipsShrinking := command.Flags().Bool("no-shrink", false, "store each attack at once, with its needless rules and faults")
	command.Flags().IntVar(&size.MemberCount, "members", 0, "size of the genesis committee; 0 draws 4 to 13")
	command.Flags().IntVar(&size.PairCount, "pairs", 0, "pairs, on links of 100 Mbit/s; 0 draws a few, or 400 in large committees")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkMemberCount(size.MemberCount); err != nil && size.MemberCount != 0 {
			return err
		}
		if size.PairCount < 0 {
			return fmt.Errorf("--pairs is %d, expected at least 0", size.PairCount)
		}

		out := command.OutOrStdout()
		search := adversary.Search{Seed: o.seed, Size: size, WorkerCount: o.workerCount, RunCount: o.runCount,
			SkipsShrinking: *skipsShrinking}
		search.Report = func(finding adversary.Finding) error {
			fmt.Fprintf(out, "run %d violates an invariant, after %v of CPU time\n", finding.RunCount, finding.CPUTime.Round(time.Second))
			return o.writeAttack(out, fmt.Sprintf("%s-%d", finding.Violation.Invariant, finding.RunCount), finding.Attack)
		}
		return o.runSearch(command.Context(), func(ctx context.Context) error {
			summary, err := search.Run(ctx)
			for _, name := range slices.Sorted(maps.Keys(summary.Peaks)) {
				fmt.Fprintf(out, "%10d peak %s\n", summary.Peaks[name], name)
			}
			fmt.Fprintf(out,
				"%d runs in %v on %d workers: %.0f simulated hours, %d deadline checks, %d features, %d violations, %d findings\n",
				summary.RunCount,
				o.getElapsed(), o.workerCount, summary.SimulatedTime.Hours(), summary.CheckedRoundCount,
				summary.FeatureCount, summary.ViolationCount, summary.FindingCount)
			if err == nil && summary.FindingCount > 0 {
				err = fmt.Errorf("attacks succeeded; `oracle-sim replay FILE --trace` replays one of %s", o.outputDirectory)
			}
			return err
		})
	}
	return command
}

func newSlowestCommand() *cobra.Command {
	var o searchOptions
	var load workloadOptions
	command := &cobra.Command{Use: "slowest [FILE...]",
		Short: "Search for the attack that delays a workload's rounds most, starting from the rules in the files"}
	o.addFlags(command)
	load.addFlags(command)
	omitsFloods := command.Flags().Bool("no-floods", false, "leave out rules that repeat or inflate messages, which can saturate any link")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if err := load.completeWorkload(); err != nil {
			return err
		}
		if load.ByzantineCount == 0 {
			return errors.New("--byzantine is 0, expected at least 1")
		}
		out, violationCount := command.OutOrStdout(), 0
		search := adversary.SlowestSearch{Workload: &load.Workload, Topology: load.topology, Seed: o.seed,
			WorkerCount: o.workerCount, RunCount: o.runCount}
		search.OmitsFloods = *omitsFloods
		search.Report = func(attack *adversary.Attack, measurement *workload.Measurement) error {
			if measurement == nil {
				violationCount++
				return o.writeAttack(out, fmt.Sprintf("violation-%d", violationCount), attack)
			}
			described := *attack
			described.Comment = measurement.Summarize()
			return o.writeAttack(out, "slowest", &described)
		}
		for _, path := range paths {
			attack, err := adversary.ReadAttack(path)
			if err != nil {
				return err
			}
			search.Start = append(search.Start, attack)
		}
		return o.runSearch(command.Context(), func(ctx context.Context) error {
			slowest, runCount, err := search.Run(ctx)
			if err != nil || slowest == nil {
				return errors.Join(err, fmt.Errorf("the search ended after %d runs without a measurement", runCount))
			}
			measurement, err := slowest.Measure()
			if err != nil {
				return err
			}
			printMeasurement(out, measurement)
			fmt.Fprintf(out, "%d runs in %v, %d violations\n", runCount, o.getElapsed(), violationCount)
			if err := search.Report(slowest, measurement); err != nil || violationCount == 0 {
				return err
			}
			return fmt.Errorf("attacks violate an invariant; they are in %s", o.outputDirectory)
		})
	}
	return command
}

func newReplayCommand() *cobra.Command {
	command := &cobra.Command{Use: "replay FILE", Short: "Run a stored attack, and print its rounds and its violation",
		Args: cobra.ExactArgs(1)}
	isTraced := command.Flags().Bool("trace", false, "print every step")
	command.RunE = func(command *cobra.Command, paths []string) error {
		attack, err := adversary.ReadAttack(paths[0])
		if err != nil {
			return err
		}
		config, err := attack.BuildConfig()
		if err != nil {
			return fmt.Errorf("%s: %w", paths[0], err)
		}
		out := bufio.NewWriter(command.OutOrStdout())
		if *isTraced {
			config.Trace = out
		}
		result, err := sim.Run(config)
		if err != nil {
			return err
		}
		for _, published := range result.Rounds {
			header := &published.Round.Header
			storeTimes := append(slices.Collect(maps.Values(published.StoredAt)), published.SampledAt)
			fmt.Fprintf(out, "round %d: sampled at %v, stored by all %v later, views %d and %d, sealed %x, counted %x, no_price %t\n",
				header.Round, published.SampledAt.Round(time.Millisecond),
				(slices.Max(storeTimes) - published.SampledAt).Round(time.Millisecond), published.SealView,
				published.Round.Certificate.View, []byte(header.Sealed), []byte(header.Counted), published.HasNoPrice())
		}
		if result.Violation != nil {
			err = result.Violation
		}
		return errors.Join(err, out.Flush())
	}
	return command
}
