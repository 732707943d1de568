package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/proposals"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

func newProposalsCommand() *cobra.Command {
	command := &cobra.Command{Use: "proposals", Short: "List the open proposals, and who has approved them", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return attachAdminSession(command, func(session *adminSession, _ []string) error {
		list, err := session.client.ListProposals(command.Context())
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(session.output).Encode(list)
		}
		if len(list.Proposals) == 0 {
			fmt.Fprintln(session.output, "No proposal is open.")
		}
		for _, proposal := range list.Proposals {
			session.printProposal(list, proposal)
		}
		return nil
	})
}

func (s *adminSession) printProposal(list *schema.ProposalList, proposal schema.Proposal) {
	s.printProposalState(list, proposal)
	for _, edit := range proposal.Edits {
		fmt.Fprintf(s.output, "  %s\n", edit)
	}
	if omittedCount := proposal.EditCount - len(proposal.Edits); omittedCount > 0 {
		fmt.Fprintf(s.output, "  and %d more, which `oracle committee diff` shows\n", omittedCount)
	}
	var missing []string
	for _, member := range s.status.Committee.Members {
		if !slices.Contains(proposal.Approvers, member.Name) && proposal.State == string(proposals.StateOpen) {
			missing = append(missing, member.Name)
		}
	}
	printNames := func(label string, names []string) {
		if len(names) > 0 {
			fmt.Fprintf(s.output, "  %-13s %s\n", label, strings.Join(names, ", "))
		}
	}
	printNames("Proposed by:", proposal.Proposers)
	printNames("Approved by:", proposal.Approvers)
	printNames("Missing:", missing)
	fmt.Fprintf(s.output, "  Expires:      round %d\n", proposal.ExpiryRound)
}

func (s *adminSession) printProposalState(list *schema.ProposalList, proposal schema.Proposal) {
	fmt.Fprintf(s.output, "Proposal:  %s %s", proposal.ID, proposal.State)
	if proposal.State == string(proposals.StateOpen) {
		fmt.Fprintf(s.output, ", approved by weight %d of %d, needs %d", proposal.ApprovingWeight, list.TotalWeight, list.QuorumWeight)
	}
	fmt.Fprintln(s.output)
	if proposal.Note != "" {
		fmt.Fprintf(s.output, "  Note:         %s\n", proposal.Note)
	}
}

// printProposalSummary prints the state of each active proposal.
func (s *adminSession) printProposalSummary(ctx context.Context) error {
	list, err := s.client.ListProposals(ctx)
	if err != nil {
		return err
	}
	for _, proposal := range list.Proposals {
		if proposals.State(proposal.State).IsActive() {
			s.printProposalState(list, proposal)
		}
	}
	return nil
}

// reviewTarget is what the argument of diff or approve names. It can be approved if it has a proposal or a usable file.
type reviewTarget struct {
	// file is nil for an ID.
	file *chain.Committee
	// isFileUsable is true if the file can activate as it is.
	isFileUsable bool
	// details is nil for a file that is no active proposal.
	details *proposals.Details
	// successor is the committee that would result, or else the file.
	successor *chain.Committee
}

// resolveTarget takes a proposal's ID or a file. With the error of a readable file, the target still has a successor to show.
func (s *adminSession) resolveTarget(ctx context.Context, argument string) (target reviewTarget, err error) {
	var query proposals.Query
	if query.ID.UnmarshalText([]byte(argument)) != nil {
		file := new(chain.Committee)
		if err := jsonfile.Read(argument, file); err != nil {
			return target, err
		}
		if err := file.VerifyKeys(); err != nil {
			return target, fmt.Errorf("%s: %w", argument, err)
		}
		query = proposals.Query{Document: file}
		target.file, target.successor = file, file
	}
	if target.details, err = s.client.ResolveProposal(ctx, query); err == nil {
		target.successor = target.details.Successor
		for _, name := range target.details.UnsignedMembers {
			fmt.Fprintf(s.output, "Unsigned: no record of member %s is announced: compare both of its keys with its member.json\n", name)
		}
	}
	if target.file != nil {
		fileErr := s.status.CheckDocument(s.genesis, target.file)
		if target.isFileUsable = fileErr == nil; err != nil {
			err = fileErr
		}
	}
	return target, err
}

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "diff ID|PROPOSAL_FILE", Short: "Show all that a proposal changes", Args: withUsage(cobra.ExactArgs(1)),
	}
	return attachAdminSession(command, func(session *adminSession, args []string) error {
		target, err := session.resolveTarget(command.Context(), args[0])
		if target.successor != nil {
			session.printDiff(target.successor)
		}
		if target.details != nil {
			fmt.Fprintf(session.output, "ID:      %s\n", target.details.Proposal.Change.ComputeID())
		}
		return err
	})
}

