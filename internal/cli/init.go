package cli

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
)

const checkpointFileName = "checkpoint.json"

type initOptions struct {
	directory, name, address, genesisFile string
	peerListen, apiListen, metricsListen  string
	checkpointFile                        string
	upstreams                             []string
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the home directory of a validator or gateway",
		Long: "Create a home directory with a commented configuration. A validator (--name and --address) also gets\n" +
			"a private key and a signed public member record. A gateway (--upstream) has no key. Nothing is overwritten.",
		Example: "  oracle init --home /var/lib/oracle --name alice --address alice.example.com:7400\n" +
			"  oracle init --home /var/lib/oracle-gateway --upstream http://127.0.0.1:7401 --genesis genesis.json",
		Args:   cobra.NoArgs,
		PreRun: warnAboutOwner,
		RunE:   func(command *cobra.Command, _ []string) error { return options.createHome(command) },
	}
	registerHomeFlag(command, &options.directory)
	flags := command.Flags()
	flags.StringVar(&options.name, "name", "", "the validator's public name")
	flags.StringVar(&options.address, "address", "", "the host:port that other validators dial")
	flags.StringArrayVar(&options.upstreams, "upstream", nil, "create a gateway that follows this API URL (repeatable)")
	flags.StringVar(&options.genesisFile, "genesis", "", "the genesis file to copy, if the network has one already")
	flags.StringVar(&options.checkpointFile, "checkpoint", "", "a checkpoint `file` to copy; the empty node starts there")
	flags.StringVar(&options.peerListen, "peer-listen", "", "the peer listener (default: every interface, on the port of --address)")
	flags.StringVar(&options.apiListen, "api-listen", "", "the API listener (default: on loopback)")
	flags.StringVar(&options.metricsListen, "metrics-listen", "", "the metrics listener (default: on loopback)")
	command.MarkFlagsRequiredTogether("name", "address")
	command.MarkFlagsOneRequired("name", "upstream")
	command.MarkFlagsMutuallyExclusive("name", "upstream")
	command.MarkFlagsMutuallyExclusive("peer-listen", "upstream")
	return command
}

func registerHomeFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "home", os.Getenv("ORACLE_HOME"), "the node's home directory; $ORACLE_HOME sets the default")
	if *directory == "" {
		cobra.CheckErr(command.MarkFlagRequired("home"))
	}
	cobra.CheckErr(command.MarkFlagDirname("home"))
}

// warnAboutOwner runs before a command that writes to a home. The node could not open the files of another user.
func warnAboutOwner(command *cobra.Command, _ []string) {
	directory := command.Flag("home").Value.String()
	var info unix.Stat_t
	if unix.Stat(directory, &info) != nil || int(info.Uid) == os.Geteuid() {
		return
	}
	owner := strconv.Itoa(int(info.Uid))
	if account, err := user.LookupId(owner); err == nil {
		owner = account.Username
	}
	fmt.Fprintf(command.ErrOrStderr(),
		"oracle: warning: %[1]s belongs to user %[2]s, who cannot open the files that this command creates; "+
			"run it with `sudo -u %[2]s`, or run `sudo chown -R %[2]s: %[1]s` afterwards\n", directory, owner)
}

func (o *initOptions) newConfig() *home.Config {
	config := home.NewConfig(home.RoleValidator)
	if len(o.upstreams) > 0 {
		config = home.NewConfig(home.RoleGateway)
		config.Gateway.Upstreams = o.upstreams
	} else if _, port, err := net.SplitHostPort(o.address); err == nil {
		config.Peer.Listen = ":" + port
	}
	config.Peer.AdvertisedAddress = o.address
	config.Peer.Listen = cmp.Or(o.peerListen, config.Peer.Listen)
	config.API.Listen = cmp.Or(o.apiListen, config.API.Listen)
	config.Metrics.Listen = cmp.Or(o.metricsListen, config.Metrics.Listen)
	if o.checkpointFile != "" {
		config.Checkpoint = checkpointFileName
	}
	return config
}

// loadRoots returns nil for each file that was not given.
func (o *initOptions) loadRoots() (genesis *chain.Genesis, checkpoint *client.Checkpoint, err error) {
	if o.genesisFile == "" && o.checkpointFile != "" {
		return nil, nil, errors.New("--checkpoint needs --genesis")
	}
	if o.genesisFile != "" {
		genesis, err = client.LoadGenesis(o.genesisFile)
	}
	if err == nil && o.checkpointFile != "" {
		checkpoint, err = client.LoadCheckpoint(o.checkpointFile, genesis, client.DefaultMaxCheckpointAge, time.Now())
	}
	return genesis, checkpoint, err
}

// encodeRoots returns the file of each root of trust that is not nil.
func encodeRoots(genesis *chain.Genesis, checkpoint *client.Checkpoint) (files []home.PublicFile, err error) {
	addFile := func(name string, value any) {
		content, encodeErr := json.MarshalIndent(value, "", "  ")
		files = append(files, home.PublicFile{Name: name, Content: append(content, '\n')})
		err = errors.Join(err, encodeErr)
	}
	if genesis != nil {
		addFile(home.GenesisFileName, genesis)
	}
	if checkpoint != nil {
		addFile(checkpointFileName, checkpoint)
	}
	return files, err
}

func (o *initOptions) createHome(command *cobra.Command) error {
	genesis, checkpoint, err := o.loadRoots()
	if err != nil {
		return err
	}

	config, identity := o.newConfig(), home.Identity{Name: o.name}
	_, _ = rand.Read(identity.Seed[:]) // It never fails.
	files, err := encodeRoots(genesis, checkpoint)
	if err != nil {
		return err
	}
	if err := home.Create(o.directory, config, identity, files...); err != nil {
		return err
	}
	output, genesisPath := command.OutOrStdout(), filepath.Join(o.directory, home.GenesisFileName)
	fmt.Fprintf(output, "Created the %s home %s\n", config.Role, o.directory)
	if config.Role == home.RoleValidator {
		fmt.Fprintf(output, "Public key: %s\n", chain.NewPrivateKey(identity.Seed).PublicKey())
		fmt.Fprintf(output, "- Back up %s and keep it secret.\n", filepath.Join(o.directory, home.KeyFileName))
		fmt.Fprintf(output, "- Send %s to the other operators.\n", filepath.Join(o.directory, home.MemberFileName))
		fmt.Fprintf(output, "- Add price sources to %s.\n", filepath.Join(o.directory, home.ConfigFileName))
	}
	if genesis == nil {
		fmt.Fprintf(output, "- Copy the network's genesis file to %s.\n", genesisPath)
		return nil
	}

	checkpointPath := filepath.Join(o.directory, checkpointFileName)
	if checkpoint == nil && client.CheckRootAge(genesis, genesis.Header(), client.DefaultMaxCheckpointAge, time.Now()) != nil {
		fmt.Fprintf(output, "- The network is over 14 days old: create %s with `oracle checkpoint`, and set checkpoint = %q in %s.\n",
			checkpointPath, checkpointFileName, home.ConfigFileName)
	}
	return nil
}

func newRecordCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:    "record",
		Short:  "Sign member.json again, after a change of peer.advertised_address",
		Args:   cobra.NoArgs,
		PreRun: warnAboutOwner,
		RunE: func(command *cobra.Command, _ []string) error {
			record, err := home.RenewRecord(directory)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Wrote %s with the address %s\n",
					filepath.Join(directory, home.MemberFileName), record.Address.Address)
			}
			return err
		},
	}
	registerHomeFlag(command, &directory)
	return command
}
