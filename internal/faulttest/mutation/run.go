package mutation

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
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

//go:embed switch.go.txt
var switchSource string

// A mutant that makes a test binary use this much more CPU time than its baseline counts as caught.
const (
	cpuFactor = 3
	cpuMargin = 3 * time.Second
)

// Check describes one run. Paths are relative to Root, the directory of a Go module.
type Check struct {
	Root string
	// Files are mutated, and the tests of Packages run against each mutant, the quickest first.
	Files, Packages []string
	// Filter selects the mutants whose name it matches.
	Filter      *regexp.Regexp
	WorkerCount int
}

// Outcome is the result for one mutant.
type Outcome struct {
	Mutant
	// CaughtBy is the package whose tests fail, or empty for a survivor.
	CaughtBy string
	// IsReached is false if the mutant changes the value of its condition in no test.
	IsReached bool
}

// suite is the test binary of one package.
type suite struct {
	directory, binary string
	// cpuTime is that of the baseline run.
	cpuTime        time.Duration
	reachedMutants map[int]bool
}

// Run returns the outcome of each selected mutant. It leaves the source files untouched.
func (c *Check) Run(ctx context.Context) ([]Outcome, error) {
	directory, err := os.MkdirTemp("", "oracle-mutation-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	mutants, overlayPath, err := c.writeOverlay(directory)
	if err != nil {
		return nil, err
	}
	suites := make([]*suite, len(c.Packages))
	var group errgroup.Group
	group.SetLimit(c.WorkerCount)
	for index, name := range c.Packages {
		suites[index] = &suite{directory: filepath.Join(c.Root, name), binary: filepath.Join(directory, fmt.Sprintf("%d.test", index))}
		group.Go(func() error { return suites[index].runBaseline(ctx, overlayPath) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(suites, func(a, b *suite) int { return int(a.cpuTime - b.cpuTime) })
	outcomes := make([]Outcome, len(mutants))
	for index, mutant := range mutants {
		if c.Filter.MatchString(mutant.Name) {
			group.Go(func() error {
				outcomes[index] = testMutant(ctx, suites, index, mutant)
				return ctx.Err()
			})
		}
	}
	err = group.Wait()
	return slices.DeleteFunc(outcomes, func(outcome Outcome) bool { return outcome.Name == "" }), err
}

// writeOverlay writes the instrumented files, and the file for go's -overlay flag that substitutes them.
func (c *Check) writeOverlay(directory string) (mutants []Mutant, overlayPath string, err error) {
	root, err := filepath.Abs(c.Root)
	if err != nil {
		return nil, "", err
	}
	sources := map[string][]byte{}
	for _, path := range c.Files {
		source, err := os.ReadFile(filepath.Join(root, path))
		if err != nil {
			return nil, "", err
		}
		var packageName string
		if sources[path], packageName, mutants, err = instrumentFile(path, source, mutants); err != nil {
			return nil, "", err
		}
		sources[filepath.Join(filepath.Dir(path), "mutation_switch.go")] = []byte(strings.Replace(switchSource, "PACKAGE", packageName, 1))
	}
	replacements := map[string]string{}
	for path, source := range sources {
		replacement := filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		replacements[filepath.Join(root, path)], err = replacement, errors.Join(err, os.WriteFile(replacement, source, 0o600))
	}
	overlay, encodingError := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath = filepath.Join(directory, "overlay.json")
	return mutants, overlayPath, errors.Join(err, encodingError, os.WriteFile(overlayPath, overlay, 0o600))
}

var reachedPattern = regexp.MustCompile(`\nreached mutant (\d+)\n`)

func (s *suite) runBaseline(ctx context.Context, overlayPath string) error {
	build := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", s.binary)
	build.Dir = s.directory
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the tests of %s: %w\n%s", s.directory, err, output)
	}
	baseline := s.newCommand(ctx, "ACTIVE_MUTANT=-1")
	output, err := baseline.CombinedOutput()
	if err != nil {
		return fmt.Errorf("the tests of %s fail without a mutant: %w\n%s", s.directory, err, reachedPattern.ReplaceAll(output, nil))
	}
	s.cpuTime, s.reachedMutants = baseline.ProcessState.UserTime(), map[int]bool{}
	for _, match := range reachedPattern.FindAllSubmatch(output, -1) {
		index, _ := strconv.Atoi(string(match[1])) // The pattern admits only digits.
		s.reachedMutants[index] = true
	}
	return nil
}

func (s *suite) newCommand(ctx context.Context, variables ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.binary, "-test.failfast", "-test.timeout=20m")
	// A failing property test would otherwise write its input to testdata, and spend time on shrinking it.
	command.Dir, command.Env = s.directory, slices.Concat(os.Environ(), []string{"GOMAXPROCS=1", "GOGC=400", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms"}, variables)
	return command
}

func testMutant(ctx context.Context, suites []*suite, index int, mutant Mutant) Outcome {
	outcome := Outcome{Mutant: mutant}
	for _, s := range suites {
		if !s.reachedMutants[index] {
			continue
		}
		outcome.IsReached = true
		if s.newCommand(ctx, fmt.Sprintf("ACTIVE_MUTANT=%d", index), fmt.Sprintf("MUTANT_CPU_LIMIT=%v", cpuFactor*s.cpuTime+cpuMargin)).Run() != nil {
			outcome.CaughtBy = s.directory
			break
		}
	}
	return outcome
}
