package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/relay/internal/relayer"
)

func newProveRoundCommand() *cobra.Command {
	var verifier common.Address
	command := newTransactionCommand(&cobra.Command{Use: "prove-round ROUND", Args: cobra.ExactArgs(1),
		Short: "Let provePriceAfter accept a round from before a handover or restart"},
		func(ctx context.Context, c connections, args []string) (fmt.Stringer, error) {
			round, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return nil, fmt.Errorf("ROUND is %.50q, expected a positive integer", args[0])
			}
			ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
			defer cancel()
			state, err := c.nodes[0].NewReader(nil).ReadState(ctx, verifier)
			if err != nil {
				return nil, err
			}
			calldata, err := relayer.EncodeAncestor(ctx, c.oracle, state, round)
			if err != nil {
				return nil, err
			}
			receipt, err := c.nodes[0].Transact(ctx, c.account, &verifier, calldata)
			if err != nil {
				return nil, err
			}
			return receipt.TxHash, nil
		})
	command.Flags().Var((*addressFlag)(&verifier), "verifier", "the PriceVerifier")
	markRequired(command, "verifier")
	return command
}
