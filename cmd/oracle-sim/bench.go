package main

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// benchOptions are the flags of the bench command.
type benchOptions struct {
	memberCount, pairCount, runCount                       int
	seed, roundCount                                       uint64
	period, jitter, clockOffset, pauseDuration, packetCost time.Duration
	topology                                               string
	bandwidthMbit, slowMbit, lossProbability               float64
	byzantineCount, crashedCount, pausedCount, slowCount   int
	behaviors                                              []string
	isTraced                                               bool
}

func newBenchCommand() *cobra.Command {
	var o benchOptions
	command := &cobra.Command{Use: "bench", Short: "Measure price age, views and traffic in simulated time", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.IntVar(&o.memberCount, "members", 120, "members, of equal weight")
	flags.IntVar(&o.pairCount, "pairs", 400, "pairs")
	flags.Uint64Var(&o.roundCount, "rounds", 10, "rounds per run")
	flags.IntVar(&o.runCount, "runs", 4, "runs, in parallel, each with its own seed and faulty members")
	flags.Uint64Var(&o.seed, "seed", 0, "seed of the first run")
	flags.DurationVar(&o.period, "period", 30*time.Second, "time between rounds")
	flags.StringVar(&o.topology, "topology", "wan5", "wan5 or lan")
	flags.DurationVar(&o.jitter, "jitter", time.Millisecond, "largest random addition to a one-way delay")
	flags.DurationVar(&o.packetCost, "packet-cost", 25*time.Microsecond, "CPU time of one packet, at each end")
	flags.Float64Var(&o.bandwidthMbit, "bandwidth-mbit", 0, "cap on each node's traffic in each direction; 0 is unlimited")
	flags.Float64Var(&o.lossProbability, "loss", 0, "probability that a packet is lost and waits for a TCP timeout")
	flags.DurationVar(&o.clockOffset, "clock-offset", 0, "largest clock error, in both directions")
	flags.IntVar(&o.byzantineCount, "byzantine", 0, "Byzantine members")
	flags.StringSliceVar(&o.behaviors, "behaviors", nil, "behaviors of the Byzantine members (default: all)")
	flags.IntVar(&o.crashedCount, "crashed", 0, "members that are down for the whole run")
	flags.IntVar(&o.pausedCount, "paused", 0, "members that pause 2 s before each sample time")
	flags.DurationVar(&o.pauseDuration, "pause", 12*time.Second, "length of each pause")
	flags.IntVar(&o.slowCount, "slow", 0, "members on slow links")
	flags.Float64Var(&o.slowMbit, "slow-mbit", 1, "bandwidth of the slow links")
	flags.BoolVar(&o.isTraced, "trace", false, "print every step of the first run")
	command.RunE = func(command *cobra.Command, _ []string) error { return o.runBenchmark(command.OutOrStdout()) }
	return command
}

func (o *benchOptions) validate() error {
	switch faultyCounts := []int{o.byzantineCount, o.crashedCount, o.pausedCount, o.slowCount}; {
	case o.runCount < 1 || o.roundCount < 1:
		return fmt.Errorf("--runs is %d and --rounds is %d, expected at least 1 each", o.runCount, o.roundCount)
	case o.topology != "wan5" && o.topology != "lan":
		return fmt.Errorf("--topology is %q, expected wan5 or lan", o.topology)
	case o.period < 100*time.Millisecond || o.pairCount < 1:
		return fmt.Errorf("--period is %v and --pairs is %d, expected at least 100ms and 1", o.period, o.pairCount)
	case !(o.lossProbability >= 0 && o.lossProbability <= 0.5):
		return fmt.Errorf("--loss is %v, expected 0 to 0.5", o.lossProbability)
	case slices.Min(faultyCounts) < 0 || o.byzantineCount+o.crashedCount+o.pausedCount+o.slowCount > o.memberCount:
		return fmt.Errorf("--byzantine, --crashed, --paused and --slow are %v, expected counts that add up to at most --members %d", faultyCounts, o.memberCount)
	}
	return checkMemberCount(o.memberCount)
}

func (o *benchOptions) buildConfig(seed uint64) (sim.Config, error) {
	config := sim.NewConfig(o.memberCount)
	config.Seed, config.Rounds, config.Period, config.Liveness = seed, o.roundCount, o.period, sim.LivenessNone
	config.Jitter, config.BandwidthMbit, config.MaxClockOffset = o.jitter, o.bandwidthMbit, o.clockOffset
	config.Committees[0].PairCount, config.Costs.Packet, config.LossProbability = o.pairCount, o.packetCost, o.lossProbability
	if o.topology == "lan" {
		config.GetDelay = sim.NewUniformDelay(100 * time.Microsecond)
	}
	config.Plan = byzantine.Plan{SkewBps: 500, FloodRate: 50}
	for _, name := range o.behaviors {
		behavior, err := byzantine.ParseBehavior(name)
		if err != nil {
			return config, fmt.Errorf("--behaviors: %w", err)
		}
		config.Plan.Behaviors = append(config.Plan.Behaviors, behavior)
	}
	if len(o.behaviors) == 0 {
		config.Plan.Behaviors = byzantine.Behaviors
	}
	remaining := rand.New(rand.NewPCG(seed, 0)).Perm(o.memberCount)
	takeNodes := func(count int) (nodes []int) {
		nodes, remaining = remaining[:count], remaining[count:]
		return nodes
	}
	config.Byzantine = takeNodes(o.byzantineCount)
	config.Faults = []sim.Fault{
		{At: o.period / 2, Nodes: takeNodes(o.crashedCount), Effect: sim.Crash{}},
		{Nodes: takeNodes(o.slowCount), Effect: sim.SlowLinks{BandwidthMbit: o.slowMbit}},
	}
	paused := takeNodes(o.pausedCount)
	for round := range o.roundCount {
		config.Faults = append(config.Faults, sim.Fault{At: config.GetSampleTime(round+1) - 2*time.Second, Duration: o.pauseDuration, Nodes: paused, Effect: sim.Pause{}})
	}
	return config, nil
}

func (o *benchOptions) runBenchmark(out io.Writer) error {
	if err := o.validate(); err != nil {
		return err
	}
	measurements := make([]*sim.Measurement, o.runCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for run := range o.runCount {
		group.Go(func() error {
			config, err := o.buildConfig(o.seed + uint64(run))
			if err != nil {
				return err
			}
			if o.isTraced && run == 0 {
				config.Trace = out
			}
			if measurements[run], err = sim.Measure(config); err != nil {
				return fmt.Errorf("seed %d: %w", config.Seed, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	total := measurements[0]
	for _, measurement := range measurements[1:] {
		total.Add(measurement)
	}
	printMeasurement(out, total)
	return nil
}

func printMeasurement(out io.Writer, m *sim.Measurement) {
	for _, name := range slices.Sorted(maps.Keys(m.Counts)) {
		fmt.Fprintf(out, "%10d %s\n", m.Counts[name], name)
	}
	fmt.Fprintf(out, "%-28s %10s %10s %10s %10s\n", "", "min", "p50", "p99", "max")
	for _, name := range slices.Sorted(maps.Keys(m.Samples)) {
		samples := slices.Sorted(slices.Values(m.Samples[name]))
		fmt.Fprintf(out, "%-28s %10.1f %10.1f %10.1f %10.1f\n", name, samples[0], samples[len(samples)/2], samples[len(samples)*99/100], samples[len(samples)-1])
	}
}
