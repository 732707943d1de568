package test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/testsupport/porttest"
	"github.com/pico-markets/oracle/relay/internal/anvil"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 200 * time.Millisecond
	// manualRPCURL is replaced by that of the test's own node.
	manualRPCURL = "http://127.0.0.1:8545"
	// marketTemplate lets BTC-USD fall by about 12 bps a second.
	marketTemplate = `version = 1
pairs = 40
volatility_bps = 1
noise_bps = 1
[[fault]]
kind = "price_jump"
pairs = ["BTC-USD"]
factor = 0.5
start = %s
duration = "10m"
`
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// network is what the manual's first command runs.
type network struct {
	t          *testing.T
	directory  string
	rpcURL     string
	node       *ethnode.Node
	manifest   *devnet.Manifest
	supervisor *devnet.Supervisor
	// environment holds the variables that the manual's commands use.
	environment []string
}

// getBlock returns a shell block of a section of docs/guides/contracts.md.
func getBlock(t *testing.T, heading string, index int) string {
	_, section, _ := strings.Cut(string(must(os.ReadFile(evmtest.GetRepositoryPath("docs/guides/contracts.md")))), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	require.Greater(t, len(blocks), index, "section %q", heading)
	return strings.TrimSpace(blocks[index][1])
}

func (n *network) setVariable(name string, value any) {
	n.environment = append(n.environment, fmt.Sprint(name, "=", value))
}

func (n *network) newShellCommand(script string) []string {
	return []string{"sh", "-ec", "cd " + evmtest.GetRepositoryPath("") + "\n" + strings.ReplaceAll(script, manualRPCURL, n.rpcURL)}
}

// runScript returns the output of a script that succeeds.
func (n *network) runScript(script string) string {
	arguments := n.newShellCommand(script)
	command := exec.CommandContext(n.t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), n.environment...)
	output, err := command.CombinedOutput()
	require.NoError(n.t, err, "%s\n%s", script, output)
	return strings.TrimSpace(string(output))
}

// startScript runs one command in the background, and prints its log if the test fails.
func (n *network) startScript(logName, script string) *devnet.Process {
	logFile := filepath.Join(n.directory, logName)
	n.t.Cleanup(func() {
		if n.t.Failed() {
			n.t.Logf("%s:\n%s", logName, must(os.ReadFile(logFile)))
		}
	})
	return must(n.supervisor.Start(n.newShellCommand("exec "+script), logFile, n.environment...))
}

func (n *network) waitUntil(description string, check func(*assert.CollectT)) {
	n.t.Helper()
	require.EventuallyWithT(n.t, check, waitTimeout, pollInterval, description)
}

func startNetwork(t *testing.T, port int) *network {
	n := &network{t: t, directory: t.TempDir(), rpcURL: fmt.Sprint("http://127.0.0.1:", port), supervisor: evmtest.NewSupervisor(t)}
	n.setVariable("PATH", evmtest.GetRepositoryPath("bin")+":"+os.Getenv("PATH"))
	n.setVariable("XDG_STATE_HOME", n.directory)
	// These are the prerequisites of `make devnet-evm`, so that no installation or cold build counts toward a timeout.
	n.runScript("make contract-tools relay; go build -o bin/ ./cmd/oracle")
	marketFile := filepath.Join(n.directory, "falling.toml")
	require.NoError(t, os.WriteFile(marketFile, fmt.Appendf(nil, marketTemplate, time.Now().UTC().Format(time.RFC3339)), 0o600))
	n.startScript("devnet.log", fmt.Sprintf("%s DEVNET_FLAGS='--rpc-port %d --dir %s -- --market %s %s'", getBlock(t, "Try it", 0),
		port, n.directory, marketFile, "--validators 4 --standbys 1 --period 1s --epoch-rounds 5"))
	n.waitUntil("the devnet is ready", func(t *assert.CollectT) {
		log, err := os.ReadFile(filepath.Join(n.directory, "devnet.log"))
		require.NoError(t, err)
		assert.Contains(t, string(log), "Ready: ")
	})

	n.node, n.manifest = must(ethnode.New(n.rpcURL, time.Minute)), must(devnet.ReadManifest(n.directory))
	keyFile := filepath.Join(n.directory, "operator.key")
	require.NoError(t, os.WriteFile(keyFile, []byte(anvil.Keys[1]), 0o600))
	n.setVariable("KEY_FILE", keyFile)
	n.setVariable("GENESIS_FILE", n.manifest.GenesisFile)
	n.setVariable("GATEWAY_URL", n.manifest.Nodes[len(n.manifest.Nodes)-1].APIURL)
	n.setVariable("RPC_URL", n.rpcURL)
	return n
}

