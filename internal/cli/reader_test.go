package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/cli"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// readerFixture serves rounds 1 to 4 and 7. The handover in round 4 delists T2-USD. In round 7,
// member-4 withholds its reveal, BTC-USD is 100 and T1-USD is no_price.
type readerFixture struct {
	t           *testing.T
	node        *apitest.Node
	genesisFile string
	network     *apitest.Network
}

func newReaderFixture(t *testing.T, genesisTime time.Time) *readerFixture {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	network := apitest.NewNetwork(4, 3, genesisTime)
	// On a loaded machine a round must not become stale during a test.
	network.Genesis.MaxClockSkewMs = 10 * time.Minute.Milliseconds()
	network.Tip.Header = network.Genesis.Header()
	network.HandOver(4, chaintest.NewPairs(2))
	network.AddRound(chaintest.Options{Round: 7, Withheld: chain.Bitmap{1}, Price: func(member, pair int) chain.Price {
		price, _ := chain.PriceFromFloat(float64(1-pair) * (99.8 + 0.1*float64(member)))
		return price
	}})
	return &readerFixture{t, network.StartNode(t, apitest.NodeOptions{}), network.WriteGenesis(t), network}
}

// dropLatestRound makes the next round of the network a rival of round 7.
func (f *readerFixture) dropLatestRound() {
	f.network.Tip = chain.NewTip(f.network.Genesis, f.network.Rounds[4], f.network.Genesis.Committee, f.network.Tip.Committee)
	delete(f.network.Rounds, 7)
}

func (f *readerFixture) runOffline(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	var output bytes.Buffer
	root := cli.NewRootCommand()
	root.SetArgs(append(arguments, "--genesis", f.genesisFile))
	root.SetOut(&output)
	root.SetErr(new(bytes.Buffer))
	err := root.ExecuteContext(ctx)
	return output.String(), err
}

func (f *readerFixture) runOnline(arguments ...string) (string, error) {
	return f.runOffline(append(arguments, "--url", f.node.URL)...)
}

// requireOutput ignores the padding of tables.
func (f *readerFixture) requireOutput(commandLine string, expectedErr error, expectedParts ...string) {
	f.t.Helper()
	output, err := f.runOnline(strings.Fields(commandLine)...)
	require.ErrorIs(f.t, err, expectedErr)
	for _, part := range expectedParts {
		require.Contains(f.t, strings.Join(strings.Fields(output), " "), part)
	}
}

func TestPriceCommand(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.requireOutput("price btc/usd", nil, "BTC-USD 100 low 100 high 100 weight 3/4 round 7")
	f.requireOutput("price BTC-USD --json", nil, `{"pair":"BTC-USD","status":"priced","price":"100",`, `"round":7,`, `"stale":false}`)
	f.requireOutput("price T1-USD --json", client.ErrNoPrice, `{"pair":"T1-USD","status":"no_price","reason":"no_sources",`, `"round":7,`,
		`"code":"no_price"`)
	f.requireOutput("price T1-USD --last-priced", nil, "round 4")
	f.requireOutput("price T2-USD --json", client.ErrDelisted, `{"error":{"code":"delisted"`)
	f.requireOutput("price T2-USD --round 4", nil, "T2-USD", "round 4")
	f.requireOutput("price BTC-USD --round 5 --json", client.ErrSkipped, `"next_round":7`)

	checkpoint, stopped := filepath.Join(t.TempDir(), "checkpoint.json"), newReaderFixture(t, time.Now()).node
	stopped.Stop()
	_, err := f.runOnline("price", "BTC-USD", "--url", stopped.URL, "--checkpoint", checkpoint)
	require.NoError(t, err)
	require.FileExists(t, checkpoint)
	_, err = f.runOffline("price", "BTC-USD")
	require.ErrorContains(t, err, "--url")
}

func TestReadersReportStaleValuesAndOtherNetworks(t *testing.T) {
	f := newReaderFixture(t, time.Now().Add(-time.Hour))
	f.requireOutput("price BTC-USD", client.ErrStale, "BTC-USD 100", "STALE")
	f.requireOutput("price BTC-USD --json", client.ErrStale, `"price":"100"`, `"stale":true,"error":{"code":"stale"`)
	f.requireOutput("average BTC-USD --window 3s", client.ErrStale, "rounds 4 to 4 STALE")
	f.requireOutput("watch --count 1", client.ErrStale, "STALE 1/2 pairs priced 3/4 members counted")

	f.genesisFile = newReaderFixture(t, time.Now()).genesisFile
	f.requireOutput("price BTC-USD --json", client.ErrUnverifiable, `"code":"unverifiable"`)
	f.requireOutput("members", client.ErrUnverifiable)
	_, err := f.runOnline("watch")
	require.ErrorContains(t, err, "--genesis")
}

