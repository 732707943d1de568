package operations_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/testsupport/disktest"
)

var previousBinary = flag.String("previous-binary", "", "absolute path of an oracle binary of an earlier release, for the upgrade tests")

const gatewayID = 4

// oldNetwork is a devnet of the previous release, with four validators and a gateway. Its market and homes stay as that release made them.
type oldNetwork struct {
	*shell
	manifest *devnet.Manifest
	genesis  *chain.Genesis
	// oldFormat is the signed format of the previous release.
	oldFormat uint16
	// prunedIDs are the nodes that keep no round before their checkpoints.
	prunedIDs []int
	// logFile holds the output of the devnet command.
	logFile string
	// oldRounds holds the `prices` of each round that a validator of the previous release has served.
	oldRounds map[uint64][]servedPrice
}

// servedPrice has the fields of a result that every release serves.
type servedPrice struct{ Pair, Status, Price string }

func startOldNetwork(t *testing.T, period time.Duration) *oldNetwork {
	n := &oldNetwork{
		shell:     &shell{t: t, directory: t.TempDir(), environment: []string{"PREVIOUS=" + *previousBinary}},
		oldRounds: map[uint64][]servedPrice{},
	}
	_, n.logFile = n.startScript(`exec "$PREVIOUS" devnet --validators 4 --epoch-rounds 3 --dir devnet --period ` + period.String())
	waitForOutput(t, n.logFile, `(?s)4/4 members.*4/4 members`)
	var err error
	n.manifest, err = devnet.ReadManifest(filepath.Join(n.directory, "devnet"))
	require.NoError(t, err)
	n.genesis, err = client.LoadGenesis(n.manifest.GenesisFile)
	require.NoError(t, err)
	n.oldFormat = n.genesis.Committee.ProtocolVersion
	return n
}

// killNodes kills processes that the devnet command has started.
func (n *oldNetwork) killNodes(ids ...int) {
	for _, id := range ids {
		require.NoError(n.t, syscall.Kill(n.manifest.Nodes[id].PID, syscall.SIGKILL))
	}
	for _, id := range ids {
		waitForOutput(n.t, n.logFile, n.manifest.Nodes[id].Name+`.* exited`)
	}
}

func (n *oldNetwork) startValidator(binary string, id int, flags ...string) *devnet.Process {
	process, _ := n.startScript(fmt.Sprintf(`exec %s node --home devnet/validator-%d %s`, binary, id, strings.Join(flags, " ")))
	return process
}

func (n *oldNetwork) formatReaderFlags(id int) string {
	return " --genesis devnet/genesis.json --url " + n.manifest.Nodes[id].APIURL
}

// upgradeReaders is the manual's first step. It returns a priced round of the previous release, and leaves that release's
// checkpoint.json, and from format 2 on its old-bundle.json.
func (n *oldNetwork) upgradeReaders() (oldRound uint64) {
	n.waitForScriptOutput(`"$PREVIOUS" price BTC-USD --checkpoint checkpoint.json`+n.formatReaderFlags(gatewayID), "BTC-USD")
	n.waitForScriptOutput("oracle price BTC-USD --no-checkpoint"+n.formatReaderFlags(gatewayID), "BTC-USD")
	n.killNodes(gatewayID)
	n.startScript("exec oracle gateway --home " + n.manifest.Nodes[gatewayID].HomeDirectory)
	oldRound = n.waitForNewRound(n.oldFormat, 4)
	if n.oldFormat != chain.Format1 {
		n.waitForScriptOutput(fmt.Sprint(`"$PREVIOUS" export `, oldRound, " --no-checkpoint --out old-bundle.json",
			n.formatReaderFlags(0), "; echo exported"), "exported")
	}
	return oldRound
}

// waitForNewRound returns a round that is sampled from now on and prices BTC-USD, once the gateway has served it to this release's SDK.
func (n *oldNetwork) waitForNewRound(formatVersion uint16, countedCount int) (round uint64) {
	n.t.Helper()
	reader, err := client.New(client.Options{Genesis: n.genesis, Endpoints: []string{n.manifest.Nodes[gatewayID].APIURL}})
	require.NoError(n.t, err)
	defer reader.Close()
	firstRound := n.genesis.RoundAt(time.Now().UnixMilli()) + 1
	waitUntil(n.t, func(collect *assert.CollectT) {
		latest, err := reader.GetLatestRound(n.t.Context())
		require.NoError(collect, err)
		require.GreaterOrEqual(collect, latest.Header.Round, firstRound)
		require.Equal(collect, formatVersion, latest.Header.FormatVersion)
		require.Equal(collect, countedCount, latest.Header.Counted.Count())
		require.True(collect, latest.WireRound().Results[latest.Committee.FindPair("BTC-USD")].IsPriced())
		round = latest.Header.Round
	})
	return round
}

// servedRound has the fields of a round, or of its refusal, that every release serves.
type servedRound struct {
	Prices []servedPrice
	Error  struct{ Code string }
}

func (n *oldNetwork) fetchJSON(t require.TestingT, id int, path string, body any) {
	response, err := http.Get(n.manifest.Nodes[id].APIURL + path)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(body))
}