// replaceMember makes the members approve a committee with the standby in place of validator-0.
func (n *network) replaceMember() {
	n.runScript(fmt.Sprintf(`cd %s
oracle committee propose --home validator-0 --remove validator-0 --add validator-4/member.json --weight validator-4=1 --out proposal.json
for id in 0 1 2 3; do oracle committee approve proposal.json --home validator-$id; done`, n.directory))
}

// requireOraclePrice checks an adapter's answer against the SDK's price in the round of that time, and returns that round.
func (n *network) requireOraclePrice(adapter common.Address, decimals int64) *client.Snapshot {
	data, genesis := must(n.node.NewReader(nil).ReadRoundData(n.t.Context(), adapter)), must(client.LoadGenesis(n.manifest.GenesisFile))
	oracle := must(client.New(client.Options{Genesis: genesis, Endpoints: []string{n.manifest.Nodes[1].APIURL}}))
	defer oracle.Close()
	answer := data.Answer.Mul(data.Answer, new(big.Int).Exp(big.NewInt(10), big.NewInt(contract.PriceDecimals-decimals), nil))
	for _, round := range must(oracle.GetRounds(n.t.Context(), max(1, genesis.RoundAt(1000*data.RoundID.Int64())), 3)) {
		estimate := round.WireRound().Results[round.Committee.FindPair("BTC-USD")].Estimate
		if round.TimestampMs()/1000 == data.RoundID.Int64() && contract.ScalePrice(estimate).Cmp(answer) == 0 {
			return round
		}
	}
	require.FailNow(n.t, "the oracle has no round with the adapter's answer", "%+v", data)
	return nil
}

// checkCalldataExamples sends the HTTP API's calldata and the viem example's to $VERIFIER.
func (n *network) checkCalldataExamples() {
	const heading = "Prove a price in your own transaction"
	var update evm.Update
	require.NoError(n.t, json.Unmarshal([]byte(n.runScript(getBlock(n.t, heading, 0)+" --silent")), &update))
	verifier := common.HexToAddress(n.runScript("echo $VERIFIER"))
	must(n.node.Transact(n.t.Context(), anvil.GetAccount(1), &verifier, update.Calldata))
	stored := must(n.node.NewReader(nil).ReadStoredPrices(n.t.Context(), verifier, uint16(update.PairIDs[1])))[0]
	require.InDelta(n.t, update.TimestampMs/1000, stored.Time.Int64(), 1)
	require.Positive(n.t, stored.Estimate.Sign())
	require.Regexp(n.t, `^BTC-USD [0-9.]+, bounds [0-9.]+ to [0-9.]+: success, \d+ gas$`, n.runScript(getBlock(n.t, heading, 1)))
}

