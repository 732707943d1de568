package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

func newMutateCommand() *cobra.Command {
	var names []string
	for _, m := range mutations {
		names = append(names, m.name)
	}
	return &cobra.Command{
		Use:   "mutate [NAME...]",
		Short: "Check that the fixed seeds catch each deliberate defect; run it in the repository root",
		Long:  "Check that the fixed seeds catch each deliberate defect. Run it in the repository root.\n\nMutations:\n  " + strings.Join(names, "\n  "),
		Args:  cobra.OnlyValidArgs, ValidArgs: names,
		RunE: func(command *cobra.Command, selected []string) error {
			var failures []error
			for _, m := range mutations {
				if len(selected) > 0 && !slices.Contains(selected, m.name) {
					continue
				}
				violation, err := m.findViolation(command.Context())
				if err != nil {
					failures = append(failures, fmt.Errorf("mutation %s: %w", m.name, err))
					continue
				}
				fmt.Fprintf(command.OutOrStdout(), "%s: caught by %s\n", m.name, violation)
			}
			return errors.Join(failures...)
		},
	}
}

// mutateSource returns the mutated content of the file, which is relative to root.
func (m mutation) mutateSource(root string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(root, m.file))
	if err != nil {
		return nil, err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1", m.file, count, m.original)
	}
	return []byte(strings.Replace(string(source), m.original, m.replacement, 1)), nil
}

// findViolation runs the fixed seeds with the mutated file as a build overlay, which leaves the
// working tree untouched. It returns the first violation that catches the mutation.
func (m mutation) findViolation(ctx context.Context) (string, error) {
	source, err := m.mutateSource(".")
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp("", "oracle-mutation-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	sourcePath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {m.file: sourcePath}})
	if err := errors.Join(err, os.WriteFile(sourcePath, source, 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}
	output, err := exec.CommandContext(ctx, "go", "test", "-overlay", overlayPath, "-vet=off", "-count=1", "-run", "^TestFixedSeeds$", "./internal/faulttest/sim").CombinedOutput()
	if err == nil {
		return "", errors.New("no seed violates an invariant")
	}
	// A build failure also fails the command, so the violation itself must be in the output.
	for line := range strings.Lines(string(output)) {
		for _, invariant := range m.caughtBy {
			if strings.Contains(line, string(invariant)+" violated") {
				return strings.TrimSpace(line[max(0, strings.Index(line, "seed ")):]), nil
			}
		}
	}
	return "", fmt.Errorf("go test reports no violation of %v: %w\n%s", m.caughtBy, err, output)
}
