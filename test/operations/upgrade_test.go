package operations_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store/wal"
)

var previousBinary = flag.String("previous-binary", "", "absolute path of an oracle binary of an earlier release, for the upgrade tests")

// oldNetwork is a devnet of the previous release. Its gateway, market and homes stay as that release made them.
type oldNetwork struct {
	*shell
	manifest *devnet.Manifest
	// logFile holds the rounds that the previous release's client has verified.
	logFile string
}

func startOldNetwork(t *testing.T) *oldNetwork {
	n := &oldNetwork{shell: &shell{t: t, directory: t.TempDir(), environment: []string{"PREVIOUS=" + *previousBinary}}}
	_, n.logFile = n.startScript(`exec "$PREVIOUS" devnet --validators 4 --period 1s --dir devnet`)
	waitForOutput(t, n.logFile, `(?s)4/4 members.*4/4 members`)
	var err error
	n.manifest, err = devnet.ReadManifest(filepath.Join(n.directory, "devnet"))
	require.NoError(t, err)
	return n
}

// waitForLogWrites returns once a validator has written its log writeCount times in a round.
func (n *oldNetwork) waitForLogWrites(id, writeCount int) {
	phaseMs := (time.Now().UnixMilli() - n.manifest.GenesisTimeMs) % n.manifest.PeriodMs
	time.Sleep(time.Duration(n.manifest.PeriodMs*3/2-phaseMs) * time.Millisecond)
	path := filepath.Join(n.manifest.Nodes[id].DataDirectory, "wal", "watermark")
	for previous, deadline := []byte(nil), time.Now().Add(waitTimeout); writeCount >= 0; time.Sleep(20 * time.Microsecond) {
		current, err := os.ReadFile(path)
		require.NoError(n.t, err)
		require.True(n.t, time.Now().Before(deadline), "the log is not written")
		if !bytes.Equal(current, previous) {
			previous, writeCount = current, writeCount-1
		}
	}
}

