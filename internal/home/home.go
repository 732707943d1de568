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
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/store"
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
	// Key is nil for a gateway, and for a validator with a separate signer.
	Key *chain.PrivateKey
	// Record is nil unless the validator has a separate signer.
	Record *membership.Record
	// Seeds are the verified addresses of the records that Config.Peer.Seeds names.
	Seeds []chain.AddressRecord
}

// NewStoreOptions returns the options of the node's store. logger and now may be nil.
func (h *Home) NewStoreOptions(logger *slog.Logger, now func() time.Time) store.Options {
	storage := &h.Config.Storage
	return store.Options{
		Genesis: h.Genesis, TranscriptRetention: storage.RevealRetention.Duration, RoundRetention: storage.RoundRetention.Duration,
		Logger: logger, Now: now,
	}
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
		if err := home.loadIdentity(); err != nil {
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
	home.Genesis, err = readGenesis(filepath.Join(directory, GenesisFileName))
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

// RenewRecord signs the member record again, with the configured address.
func RenewRecord(directory string) (*membership.Record, error) {
	config, err := ReadConfig(directory)
	if err != nil {
		return nil, err
	}
	if config.Signer.Address != "" {
		return nil, fmt.Errorf("the key is at the signer %s: run `oracle signer record` there", config.Signer.Address)
	}
	return SignRecordAgain(directory, config.Peer.AdvertisedAddress)
}

// SignRecordAgain replaces the member record in directory, which holds the key, with one for address.
func SignRecordAgain(directory, address string) (*membership.Record, error) {
	key, err := ReadKey(filepath.Join(directory, KeyFileName))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, MemberFileName)
	previous, err := membership.ReadRecords(path)
	if err != nil {
		return nil, err
	}
	record, err := membership.SignRecord(key, previous[0].Name, address)
	if err != nil {
		return nil, err
	}
	return record, jsonfile.Write(path, record, 0o644)
}

func readGenesis(path string) (genesis *chain.Genesis, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	if genesis, err = chain.ParseGenesis(data); err != nil {
		return nil, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return genesis, nil
}
