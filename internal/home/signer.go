package home

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/signer"
)

// SignerConfig names a validator's separate signer. Without one, the node holds the key and the log itself.
type SignerConfig struct {
	Address     string `toml:"address" comment:"The host:port of oracle signer, or unix:PATH."`
	Credentials string `toml:"credentials" comment:"From oracle signer add-node. A Unix socket needs none."`
}

func (c *SignerConfig) validate() error {
	switch path, isUnix := strings.CutPrefix(c.Address, signer.UnixPrefix); {
	case *c == SignerConfig{}:
		return nil
	case isUnix && !filepath.IsAbs(path):
		return fmt.Errorf("signer.address is %.200q, expected an absolute path after %q", c.Address, signer.UnixPrefix)
	case isUnix:
		return nil
	case c.Credentials == "":
		return fmt.Errorf("signer.credentials is empty, expected a file of `oracle signer add-node` for the address %.80q", c.Address)
	}
	_, err := parseHost("signer.address", c.Address)
	return err
}

// credentialsFile holds a node's TLS key, and the signer's public one.
type credentialsFile struct {
	keyFile
	SignerKey chain.MemberKey `json:"signer_key"`
}

// HasSeparateSigner reports whether the key and the log of this validator are at `oracle signer`.
func (h *Home) HasSeparateSigner() bool { return h.Config.Signer.Address != "" }

// GetMemberKey returns a validator's public key.
func (h *Home) GetMemberKey() chain.MemberKey {
	if h.Key != nil {
		return h.Key.PublicKey()
	}
	return h.Record.PublicKey
}

// GetBLSPublicKey returns the key of a validator's votes.
func (h *Home) GetBLSPublicKey() chain.BLSPublicKey {
	if h.Key != nil {
		return h.Key.NewMember("", 0).BLSPublicKey
	}
	return h.Record.BLSPublicKey
}

// loadIdentity sets Key, or Record if the validator has a separate signer.
func (h *Home) loadIdentity() (err error) {
	keyPath := filepath.Join(h.Directory, KeyFileName)
	if !h.HasSeparateSigner() {
		if h.Key, err = ReadKey(keyPath); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: restore it from its backup, or set signer.address if a separate signer holds it", err)
		}
		return err
	}
	if _, err := os.Lstat(keyPath); err == nil {
		return fmt.Errorf("signer.address is set, and %s exists: move the key with `oracle signer init`, or delete this copy", keyPath)
	}
	records, err := membership.ReadRecords(filepath.Join(h.Directory, MemberFileName))
	if err != nil {
		return err
	}
	h.Record = records[0]
	return nil
}

// NewSignerClient requires HasSeparateSigner. It reads the credentials, and does not connect yet.
func (h *Home) NewSignerClient(logger *slog.Logger) (*signer.Client, error) {
	options := signer.ClientOptions{
		Address: h.Config.Signer.Address, NetworkID: h.Genesis.NetworkID(), PublicKey: h.GetMemberKey(),
		Node: h.Config.Peer.AdvertisedAddress, Logger: logger,
	}
	if !strings.HasPrefix(options.Address, signer.UnixPrefix) {
		var file credentialsFile
		path := resolvePath(h.Directory, h.Config.Signer.Credentials)
		if err := readPrivateFile(path, &file); err != nil {
			return nil, fmt.Errorf("signer.credentials: %w", err)
		}
		key, err := file.deriveKey(path)
		if err != nil {
			return nil, fmt.Errorf("signer.credentials: %w", err)
		}
		options.Credentials = &signer.Credentials{
			Key: key.Ed25519(), IsTrusted: func(key chain.MemberKey) bool { return key == file.SignerKey },
		}
	}
	return signer.NewClient(options)
}
