package mutation

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

//go:embed switch.go.txt
var switchSource string

// Check describes one run. Paths are relative to Root, the directory of a Go module.
type Check struct {
	Root string
	// Files are mutated, and the tests of Packages run against each mutant, the quickest first.
	Files, Packages []string
	// Filter selects the mutants whose name it matches.
	Filter      *regexp.Regexp
	WorkerCount int
	// ExpectedSurvivors names the mutants that run only against the tests that reach them, and not also against whole packages.
	ExpectedSurvivors []string
}

// Outcome is the result for one mutant.
type Outcome struct {
	Mutant
	// CaughtBy is the package whose tests fail, or empty for a survivor.
	CaughtBy string
	// IsReached is false if the mutant changes the value of its condition in no test.
	IsReached bool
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

	suites, err := c.buildSuites(ctx, directory, overlayPath)
	if err != nil {
		return nil, err
	}

	var group errgroup.Group
	group.SetLimit(c.WorkerCount)
	outcomes := make([]Outcome, len(mutants))
	for index, mutant := range mutants {
		if c.Filter.MatchString(mutant.Name) {
			group.Go(func() error {
				outcomes[index] = c.testMutant(ctx, suites, index, mutant)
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

// testMutant runs the tests that reach the mutant, the quickest first, until one fails.
func (c *Check) testMutant(ctx context.Context, suites []*suite, index int, mutant Mutant) Outcome {
	var batches, wholeSuites []batch
	for _, s := range suites {
		if reaching := s.listBatches(index); len(reaching) > 0 {
			batches = append(batches, reaching...)
			wholeSuites = append(wholeSuites, batch{suite: s})
		}
	}
	// Quick batches keep the order of suites, because an endless loop runs until the CPU limit of its suite.
	slices.SortStableFunc(batches, func(a, b batch) int {
		return cmp.Compare(max(a.cpuTime, maxBatchCPUTime), max(b.cpuTime, maxBatchCPUTime))
	})
	// A test with random inputs, or with a cache that another test fills, can reach more than it did in its baseline run.
	if !slices.Contains(c.ExpectedSurvivors, mutant.Name) {
		batches = append(batches, wholeSuites...)
	}

	outcome := Outcome{Mutant: mutant, IsReached: len(batches) > 0}
	for _, b := range batches {
		if b.catchesMutant(ctx, index) {
			outcome.CaughtBy = b.suite.directory
			break
		}
	}
	return outcome
}
