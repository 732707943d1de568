package cli_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/cli"
)

func TestRewardsCoverAHandoverAndSkippedRounds(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.network.AddRounds(1)
	f.node = f.network.StartNode(t, apitest.NodeOptions{})
	rows := f.readColumns("rewards --from 1 --budget 100.00", "name", "round_count", "participation", "coverage", "reward")
	require.Len(t, rows, 8)
	assert.Contains(t, rows[0], " 4 1.000000 1.000000 ")
	assert.Equal(t, "member-4 1 0.000000  0.00", rows[7])
	f.requireOutput("rewards --from 1", nil, "Rounds 1 to 7: 7 sampled, 5 published and scored", "TRACKING SHARE member-")
	f.requireOutput("rewards --from 3 --to "+f.formatRoundTime(7)+" --json --budget 5", nil,
		`"from_round":3,"to_round":4,"sample_count":2,`, `"scored_round_count":2,"budget":"5","members":[{"name":"member-`)
}

func TestRewardsOfAMonthAreTheSameFromEveryNode(t *testing.T) {
	// Round 5 is the first of the current month.
	year, month, _ := time.Now().UTC().Date()
	boundary := time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	f := newReaderFixture(t, boundary.Add(-5*time.Second))
	commandLine := "rewards --json --trust-expired-checkpoint --no-checkpoint --sample 2 --month " +
		boundary.AddDate(0, -1, 0).Format("2006-01")
	first, err := f.runOnline(strings.Fields(commandLine)...)
	require.NoError(t, err)
	assert.Contains(t, first, `"from_round":1,"to_round":4,"sample_count":2,`)

	f.network.AddRounds(3)
	f.node = f.network.StartNode(t, apitest.NodeOptions{})
	f.requireOutput(commandLine, nil, strings.TrimSpace(first))
}

func TestRewardsIncludeRoundsOfFormat1AndRestarts(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	network := apitest.NewFormat1Network(4, 3, time.Now())
	network.AddRounds(2)
	network.IsFormat1 = false
	network.AddRounds(2)
	network.AddRestart(6, false)
	network.AddRounds(1)
	f := &readerFixture{t, network.StartNode(t, apitest.NodeOptions{}), network.WriteGenesis(t), network}
	// Round 4 is the base without a certificate, and rounds 6 to 10 follow it. Round 11 is the latest.
	assert.Equal(t, []string{"8", "8", "8", "8"}, f.readColumns("rewards --from 1", "round_count"))
}

func TestRewardsDoNotDependOnTheCertificateOfABase(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	var outputs []string
	startedAt := time.Now()
	for _, isBaseCertified := range []bool{false, true} {
		network := apitest.NewNetwork(4, 3, startedAt)
		network.AddRounds(4)
		network.AddRestart(6, isBaseCertified)
		f := &readerFixture{t, network.StartNode(t, apitest.NodeOptions{}), network.WriteGenesis(t), network}
		output, err := f.runOnline(strings.Fields("rewards --from 1 --to 4 --json --no-checkpoint")...)
		require.NoError(t, err)
		outputs = append(outputs, output)
	}
	assert.Equal(t, outputs[0], outputs[1])
}

func TestRewardsRefuseIncompleteData(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	for arguments, expected := range map[string]string{
		"--month " + time.Now().UTC().AddDate(1, 0, 0).Format("2006-01"): "no round has reached the end of the range",
		"--month 2001-01":       "no round was published from 2001-01-01",
		"--month January":       `--month is "January"`,
		"--from 5 --to 6":       "no sampled round",
		"--from 5 --to 4":       "--from is 5, expected at most --to",
		"--from 1 --to 9":       "not published",
		"--from 1 --to 7":       "the score of round 7 is not final",
		"--from 1 --sample 0":   "--sample is 0",
		"--from 1 --budget 1,5": "such as 250000.00",
		"--json":                "[month from]",
	} {
		_, err := f.runOnline(strings.Fields("rewards " + arguments)...)
		assert.ErrorContains(t, err, expected, arguments)
	}
	f.node = f.network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})
	f.requireOutput("rewards --from 1", client.ErrPruned)
}

// BenchmarkRewards runs the command on 100 rounds of 120 members, with the node in the same process.
func BenchmarkRewards(b *testing.B) {
	for _, pairCount := range []int{400, 4000} {
		b.Run(fmt.Sprint(pairCount, "_pairs"), func(b *testing.B) {
			network := apitest.NewNetwork(120, pairCount, time.Now())
			network.AddRounds(101)
			arguments := []string{"rewards", "--from", "1", "--to", "100", "--no-checkpoint", "--genesis", network.WriteGenesis(b),
				"--url", network.StartNode(b, apitest.NodeOptions{}).URL}
			for b.Loop() {
				root := cli.NewRootCommand()
				root.SetArgs(arguments)
				root.SetOut(io.Discard)
				require.NoError(b, root.Execute())
			}
		})
	}
}
