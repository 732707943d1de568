package cli_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/anvil"
	"github.com/pico-markets/oracle/relay/internal/cli"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

func runCommand(t *testing.T, line string) (string, error) {
	var output strings.Builder
	command := cli.NewRootCommand()
	command.SetArgs(strings.Fields(line))
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	return strings.TrimSpace(output.String()), err
}

func TestMistakesGetAnErrorThatNamesTheCause(t *testing.T) {
	// The latest round is 10 s ahead, so that it stays fresh for 27 s.
	network := apitest.NewNetwork(4, 2, time.Now().Add(6*time.Second))
	network.AddRound(chaintest.Options{})
	network.AddRound(chaintest.Options{Round: 3})
	price, err := chain.ParsePrice("0.5")
	require.NoError(t, err)
	network.AddRound(chaintest.Options{Price: func(int, int) chain.Price { return price }})
	directory, genesisFile, rpcURL := t.TempDir(), network.WriteGenesis(t), evmtest.StartAnvil(t)
	keyFile := filepath.Join(directory, "key")
	require.NoError(t, os.WriteFile(keyFile, []byte("0x"+anvil.Keys[0]+"\n"), 0o600))
	flags := fmt.Sprintf(" --genesis %s --url %s --rpc %s --key-file %s --checkpoint %s/checkpoint.json ", genesisFile,
		network.StartNode(t, apitest.NodeOptions{}).URL, rpcURL, keyFile, directory)
	verifier, err := runCommand(t, "deploy-verifier"+flags)
	require.NoError(t, err)
	run, deployAdapter := "run"+flags+"--verifier "+verifier, "deploy-adapter"+flags+"--verifier "+verifier
	adapter, err := runCommand(t, deployAdapter+" btc/usd")
	require.NoError(t, err)
	node, err := ethnode.New(rpcURL, time.Minute)
	require.NoError(t, err)
	settings, err := node.NewReader(nil).ReadAdapterSettings(t.Context(), common.HexToAddress(adapter))
	require.NoError(t, err)
	require.EqualValues(t, 1000, settings.Limits.ToleranceBps, "the default must allow liquidations while spreads are wide")
	// Nobody reads this log, which must not keep the relayer from reaching its first step.
	logReader, logWriter := io.Pipe()
	defer logReader.Close()
	command := cli.NewRootCommand()
	command.SetArgs(strings.Fields(run + " --pair BTX-USD"))
	command.SetErr(logWriter)
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "unknown pair BTX-USD")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()

	for line, expectedError := range map[string]string{
		"run" + flags:                                                            `"verifier" not set`,
		run + " --verifier 0x12":                                                 "is not an address of 40 hex digits",
		run + " --key-file " + genesisFile:                                       "is not a private key of 64 hex digits",
		run + " --rpc ws://127.0.0.1/key":                                        "is not an http or https URL",
		run + " --pair BTC":                                                      "--pair: pair \"BTC\" is not BASE-QUOTE",
		run + " --pair BTX-USD":                                                  "unknown pair BTX-USD",
		run + " --heartbeat 200h":                                                "--heartbeat is 200h0m0s, expected 1s to 168h0m0s",
		run + " --deviation-bps 0":                                               "--deviation-bps is 0",
		run + " --max-fee-gwei much":                                             "--max-fee-gwei is \"much\"",
		run + " --replace-after 0":                                               "--replace-after is 0s",
		run + " --metrics-address " + listener.Addr().String():                   "--metrics-address: listen",
		"deploy-verifier" + flags + "--max-update-age 1ms":                       "--max-update-age is 1ms",
		"prove-round first" + flags + "--verifier " + verifier:                   "ROUND is \"first\"",
		"prove-round 2" + flags + "--verifier " + verifier:                       "round 2 is not in the chain, whose next round is 3",
		"prove-round 4" + flags + "--verifier " + verifier:                       "expected one before the latest round, 4",
		deployAdapter + " BTX-USD":                                               "unknown pair BTX-USD",
		deployAdapter + " BTC-USD --decimals 37":                                 "TooManyDecimals(decimalCount: 37)",
		deployAdapter + " BTC-USD --decimals 4":                                  "--decimals is 4, expected at least 5",
		deployAdapter + " BTC-USD --tolerance-bps 0":                             "--tolerance-bps is 0",
		deployAdapter + " BTC-USD --sequencer-feed 0x" + strings.Repeat("1", 40): "has no contract with the function latestRoundData",
		run + " --verifier 0x5FbDB2315678afecb367f032d93F642f64180aa4":           "wrong EIP-55 checksum",
		deployAdapter + " BTC-USD --max-age 0":                                   "--max-age is 0s",
		"read --rpc " + rpcURL + " --adapter " + adapter:                         "reverted with NoPrice()",
		"read --rpc " + rpcURL + " --adapter " + verifier:                        "VERIFIER of " + verifier,
		fmt.Sprint("devnet --rpc-port ", listener.Addr().(*net.TCPAddr).Port):    "the EVM node's port is not free",
	} {
		_, err := runCommand(t, line)
		require.ErrorContains(t, err, expectedError, line)
	}
}
