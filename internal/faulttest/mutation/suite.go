package mutation

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A mutant that makes a test binary use this much more CPU time than the baseline runs of all its tests counts as caught.
const (
	cpuFactor = 3
	cpuMargin = 3 * time.Second
)

// maxBatchCPUTime bounds the sum of the baseline times of tests that share a process.
const maxBatchCPUTime = 300 * time.Millisecond

// suite is the test binary of one package.
type suite struct {
	directory, binary string
	// tests are sorted by cpuTime.
	tests []*testBaseline
	// cpuTime is the sum over tests.
	cpuTime time.Duration
}

// testBaseline describes the run of one top-level test in its own process, without a mutant.
type testBaseline struct {
	name           string
	cpuTime        time.Duration
	reachedMutants map[int]bool
}

// batch is a set of tests that run in one process.
type batch struct {
	suite *suite
	// testNames is empty for the whole suite.
	testNames []string
	cpuTime   time.Duration
}

// buildSuites writes the test binary of each package to directory, and runs the baseline of each test. The quickest suite is first.
func (c *Check) buildSuites(ctx context.Context, directory, overlayPath string) ([]*suite, error) {
	suites := make([]*suite, len(c.Packages))
	var group errgroup.Group
	group.SetLimit(c.WorkerCount)
	for index, name := range c.Packages {
		suites[index] = &suite{directory: filepath.Join(c.Root, name), binary: filepath.Join(directory, fmt.Sprintf("%d.test", index))}
		group.Go(func() error { return suites[index].buildBinary(ctx, overlayPath) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	for _, s := range suites {
		for _, test := range s.tests {
			group.Go(func() error { return s.runBaseline(ctx, test) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	for _, s := range suites {
		slices.SortFunc(s.tests, func(a, b *testBaseline) int { return cmp.Compare(a.cpuTime, b.cpuTime) })
		for _, test := range s.tests {
			s.cpuTime += test.cpuTime
		}
	}
	slices.SortFunc(suites, func(a, b *suite) int { return cmp.Compare(a.cpuTime, b.cpuTime) })
	return suites, nil
}

// buildBinary also lists the tests.
func (s *suite) buildBinary(ctx context.Context, overlayPath string) error {
	build := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", s.binary)
	build.Dir = s.directory
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the tests of %s: %w\n%s", s.directory, err, output)
	}

	output, err := s.newCommand(ctx, "-test.list=^(Test|Fuzz|Example)", "ACTIVE_MUTANT=-1").Output()
	if err != nil {
		return fmt.Errorf("list the tests of %s: %w", s.directory, err)
	}
	for name := range strings.FieldsSeq(string(output)) {
		s.tests = append(s.tests, &testBaseline{name: name, reachedMutants: map[int]bool{}})
	}
	return nil
}

var reachedPattern = regexp.MustCompile(`\nreached mutant (\d+)\n`)

func (s *suite) runBaseline(ctx context.Context, test *testBaseline) error {
	baseline := s.newCommand(ctx, formatRunFlag(test.name), "ACTIVE_MUTANT=-1")
	output, err := baseline.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s of %s fails without a mutant: %w\n%s", test.name, s.directory, err, reachedPattern.ReplaceAll(output, nil))
	}

	test.cpuTime = baseline.ProcessState.UserTime()
	for _, match := range reachedPattern.FindAllSubmatch(output, -1) {
		index, _ := strconv.Atoi(string(match[1])) // The pattern admits only digits.
		test.reachedMutants[index] = true
	}
	return nil
}

// formatRunFlag selects testNames, or every test if there are none.
func formatRunFlag(testNames ...string) string {
	if len(testNames) == 0 {
		return "-test.run="
	}
	return "-test.run=^(" + strings.Join(testNames, "|") + ")$"
}

func (s *suite) newCommand(ctx context.Context, selectionFlag string, variables ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.binary, selectionFlag, "-test.failfast", "-test.timeout=20m")
	command.Dir = s.directory
	// A failing property test would otherwise write its input to testdata, and spend time on shrinking it.
	defaults := []string{"GOMAXPROCS=1", "GOGC=400", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms"}
	command.Env = slices.Concat(os.Environ(), defaults, variables)
	return command
}

// listBatches groups the tests that reach a mutant. Quick tests share the start of a process, and a slow test runs alone,
// because -test.failfast does not stop the parallel tests that have begun.
func (s *suite) listBatches(mutantIndex int) (batches []batch) {
	for _, test := range s.tests {
		if !test.reachedMutants[mutantIndex] {
			continue
		}
		if len(batches) == 0 || batches[len(batches)-1].cpuTime+test.cpuTime > maxBatchCPUTime {
			batches = append(batches, batch{suite: s})
		}
		last := &batches[len(batches)-1]
		last.testNames = append(last.testNames, test.name)
		last.cpuTime += test.cpuTime
	}
	return batches
}

func (b batch) catchesMutant(ctx context.Context, mutantIndex int) bool {
	cpuLimit := cpuFactor*b.suite.cpuTime + cpuMargin
	command := b.suite.newCommand(ctx, formatRunFlag(b.testNames...),
		fmt.Sprintf("ACTIVE_MUTANT=%d", mutantIndex), fmt.Sprintf("MUTANT_CPU_LIMIT=%v", cpuLimit))
	return command.Run() != nil
}
