package cli

import (
	"context"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

func newReadCommand() *cobra.Command {
	var rpcURL string
	var adapter common.Address
	command := &cobra.Command{
		Use:   "read",
		Short: "Print the price that an adapter serves, or why it reverts",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			node, err := ethnode.New(rpcURL, rpcTimeout)
			if err != nil {
				return err
			}
			line, err := describePrice(command.Context(), node, adapter)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), line)
			}
			return err
		},
	}
	command.Flags().StringVar(&rpcURL, "rpc", "", "HTTP URL of an EVM node")
	command.Flags().Var((*addressFlag)(&adapter), "adapter", "the PriceAdapter")
	markRequired(command, "rpc", "adapter")
	return command
}

// describePrice returns one line with the result of latestRoundData and the adapter's limits.
func describePrice(ctx context.Context, node *ethnode.Node, adapter common.Address) (string, error) {
	reader := node.NewReader(nil)
	settings, err := reader.ReadAdapterSettings(ctx, adapter)
	if err != nil {
		return "", err
	}
	data, err := reader.ReadRoundData(ctx, adapter)
	if err != nil {
		return "", err
	}
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(settings.Decimals)), nil)
	price := new(big.Rat).SetFrac(data.Answer, unit).FloatString(int(settings.Decimals) + 1)
	return fmt.Sprintf("%s %s at %s, within %d bps and at most %d s old, verified by %s", settings.Pair,
		strings.TrimSuffix(strings.TrimRight(price, "0"), "."), time.Unix(data.UpdatedAt.Int64(), 0).UTC().Format(time.RFC3339),
		settings.Limits.ToleranceBps, settings.Limits.MaxAge, settings.Verifier), nil
}
