package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	stopCheckInterval = 250 * time.Millisecond
	maxListedPairs    = 10
)

// stopLimits are the losses that the operator accepts.
type stopLimits struct {
	maxLostPairs, maxUncertainPairs uint
}

func newOKToStopCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "ok-to-stop",
		Short: "Check that stopping a running validator costs no round and no price",
		Long: "Recompute the newest round without this member, and without each member that is absent, fenced, or has restarted\n" +
			"since it sampled. The exit status is 0 if the others are a quorum, and every pair keeps its price and its bounds.\n" +
			"Pairs that always depend on this member need --max-uncertain-pairs or --max-lost-pairs.\n" +
			"The command stops and reserves nothing, so operators must agree on an order.",
		Example: "  oracle ok-to-stop --home /var/lib/oracle --wait 10m && sudo systemctl restart oracle",
		Args:    cobra.NoArgs,
	}
	registerHomeFlag(command, &directory)
	timeout := command.Flags().Duration("wait", 0, "repeat the check until it passes, for at most this long")
	otherNames := command.Flags().StringSlice("with", nil, "`name` of another member that stops at the same time (repeatable)")
	var limits stopLimits
	command.Flags().UintVar(&limits.maxLostPairs, "max-lost-pairs", 0, "the `number` of pairs that may lose their bounds")
	command.Flags().UintVar(&limits.maxUncertainPairs, "max-uncertain-pairs", 0,
		"the `number` of pairs that may lose their firm price, and keep their bounds")
	command.RunE = func(*cobra.Command, []string) error {
		if *timeout < 0 {
			return fmt.Errorf("--wait is %s, expected 0 or a positive duration", *timeout)
		}
		validator, err := newAdminClient(directory)
		if err != nil {
			return err
		}
		for deadline := time.Now().Add(*timeout); ; {
			impact, err := validator.PredictStopImpact(command.Context(), *otherNames)
			if err == nil {
				err = checkStopImpact(impact, limits)
			}
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "OK to stop:", describeStopImpact(impact))
				return nil
			}
			if time.Now().After(deadline) || !ctxtime.Sleep(command.Context(), stopCheckInterval) {
				return fmt.Errorf("not OK to stop: %w", err)
			}
		}
	}
	return command
}

// newAdminClient fails unless directory is the home of a validator, which need not be running.
func newAdminClient(directory string) (*admin.Client, error) {
	loaded, err := home.Load(directory)
	if err != nil {
		return nil, err
	}
	return admin.NewClient(directory), loaded.RequireRole(home.RoleValidator)
}

func checkStopImpact(impact *admin.StopImpact, limits stopLimits) error {
	suffix := ""
	if len(impact.UnreadyMembers) > 0 {
		suffix = "; absent, fenced or just restarted: " + strings.Join(impact.UnreadyMembers, ", ")
	}
	switch {
	case impact.SpareWeight < 0:
		return fmt.Errorf("a quorum would need weight %d more%s", -impact.SpareWeight, suffix)
	case uint(len(impact.LostPairs)) > limits.maxLostPairs || uint(len(impact.UncertainPairs)) > limits.maxUncertainPairs:
		return fmt.Errorf("by round %d, %s%s", impact.Round, describePairImpact(impact), suffix)
	}
	return nil
}

func describeStopImpact(impact *admin.StopImpact) string {
	description := fmt.Sprintf("by round %d, the other members have spare weight %d, and %s.",
		impact.Round, impact.SpareWeight, describePairImpact(impact))
	switch {
	case impact.Signer == nil:
		return description
	case impact.Signer.Role == schema.SignerRoleStandby:
		return "this node is a standby, and the active node is healthy."
	case impact.Signer.HasStandby:
		return description + " This node is active, and a standby is ready to take over."
	default:
		return description + " This node is active, and no standby is ready."
	}
}

func describePairImpact(impact *admin.StopImpact) string {
	var parts []string
	if len(impact.LostPairs) > 0 {
		parts = append(parts, describePairs(impact.LostPairs, "their bounds"))
	}
	if len(impact.UncertainPairs) > 0 {
		parts = append(parts, describePairs(impact.UncertainPairs, "only their firm price"))
	}
	return cmp.Or(strings.Join(parts, ", and "), "no pair would lose its price or bounds")
}

func describePairs(pairs []string, loss string) string {
	list := strings.Join(pairs[:min(len(pairs), maxListedPairs)], ", ")
	if len(pairs) > maxListedPairs {
		list += ", ..."
	}
	return fmt.Sprintf("%d of the pairs would lose %s (%s)", len(pairs), loss, list)
}
