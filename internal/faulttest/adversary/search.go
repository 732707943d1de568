package adversary

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

const (
	// eliteCount attacks with the highest value of each peak are varied most often.
	eliteCount = 16
	// costAllowance is the number of simulator events up to which a run counts as cheap.
	costAllowance = 20_000
)

// Search looks for attacks that violate an invariant. With one worker it is deterministic.
type Search struct {
	Seed        uint64
	Size        NetworkSize
	WorkerCount int
	// RunCount, unless 0, ends the search before its context does.
	RunCount int
	// SkipsShrinking reports attacks as they were drawn. Shrinking one on 120 members takes about 10 CPU minutes.
	SkipsShrinking bool
	// Report receives each shrunk attack that differs in kind from the earlier ones. Its error ends the search.
	Report func(finding Finding) error

	mutex      sync.Mutex
	summary    Summary
	strategies []*strategy
	// features holds, for each, the cheapest attack that shows it. corpus lists the keys.
	features map[feature]candidate
	corpus   []feature
	elites   map[string][]candidate
	// seen holds the kinds of violation, and the signatures of the attacks that were shrunk and reported.
	seen map[string]bool
	// shrinkRunCount counts the runs spent on shrinking.
	shrinkRunCount int
}

// Finding is a shrunk attack and its violation.
type Finding struct {
	Attack    *Attack
	Violation *sim.Violation
	// RunCount runs and CPUTime of the process had passed when the search met it.
	RunCount int
	CPUTime  time.Duration
}

// Summary counts what a search did.
type Summary struct {
	RunCount, ViolationCount, FindingCount, FeatureCount, CheckedRoundCount int
	SimulatedTime                                                           time.Duration
	Peaks                                                                   map[string]int
}

// candidate is an attack with a score, which is higher for a better one.
type candidate struct {
	attack *Attack
	score  float64
}

// Run runs the attack. The result has the violation, if any.
func (a *Attack) Run() (*sim.Result, error) {
	config, err := a.BuildConfig()
	if err != nil {
		return nil, err
	}
	return sim.Run(config)
}

