package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// revocationMargin lets a round of a short period end although it is late.
const revocationMargin = 3 * time.Second

func newCommitteeCommand() *cobra.Command {
	return newCommandGroup("committee", "Change members, weights, keys, pairs and tolerances, through a running validator",
		newProposeCommand(), newProposalsCommand(), newDiffCommand(), newApproveCommand(), newRevokeCommand(), newCommitteeStatusCommand(),
		newListingKeyCommand())
}

// adminSession is a committee command's view of the local validator.
type adminSession struct {
	homeDirectory string
	output        io.Writer
	genesis       *chain.Genesis
	client        *admin.Client
	status        *admin.Status
}

// attachAdminSession adds --home to command, and makes it call run once the validator has answered.
func attachAdminSession(command *cobra.Command, run func(session *adminSession, args []string) error) *cobra.Command {
	var directory string
	registerHomeFlag(command, &directory)
	command.RunE = func(_ *cobra.Command, args []string) (err error) {
		session := &adminSession{homeDirectory: directory, output: command.OutOrStdout(), client: admin.NewClient(directory)}
		if session.genesis, err = client.LoadGenesis(filepath.Join(directory, home.GenesisFileName)); err != nil {
			return err
		}
		if session.status, err = session.client.GetStatus(command.Context()); err != nil {
			return err
		}
		return run(session, args)
	}
	return command
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke ID|HASH", Short: "Withdraw an approval; this does not cancel a pending change",
		Long: "Withdraw an approval. This does not cancel a pending change.\n" +
			"If the validator has signed the approval for the round in progress, or has lost its vote log, the command\n" +
			"waits for that round, and fails if the round schedules the change or does not end within a period and " +
			revocationMargin.String() + ".",
		Args: withUsage(cobra.ExactArgs(1)),
	}
	return attachAdminSession(command, func(session *adminSession, args []string) (err error) {
		var hash chain.Hash
		if err := hash.UnmarshalText([]byte(args[0])); err != nil {
			return err
		}
		if err := session.revokeApproval(command.Context(), hash); err != nil {
			return err
		}
		fmt.Fprintf(session.output, "Revoked %s\n", hash)
		if session.status.IsScheduled(hash) {
			fmt.Fprintln(session.output, "The change is already pending, and activates if a quorum of its members is running.")
		}
		session.printStatus()
		return nil
	})
}

// revokeApproval updates s.status until no round can count the approval of hash.
func (s *adminSession) revokeApproval(ctx context.Context, hash chain.Hash) (err error) {
	const pollInterval = 100 * time.Millisecond
	wasPending := s.status.IsScheduled(hash)
	if s.status, err = s.client.Revoke(ctx, hash); err != nil || wasPending {
		return err
	}
	for deadline := time.Now().Add(s.genesis.Period() + revocationMargin); s.status.CanCountApproval(hash); {
		if time.Now().After(deadline) || !ctxtime.Sleep(ctx, pollInterval) {
			return fmt.Errorf("later reports omit the approval of %s, but it can still count: this validator %s it for "+
				"the round in progress; run `oracle committee status` after that round", hash, describeCommit(s.status))
		}
		if s.status, err = s.client.GetStatus(ctx); err != nil {
			return err
		}
	}
	if s.status.IsScheduled(hash) {
		return fmt.Errorf("the round in progress had the approval of %s, and has scheduled the change, which cannot be canceled", hash)
	}
	return nil
}

func describeCommit(status *admin.Status) string {
	if status.IsCommitUnknown {
		return "lacks a current vote log, and may have signed"
	}
	return "has signed"
}

func newCommitteeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show the committee, the pending change and this validator's approvals", Args: cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print JSON, with the whole committee")
	return attachAdminSession(command, func(session *adminSession, _ []string) error {
		if *isJSON {
			return json.NewEncoder(session.output).Encode(session.status)
		}
		session.printStatus()
		return session.printProposalSummary(command.Context())
	})
}

func (s *adminSession) printDiff(document *chain.Committee) {
	for _, line := range membership.Diff(s.status.Committee, document) {
		fmt.Fprintln(s.output, line)
	}
	fmt.Fprintf(s.output, "Before:  %s\nAfter:   %s\n", describeCommittee(s.status.Committee), describeCommittee(document))
	fmt.Fprintf(s.output, "Expires: round %d (%s)\nHash:    %s\n",
		document.ExpiryRound, formatSampleTime(s.genesis, document.ExpiryRound), document.Hash())
}

func (s *adminSession) printStatus() {
	status := s.status
	fmt.Fprintf(s.output, "Round:     %d\nCommittee: %s (%s)\n",
		status.LatestRound, status.CommitteeHash, describeCommittee(status.Committee))
	if status.PendingHash.IsZero() {
		fmt.Fprintln(s.output, "Pending:   none")
	} else {
		fmt.Fprintf(s.output, "Pending:   %s from round %d (%s)\n",
			status.PendingHash, status.ActivationRound, formatSampleTime(s.genesis, status.ActivationRound))
	}
	for _, approval := range status.Approvals {
		fmt.Fprintf(s.output, "Approval:  %s %s", approval.Hash, approval.State)
		if approval.State == admin.StateOpen {
			if approval.ApprovingWeight != nil {
				fmt.Fprintf(s.output, ", approved by weight %d of %d, needs %d",
					*approval.ApprovingWeight, status.Committee.TotalWeight(), status.Committee.QuorumWeight())
			}
			fmt.Fprintf(s.output, ", expires in round %d", approval.ExpiryRound)
		}
		fmt.Fprintln(s.output)
		s.printReadiness(approval)
	}
	for _, hash := range status.CommittedApprovals {
		if status.PendingHash.IsZero() {
			fmt.Fprintf(s.output, "Signed:    %s is approved in this validator's report for the round in progress\n", hash)
		}
	}
}

func (s *adminSession) printReadiness(approval admin.Approval) {
	readiness := approval.Readiness
	if readiness == nil || len(readiness.MissingMembers) == 0 {
		return
	}
	fmt.Fprintf(s.output, "           not connected: %s\n", strings.Join(readiness.MissingMembers, ", "))
	if readiness.ConnectedWeight < readiness.QuorumWeight {
		consequence := "this validator withholds its approval"
		if approval.State == admin.StatePending {
			consequence = "the handover round would drop the change"
		}
		fmt.Fprintf(s.output, "           %s until a quorum of the new committee is running: connected weight is %d, needs %d\n",
			consequence, readiness.ConnectedWeight, readiness.QuorumWeight)
	}
}