func TestWatchCommand(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.requireOutput("watch t2/usd T1-USD --from 4 --count 2", nil, "T2-USD 1", "rounds 5 to 6 skipped round 7",
		"T2-USD delisted", "T1-USD no_price")
	f.requireOutput("watch NOPE-USD", client.ErrNotListed)
	f.requireOutput("watch BTC-USD NOPE-USD", client.ErrNotListed)
	f.requireOutput("watch BTC-USD T2-USD --count 1", nil, "BTC-USD 100", "T2-USD delisted")
	output, err := f.runOnline("watch", "--json", "--from", "1", "--count", "5")
	require.NoError(t, err)
	var summaries [][2]int
	for line := range strings.Lines(output) {
		var round struct {
			Round  int
			Prices []any
		}
		require.NoError(t, json.Unmarshal([]byte(line), &round))
		summaries = append(summaries, [2]int{round.Round, len(round.Prices)})
	}
	require.Equal(t, [][2]int{{1, 3}, {2, 3}, {3, 3}, {4, 3}, {7, 2}}, summaries)
}

func TestAuditAndExportCommands(t *testing.T) {
	f, path := newReaderFixture(t, time.Now()), filepath.Join(t.TempDir(), "bundle.json")
	f.requireOutput("audit 7 --pair btc-usd", nil, "member-4 1 withheld -", "member-5 1 99.9 -10.00",
		"Round 7 is verified", "4 sealed and 3 counted of 4", "1 priced, 1 no_price")
	f.requireOutput("audit 6", client.ErrSkipped)
	_, err := f.runOnline("export", "7", "--out", path)
	require.NoError(t, err)
	_, err = f.runOnline("export", "1", "--out", path)
	require.ErrorIs(t, err, os.ErrExist)

	f.node.Stop()
	output, err := f.runOffline("audit", "--bundle", path)
	require.NoError(t, err)
	require.Contains(t, output, "Round 7 is verified")
	_, err = f.runOffline("audit", "4", "--bundle", path)
	require.ErrorContains(t, err, "holds round 7, expected 4")
	_, err = f.runOffline("audit", "seven")
	require.ErrorContains(t, err, `ROUND is "seven"`)

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(data, []byte(`"99.9"`), []byte(`"99.8"`), 1), 0o600))
	output, err = f.runOffline("audit", "--bundle", path)
	require.ErrorIs(t, err, client.ErrUnverifiable)
	require.Empty(t, output)
}

func TestMembersCommand(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.requireOutput("members --from 5", nil, "Rounds 5 to 7: 1 published",
		"MAX BPS member-4 1 1 0 1 - - - - -", "member-5 1 1 0 0 50.0% 0.0% 0.0% 10.00 10.00")
	f.requireOutput("members --to 4 --json", nil, `{"from":1,"to":4,"round_count":4,`)
}

