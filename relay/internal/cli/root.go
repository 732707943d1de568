// Package cli implements the commands of oracle-relay.
package cli

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/support/version"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

const (
	rpcTimeout = 10 * time.Second
	// defaultToleranceBps is near a liquidation bonus. Bounds widen in a crash, when an adapter's revert would block liquidations.
	defaultToleranceBps = 1000
)

// NewRootCommand returns the oracle-relay command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "oracle-relay", Short: "Deploy, update and read the oracle's contracts on an EVM chain",
		Version: version.GetRelease(), SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRunCommand(), newDeployVerifierCommand(), newDeployAdapterCommand(), newReadCommand(),
		newProveRoundCommand(), newDevnetCommand())
	return root
}

// connectionFlags are shared by the commands that read from the oracle and send transactions.
type connectionFlags struct {
	oracle               client.Options
	genesisFile, keyFile string
	rpcURLs              []string
}

// connections are the loaded connectionFlags.
type connections struct {
	oracle  client.Options
	nodes   []*ethnode.Node
	account *ethnode.Account
}

func (f *connectionFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.genesisFile, "genesis", "", "the oracle network's genesis file")
	flags.StringSliceVar(&f.oracle.Endpoints, "url", nil, "API URL of a validator or gateway; repeat it for failover")
	flags.StringVar(&f.oracle.CheckpointFile, "checkpoint", "",
		"file that keeps what was verified between runs; created if missing (default: one per network in $XDG_STATE_HOME/oracle)")
	flags.StringArrayVar(&f.rpcURLs, "rpc", nil, "HTTP URL of an EVM node; `run` fails over if it is repeated")
	flags.StringVar(&f.keyFile, "key-file", "", "file with the private key, in hex, of the account that pays for gas")
	markRequired(command, "genesis", "url", "rpc", "key-file")
}

func (f *connectionFlags) load() (c connections, err error) {
	c.oracle = f.oracle
	c.oracle.Now = time.Now
	if c.oracle.Genesis, err = client.LoadGenesis(f.genesisFile); err != nil {
		return c, err
	}
	if c.account, err = ethnode.LoadAccount(f.keyFile); err != nil {
		return c, fmt.Errorf("--key-file: %w", err)
	}
	for _, url := range f.rpcURLs {
		node, err := ethnode.New(url, rpcTimeout)
		if err != nil {
			return c, err
		}
		c.nodes = append(c.nodes, node)
	}
	if c.oracle.CheckpointFile == "" {
		if c.oracle.CheckpointFile, err = client.PrepareDefaultCheckpointFile(c.oracle.Genesis); err != nil {
			return c, fmt.Errorf("%w; pass --checkpoint FILE", err)
		}
	}
	return c, nil
}

func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addressFlag is the address of a contract.
type addressFlag common.Address

func (f *addressFlag) Type() string { return "address" }

func (f *addressFlag) String() string {
	if *f == (addressFlag{}) {
		return ""
	}
	return common.Address(*f).Hex()
}

func (f *addressFlag) Set(text string) error {
	if !common.IsHexAddress(text) {
		return fmt.Errorf("%.50q is not an address of 40 hex digits", text)
	}
	address, digits := common.HexToAddress(text), text[len(text)-2*common.AddressLength:]
	if digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && digits != address.Hex()[2:] {
		return fmt.Errorf("%s has a wrong EIP-55 checksum, so it is probably mistyped", text)
	}
	*f = addressFlag(address)
	return nil
}

// parseAmount returns the decimal text of the flag name in wei, given the wei per unit.
func parseAmount(name, text string, unit int64) (*big.Int, error) {
	amount, isValid := new(big.Rat).SetString(text)
	if !isValid || amount.Sign() < 0 {
		return nil, fmt.Errorf("%s is %.50q, expected a decimal that is not negative", name, text)
	}
	amount.Mul(amount, new(big.Rat).SetInt64(unit))
	return new(big.Int).Quo(amount.Num(), amount.Denom()), nil
}

// checkDuration returns an error unless the value of the flag name is from minimum to the time after which a verifier expires.
func checkDuration(name string, value, minimum time.Duration) error {
	if value < minimum || value > chain.MaxRetirementAge {
		return fmt.Errorf("%s is %s, expected %s to %s", name, value, minimum, chain.MaxRetirementAge)
	}
	return nil
}
