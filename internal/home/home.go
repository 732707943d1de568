// Package home creates and loads a node's home directory:
//
//	config.toml   the configuration
//	genesis.json  the network's root of trust
//	key.json      a validator's private key, mode 0600
//	member.json   a validator's public record
//	admin/        a validator's admin socket and approvals
//	data/         all state, and no key or configuration
package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// Names inside a home directory.
const (
	ConfigFileName  = "config.toml"
	GenesisFileName = "genesis.json"
	KeyFileName     = "key.json"
	MemberFileName  = "member.json"
)

// Home is a loaded and validated home directory. Paths are absolute.
type Home struct {
	Directory string
	// DataDirectory may not exist: Load creates nothing, so that a wiped log is recognized as lost.
	DataDirectory string
	// CheckpointFile is the path of Config.Checkpoint, or empty.
	CheckpointFile string
	Config         *Config
	Genesis        *chain.Genesis
	// Key is nil for a gateway.
	Key *chain.PrivateKey
	// Seeds are the verified addresses of the records that Config.Peer.Seeds names.
	Seeds []chain.AddressRecord
}

// Load reads the configuration, the genesis and a validator's key.
func Load(directory string) (*Home, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	home := &Home{Directory: directory}
	if home.Config, err = ReadConfig(directory); err != nil {
		return nil, err
	}
	home.DataDirectory = home.Config.ResolveDataDirectory(directory)
	if home.Config.Checkpoint != "" {
		home.CheckpointFile = resolvePath(directory, home.Config.Checkpoint)
	}
	if home.Config.Role == RoleValidator {
		if home.Key, err = ReadKey(filepath.Join(directory, KeyFileName)); err != nil {
			return nil, err
		}
	}
	for index, path := range home.Config.Peer.Seeds {
		records, err := membership.ReadRecords(resolvePath(directory, path))
		if err != nil {
			return nil, fmt.Errorf("peer.seeds[%d]: %w", index, err)
		}
		home.Seeds = append(home.Seeds, records[0].Address)
	}
	home.Genesis, err = client.LoadGenesis(filepath.Join(directory, GenesisFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: copy the network's genesis file there", err)
	}
	if err != nil {
		return nil, err
	}
	return home, nil
}

// RequireRole fails if the home is configured for another role.
func (h *Home) RequireRole(role Role) error {
	if h.Config.Role != role {
		return fmt.Errorf("%s: role is %q, this command needs %q", filepath.Join(h.Directory, ConfigFileName), h.Config.Role, role)
	}
	return nil
}

// Identity is a new validator's name and secret, uniformly random seed.
type Identity struct {
	Name string
	Seed [32]byte
}

// Create writes a new home, all but its genesis file. identity is ignored for a gateway. It
// overwrites nothing. A validator gets an empty, intact log, which is true only of a key that
// has never voted.
func Create(directory string, config *Config, identity Identity) error {
	if err := config.Validate(); err != nil {
		return err
	}
	dataDirectory := config.ResolveDataDirectory(directory)
	for _, path := range []string{filepath.Join(directory, KeyFileName), filepath.Join(directory, ConfigFileName)} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w: a home is initialized only once, also after a loss of its data", path, fs.ErrExist)
		}
	}
	if entries, _ := os.ReadDir(dataDirectory); len(entries) > 0 {
		return fmt.Errorf("data directory %s is not empty", dataDirectory)
	}
	if config.Role == RoleValidator {
		if err := createValidator(directory, dataDirectory, config, identity); err != nil {
			return err
		}
	}
	return WriteConfig(directory, config)
}

func createValidator(directory, dataDirectory string, config *Config, identity Identity) error {
	record, err := membership.SignRecord(chain.NewPrivateKey(identity.Seed), identity.Name, config.Peer.AdvertisedAddress)
	if err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(directory, 0o750), os.MkdirAll(dataDirectory, 0o750)); err != nil {
		return err
	}
	if err := createKey(filepath.Join(directory, KeyFileName), identity.Seed); err != nil {
		return err
	}
	if err := jsonfile.Write(filepath.Join(directory, MemberFileName), record, 0o644); err != nil {
		return err
	}
	return wal.Create(dataDirectory)
}

// RenewRecord signs the member record again, with the configured address.
func RenewRecord(directory string) (*membership.Record, error) {
	config, err := ReadConfig(directory)
	if err != nil {
		return nil, err
	}
	key, err := ReadKey(filepath.Join(directory, KeyFileName))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, MemberFileName)
	previous, err := membership.ReadRecords(path)
	if err != nil {
		return nil, err
	}
	record, err := membership.SignRecord(key, previous[0].Name, config.Peer.AdvertisedAddress)
	if err != nil {
		return nil, err
	}
	return record, jsonfile.Write(path, record, 0o644)
}