func newApproveCommand() *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use: "approve ID|PROPOSAL_FILE", Short: "Approve a proposal in this validator's reports", Args: withUsage(cobra.ExactArgs(1)),
	}
	registerForceFlag(command, &isForced)
	return attachAdminSession(command, func(session *adminSession, args []string) error {
		target, err := session.resolveTarget(command.Context(), args[0])
		if err != nil {
			return err
		}
		if err := session.checkAddedPairs(command.Context(), target.successor, isForced); err != nil {
			return err
		}
		if err := session.approveTarget(command, target); err != nil {
			return err
		}
		session.printStatus()
		if err := session.checkMembership(); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "oracle: warning: %v\n", err)
		}
		return session.printProposalSummary(command.Context())
	})
}

// approveTarget approves the change, and a usable file as it is too. It prints the name under which revoke finds both.
func (s *adminSession) approveTarget(command *cobra.Command, target reviewTarget) error {
	ctx := command.Context()
	var name chain.Hash
	var submission proposals.Submission
	if target.details != nil {
		name = target.details.Proposal.Change.ComputeID()
		submission = proposals.Submission{Proposal: target.details.Proposal, IsApproved: true}
	}
	if target.file != nil {
		name = target.file.Hash()
	}
	isFileApproved := false
	if target.isFileUsable {
		status, err := s.client.Approve(ctx, target.file)
		if isFileApproved = err == nil; isFileApproved {
			s.status = status
		} else if target.details == nil {
			return err
		}
	}
	if target.details != nil {
		switch status, err := s.client.SubmitProposal(ctx, submission); {
		case err == nil:
			s.status = status
		case !isFileApproved:
			return err
		case !s.status.IsScheduled(name):
			fmt.Fprintf(command.ErrOrStderr(), "oracle: warning: the approval is not announced, and ends with the next handover: %v\n", err)
		}
	}
	fmt.Fprintf(s.output, "Approved %s\n", name)
	return nil
}

// checkMembership returns an error unless the validator is in the committee whose approvals count.
func (s *adminSession) checkMembership() error {
	loaded, err := home.Load(s.homeDirectory)
	if err != nil {
		return err
	}
	if key := loaded.GetMemberKey(); s.status.Committee.FindMember(key) < 0 {
		return fmt.Errorf("key %s is not in the current committee, so its approval has no weight", key)
	}
	return nil
}

func registerForceFlag(command *cobra.Command, isForced *bool) {
	command.Flags().BoolVar(isForced, "force", false, "accept added pairs that this validator's sources do not price")
}

// checkAddedPairs returns an error unless the sources price each pair that successor adds, or its market is closed.
func (s *adminSession) checkAddedPairs(ctx context.Context, successor *chain.Committee, isForced bool) error {
	pairs := slices.DeleteFunc(slices.Clone(successor.Pairs), func(pair string) bool { return s.status.Committee.FindPair(pair) >= 0 })
	if isForced || len(pairs) == 0 {
		return nil
	}
	view, err := checkFeed(ctx, s.homeDirectory, pairs, false, defaultFeedTimeout)
	if err != nil {
		return fmt.Errorf("cannot check the added pairs, which --force skips: %w", err)
	}
	if unpriced := view.ListUnpricedPairs(); len(unpriced) > 0 {
		return fmt.Errorf("this validator's sources have no price for %s: check the spelling, run `oracle feed discover`, or pass --force",
			summarizeNames(unpriced))
	}
	return nil
}
