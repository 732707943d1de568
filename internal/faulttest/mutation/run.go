package mutation

import (
	"context"
	_ "embed"
	"encoding/json"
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
	mutants, sources, err := c.instrumentFiles()
	if err != nil {
		return nil, err
	}
	overlayPath, err := writeOverlay(directory, sources)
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

// instrumentFiles returns the mutants, and the sources that contain them by absolute path.
func (c *Check) instrumentFiles() (mutants []Mutant, sources map[string][]byte, err error) {
	root, err := filepath.Abs(c.Root)
	if err != nil {
		return nil, nil, err
	}

	sources = map[string][]byte{}
	for _, path := range c.Files {
		absolutePath := filepath.Join(root, path)
		source, err := os.ReadFile(absolutePath)
		if err != nil {
			return nil, nil, err
		}
		var packageName string
		sources[absolutePath], packageName, mutants, err = instrumentFile(path, source, mutants)
		if err != nil {
			return nil, nil, err
		}
		switchPath := filepath.Join(filepath.Dir(absolutePath), "mutation_switch.go")
		sources[switchPath] = []byte(strings.Replace(switchSource, "PACKAGE", packageName, 1))
	}
	return mutants, sources, nil
}

// writeOverlay writes sources to directory, with the file for go's -overlay flag that substitutes them for their paths.
func writeOverlay(directory string, sources map[string][]byte) (overlayPath string, err error) {
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		if err := os.WriteFile(replacements[path], source, 0o600); err != nil {
			return "", err
		}
	}

	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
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

	s.cpuTime = baseline.ProcessState.UserTime()
	s.reachedMutants = map[int]bool{}
	for _, match := range reachedPattern.FindAllSubmatch(output, -1) {
		index, _ := strconv.Atoi(string(match[1])) // The pattern admits only digits.
		s.reachedMutants[index] = true
	}
	return nil
}

func (s *suite) newCommand(ctx context.Context, variables ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.binary, "-test.failfast", "-test.timeout=20m")
	command.Dir = s.directory
	// A failing property test would otherwise write its input to testdata, and spend time on shrinking it.
	defaults := []string{"GOMAXPROCS=1", "GOGC=400", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms"}
	command.Env = slices.Concat(os.Environ(), defaults, variables)
	return command
}

func testMutant(ctx context.Context, suites []*suite, index int, mutant Mutant) Outcome {
	outcome := Outcome{Mutant: mutant}
	for _, s := range suites {
		if !s.reachedMutants[index] {
			continue
		}
		outcome.IsReached = true
		cpuLimit := cpuFactor*s.cpuTime + cpuMargin
		err := s.newCommand(ctx, fmt.Sprintf("ACTIVE_MUTANT=%d", index), fmt.Sprintf("MUTANT_CPU_LIMIT=%v", cpuLimit)).Run()
		if err != nil {
			outcome.CaughtBy = s.directory
			break
		}
	}
	return outcome
}
