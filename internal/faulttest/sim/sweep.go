package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Sweep runs a range of generated seeds in parallel.
type Sweep struct {
	FirstSeed, SeedCount uint64
	// MemberCount and Period are passed to GenerateWithPeriod.
	MemberCount int
	Period      time.Duration
	WorkerCount int
	// MaxFailures stops the sweep early.
	MaxFailures int
}

// Failure is a seed that violates an invariant.
type Failure struct {
	Seed      uint64
	Violation *Violation
}

// SweepResult sums up the seeds that ran.
type SweepResult struct {
	// Failures are in seed order.
	Failures []Failure
	// Totals shows what the seeds exercised, under names such as "rounds" and "behavior censor".
	Totals map[string]int
}

// Run runs the seeds until they are done, MaxFailures have failed, or ctx is canceled.
func (s Sweep) Run(ctx context.Context) (*SweepResult, error) {
	summary := &SweepResult{Totals: map[string]int{}}
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for range s.WorkerCount {
		group.Go(func() error {
			for failureCount := 0; failureCount < s.MaxFailures && ctx.Err() == nil; {
				index := startedCount.Add(1) - 1
				if index >= s.SeedCount {
					break
				}
				config := GenerateWithPeriod(s.FirstSeed+index, s.MemberCount, s.Period)
				result, err := Run(config)
				if err != nil {
					return fmt.Errorf("seed %d: %w", config.Seed, err)
				}
				mutex.Lock()
				summary.addResult(&config, result)
				failureCount = len(summary.Failures)
				mutex.Unlock()
			}
			return nil
		})
	}
	err := group.Wait()
	slices.SortFunc(summary.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary, err
}

func (r *SweepResult) addResult(config *Config, result *Result) {
	if result.Violation != nil {
		r.Failures = append(r.Failures, Failure{config.Seed, result.Violation})
	}
	memberCount := len(result.Committees[0].Members)
	if index := slices.IndexFunc(SizeClasses, func(class SizeClass) bool { return memberCount <= class.MaxMembers }); index >= 0 {
		r.Totals[fmt.Sprintf("seeds with %3d to %3d members", SizeClasses[index].MinMembers, SizeClasses[index].MaxMembers)]++
	}
	r.Totals["seeds"]++
	r.Totals["seeds with twins"] += min(1, len(config.Twins))
	r.Totals["seeds with Byzantine nodes"] += min(1, len(config.Byzantine))
	for name, count := range result.listCounts() {
		r.Totals[name] += count
	}
}
