package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// defaultProposalLifetime gives independent operators time to review a proposal.
const defaultProposalLifetime = 7 * 24 * time.Hour

// revocationMargin lets a round of a short period end although it is late.
const revocationMargin = 3 * time.Second

func newCommitteeCommand() *cobra.Command {
	return newCommandGroup("committee", "Change members, weights, keys, pairs and tolerances, through a running validator",
		newProposeCommand(), newDiffCommand(), newApproveCommand(), newRevokeCommand(), newCommitteeStatusCommand())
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

func newProposeCommand() *cobra.Command {
	var change membership.Change
	var recordFiles, weights, tolerances []string
	var outputFile string
	command := &cobra.Command{
		Use:   "propose",
		Short: "Write a committee document that changes the current committee",
		Long: "Write a committee document for the other operators to approve. Proposing approves nothing.\n" +
			"The same change and --expiry-round give the same hash on every machine.",
		Example: "  oracle committee propose --home DIR --add erin.json --weight erin=10 --remove dave\n" +
			"  oracle committee propose --home DIR --remove alice --add alice-new-key.json\n" +
			"  oracle committee propose --home DIR --add-pair SOL-USD --remove-pair LUNA-USD\n" +
			"  oracle committee propose --home DIR --tolerance SOL-USD=100",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringArrayVar(&recordFiles, "add", nil, "add the member of this record `file` (repeatable)")
	flags.StringSliceVar(&change.RemovedNames, "remove", nil, "remove the members with these `names`")
	flags.StringSliceVar(&weights, "weight", nil, "set weights, as `NAME=WEIGHT`; every new name needs one")
	flags.StringSliceVar(&change.AddedPairs, "add-pair", nil, "list these `pairs`")
	flags.StringSliceVar(&change.RemovedPairs, "remove-pair", nil, "delist these `pairs`")
	flags.StringSliceVar(&tolerances, "tolerance", nil,
		"set how far the bounds of a firm price may be from it, as `PAIR=BPS`; a new pair has 50 basis points")
	flags.Var((*decimalFlag)(&change.ExpiryRound), "expiry-round",
		"the latest activation `round` (default: the first epoch start after 7 days)")
	flags.StringVar(&outputFile, "out", "proposal.json", "the `file` to create")
	return attachAdminSession(command, func(session *adminSession, _ []string) (err error) {
		if !flags.Changed("expiry-round") {
			expiry := time.Now().Add(defaultProposalLifetime)
			change.ExpiryRound = session.genesis.ActivationRound(session.genesis.RoundAt(expiry.UnixMilli()))
		}
		if change.Weights, err = parseAssignments("--weight", "NAME=WEIGHT", chain.MaxTotalWeight, weights); err != nil {
			return err
		}
		if change.TolerancesBps, err = parseAssignments("--tolerance", "PAIR=BPS", chain.MaxToleranceBps, tolerances); err != nil {
			return err
		}
		if change.AddedRecords, err = membership.ReadRecords(recordFiles...); err != nil {
			return err
		}
		document, err := membership.Propose(session.status.Committee, change)
		if err != nil {
			return err
		}
		if err := session.status.CheckDocument(session.genesis, document); err != nil {
			return err
		}
		err = jsonfile.Create(outputFile, document, 0o644)
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%w: remove it, or pass another --out", err)
		}
		if err != nil {
			return err
		}
		session.printDiff(document)
		return nil
	})
}

// parseAssignments returns the values of a flag's NAME=INTEGER entries by name. maxValue only appears in an error.
func parseAssignments(flag, syntax string, maxValue uint64, entries []string) (map[string]uint64, error) {
	values := map[string]uint64{}
	for _, entry := range entries {
		name, text, _ := strings.Cut(entry, "=")
		value, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%s %.100q is not %s with a value from 1 to %d", flag, entry, syntax, maxValue)
		}
		if _, isDuplicate := values[name]; isDuplicate {
			return nil, fmt.Errorf("%s names %q twice", flag, name)
		}
		values[name] = value
	}
	return values, nil
}

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "diff PROPOSAL_FILE", Short: "Show what a committee document changes, and its hash", Args: withUsage(cobra.ExactArgs(1)),
	}
	return attachAdminSession(command, func(session *adminSession, args []string) error {
		document, err := readProposal(args[0])
		if err != nil {
			return err
		}
		session.printDiff(document)
		return session.status.CheckDocument(session.genesis, document)
	})
}

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve PROPOSAL_FILE", Short: "Approve a committee document in this validator's reports",
		Args: withUsage(cobra.ExactArgs(1)),
	}
	return attachAdminSession(command, func(session *adminSession, args []string) error {
		document, err := readProposal(args[0])
		if err != nil {
			return err
		}
		current := session.status.Committee
		if session.status, err = session.client.Approve(command.Context(), document); err != nil {
			return err
		}
		fmt.Fprintf(session.output, "Approved %s\n", document.Hash())
		session.printStatus()
		if err := session.checkMembership(); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "oracle: warning: %v\n", err)
		}

		addedPairs := slices.DeleteFunc(slices.Clone(document.Pairs), func(pair string) bool { return current.FindPair(pair) >= 0 })
		if len(addedPairs) > 0 {
			fmt.Fprintf(session.output, "The approval is in effect. Checking the added pairs for up to %s.\n", defaultFeedTimeout)
		}
		if err := checkAddedPairs(command.Context(), session.homeDirectory, addedPairs); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "oracle: warning: this validator may abstain on added pairs: %v; "+
				"add sources, or run `oracle committee revoke %s`\n", err, document.Hash())
		}
		return nil
	})
}

// checkMembership returns an error unless the validator is in the committee whose approvals count.
func (s *adminSession) checkMembership() error {
	key, err := home.ReadKey(filepath.Join(s.homeDirectory, home.KeyFileName))
	if err != nil {
		return err
	}
	if s.status.Committee.FindMember(key.PublicKey()) < 0 {
		return fmt.Errorf("key %s is not in the current committee, so its approval has no weight", key.PublicKey())
	}
	return nil
}

func checkAddedPairs(ctx context.Context, homeDirectory string, pairs []string) error {
	if len(pairs) == 0 {
		return nil
	}
	view, err := checkFeed(ctx, homeDirectory, pairs, false, defaultFeedTimeout)
	if err != nil {
		return err
	}
	if unpriced := view.ListUnpricedPairs(); len(unpriced) > 0 {
		return fmt.Errorf("its sources have no price for %s", summarizeNames(unpriced))
	}
	return nil
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke HASH", Short: "Withdraw an approval; this does not cancel a pending change",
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
		if hash == session.status.PendingHash {
			fmt.Fprintln(session.output, "The change is already pending, and activates if a quorum of its members is running.")
		}
		session.printStatus()
		return nil
	})
}

// revokeApproval updates s.status until no round can count the approval of hash.
func (s *adminSession) revokeApproval(ctx context.Context, hash chain.Hash) (err error) {
	const pollInterval = 100 * time.Millisecond
	wasPending := s.status.PendingHash == hash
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
	if s.status.PendingHash == hash || s.status.CommitteeHash == hash {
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
		return nil
	})
}

func readProposal(path string) (*chain.Committee, error) {
	document := new(chain.Committee)
	if err := jsonfile.Read(path, document); err != nil {
		return nil, err
	}
	if err := document.VerifyKeys(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return document, nil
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
