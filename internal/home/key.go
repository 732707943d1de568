package home

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const keyFormatVersion = 1

// keyFile holds the seed as a string, so that no decoding error can quote it.
type keyFile struct {
	FormatVersion int    `json:"format_version"`
	Seed          string `json:"seed"`
}

func createKey(path string, seed [32]byte) error {
	return jsonfile.Create(path, keyFile{keyFormatVersion, hex.EncodeToString(seed[:])}, 0o600)
}

// GenerateKey creates a key file with a random seed. It replaces no file.
func GenerateKey(path string) (*chain.PrivateKey, error) {
	var seed [32]byte
	rand.Read(seed[:])
	return chain.NewPrivateKey(seed), createKey(path, seed)
}

// ReadKey reads a key file. It refuses one that other users can read or write.
func ReadKey(path string) (*chain.PrivateKey, error) {
	var file keyFile
	if err := readPrivateFile(path, &file); err != nil {
		return nil, err
	}
	return file.deriveKey(path)
}

func readPrivateFile(path string, value any) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return fmt.Errorf("%s has mode %04o, which gives other users access to the private key: run chmod 600 on it", path, mode)
	}
	return jsonfile.Read(path, value)
}

// deriveKey names path in its errors.
func (file *keyFile) deriveKey(path string) (*chain.PrivateKey, error) {
	if file.FormatVersion != keyFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, file.FormatVersion, keyFormatVersion)
	}
	seed, err := hex.DecodeString(file.Seed)
	if err != nil || len(seed) != 32 {
		return nil, fmt.Errorf("%s: seed is not 64 hex digits", path)
	}
	return chain.NewPrivateKey([32]byte(seed)), nil
}