func TestManualAndALiquidationInAaveAcrossAHandover(t *testing.T) {
	port := porttest.ReserveRange(t)
	n := startNetwork(t, port)
	readCommand := getBlock(t, "Try it", 1)
	require.Regexp(t, `^BTC-USD [0-9.]+ at `, n.runScript(readCommand))
	devnetAdapter := common.HexToAddress(regexp.MustCompile(`0x\w{40}`).FindString(readCommand))
	n.requireOraclePrice(devnetAdapter, 18)

	n.setVariable("VERIFIER", must(n.node.NewReader(nil).ReadAdapterSettings(t.Context(), devnetAdapter)).Verifier)
	n.checkCalldataExamples()

	deployment := getBlock(t, "Deploy", 0)
	_, adapterDeployment, _ := strings.Cut(deployment, "\n")
	addresses := strings.Fields(n.runScript(deployment + "\necho $VERIFIER $ADAPTER\n" +
		strings.Replace(adapterDeployment, "BTC-USD", "USDC-USD", 1) + "\necho $ADAPTER"))
	adapter, debtAdapter := common.HexToAddress(addresses[1]), common.HexToAddress(addresses[2])
	n.setVariable("VERIFIER", addresses[0])
	metricsAddress := devnet.JoinAddress(devnet.LoopbackHost, port+1)
	relayerCommand := regexp.MustCompile(`--metrics-address \S+`).ReplaceAllString(getBlock(t, "Run a relayer", 0),
		"--metrics-address "+metricsAddress)
	relayer := n.startScript("relayer.log", relayerCommand)

	borrower, market := anvil.GetAccount(3), deployAave(t, n.node, anvil.GetAccount(2), adapter, debtAdapter)
	n.waitUntil("the relayer has stored a price", func(collect *assert.CollectT) {
		_, err := n.node.NewReader(nil).ReadRoundData(t.Context(), debtAdapter)
		assert.NoError(collect, err)
	})
	oldRound := n.requireOraclePrice(adapter, aaveDecimals)
	oldCommittee := oldRound.Header.CommitteeHash
	require.NoError(t, relayer.Signal(syscall.SIGKILL))
	<-relayer.Done()
	// A transaction that the relayer has left pending may lower the price by its threshold.
	market.openPosition(borrower, 9850)
	require.ErrorContains(t, market.simulateLiquidation(borrower), `"45"`, "Aave's code for a healthy position")

	n.replaceMember()
	n.waitUntil("the devnet's own relayer has followed the handover", func(collect *assert.CollectT) {
		reader := n.node.NewReader(nil)
		settings, err := reader.ReadAdapterSettings(t.Context(), devnetAdapter)
		require.NoError(collect, err)
		state, err := reader.ReadState(t.Context(), settings.Verifier)
		require.NoError(collect, err)
		assert.NotEqual(collect, oldCommittee, state.CommitteeHash)
	})
	require.ErrorContains(t, market.simulateLiquidation(borrower), `"45"`)
	outdatedRoundID := must(n.node.NewReader(nil).ReadRoundData(t.Context(), adapter)).RoundID
	n.startScript("relayer.log", relayerCommand)
	// The simulation also sees a pending update, which reads of the adapter do not.
	n.waitUntil("the relayer's first update is in a block", func(collect *assert.CollectT) {
		data, err := n.node.NewReader(nil).ReadRoundData(t.Context(), adapter)
		require.NoError(collect, err)
		assert.Positive(collect, data.RoundID.Cmp(outdatedRoundID))
	})
	n.waitUntil("the position is unhealthy", func(collect *assert.CollectT) {
		assert.NoError(collect, market.simulateLiquidation(borrower))
	})
	require.NotEqual(t, oldCommittee, n.requireOraclePrice(adapter, aaveDecimals).Header.CommitteeHash)

	// The running relayer would compete for the nonces of its own account.
	proverKeyFile := filepath.Join(n.directory, "prover.key")
	require.NoError(t, os.WriteFile(proverKeyFile, []byte(anvil.Keys[3]), 0o600))
	n.setVariable("KEY_FILE", proverKeyFile)
	n.setVariable("ROUND", oldRound.Header.Round)
	n.runScript(getBlock(t, "Which round counts", 0))
	var isAncestor bool
	require.NoError(t, n.node.NewReader(nil).Read(t.Context(), contract.Verifier, common.HexToAddress(addresses[0]), &isAncestor,
		"isAncestor",
		oldRound.Header.Hash()))
	require.True(t, isAncestor)

	receipt := market.transact(market.owner, &market.pool.address, market.encodeLiquidation(borrower))
	seized := market.read(market.collateral, "balanceOf", market.owner.Address)[0].(*big.Int)
	require.Greater(t, seized.Int64(), int64(0.4e8), "the liquidator repays half of the debt, and gets that value with a bonus")
	t.Logf("Aave has liquidated %s of 1e8 units for %d gas", seized, receipt.GasUsed)
	require.Contains(t, n.runScript("curl --silent "+metricsAddress+"/metrics"),
		`oracle_relay_transactions_total{action="handover",result="succeeded"} 1`)

	require.NoError(t, n.node.Client.Client().CallContext(t.Context(), nil, "evm_mine", time.Now().Add(time.Hour).Unix()))
	require.ErrorContains(t, market.simulateLiquidation(borrower), "StalePrice", "Aave checks no age itself")
}
