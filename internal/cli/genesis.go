package cli

import (
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

func newGenesisCommand() *cobra.Command {
	return newCommandGroup("genesis", "Assemble and verify a network's genesis file",
		newGenesisAssembleCommand(), newGenesisVerifyCommand())
}

func newGenesisAssembleCommand() *cobra.Command {
	var outputFile string
	command := &cobra.Command{
		Use:   "assemble NETWORK_FILE MEMBER_RECORD...",
		Short: "Build the genesis file from a network file and the members' records",
		Long: "Build the genesis file. The same files give the same network ID on every machine, in any order.\n" +
			"NETWORK_FILE is TOML:\n\n" + membership.ExampleNetwork,
		Example: "  oracle genesis assemble network.toml members/*.json",
		Args:    withUsage(cobra.MinimumNArgs(2)),
		RunE: func(command *cobra.Command, args []string) error {
			network, err := membership.ReadNetwork(args[0])
			if err != nil {
				return err
			}
			records, err := membership.ReadRecords(args[1:]...)
			if err != nil {
				return err
			}
			genesis, err := membership.AssembleGenesis(network, records)
			if err != nil {
				return err
			}
			if err := jsonfile.Create(outputFile, genesis, 0o644); err != nil {
				return err
			}
			return printGenesis(command, genesis)
		},
	}
	command.Flags().StringVar(&outputFile, "out", home.GenesisFileName, "the file to create")
	return command
}

func newGenesisVerifyCommand() *cobra.Command {
	var networkID, recordFile string
	command := &cobra.Command{
		Use:     "verify GENESIS_FILE",
		Short:   "Check a genesis file's parameters, keys and signatures, and print its network ID",
		Example: "  oracle genesis verify genesis.json --member /var/lib/oracle/member.json",
		Args:    withUsage(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			genesis, err := client.LoadGenesis(args[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("network-id") {
				var expected chain.Hash
				if err := expected.UnmarshalText([]byte(networkID)); err != nil {
					return fmt.Errorf("--network-id: %w", err)
				}
				if genesis.NetworkID() != expected {
					return fmt.Errorf("%s has the network ID %s, expected %s", args[0], genesis.NetworkID(), expected)
				}
			}
			if command.Flags().Changed("member") {
				records, err := membership.ReadRecords(recordFile)
				if err != nil {
					return err
				}
				if !records[0].IsMemberOf(genesis.Committee) {
					return fmt.Errorf("%s does not list member %q with the keys of %s", args[0], records[0].Name, recordFile)
				}
			}
			return printGenesis(command, genesis)
		},
	}
	command.Flags().StringVar(&networkID, "network-id", "", "fail unless the file has this network ID")
	command.Flags().StringVar(&recordFile, "member", "", "fail unless the committee has the member of this record")
	return command
}

func printGenesis(command *cobra.Command, genesis *chain.Genesis) error {
	if time.Since(time.UnixMilli(genesis.GenesisTimeMs)) > client.DefaultMaxCheckpointAge {
		fmt.Fprintf(command.ErrOrStderr(), "oracle: warning: genesis_time is %s, over %d days ago, so no network can be launched from "+
			"this file, and a node that joins a running one needs a checkpoint\n",
			formatSampleTime(genesis, 0), client.DefaultMaxCheckpointAge/(24*time.Hour))
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEMBER\tWEIGHT\tPUBLIC KEY")
	for _, member := range genesis.Committee.Members {
		fmt.Fprintf(table, "%s\t%d\t%s\n", member.Name, member.Weight, member.PublicKey)
	}
	fmt.Fprintf(table, "\nNetwork:\t%s\nFirst round:\t%s\n", genesis.NetworkName, formatSampleTime(genesis, 1))
	fmt.Fprintf(table, "Period:\t%s\nEpoch:\t%d rounds\n", genesis.Period(), genesis.EpochRounds)
	fmt.Fprintf(table, "Max clock skew:\t%s\n", time.Duration(genesis.MaxClockSkewMs)*time.Millisecond)
	fmt.Fprintf(table, "Committee:\t%s\nNetwork ID:\t%s\n", describeCommittee(genesis.Committee), genesis.NetworkID())
	return table.Flush()
}

func describeCommittee(committee *chain.Committee) string {
	return fmt.Sprintf("%d members, total weight %d, %d pairs", len(committee.Members), committee.TotalWeight(), len(committee.Pairs))
}

func formatSampleTime(genesis *chain.Genesis, round uint64) string {
	return time.UnixMilli(genesis.SampleTimeMs(min(round, chain.MaxRound))).UTC().Format(time.RFC3339)
}
