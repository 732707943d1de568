// Package testbuild builds this module's programs for tests that run them.
package testbuild

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// sourceTemplate prints the files from which `go build` compiles each package of this module.
const sourceTemplate = `{{if and .Module .Module.Main}}{{.Module.GoMod}}
{{.Dir}}
{{range .GoFiles}}{{$.Dir}}/{{.}}
{{end}}{{range .EmbedFiles}}{{$.Dir}}/{{.}}
{{end}}{{end}}`

// BuildPrograms writes the main packages at the given module paths, such as "cmd/oracle", into directory.
// It calls TrackSources, which a caller in TestMain must repeat during its tests.
func BuildPrograms(directory string, paths ...string) error {
	if _, err := runGo([]string{"build", "-buildvcs=false", "-o", directory + "/"}, paths); err != nil {
		return err
	}
	return TrackSources(paths...)
}

// TrackSources makes Go's test cache depend on the sources of the programs at paths. The cache sees only
// the files that the test process itself accesses while its tests run, and none that a subprocess reads.
func TrackSources(paths ...string) error {
	output, err := runGo([]string{"list", "-deps", "-f", sourceTemplate}, paths)
	if err != nil {
		return err
	}
	for path := range strings.FieldsFuncSeq(output, func(character rune) bool { return character == '\n' }) {
		if _, err := os.Stat(path); err != nil {
			return err
		}
	}
	return nil
}

// runGo returns the standard output of the go command with arguments and the packages at paths.
func runGo(arguments, paths []string) (string, error) {
	for _, path := range paths {
		arguments = append(arguments, "github.com/pico-markets/oracle/"+path)
	}
	var diagnostics strings.Builder
	command := exec.Command("go", arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s %v: %w: %s", arguments[0], paths, err, &diagnostics)
	}
	return string(output), nil
}
