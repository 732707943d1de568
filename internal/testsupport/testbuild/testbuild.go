// Package testbuild builds this module's programs for tests that run them.
package testbuild

import (
	"fmt"
	"os/exec"
)

// BuildPrograms writes the main packages at the given module paths, such as "cmd/oracle", into directory.
func BuildPrograms(directory string, paths ...string) error {
	arguments := []string{"build", "-buildvcs=false", "-o", directory + "/"}
	for _, path := range paths {
		arguments = append(arguments, "github.com/pico-markets/oracle/"+path)
	}
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("go build %v: %w: %s", paths, err, output)
	}
	return nil
}