func TestTimeAndDerivedPriceCommands(t *testing.T) {
	start := time.Now().Truncate(time.Minute)
	f := newReaderFixture(t, start)
	formatTime := func(offset time.Duration) string { return start.Add(offset).UTC().Format(time.RFC3339Nano) }
	for _, spelling := range []string{formatTime(2500 * time.Millisecond), fmt.Sprint(start.Unix() + 2),
		fmt.Sprint(start.UnixMilli() + 2999),
		start.Add(2 * time.Second).In(time.FixedZone("", 3600)).Format(" 2006-01-02 15:04:05 -0700"),
		start.Add(2 * time.Second).UTC().Format("2006-01-02 15:04:05 UTC")} {
		output, err := f.runOnline("price", "BTC-USD", "--at", spelling)
		require.NoError(t, err)
		require.Contains(t, output, "round 2 ", spelling)
	}
	for _, ambiguous := range []string{"2027-01-08 09:30:00", "2027-01-08", "20270108", "12"} {
		_, err := f.runOnline("price", "BTC-USD", "--at", ambiguous)
		require.ErrorContains(t, err, "with its zone")
	}
	f.requireOutput("price BTC-USD --json --at "+formatTime(0), client.ErrBeforeFirstRound, `"code":"before_first_round"`)
	f.requireOutput("price T2-USD --last-priced", nil, "T2-USD", "round 4")

	f.requireOutput("rate usd/btc", nil, "USD-BTC 0.01 low 0.01 high 0.01 round 7", "= 1 / 100 (BTC-USD)")
	f.requireOutput("rate T1-BTC --json", client.ErrNoPrice, `{"error":{"code":"no_price"`)
	f.requireOutput("rate T1-BTC --json --round 1", nil, `{"pair":"T1-BTC","rate":"0.99041407308624631"`, `"inverse":true`, `"round":1,`)

	f.requireOutput("average BTC-USD --window 2s --from "+formatTime(time.Second), nil,
		"BTC-USD 104321.685 rounds 1 to 2", "covers 2s of 2s")
	f.requireOutput("average BTC-USD --window 3s", client.ErrIncomplete, "covers 1s of 3s gap", "skipped")
	f.requireOutput("average BTC-USD --json --window 3s --to "+formatTime(7*time.Second),
		client.ErrIncomplete, `"covered_ms":1000`, `"code":"incomplete"`)

	f.requireOutput("history T2-USD --from 4", nil, "round 4", "T2-USD 1", "rounds 5 to 6 skipped round 7", "T2-USD delisted")
	f.requireOutput("history T1-USD --from 7 --json", nil, `{"pair":"T1-USD","status":"no_price",`, `"last_priced_round":4,"round":7,`)
	f.requireOutput("history NOPE-USD", client.ErrNotListed)
	f.requireOutput("pairs", nil, "ROUND 7 BTC-USD listed T1-USD listed T2-USD delisted after round 4")
}

func TestDefaultCheckpointDetectsAFork(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.requireOutput("price BTC-USD", nil)
	f.dropLatestRound()
	f.network.AddRound(chaintest.Options{Round: 9})
	f.node = f.network.StartNode(t, apitest.NodeOptions{})
	f.requireOutput("price BTC-USD --json", client.ErrFork, `{"error":{"code":"fork"`, `"trusted":{`, `"conflicting":{`, ".json.fork")
	f.requireOutput("watch", client.ErrFork)
	f.requireOutput("price BTC-USD --no-checkpoint", nil, "round 9")
}

func TestCommandsReportAForkOnce(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.requireOutput("price BTC-USD", nil)
	f.dropLatestRound()
	f.network.AddRound(chaintest.Options{Round: 9})
	f.node = f.network.StartNode(t, apitest.NodeOptions{})
	for _, commandLine := range []string{"price BTC-USD", "rate BTC-T1", "history BTC-USD", "pairs", "watch", "checkpoint"} {
		_, err := f.runOnline(strings.Fields(commandLine)...)
		require.ErrorIs(t, err, client.ErrFork, commandLine)
		require.Equal(t, 1, strings.Count(err.Error(), "the network has forked"), commandLine)
	}
}

// startNodeWithSlowProofs attaches no proof to its latest round, and serves a history proof after delay.
func (f *readerFixture) startNodeWithSlowProofs(delay time.Duration) {
	f.node = f.network.StartNode(f.t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.URL.RawQuery = strings.TrimSuffix(r.URL.RawQuery, "&proof=true")
			if strings.HasPrefix(r.URL.Path, "/v1/history/") {
				time.Sleep(delay)
			}
			next.ServeHTTP(w, r)
		})
	}})
}

func TestCommandWaitsForASlowProof(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.requireOutput("price BTC-USD", nil)
	f.dropLatestRound()
	for round := uint64(7); round <= 12; round++ {
		f.network.AddRound(chaintest.Options{Round: round})
	}
	f.startNodeWithSlowProofs(1500 * time.Millisecond)
	f.requireOutput("price BTC-USD --json --timeout 1m", client.ErrFork, `{"error":{"code":"fork"`, `"history_proof":{"leaf"`)
}

func TestPriceThatBecomesStaleDuringItsProofIsReportedAsStale(t *testing.T) {
	// Round 9 becomes stale 2.5 s after readTime: after its arrival, and before its proof.
	readTime := time.Now().Add(3 * time.Second)
	f := newReaderFixture(t, readTime.Add(-10*time.Minute-8500*time.Millisecond))
	f.requireOutput("checkpoint", nil, "Round: 7")
	time.Sleep(time.Until(readTime))
	f.network.AddRounds(2)
	f.startNodeWithSlowProofs(3 * time.Second)
	f.requireOutput("price BTC-USD --json --timeout 4s", client.ErrStale, `"round":9,`, `"stale":true`)
}

