package examples

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

const (
	// exportedRound is the round that the manual exports.
	exportedRound = 4711
	// period keeps that round fresh during the builds, and the genesis file younger than 14 days.
	period         = 4 * time.Minute
	commandTimeout = 5 * time.Minute
)

var (
	snippetPattern = regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$")
	urlPattern     = regexp.MustCompile(`https?://[^\s"]+`)
)

// manual runs snippets in one directory, against one node.
type manual struct {
	t           *testing.T
	network     *apitest.Network
	node        *apitest.Node
	directory   string
	repository  string
	environment []string
}

func TestEverySnippetOfTheManualRuns(t *testing.T) {
	page, err := os.ReadFile("../docs/sdk.md")
	require.NoError(t, err)
	m := newManual(t)
	snippets := snippetPattern.FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, snippets)

	for _, snippet := range snippets {
		text := urlPattern.ReplaceAllString(snippet[2], m.node.URL)
		if snippet[1] == "go" {
			m.runEngine(text)
			continue
		}
		require.Equal(t, "sh", snippet[1], "language of the snippet %q", text)
		for line := range strings.Lines(text) {
			m.runCommand(line)
		}
	}
}

func newManual(t *testing.T) *manual {
	network := apitest.NewNetwork(4, 1, time.Now().Add(-exportedRound*period))
	network.Genesis.PeriodMs = period.Milliseconds()
	network.Tip.Header = network.Genesis.Header()
	network.AddRound(chaintest.Options{Round: exportedRound - 1, Price: func(int, int) chain.Price { return chain.NoPrice }})

	programs := t.TempDir()
	require.NoError(t, testbuild.BuildPrograms(programs, "cmd/oracle"))
	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	return &manual{
		t:          t,
		network:    network,
		node:       network.StartNode(t, apitest.NodeOptions{}),
		directory:  filepath.Dir(network.WriteGenesis(t)),
		repository: repository,
		environment: append(
			os.Environ(),
			"PATH="+programs+":"+os.Getenv("PATH"),
			"XDG_STATE_HOME="+t.TempDir(),
			"GOPROXY=off",
			"GOSUMDB=off",
		),
	}
}

func (m *manual) newCommand(ctx context.Context, directory, line string) *exec.Cmd {
	command := exec.CommandContext(ctx, "sh", "-c", line)
	command.Dir = directory
	command.Env = m.environment
	// `go run` starts the program as a child, so the whole group must end.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

func (m *manual) runCommand(line string) {
	switch {
	case strings.HasPrefix(line, "go run ./examples/"):
		line = strings.Replace(line, "genesis.json", filepath.Join(m.directory, "genesis.json"), 1)
		m.runService(m.repository, line, func(waitForText func(string)) { waitForText("opened 2000000 accounts") })
		return
	case strings.HasPrefix(line, "go get"):
		// The module under test replaces its published version.
		m.runCommand(fmt.Sprintf("go mod edit -replace github.com/pico-markets/oracle=%q", m.repository))
	}
	output, err := m.newCommand(m.t.Context(), m.directory, line).CombinedOutput()
	require.NoError(m.t, err, "%s%s", line, output)
}

// runEngine checks that the engine survives a round without a price, and acts on the next one.
func (m *manual) runEngine(source string) {
	require.NoError(m.t, os.WriteFile(filepath.Join(m.directory, "main.go"), []byte(source), 0o600))
	price, err := chain.ParsePrice("79000")
	require.NoError(m.t, err)

	m.runService(m.directory, "go run .", func(waitForText func(string)) {
		waitForText("not liquidating: BTC-USD has no recent upper bound")
		m.network.AddRound(chaintest.Options{Price: func(int, int) chain.Price { return price }})
		m.node.Sync(m.t)
		waitForText("liquidate at 79000 in round 4711")
	})
}

// runService runs a command that does not exit by itself, until check returns.
func (m *manual) runService(directory, line string, check func(waitForText func(string))) {
	ctx, cancel := context.WithTimeout(m.t.Context(), commandTimeout)
	defer cancel()
	command := m.newCommand(ctx, directory, line)
	pipe, err := command.StdoutPipe()
	require.NoError(m.t, err)
	command.Stderr = command.Stdout
	require.NoError(m.t, command.Start())

	lines := bufio.NewScanner(pipe)
	var output strings.Builder
	check(func(expected string) {
		for !strings.Contains(output.String(), expected) {
			require.True(m.t, lines.Scan(), "%s ended without %q:\n%s", line, expected, &output)
			output.WriteString(lines.Text() + "\n")
		}
	})
	cancel()
	require.ErrorContains(m.t, command.Wait(), "killed")
}
