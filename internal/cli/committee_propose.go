package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/proposals"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// defaultProposalLifetime gives independent operators time to review a proposal.
const defaultProposalLifetime = 7 * 24 * time.Hour

func newProposeCommand() *cobra.Command {
	var change membership.Change
	var recordFiles, weights, tolerances []string
	var outputFile, listingKeyFile string
	var isForced bool
	command := &cobra.Command{
		Use:   "propose",
		Short: "Announce a change of the committee to the other members",
		Long: "Announce a change to the other members, and write it as a committee document. Proposing approves nothing.\n" +
			"On one committee, the same change and --expiry-round give the same ID and hash on every machine.",
		Example: "  oracle committee propose --home DIR --add erin.json --weight erin=10 --remove dave\n" +
			"  oracle committee propose --home DIR --remove alice --add alice-new-key.json\n" +
			"  oracle committee propose --home DIR --add-pair SOL-USD --remove-pair LUNA-USD\n" +
			"  oracle committee propose --home DIR --add-pair SOL-USD --sign listing-key.json\n" +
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
	flags.StringVar(&outputFile, "out", "proposal.json", "the `file` to create; none if it is empty, and by default with --sign")
	flags.StringVar(&listingKeyFile, "sign", "", "sign the added pairs with this listing key `file`, for automatic approvals")
	registerForceFlag(command, &isForced)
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
		if listingKeyFile != "" && !flags.Changed("out") {
			outputFile = ""
		}
		return session.proposeDocument(command, document, change.AddedRecords, outputFile, listingKeyFile, isForced)
	})
}

// proposeDocument announces a successor of the current committee, and writes it to outputFile unless that is empty.
func (s *adminSession) proposeDocument(
	command *cobra.Command, document *chain.Committee, records []*membership.Record, outputFile, listingKeyFile string, isForced bool,
) error {
	if err := s.genesis.CheckExpiry(document, s.status.LatestRound+1); err != nil {
		return err
	}
	proposal := proposals.Proposal{RecordSignatures: map[string]chain.Signature{}}
	for _, record := range records {
		if !record.IsMemberOf(s.status.Committee) {
			proposal.RecordSignatures[record.Name] = record.Signature
		}
	}
	change, announceErr := proposals.NewChange(s.genesis.NetworkID(), s.status.Committee, document)
	if announceErr == nil {
		proposal.Change = *change
	}
	if listingKeyFile != "" {
		key, err := home.ReadKey(listingKeyFile)
		if err = cmp.Or(err, announceErr); err != nil {
			return err
		}
		if err := proposal.Sign(key); err != nil {
			return err
		}
	}
	if err := s.checkAddedPairs(command.Context(), document, isForced); err != nil {
		return err
	}
	if outputFile != "" {
		if err := jsonfile.Create(outputFile, document, 0o644); errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%w: remove it, or pass another --out", err)
		} else if err != nil {
			return err
		}
	}
	if announceErr == nil {
		_, announceErr = s.client.SubmitProposal(command.Context(), proposals.Submission{Proposal: proposal})
	}
	if announceErr != nil && outputFile == "" {
		return announceErr
	}
	s.printDiff(document)
	if announceErr != nil {
		fmt.Fprintf(command.ErrOrStderr(), "oracle: warning: the proposal is not announced, so send %s to the other operators: %v\n",
			outputFile, announceErr)
	} else {
		fmt.Fprintf(s.output, "ID:      %s\n", change.ComputeID())
	}
	return nil
}

func newListingKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "listing-key FILE", Short: "Create a key that signs listings, and print its public key", Args: withUsage(cobra.ExactArgs(1)),
	}
	command.RunE = func(_ *cobra.Command, args []string) error {
		key, err := home.GenerateKey(args[0])
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), key.PublicKey())
		}
		return err
	}
	return command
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
