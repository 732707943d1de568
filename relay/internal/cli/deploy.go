package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

const (
	// inclusionTime is how long an update may wait for a block, beyond the age at which a client takes a round as stale.
	inclusionTime      = 30 * time.Second
	transactionTimeout = 10 * time.Minute
	// minAnswerDigits keep the rounding of an adapter's answer within one basis point.
	minAnswerDigits = 5
)

// adapterFlags are what the deployer of an adapter chooses.
type adapterFlags struct {
	verifier, uptimeFeed                common.Address
	decimals                            uint8
	toleranceBps                        uint32
	maxAge, maxEvidenceAge, gracePeriod time.Duration
}

func newDefaultAdapterFlags() adapterFlags {
	return adapterFlags{decimals: 18, toleranceBps: defaultToleranceBps, maxAge: 15 * time.Minute,
		maxEvidenceAge: chain.MaxFirmEvidenceAge, gracePeriod: time.Hour}
}

// newTransactionCommand returns a command that prints the address or hash that send returns.
func newTransactionCommand(command *cobra.Command,
	send func(context.Context, connections, []string) (fmt.Stringer, error),
) *cobra.Command {
	var flags connectionFlags
	flags.register(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		c, err := flags.load()
		if err != nil {
			return err
		}
		result, err := send(command.Context(), c, args)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), result)
		}
		return err
	}
	return command
}

func newDeployVerifierCommand() *cobra.Command {
	var maxUpdateAge time.Duration
	command := newTransactionCommand(
		&cobra.Command{Use: "deploy-verifier", Short: "Deploy a verifier that trusts the latest verified round", Args: cobra.NoArgs},
		func(ctx context.Context, c connections, _ []string) (fmt.Stringer, error) {
			return deployVerifier(ctx, c, maxUpdateAge)
		})
	command.Flags().DurationVar(&maxUpdateAge, "max-update-age", 0,
		"greatest age of a round that the verifier stores (default: two periods, the tolerated clock skew and 30s)")
	return command
}

func newDeployAdapterCommand() *cobra.Command {
	f := newDefaultAdapterFlags()
	command := newTransactionCommand(
		&cobra.Command{Use: "deploy-adapter PAIR", Short: "Deploy an AggregatorV3Interface for one pair", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, c connections, args []string) (fmt.Stringer, error) {
			return f.deployAdapter(ctx, c, args[0])
		})
	flags := command.Flags()
	flags.Var((*addressFlag)(&f.verifier), "verifier", "the PriceVerifier")
	flags.Uint8Var(&f.decimals, "decimals", f.decimals, "decimals of the answer, up to 36")
	flags.Uint32Var(&f.toleranceBps, "tolerance-bps", f.toleranceBps, "revert if a bound is further from the estimate")
	flags.DurationVar(&f.maxAge, "max-age", f.maxAge, "revert if the round is older; it must exceed the relayer's heartbeat")
	flags.DurationVar(&f.maxEvidenceAge, "max-evidence-age", f.maxEvidenceAge, "revert if the evidence for the bounds was older")
	flags.Var((*addressFlag)(&f.uptimeFeed), "sequencer-feed", "on a rollup, the sequencer's uptime feed")
	flags.DurationVar(&f.gracePeriod, "grace-period", f.gracePeriod, "revert for this long after an outage of the sequencer")
	markRequired(command, "verifier")
	return command
}

// deployVerifier takes a maxUpdateAge of 0 as the default.
func deployVerifier(ctx context.Context, c connections, maxUpdateAge time.Duration) (common.Address, error) {
	genesis := c.oracle.Genesis
	maxUpdateAge = cmp.Or(maxUpdateAge, 2*genesis.Period()+time.Duration(genesis.MaxClockSkewMs)*time.Millisecond+inclusionTime)
	if err := checkDuration("--max-update-age", maxUpdateAge, time.Second); err != nil {
		return common.Address{}, err
	}
	return c.deploy(ctx, func(ctx context.Context, oracle *client.Client) ([]byte, error) {
		latest, err := oracle.GetLatestRound(ctx)
		if err != nil {
			return nil, err
		}
		next, err := oracle.GetCommittee(ctx, latest.Header.NextCommitteeHash)
		if err != nil {
			return nil, err
		}
		return contract.EncodeVerifierDeployment(genesis, &latest.Header, next, maxUpdateAge)
	})
}