func (n *oldNetwork) waitForServedRound(id int, number uint64) {
	n.t.Helper()
	waitUntil(n.t, func(collect *assert.CollectT) {
		var round servedRound
		n.fetchJSON(collect, id, fmt.Sprint("/v1/rounds/", number), &round)
		require.NotEmpty(collect, round.Prices, "round %d of node %d is %s", number, id, round.Error.Code)
	})
}

// recordOldRounds reads the history of validator id, which runs the previous release.
func (n *oldNetwork) recordOldRounds(id int) {
	var status client.Status
	waitUntil(n.t, func(collect *assert.CollectT) { n.fetchJSON(collect, id, "/v1/status", &status) })
	for number := uint64(1); number <= status.LatestRound; number++ {
		var round servedRound
		if n.oldRounds[number] != nil {
			continue
		}
		if n.fetchJSON(n.t, id, fmt.Sprint("/v1/rounds/", number), &round); round.Prices != nil {
			n.oldRounds[number] = round.Prices
		}
	}
}

// requireIntactHistory reads the rounds of both formats from every node, and audits oldRound on those that stored it with its reveals.
func (n *oldNetwork) requireIntactHistory(oldRound uint64, auditedIDs ...int) {
	newRound := n.waitForNewRound(chain.FormatVersion, 4)
	require.Contains(n.t, n.oldRounds, oldRound)
	for id := range n.manifest.Nodes {
		if slices.Contains(n.prunedIDs, id) {
			n.waitForServedRound(id, newRound)
			continue
		}
		for number, expected := range n.oldRounds {
			waitUntil(n.t, func(collect *assert.CollectT) {
				var actual servedRound
				n.fetchJSON(collect, id, fmt.Sprint("/v1/rounds/", number), &actual)
				require.Empty(collect, actual.Error.Code, "round %d of node %d", number, id)
				require.Equal(collect, expected, actual.Prices, "round %d of node %d", number, id)
			})
		}
		flags := n.formatReaderFlags(id)
		n.waitForScriptOutput("cp checkpoint.json copy.json; oracle price BTC-USD --checkpoint copy.json"+flags, "BTC-USD")
		n.waitForScriptOutput(fmt.Sprint("oracle price BTC-USD --checkpoint copy.json --round ", oldRound, flags), "BTC-USD")
		n.runScript("oracle history BTC-USD --from 1 --no-checkpoint" + flags)
		var evidence schema.EvidenceList
		n.fetchJSON(n.t, id, "/v1/evidence", &evidence)
		require.NotNil(n.t, evidence.Evidence)
		require.Empty(n.t, evidence.Evidence)
	}
	for _, id := range auditedIDs {
		for _, round := range []uint64{oldRound, newRound} {
			n.waitForScriptOutput(fmt.Sprintf("rm -f bundle.json; oracle export %d --no-checkpoint --out bundle.json%s\n"+
				"oracle audit --bundle bundle.json --no-checkpoint --genesis devnet/genesis.json", round, n.formatReaderFlags(id)),
				"is verified")
		}
	}
	if n.oldFormat == chain.FormatVersion {
		n.waitForScriptOutput("oracle audit --bundle old-bundle.json --no-checkpoint --genesis devnet/genesis.json", "is verified")
		// Programs of the previous release keep working.
		flags := n.formatReaderFlags(gatewayID)
		n.waitForScriptOutput(`"$PREVIOUS" price BTC-USD --checkpoint checkpoint.json`+flags, "BTC-USD")
		n.waitForScriptOutput(fmt.Sprint(`"$PREVIOUS" audit --no-checkpoint `, newRound, flags), "is verified")
	}
}

func getPreviousProtocol(t *testing.T) (protocol int) {
	if *previousBinary == "" {
		t.Skip("it needs -previous-binary")
	}
	output, err := exec.Command(*previousBinary, "version").Output()
	require.NoError(t, err)
	protocol, err = strconv.Atoi(string(regexp.MustCompile(`protocol (\d+)`).FindSubmatch(output)[1]))
	require.NoError(t, err)
	return protocol
}

func killProcess(t *testing.T, process *devnet.Process) {
	require.NoError(t, process.Signal(syscall.SIGKILL))
	<-process.Done()
}

