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
	snippetPattern = regexp.MustCompile("(?ms)^ *```(\\w*)\n(.*?)^ *```$")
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
	// hasUnexecutedGo means that a Go snippet was saved after the last `go run .`.
	hasUnexecutedGo bool
}

func TestEverySnippetOfTheManualRuns(t *testing.T) {
	m := newManual(t)
	// The engine runs first, because it adds the round that the other page reads.
	m.runPage("liquidation-engine.md")
	m.runPage("sdk.md")
}

// runPage runs the commands of a guide in a new directory, and saves its Go snippets there.
func (m *manual) runPage(name string) {
	page, err := os.ReadFile(filepath.Join("../docs/guides", name))
	require.NoError(m.t, err)
	m.directory = filepath.Dir(m.network.WriteGenesis(m.t))
	snippets := snippetPattern.FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(m.t, snippets)

	for index, snippet := range snippets {
		switch language, text := snippet[1], urlPattern.ReplaceAllString(snippet[2], m.node.URL); language {
		case "go":
			require.NoError(m.t, os.WriteFile(filepath.Join(m.directory, fmt.Sprintf("snippet%d.go", index)), []byte(text), 0o600))
			m.hasUnexecutedGo = true
		case "sh":
			for line := range strings.Lines(text) {
				m.runCommand(strings.TrimSpace(line))
			}
		default:
			require.Equal(m.t, "text", language, "language of the snippet %q", text)
		}
	}
	require.False(m.t, m.hasUnexecutedGo, "%s has a Go snippet that no later `go run .` executes", name)
}

func newManual(t *testing.T) *manual {
	network := apitest.NewNetwork(4, 1, time.Now().Add(-exportedRound*period))
	network.Genesis.PeriodMs = period.Milliseconds()
	// The engine's restarts need six fresh rounds.
	network.Genesis.MaxClockSkewMs = 5 * period.Milliseconds()
	network.Tip.Header = network.Genesis.Header()
	addRound(network, exportedRound-100, parsePrice(t, "10000"))
	addWideRound(network, exportedRound-90, parsePrice(t, "50000"))
	addRound(network, exportedRound-80, chain.NoPrice)
	addRound(network, exportedRound-5, chain.NoPrice)

	programs := t.TempDir()
	require.NoError(t, testbuild.BuildPrograms(programs, "cmd/oracle"))
	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	return &manual{
		t:          t,
		network:    network,
		node:       network.StartNode(t, apitest.NodeOptions{}),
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
	if line == "go run ." || strings.HasPrefix(line, "go run . ") {
		m.hasUnexecutedGo = false
	}
	switch {
	case strings.HasPrefix(line, "go run ./examples/"):
		line = strings.Replace(line, "genesis.json", filepath.Join(m.directory, "genesis.json"), 1)
		m.runService(m.repository, line, func(waitForText func(string) string) { waitForText("opened 2000000 accounts") })
		return
	case strings.HasPrefix(line, "go run . "):
		m.runEngine(line)
		return
	case strings.HasPrefix(line, "go get"):
		// The module under test replaces its published version.
		m.runCommand(fmt.Sprintf("go mod edit -replace github.com/pico-markets/oracle=%q", m.repository))
	}
	output, err := m.newCommand(m.t.Context(), m.directory, line).CombinedOutput()
	require.NoError(m.t, err, "%s\n%s", line, output)
	if line == "go run ." {
		require.Contains(m.t, string(output), "BTC-USD is 79000 in round 4711")
	}
}

// runEngine checks that the engine values a pair without bounds at twice its last upper bound, wherever that is recorded,
// and that it acts on the next bounds.
func (m *manual) runEngine(line string) {
	// Only the history has the bound, which is above the last firm price.
	m.expectValuation(line, "round 4706: liquidate insolvent, equity is at most -398000.00 USD")

	// The pair has risen while the engine was stopped, so the saved bound is outdated.
	addWideRound(m.network, exportedRound-3, parsePrice(m.t, "200000"))
	addRound(m.network, exportedRound-1, chain.NoPrice)
	m.node.Sync(m.t)
	m.expectValuation(line, "round 4710: liquidate insolvent, equity is at most -92000.00 USD")

	// Only the engine's file has the bound, because this gateway lacks the history.
	gateway := m.network.StartNode(m.t, apitest.NodeOptions{FirstRound: exportedRound - 1})
	gateway.Backfill(m.t)
	m.expectValuation("go run . "+gateway.URL, "round 4710: liquidate insolvent, equity is at most -92000.00 USD")

	// Nothing has the bound.
	require.NoError(m.t, os.Remove(filepath.Join(m.directory, "bounds.json")))
	m.runService(m.directory, "go run . "+gateway.URL, func(waitForText func(string) string) {
		waitForText("round 4710: cannot value insolvent: BTC-USD has no known upper bound")
		waitForText("round 4710: 3 accounts are open")
		addRound(m.network, exportedRound, parsePrice(m.t, "79000"))
		m.node.Sync(m.t)
		gateway.Sync(m.t)
		waitForText("round 4711: liquidate leveraged, equity is at most -1000.00 USD")
		waitForText("round 4711: 1 accounts are open")
	})
}

// expectValuation runs the engine for one round. A search that outlasts a second serves only the next round, so it then runs it again.
func (m *manual) expectValuation(line, expected string) {
	output := "cannot value"
	for strings.Contains(output, "cannot value") {
		m.runService(m.directory, line, func(waitForText func(string) string) { output = waitForText("accounts are open") })
		require.NotContains(m.t, output, "cannot read")
	}
	require.Contains(m.t, output, expected)
	require.Contains(m.t, output, "2 accounts are open")
}

// addWideRound adds a round whose bounds, at 200 bps, are too wide for a firm price.
func addWideRound(network *apitest.Network, round uint64, estimate chain.Price) {
	network.AddRound(chaintest.Options{
		Round: round, Price: func(int, int) chain.Price { return estimate },
		Bounds: func(int, int) chain.Bounds { return chain.Bounds{Lower: 150, Upper: 150} },
	})
}

func addRound(network *apitest.Network, round uint64, price chain.Price) {
	network.AddRound(chaintest.Options{Round: round, Price: func(int, int) chain.Price { return price }})
}

// runService runs a command that does not exit by itself, until check returns.
func (m *manual) runService(directory, line string, check func(waitForText func(string) string)) {
	ctx, cancel := context.WithTimeout(m.t.Context(), commandTimeout)
	defer cancel()
	command := m.newCommand(ctx, directory, line)
	pipe, err := command.StdoutPipe()
	require.NoError(m.t, err)
	command.Stderr = command.Stdout
	require.NoError(m.t, command.Start())

	lines := bufio.NewScanner(pipe)
	var output strings.Builder
	check(func(expected string) string {
		for !strings.Contains(output.String(), expected) {
			require.True(m.t, lines.Scan(), "%s ended without %q:\n%s", line, expected, &output)
			output.WriteString(lines.Text() + "\n")
		}
		return output.String()
	})
	cancel()
	require.ErrorContains(m.t, command.Wait(), "killed")
}
