package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// priceLimits are the flags with which a reader replaces the committee's rule for a firm price.
type priceLimits struct {
	command        *cobra.Command
	toleranceBps   int
	maxEvidenceAge time.Duration
}

func (l *priceLimits) registerFlags(command *cobra.Command) {
	l.command = command
	command.Flags().IntVar(&l.toleranceBps, "tolerance-bps", 0,
		"use the estimate as the price exactly if both bounds are within this distance (default: the pair's tolerance)")
	command.Flags().DurationVar(&l.maxEvidenceAge, "max-evidence-age", chain.MaxFirmEvidenceAge, "use no price whose evidence is older")
	run := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if l.toleranceBps < 0 || l.maxEvidenceAge < 0 {
			return fmt.Errorf("--tolerance-bps is %d and --max-evidence-age is %s, expected at least 0", l.toleranceBps, l.maxEvidenceAge)
		}
		return run(command, args)
	}
}

func (l *priceLimits) isSet() bool {
	return l.command.Flags().Changed("tolerance-bps") || l.command.Flags().Changed("max-evidence-age")
}

// getPrice returns the price of pair within the limits, or its firm price if none is set, whatever the age of snapshot.
func (l *priceLimits) getPrice(snapshot *client.Snapshot, pair string) (*client.Price, error) {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return nil, err
	}
	index, toleranceBps := snapshot.Committee.FindPair(pair), l.toleranceBps
	if !l.isSet() || index < 0 {
		return snapshot.GetHistoricalPrice(pair)
	}
	if !l.command.Flags().Changed("tolerance-bps") {
		toleranceBps = snapshot.Committee.ToleranceBps(index)
	}
	return snapshot.GetHistoricalPriceWithin(pair, toleranceBps, l.maxEvidenceAge)
}
