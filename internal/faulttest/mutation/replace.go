package mutation

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Replacement is a mutant that no change of a single condition gives, such as a reverted fix.
type Replacement struct {
	// Path is a Go source file. Old must occur in it exactly once.
	Path, Old, New string
}

// RunTests runs `go test` with arguments in the directory of r.Path, and returns its output whether or not the tests pass.
// It leaves the source file untouched.
func (r Replacement) RunTests(ctx context.Context, arguments ...string) (string, error) {
	source, err := os.ReadFile(r.Path)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), r.Old); count != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once", r.Path, r.Old, count)
	}
	absolutePath, err := filepath.Abs(r.Path)
	if err != nil {
		return "", err
	}

	directory, err := os.MkdirTemp("", "oracle-mutation-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(directory, map[string][]byte{absolutePath: []byte(strings.Replace(string(source), r.Old, r.New, 1))})
	if err != nil {
		return "", err
	}

	command := exec.CommandContext(ctx, "go", append([]string{"test", "-vet=off", "-overlay", overlayPath, "."}, arguments...)...)
	command.Dir = filepath.Dir(absolutePath)
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		return "", err
	}
	return string(output), ctx.Err()
}