// killAfterLogWrites kills all validators in the middle of a round.
func (n *oldNetwork) killAfterLogWrites(writeCount int) {
	n.waitForLogWrites(0, writeCount)
	for _, node := range n.manifest.Nodes[:4] {
		require.NoError(n.t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	waitForOutput(n.t, n.logFile, `(?s)(exited.*){4}`)
}

func (n *oldNetwork) countLoggedVotes() (voteCount int) {
	for _, node := range n.manifest.Nodes[:4] {
		log, recovery, err := wal.Open(node.DataDirectory)
		require.NoError(n.t, err)
		require.NoError(n.t, log.Close())
		for _, encoded := range recovery.Records {
			record := new(wire.Record)
			require.NoError(n.t, proto.Unmarshal(encoded, record))
			if record.GetVote() != nil {
				voteCount++
			}
		}
	}
	return voteCount
}

func (n *oldNetwork) startValidator(binary string, id int) *devnet.Process {
	process, _ := n.startScript(fmt.Sprintf(`exec %s node --home devnet/validator-%d`, binary, id))
	return process
}

// waitForNewRound waits until the old client has verified, through the old gateway, a round that is sampled from now on.
func (n *oldNetwork) waitForNewRound(countedCount int) {
	n.t.Helper()
	offset := len(readFile(n.t, n.logFile))
	waitUntil(n.t, func(collect *assert.CollectT) {
		require.Regexp(collect, fmt.Sprintf(`(?s)verified.*verified: BTC-USD [\d.]+, \d+/400 pairs [a-z0-9, ]+, %d/4 members`, countedCount),
			readFile(collect, n.logFile)[offset:])
	})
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

// requireIntactNodes upgrades the gateway too, and reads from every node with both releases.
func (n *oldNetwork) requireIntactNodes() {
	t := n.t
	require.NoError(t, syscall.Kill(n.manifest.Nodes[4].PID, syscall.SIGTERM))
	waitForOutput(t, n.logFile, `gateway.* exited`)
	n.startScript("exec oracle gateway --home " + n.manifest.Nodes[4].HomeDirectory)
	n.waitForNewRound(4)

	genesis, err := client.LoadGenesis(n.manifest.GenesisFile)
	require.NoError(t, err)
	for _, node := range n.manifest.Nodes {
		flags := " --genesis devnet/genesis.json --checkpoint checkpoint.json --url " + node.APIURL
		n.waitForScriptOutput(`"$PREVIOUS" price BTC-USD`+flags, "BTC-USD")
		n.runScript(`oracle history BTC-USD --from 1 --genesis devnet/genesis.json --no-checkpoint --url ` + node.APIURL)

		reader, err := client.New(client.Options{Genesis: genesis, Endpoints: []string{node.APIURL}})
		require.NoError(t, err)
		evidence, err := reader.GetEvidence(t.Context())
		require.NoError(t, err)
		require.Empty(t, evidence)
		require.NoError(t, reader.Close())
	}
}

// TestRollingUpgrade needs both releases in every quorum: first to finish the interrupted round, and then
// while one member at a time is down.
func TestRollingUpgrade(t *testing.T) {
	if getPreviousProtocol(t) != p2p.ProtocolVersion {
		t.Skip("TestUpgradeFromProtocol1 covers a release of another peer protocol")
	}
	for writeCount := 1; writeCount <= 5; writeCount++ {
		t.Run(fmt.Sprint("log_writes=", writeCount), func(t *testing.T) {
			t.Parallel()
			n := startOldNetwork(t)
			n.killAfterLogWrites(writeCount)
			t.Logf("the logs hold %d votes of the round in progress", n.countLoggedVotes())

			n.startValidator("oracle", 0)
			processes := map[int]*devnet.Process{1: n.startValidator(`"$PREVIOUS"`, 1), 2: n.startValidator(`"$PREVIOUS"`, 2)}
			n.waitForNewRound(3)
			processes[3] = n.startValidator(`"$PREVIOUS"`, 3)
			n.waitForNewRound(4)
			for id := 1; id < 4; id++ {
				n.waitForLogWrites(id, writeCount)
				killProcess(t, processes[id])
				n.waitForNewRound(3)
				n.startValidator("oracle", id)
				n.waitForNewRound(4)
			}
			n.requireIntactNodes()
		})
	}
}

func TestUpgradeFromProtocol1(t *testing.T) {
	protocol := getPreviousProtocol(t)
	if protocol == p2p.ProtocolVersion {
		t.Skip("TestRollingUpgrade covers a release of this peer protocol")
	}
	// A round writes the commit, then the votes of each of its two heights, and then resets the log.
	for _, test := range []struct{ writeCount, firstOldID int }{{1, 2}, {2, 2}, {3, 2}, {4, 2}, {5, 2}, {3, 1}} {
		t.Run(fmt.Sprintf("log_writes=%d,upgraded_first=%d", test.writeCount, test.firstOldID), func(t *testing.T) {
			t.Parallel()
			n := startOldNetwork(t)
			n.killAfterLogWrites(test.writeCount)
			t.Logf("the logs hold %d votes of the round in progress", n.countLoggedVotes())

			old := []*devnet.Process{n.startValidator(`"$PREVIOUS"`, 2), n.startValidator(`"$PREVIOUS"`, 3)}
			n.startValidator("oracle", 0)
			if test.firstOldID == 1 {
				// Protocol 1 keeps its quorum, and finishes the round without the upgraded member.
				process := n.startValidator(`"$PREVIOUS"`, 1)
				n.waitForNewRound(3)
				killProcess(t, process)
			}
			n.startValidator("oracle", 1)
			const doctorScript = "oracle doctor --home devnet/validator-0"
			n.waitForFailure(doctorScript, fmt.Sprintf(
				`protocol %d \(refused\) has weight 2 \(validator-2, validator-3\).*protocol %d runs on weight 2, and needs 3`,
				protocol, p2p.ProtocolVersion))
			for index, process := range old {
				killProcess(t, process)
				n.startValidator("oracle", 2+index)
				n.waitForNewRound(3 + index)
			}
			n.waitForScriptOutput(doctorScript, `ok +releases +\S+ has weight 4\n`)
			n.requireIntactNodes()
		})
	}
}