// The switch interrupts a round, and half of the weight is late.
func TestUpgradeDuringARound(t *testing.T) {
	protocol := getPreviousProtocol(t)
	// A round writes the commit, then the votes of each of its two heights, and then resets the log.
	for _, test := range []struct{ writeCount, firstOldID int }{{1, 2}, {2, 2}, {3, 2}, {4, 2}, {5, 2}, {3, 1}} {
		t.Run(fmt.Sprintf("log_writes=%d,upgraded_first=%d", test.writeCount, test.firstOldID), func(t *testing.T) {
			t.Parallel()
			n := startOldNetwork(t, time.Second)
			oldRound := n.upgradeReaders()
			nextRound := n.genesis.RoundAt(time.Now().UnixMilli()) + 1
			time.Sleep(time.Until(time.UnixMilli(n.genesis.SampleTimeMs(nextRound))) + n.genesis.Period()/2)
			disktest.WaitForLogWrites(t, n.manifest.Nodes[0].DataDirectory, test.writeCount)
			n.killNodes(0, 1, 2, 3)

			old := []*devnet.Process{n.startValidator(`"$PREVIOUS"`, 2), n.startValidator(`"$PREVIOUS"`, 3)}
			n.startValidator("oracle", 0)
			if test.firstOldID == 1 {
				// The previous protocol keeps its quorum, and finishes the round without the upgraded member.
				process := n.startValidator(`"$PREVIOUS"`, 1)
				n.waitForNewRound(n.oldFormat, 3)
				killProcess(t, process)
			}
			n.startValidator("oracle", 1)
			const doctorScript = "oracle doctor --home devnet/validator-0"
			n.waitForFailure(doctorScript, fmt.Sprintf(
				`protocol %d \(refused\) has weight 2 \(validator-2, validator-3\).*protocol %d runs on weight 2, and needs 3`,
				protocol, p2p.ProtocolVersion))
			for index, process := range old {
				n.recordOldRounds(2 + index)
				killProcess(t, process)
				n.startValidator("oracle", 2+index)
				n.waitForNewRound(chain.FormatVersion, 3+index)
			}
			n.waitForScriptOutput(doctorScript, `ok +releases +\S+ has weight 4\n`)
			n.requireIntactHistory(oldRound, 0, 1, 2, 3, gatewayID)
		})
	}
}

func TestUpgradeBetweenTwoRoundsLosesNoRound(t *testing.T) {
	getPreviousProtocol(t)
	t.Parallel()
	n := startOldNetwork(t, 5*time.Second)
	oldRound := n.upgradeReaders()
	for id := range gatewayID {
		n.waitForServedRound(id, oldRound)
	}
	n.recordOldRounds(0)
	n.killNodes(0, 1, 2, 3)
	for id := range gatewayID {
		n.startValidator("oracle", id)
	}
	n.waitForServedRound(gatewayID, oldRound+1)
	n.requireIntactHistory(oldRound, 0, gatewayID)
}

// The first round of format 2 commits to more rounds than a validator reads at an ordinary start.
func TestUpgradeOfALongChain(t *testing.T) {
	const minRoundCount = 130
	getPreviousProtocol(t)
	t.Parallel()
	n := startOldNetwork(t, 250*time.Millisecond)
	oldRound := n.upgradeReaders()
	for len(n.oldRounds) < minRoundCount {
		n.waitForNewRound(n.oldFormat, 4)
		n.recordOldRounds(0)
	}
	n.killNodes(0, 1, 2, 3)
	for id := range gatewayID {
		n.startValidator("oracle", id)
	}
	n.requireIntactHistory(oldRound, 0, gatewayID)
}

func TestUpgradeWithAQuorumThatNeedsAValidatorFromACheckpoint(t *testing.T) {
	getPreviousProtocol(t)
	t.Parallel()
	n := startOldNetwork(t, time.Second)
	oldRound := n.upgradeReaders()
	n.runScript(`"$PREVIOUS" committee propose --home devnet/validator-0 --remove-pair ETH-USD --out proposal.json
		for id in 0 1 2; do "$PREVIOUS" committee approve proposal.json --home devnet/validator-$id; done`)
	n.waitForScriptOutput(`"$PREVIOUS" committee status --home devnet/validator-0`, " active\n")
	n.waitForNewRound(n.oldFormat, 4)
	n.waitForScriptOutput(`"$PREVIOUS" price BTC-USD --checkpoint late.json`+n.formatReaderFlags(0), "BTC-USD")
	n.killNodes(3)
	require.NoError(t, os.RemoveAll(n.manifest.Nodes[3].DataDirectory))
	process := n.startValidator(`"$PREVIOUS"`, 3, "--checkpoint late.json")
	n.waitForNewRound(n.oldFormat, 4)
	var pruned servedRound
	n.fetchJSON(t, 3, fmt.Sprint("/v1/rounds/", oldRound), &pruned)
	require.Equal(t, schema.CodePruned, pruned.Error.Code)
	n.recordOldRounds(0)

	killProcess(t, process)
	n.killNodes(0, 1, 2)
	n.startValidator("oracle", 0)
	n.startValidator("oracle", 1)
	n.startValidator("oracle", 3, "--checkpoint late.json")
	n.waitForNewRound(chain.FormatVersion, 3)
	n.startValidator("oracle", 2)
	// Only the first round of format 2 needs the rounds before a checkpoint.
	if n.oldFormat != chain.Format1 {
		n.prunedIDs = []int{3}
	}
	n.requireIntactHistory(oldRound, 0, gatewayID)
	n.runScript(fmt.Sprint("oracle history ETH-USD --no-checkpoint --from 1 --to ", oldRound, n.formatReaderFlags(gatewayID)))
}

func TestUpgradeOfHomesThatHaveNeverRun(t *testing.T) {
	getPreviousProtocol(t)
	t.Parallel()
	n := newNetwork(t)
	n.initBinary = *previousBinary
	n.launchFourMembers()
}