// runWorkers calls step on workerCount goroutines, each with its own generator, until one fails, all return false, or ctx ends.
func runWorkers(ctx context.Context, seed uint64, workerCount int, step func(ctx context.Context, g *generator) (bool, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workerCount {
		group.Go(func() (err error) {
			g := &generator{Rand: rand.New(rand.NewPCG(seed, uint64(worker)))}
			for isRunning := true; isRunning && err == nil && ctx.Err() == nil; {
				isRunning, err = step(ctx, g)
			}
			return err
		})
	}
	return group.Wait()
}

// Run searches until ctx ends.
func (s *Search) Run(ctx context.Context) (Summary, error) {
	s.features = map[feature]candidate{}
	s.elites = map[string][]candidate{}
	s.seen = map[string]bool{}
	s.strategies = s.listStrategies()
	s.summary = Summary{Peaks: map[string]int{}}
	err := runWorkers(ctx, s.Seed, s.WorkerCount, func(ctx context.Context, g *generator) (bool, error) {
		attack, drawnBy := s.drawAttack(g)
		config, err := attack.BuildConfig()
		if err != nil {
			return false, err
		}
		result, err := sim.Run(config)
		if err != nil {
			return false, err
		}
		s.chargeStrategy(drawnBy, result.EventCount)
		runCount, shouldShrink := s.recordResult(attack, &config.Adversary.(*engine).coverage, result)
		if shouldShrink {
			err = s.reportFinding(ctx, Finding{attack, result.Violation, runCount, readCPUTime()})
		}
		return s.RunCount == 0 || runCount < s.RunCount, err
	})
	return s.summary, err
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var numberPattern = regexp.MustCompile(`\S*\d\S*`)

func getViolationKind(violation *sim.Violation) string {
	message, _, _ := strings.Cut(violation.Detail, "\n")
	return string(violation.Invariant) + ": " + numberPattern.ReplaceAllString(message, "N")
}

func (s *Search) recordResult(attack *Attack, covered *coverage, result *sim.Result) (runCount int, shouldShrink bool) {
	covered.coverResult(result)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary.RunCount++
	s.summary.CheckedRoundCount += result.CheckedRoundCount
	s.summary.SimulatedTime += result.EndedAt
	s.summary.Peaks["simulator events"] = max(s.summary.Peaks["simulator events"], result.EventCount)
	if result.Violation != nil {
		s.summary.ViolationCount++
		// Violations of one kind can have different causes, but a frequent one must not stop the search.
		kind := getViolationKind(result.Violation)
		shouldShrink = !s.seen[kind] || s.shrinkRunCount < s.summary.RunCount/2
		s.seen[kind] = true
		return s.summary.RunCount, shouldShrink
	}
	cheapest := candidate{attack, -float64(result.EventCount)}
	var newFeatures []feature
	for f := range covered.features {
		known, isKnown := s.features[f]
		if !isKnown {
			newFeatures = append(newFeatures, f)
		}
		if !isKnown || cheapest.score > known.score {
			s.features[f] = cheapest
		}
	}
	slices.SortFunc(newFeatures, func(a, b feature) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	s.corpus = append(s.corpus, newFeatures...)
	s.summary.FeatureCount = len(s.corpus)
	for name, value := range result.Peaks {
		s.summary.Peaks[name] = max(s.summary.Peaks[name], value)
		// The divisor keeps peaks that grow slowly with the length or size of a run from making all runs long and large.
		s.elites[name] = insertElite(s.elites[name],
			candidate{attack, float64(value) / math.Sqrt(float64(result.EventCount+costAllowance))})
	}
	return s.summary.RunCount, false
}

// insertElite keeps the eliteCount best candidates with different scores, best first.
func insertElite(elites []candidate, added candidate) []candidate {
	index := slices.IndexFunc(elites, func(other candidate) bool { return other.score <= added.score })
	switch {
	case index < 0:
		index = len(elites)
	case elites[index].score == added.score:
		elites[index] = added
		return elites
	}
	elites = slices.Insert(elites, index, added)
	return elites[:min(len(elites), eliteCount)]
}

// markSeen reports whether signature is new.
func (s *Search) markSeen(signature string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isNew := !s.seen[signature]
	s.seen[signature] = true
	return isNew
}

// reportFinding shrinks in two stages, because the removals alone show most repetitions of a known attack.
func (s *Search) reportFinding(ctx context.Context, finding Finding) error {
	kind := getViolationKind(finding.Violation)
	isReproduced := func(simpler *Attack) bool {
		if s.SkipsShrinking || ctx.Err() != nil {
			return false
		}
		result, err := simpler.Run()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.shrinkRunCount++
		if err != nil || result.Violation == nil || getViolationKind(result.Violation) != kind {
			return false
		}
		finding.Violation = result.Violation
		return true
	}
	for stage, listEdits := range []func(*Attack) []func(*Attack){listRemovals, listSimplifications} {
		finding.Attack = shrinkAttack(finding.Attack, listEdits, isReproduced)
		if !s.markSeen(fmt.Sprint(stage, kind, finding.Attack.Summarize())) {
			return nil
		}
	}
	finding.Attack.Comment = finding.Violation.Error()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary.FindingCount++
	return s.Report(finding)
}

// Summarize names the kinds of the attack's faults and rules.
func (a *Attack) Summarize() string {
	var parts []string
	for _, fault := range a.Faults {
		name := reflect.TypeOf(fault.getEffect()).Name()
		if fault.Crash != nil && fault.Crash.Disk != sim.DiskIntact {
			name = "DiskLoss"
		}
		parts = append(parts, name)
	}
	for _, rule := range a.Rules {
		name := rule.Message
		if len(rule.Types) > 2 {
			name += "several types"
		} else if name == "" {
			name = strings.Join(rule.Types, "+")
		}
		parts = append(parts, string(rule.Action)+" "+name)
	}
	slices.Sort(parts)
	return strings.Join(slices.Compact(parts), ", ")
}
