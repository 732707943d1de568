package home

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// Identity is a new validator's name and secret, uniformly random seed.
type Identity struct {
	Name string
	Seed [32]byte
}

// PublicFile is a file of a new home, such as its genesis.
type PublicFile struct {
	Name    string
	Content []byte
}

// Create writes a new home with files. identity is ignored for a gateway. It overwrites nothing but the remains of an
// interrupted call: the last write is a validator's key, or a gateway's configuration.
func Create(directory string, config *Config, identity Identity, files ...PublicFile) error {
	if err := checkUninitialized(directory, config, files); err != nil {
		return err
	}
	isValidator := config.Role == RoleValidator
	if isValidator {
		if err := createMember(directory, config, identity); err != nil {
			return err
		}
	}

	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	for _, file := range files {
		path := filepath.Join(directory, file.Name)
		if err := renameio.WriteFile(path, file.Content, 0o644, renameio.WithTempDir(directory)); err != nil {
			return err
		}
	}
	if err := WriteConfig(directory, config); err != nil || !isValidator {
		return err
	}
	return createKey(filepath.Join(directory, KeyFileName), identity.Seed)
}

// createMember writes the initial log, by which checkUninitialized recognizes an interrupted call, and then the member record.
func createMember(directory string, config *Config, identity Identity) error {
	key := chain.NewPrivateKey(identity.Seed)
	record, err := membership.SignRecord(key, identity.Name, config.Peer.AdvertisedAddress)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	if err := createInitialLog(config.ResolveDataDirectory(directory), key.PublicKey()); err != nil {
		return err
	}
	return jsonfile.Write(filepath.Join(directory, MemberFileName), record, 0o644)
}

// checkUninitialized fails if directory holds a key, stored data, or a file that Create would change.
func checkUninitialized(directory string, config *Config, files []PublicFile) error {
	encodedConfig, err := config.encode()
	if err != nil {
		return err
	}
	dataDirectory := config.ResolveDataDirectory(directory)
	entries, _ := os.ReadDir(dataDirectory) // The first write fails on an unreadable directory.
	// The first start of a node adds further entries.
	hasData := slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return !wal.IsLogEntry(entry.Name()) })

	// A file without content must not exist.
	expectedFiles := []PublicFile{{Name: KeyFileName}, {Name: ConfigFileName}, {Name: MemberFileName}}
	if isInterrupted := len(entries) > 0 && !hasData; isInterrupted {
		expectedFiles = []PublicFile{{Name: KeyFileName}, {ConfigFileName, encodedConfig}}
	}
	for _, expected := range slices.Concat(expectedFiles, files) {
		path := filepath.Join(directory, expected.Name)
		if _, err := os.Lstat(path); err != nil {
			continue
		}
		if actual, err := os.ReadFile(path); expected.Content == nil || err != nil || !bytes.Equal(actual, expected.Content) {
			return fmt.Errorf("%s: %w: a home is initialized only once, also after a loss of its data", path, fs.ErrExist)
		}
	}
	if hasData {
		return fmt.Errorf("data directory %s is not empty", dataDirectory)
	}
	return nil
}
