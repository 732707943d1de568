// Package operations_test runs the commands of docs/guides/{operations,recovery,signer,membership}.md with the real binary.
package operations_test

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

const (
	repositoryRoot = "../.."
	waitTimeout    = time.Minute
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "oracle-operations-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	if err := testbuild.BuildPrograms(directory, "cmd/oracle"); err != nil {
		log.Panic(err)
	}
	err = errors.Join(os.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH")),
		os.Setenv("XDG_STATE_HOME", filepath.Join(directory, "state")))
	if err != nil {
		log.Panic(err)
	}
	m.Run()
}

// trackSources runs in a test, because Go's test cache ignores the files that TestMain accesses.
var trackSources = sync.OnceValue(func() error { return testbuild.TrackSources("cmd/oracle") })

func readFile(t require.TestingT, pathElements ...string) string {
	data, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return string(data)
}

func writeFile(t *testing.T, path, content string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

// getBlock returns the code block with the given language and index under a heading of the manual.
func getBlock(t *testing.T, heading, language string, index int) string {
	manual := readFile(t, repositoryRoot, "docs/guides/operations.md") + "\n## " + readFile(t, repositoryRoot, "docs/guides/recovery.md") +
		"\n## " + readFile(t, repositoryRoot, "docs/guides/signer.md") + "\n## " + readFile(t, repositoryRoot, "docs/guides/membership.md")
	_, section, _ := strings.Cut(manual, "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	return findBlock(t, section, language, index)
}

func findBlock(t *testing.T, section, language string, index int) string {
	blocks := regexp.MustCompile("(?s)( *)```"+language+"\n(.*?)\n *```").FindAllStringSubmatch(section, -1)
	require.Greater(t, len(blocks), index, "%s blocks in %.80q", language, section)
	indentation, block := blocks[index][1], blocks[index][2]
	return regexp.MustCompile("(?m)^"+indentation).ReplaceAllString(block, "")
}

func waitUntil(t *testing.T, check func(collect *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitTimeout, 50*time.Millisecond)
}

// shell is one user's working directory and variables.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
}

func (s *shell) buildCommand(script string) []string {
	require.NoError(s.t, trackSources())
	return []string{"/bin/sh", "-ec", fmt.Sprintf("cd '%s'\n%s", s.directory, script)}
}

func (s *shell) tryScript(script string) (string, error) {
	arguments := s.buildCommand(script)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), s.environment...)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (s *shell) runScript(script string) string {
	s.t.Helper()
	output, err := s.tryScript(script)
	require.NoError(s.t, err, "%s\n%s", script, output)
	return output
}

func (s *shell) expectFailure(script, expected string) {
	s.t.Helper()
	output, err := s.tryScript(script)
	require.Error(s.t, err, "%s\n%s", script, output)
	require.Contains(s.t, output, expected)
}

func (s *shell) waitForScriptOutput(script, pattern string) {
	s.t.Helper()
	waitUntil(s.t, func(collect *assert.CollectT) {
		output, err := s.tryScript(script)
		require.NoError(collect, err, output)
		require.Regexp(collect, pattern, output)
	})
}

func (s *shell) waitForFailure(script, pattern string) {
	s.t.Helper()
	waitUntil(s.t, func(collect *assert.CollectT) {
		output, err := s.tryScript(script)
		require.Error(collect, err, output)
		require.Regexp(collect, pattern, output)
	})
}

func (s *shell) runBlock(heading string, index int) string {
	s.t.Helper()
	return s.runScript(getBlock(s.t, heading, "sh", index))
}

// startScript runs script in the background until the test ends, and returns the path of its output.
func (s *shell) startScript(script string) (*devnet.Process, string) {
	supervisor, err := devnet.NewSupervisor()
	require.NoError(s.t, err)
	logFile := filepath.Join(s.t.TempDir(), "output.log")
	s.t.Cleanup(func() {
		supervisor.Stop()
		if s.t.Failed() {
			s.t.Logf("output of %q with %v:\n%s", script, s.environment, readFile(s.t, logFile))
		}
	})
	process, err := supervisor.Start(s.buildCommand(script), logFile, s.environment...)
	require.NoError(s.t, err)
	return process, logFile
}
