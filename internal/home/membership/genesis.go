package membership

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const networkFormatVersion = 1

// ExampleNetwork is a network file with every key. The optional ones have their defaults.
const ExampleNetwork = `format_version = 1
network_name = "example"
genesis_time = 2030-01-31T12:00:00Z  # round 1 is sampled one period later
period = "30s"                       # optional
epoch_rounds = 120                   # optional: committees change only between epochs
max_clock_skew = "15s"               # optional: a price is stale after two periods plus this
pairs = ["BTC-USD", "ETH-USD"]

[weights]                            # by the name in each member record; quote a name with a dot
alice = 10
bob = 10
carol = 10
dave = 10

[tolerances_bps]                     # optional: how far the bounds of a firm price may be from it
BTC-USD = 50`

// Network is the content of a network file: all that the genesis needs besides the member records.
type Network struct {
	FormatVersion int    `toml:"format_version"`
	NetworkName   string `toml:"network_name"`
	// GenesisTime is untyped because the decoder would read a time without offset in the
	// machine's zone, and the network ID would then differ between machines.
	GenesisTime  any               `toml:"genesis_time"`
	Period       tomlfile.Duration `toml:"period"`
	EpochRounds  uint64            `toml:"epoch_rounds"`
	MaxClockSkew tomlfile.Duration `toml:"max_clock_skew"`
	Pairs        []string          `toml:"pairs"`
	// Weights are by member name.
	Weights map[string]uint64 `toml:"weights"`
	// TolerancesBps are by pair.
	TolerancesBps map[string]uint64 `toml:"tolerances_bps"`
}

// ReadNetwork reads a network file and applies the defaults.
func ReadNetwork(path string) (*Network, error) {
	network := &Network{FormatVersion: networkFormatVersion, Period: tomlfile.Duration{Duration: 30 * time.Second}, EpochRounds: 120,
		MaxClockSkew: tomlfile.Duration{Duration: chain.DefaultMaxClockSkewMs * time.Millisecond}}
	if err := tomlfile.Read(path, network); err != nil {
		if invalid, ok := errors.AsType[*toml.DecodeError](err); ok && len(invalid.Key()) > 2 {
			err = fmt.Errorf("%w; write a name with a dot in quotes, as %.80q", err, strings.Join(invalid.Key()[1:], "."))
		}
		return nil, err
	}
	if network.FormatVersion != networkFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, network.FormatVersion, networkFormatVersion)
	}
	return network, nil
}

// AssembleGenesis returns the valid genesis of network and verified records.
func AssembleGenesis(network *Network, records []*Record) (*chain.Genesis, error) {
	genesisTime, hasOffset := network.GenesisTime.(time.Time)
	switch text, isQuoted := network.GenesisTime.(string); {
	case network.GenesisTime == nil:
		return nil, errors.New("genesis_time is missing")
	case isQuoted:
		return nil, fmt.Errorf("genesis_time is %.40q, expected a date and time without quotes, such as 2030-01-31T12:00:00Z", text)
	case !hasOffset:
		return nil, fmt.Errorf("genesis_time is %v, expected a date and time with offset, such as 2030-01-31T12:00:00Z",
			network.GenesisTime)
	case network.Period.Duration%time.Millisecond != 0:
		return nil, fmt.Errorf("period is %s, expected whole milliseconds", network.Period)
	}
	genesis := &chain.Genesis{FormatVersion: chain.GenesisFormatVersion, NetworkName: network.NetworkName,
		GenesisTimeMs: genesisTime.UnixMilli(),
		PeriodMs:      network.Period.Milliseconds(), EpochRounds: network.EpochRounds, MaxClockSkewMs: network.MaxClockSkew.Milliseconds()}
	pairs, err := sortPairs(network.Pairs)
	if err != nil {
		return nil, err
	}
	document := chain.CommitteeDocument{ProtocolVersion: chain.ProtocolVersion, Pairs: pairs,
		TolerancesBps: slices.Repeat([]uint16{chain.DefaultToleranceBps}, len(pairs))}
	if err := setTolerances(&document, network.TolerancesBps); err != nil {
		return nil, err
	}
	for _, record := range records {
		if findMember(document.Members, record.Name) >= 0 {
			return nil, fmt.Errorf("member %q has more than one record: the name is a duplicate", record.Name)
		}
		document.Members = append(document.Members, record.newMember(0))
		genesis.Addresses = append(genesis.Addresses, record.Address)
	}
	slices.SortFunc(genesis.Addresses, func(a, b chain.AddressRecord) int { return bytes.Compare(a.PublicKey[:], b.PublicKey[:]) })
	if genesis.Committee, err = buildCommittee(document, network.Weights); err != nil {
		return nil, err
	}
	return genesis, genesis.Validate()
}

// buildCommittee applies weights by name, and sorts the members.
func buildCommittee(document chain.CommitteeDocument, weights map[string]uint64) (*chain.Committee, error) {
	isWeighted := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(weights)) {
		index := findMember(document.Members, name)
		switch {
		case index < 0:
			return nil, fmt.Errorf("weight %d is for %.80q, which is not the name of a member", weights[name], name)
		case isWeighted[strings.ToLower(name)]:
			return nil, fmt.Errorf("member %q has two weights", name)
		}
		document.Members[index].Weight, isWeighted[strings.ToLower(name)] = weights[name], true
	}
	for _, member := range document.Members {
		if member.Weight == 0 && !isWeighted[strings.ToLower(member.Name)] {
			return nil, fmt.Errorf("member %q has no weight", member.Name)
		}
	}
	slices.SortFunc(document.Members, func(a, b chain.Member) int { return cmp.Compare(a.Name, b.Name) })
	return chain.NewCommittee(document)
}

// findMember ignores letter case, as the check for duplicate names does. It returns -1 for an unknown name.
func findMember(members []chain.Member, name string) int {
	return slices.IndexFunc(members, func(member chain.Member) bool { return strings.EqualFold(member.Name, name) })
}