func TestOldGenesisFileNeedsAnExplicitOptOutOnce(t *testing.T) {
	f := newReaderFixture(t, time.Now().Add(-30*24*time.Hour))
	f.network.AddRound(chaintest.Options{Round: f.network.Genesis.RoundAt(time.Now().UnixMilli())})
	f.node.Sync(t)
	f.requireOutput("price BTC-USD --json", client.ErrCheckpointExpired, `"code":"checkpoint_expired"`, "--trust-expired-checkpoint")
	f.requireOutput("price BTC-USD --round 2 --trust-expired-checkpoint", nil, "round 2")
	f.requireOutput("price BTC-USD", nil, "BTC-USD")
	f.requireOutput("checkpoint", nil, "Committee: "+f.network.Tip.Committee.Hash().String())
}

func TestDefaultRangesStartAtTheCheckpointOfANode(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.requireOutput("checkpoint", nil, "Round: 7")
	f.node = f.network.StartNode(t, apitest.NodeOptions{FirstRound: 7})
	f.requireOutput("history BTC-USD", nil, "round 7")
	f.requireOutput("history BTC-USD --from 3", client.ErrPruned)
	f.requireOutput("members", nil, "Rounds 7 to 7", "No member reports T1-USD", "Least spare weight in the last 1 rounds")
}

func TestFailedCheckpointWriteFailsOnlyTheCheckpointCommand(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	directory := filepath.Join(t.TempDir(), "state")
	f.node = f.network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = os.RemoveAll(directory) // The second case fails if the directory remains.
			next.ServeHTTP(w, r)
		})
	}})
	flags := " --checkpoint " + filepath.Join(directory, "checkpoint.json")
	require.NoError(t, os.Mkdir(directory, 0o700))
	f.requireOutput("price BTC-USD"+flags, nil, "BTC-USD 100")
	require.NoError(t, os.Mkdir(directory, 0o700))
	f.requireOutput("checkpoint"+flags, os.ErrNotExist)
}

func TestRoundFlagsAreDecimal(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.network.AddRounds(6)
	f.node.Sync(t)
	for _, commandLine := range []string{
		"price BTC-USD --round 012", "rate USD-BTC --round 012", "history BTC-USD --from 012 --to 012", "watch --from 012 --count 1",
	} {
		f.requireOutput(commandLine, nil, "round 12 ")
	}
	f.requireOutput("members --from 011 --to 012", nil, "Rounds 11 to 12")
}

func TestPairThatWasAddedAndRemovedIsDelistedInEveryCommand(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.network.HandOver(4, chaintest.NewPairs(5))
	f.network.HandOver(4, chaintest.NewPairs(2))
	f.network.AddRounds(2)
	f.node.Sync(t)
	f.requireOutput("checkpoint", nil)
	round := f.network.Tip.Header.Round
	f.requireOutput("watch T4-USD", client.ErrDelisted)
	f.requireOutput(fmt.Sprintf("watch T4-USD --count 1 --from %d", round), nil, "T4-USD delisted")
	f.requireOutput(fmt.Sprintf("history T4-USD --from %d", round), client.ErrDelisted, "T4-USD delisted")
}

func TestAuditListsTheBoundsOfEachReport(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	bounds := []chain.Bounds{{Lower: 80, Upper: 10, Age: 30}, {Lower: chain.Unbounded, Age: chain.UnknownAge}, {}, {}}
	f.network.AddRound(chaintest.Options{
		Price:  func(int, int) chain.Price { return f.network.Rounds[7].Results[0].Price },
		Bounds: func(member, _ int) chain.Bounds { return bounds[member] },
	})
	f.node.Sync(t)
	f.requireOutput("audit 8 --pair BTC-USD", nil, "1 100 +0.00 99.206349 100.1 30s", "1 100 +0.00 none 100 unknown")
	f.requireOutput("audit 7 --pair BTC-USD", nil, "member-4 1 withheld - - - -")
}