func (f *adapterFlags) deployAdapter(ctx context.Context, c connections, pair string) (common.Address, error) {
	if err := errors.Join(checkDuration("--max-age", f.maxAge, max(time.Second, c.oracle.Genesis.Period())),
		checkDuration("--max-evidence-age", f.maxEvidenceAge, time.Second), checkDuration("--grace-period", f.gracePeriod, 0),
		f.checkUptimeFeed(ctx, c.nodes[0].NewReader(nil))); err != nil {
		return common.Address{}, err
	}
	return c.deploy(ctx, func(ctx context.Context, oracle *client.Client) ([]byte, error) {
		state, err := c.nodes[0].NewReader(nil).ReadState(ctx, f.verifier)
		if err != nil {
			return nil, err
		}
		committee, err := oracle.GetCommittee(ctx, state.CommitteeHash)
		if err != nil {
			return nil, fmt.Errorf("the verifier's committee: %w", err)
		}
		proof, err := evm.NewPairProof(committee, pair)
		if err != nil {
			return nil, err
		}
		if err := f.checkReadable(ctx, oracle, proof.Pair); err != nil {
			return nil, err
		}
		limits := contract.Limits{ToleranceBps: f.toleranceBps, MaxAge: uint32(f.maxAge / time.Second),
			MaxEvidenceAge: uint32(f.maxEvidenceAge / time.Second)}
		sequencer := contract.Sequencer{UptimeFeed: f.uptimeFeed, GracePeriod: uint32(f.gracePeriod / time.Second)}
		return contract.EncodeAdapterDeployment(f.verifier, proof, f.decimals, limits, sequencer), nil
	})
}

// checkUptimeFeed returns an error unless the feed is unset, or answers as an uptime feed does.
func (f *adapterFlags) checkUptimeFeed(ctx context.Context, reader contract.Reader) error {
	if f.uptimeFeed == (common.Address{}) {
		return nil
	}
	data, err := reader.ReadRoundData(ctx, f.uptimeFeed)
	if err != nil {
		return fmt.Errorf("--sequencer-feed: %w", err)
	}
	if !data.Answer.IsUint64() || data.Answer.Uint64() > 1 {
		return fmt.Errorf("--sequencer-feed %s answers %s, expected the 0 or 1 of an uptime feed", f.uptimeFeed, data.Answer)
	}
	return nil
}

// checkReadable returns an error if an adapter, which is immutable, would revert for every result like the latest one of pair.
func (f *adapterFlags) checkReadable(ctx context.Context, oracle *client.Client, pair string) error {
	if f.toleranceBps == 0 {
		return errors.New("--tolerance-bps is 0, expected at least 1")
	}
	latest, err := oracle.GetLatestRound(ctx)
	if err != nil {
		return err
	}
	index := latest.Committee.FindPair(pair)
	if index < 0 {
		return fmt.Errorf("%s is not listed in round %d, so an adapter would have no price", pair, latest.Header.Round)
	}
	estimate := latest.WireRound().Results[index].Estimate
	if estimate == chain.NoPrice {
		// A market can be closed at the deployment, and a pair that never had a price has none to check.
		last, _ := oracle.GetLastPrice(ctx, pair)
		if last == nil {
			return nil
		}
		if estimate, err = chain.ParsePrice(last.Value.String()); err != nil {
			return err
		}
	}
	minDecimals := contract.PriceDecimals + minAnswerDigits - len(contract.ScalePrice(estimate).String())
	if int(f.decimals) < minDecimals {
		return fmt.Errorf("--decimals is %d, expected at least %d: at %s's price of %s, reads would revert with PrecisionLoss", f.decimals,
			minDecimals, pair, estimate)
	}
	return nil
}

// deploy creates the contract whose code encode returns, and waits for its block.
func (c connections) deploy(ctx context.Context, encode func(context.Context, *client.Client) ([]byte, error)) (common.Address, error) {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	oracle, err := client.New(c.oracle)
	if err != nil {
		return common.Address{}, err
	}
	code, err := encode(ctx, oracle)
	if err := errors.Join(err, oracle.Close()); err != nil {
		return common.Address{}, err
	}
	receipt, err := c.nodes[0].Transact(ctx, c.account, nil, code)
	if err != nil {
		return common.Address{}, fmt.Errorf("deploy through %s: %w", c.nodes[0].Name, err)
	}
	return receipt.ContractAddress, nil
}