func TestCommandsShowBoundsAndApplyTheReadersLimits(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	f.network.AddRound(chaintest.Options{
		Price:  func(int, int) chain.Price { return f.network.Rounds[7].Results[0].Price },
		Bounds: func(int, int) chain.Bounds { return chain.Bounds{Lower: 80, Upper: 80, Age: 30} },
	})
	f.node.Sync(t)
	const bounds = "estimate 100 bounds 99.206349 to 100.8 evidence age 30s"
	_, err := f.runOnline("price", "BTC-USD")
	require.ErrorContains(t, err, "no_price in round 8: too_uncertain  estimate 100  bounds 99.206349 to 100.8")
	f.requireOutput("price BTC-USD --json", client.ErrNoPrice,
		`"estimate":"100","lower_bound":"99.206349","upper_bound":"100.8","evidence_age_ms":30000,`,
		`"reason":"too_uncertain","last_priced_round":7`)
	for _, commandLine := range []string{"watch BTC-USD --count 1", "history BTC-USD --from 8", "audit 8 --pair BTC-USD"} {
		f.requireOutput(commandLine, nil, "BTC-USD no_price reason too_uncertain "+bounds)
	}
	f.requireOutput("price BTC-USD --tolerance-bps 100", nil, "BTC-USD 100 not firm round 8", bounds)
	f.requireOutput("watch BTC-USD --count 1 --tolerance-bps 100", nil, "BTC-USD 100 not firm "+bounds)
	f.requireOutput("price BTC-USD --tolerance-bps 100 --max-evidence-age 29s", client.ErrNoPrice)
	f.requireOutput("price BTC-USD --round 7 --tolerance-bps 5", client.ErrNoPrice)
	_, err = f.runOnline("price", "BTC-USD", "--tolerance-bps", "-1")
	require.ErrorContains(t, err, "--tolerance-bps is -1")
}

func TestCommandsReportATruncationUntilItIsAcknowledged(t *testing.T) {
	f, path := newReaderFixture(t, time.Now()), filepath.Join(t.TempDir(), "orphan.json")
	f.network.AddRounds(1)
	base := f.network.Tip
	orphan := f.network.AddRound(chaintest.Options{})
	f.node.Sync(t)
	f.requireOutput("price BTC-USD", nil, "round 9")
	f.network.Tip = base
	delete(f.network.Rounds, 9)
	f.network.Restart(12)
	f.network.AddRounds(2)
	f.node = f.network.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, f.node.Store.PutOrphan(orphan, f.network.Transcripts[9]))

	f.requireOutput("price BTC-USD", nil, "round 13")
	f.requireOutput("price BTC-USD --round 8 --json", client.ErrTruncated,
		`"code":"truncated"`, `"truncation":{"base_round":8,"restart":12,"lost_round":9}`)
	f.requireOutput("watch", client.ErrTruncated)
	f.requireOutput("export 9 --out "+path, nil, "the orphan of round 9")
	f.requireOutput("audit --bundle "+path, nil, "It is an ORPHAN")
	f.requireOutput("checkpoint --acknowledge-truncation 11", client.ErrTruncated)
	f.requireOutput("checkpoint --acknowledge-truncation 12", nil, "Round: 13")
	f.requireOutput("price BTC-USD --round 9 --json", client.ErrUnknown, `"code":"unknown"`, `"next_round":12`)
	f.requireOutput("history BTC-USD --from 8", nil, "rounds 9 to 11 unknown round 12")
	f.requireOutput("watch --from 8 --count 2", nil, "rounds 9 to 11 unknown round 12")
}

func TestCommandsPrintNoKeyOfAURL(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	var output bytes.Buffer
	root := cli.NewRootCommand()
	root.SetArgs([]string{"watch", "--count", "1", "--genesis", f.genesisFile, "--url", f.node.URL + "/secret-key", "--url", f.node.URL})
	root.SetOut(&output)
	root.SetErr(&output)
	require.NoError(t, root.ExecuteContext(t.Context()))
	require.Contains(t, output.String(), f.node.URL+"/redacted-")
	require.NotContains(t, output.String(), "secret")
}

func TestPastAndLastPricesNeedNoCommitteeOrWholeRound(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	for index := range 5 {
		f.network.HandOver(index, chaintest.NewPairs(2))
	}
	f.network.AddRounds(1)
	paths := make(chan string, 100)
	f.node = f.network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			paths <- r.URL.String()
			next.ServeHTTP(w, r)
		})
	}})
	f.requireOutput("checkpoint", nil)
	for commandLine, expectedCount := range map[string]int{
		"price BTC-USD --round 7": 1, fmt.Sprint("price BTC-USD --at ",
			f.network.Genesis.SampleTimeMs(9)+1): 1, "price T2-USD --last-priced": 2,
	} {
		for len(paths) > 0 {
			<-paths
		}
		f.requireOutput(commandLine, nil)
		require.Len(t, paths, expectedCount, commandLine)
		for range expectedCount {
			require.Contains(t, <-paths, "pairs=", commandLine)
		}
	}
}
