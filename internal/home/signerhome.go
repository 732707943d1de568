package home

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/signer"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// The home of a separate signer has a genesis file, a key and a member record, and these entries.
const (
	tlsKeyFileName = "tls-key.json"
	// nodesDirectoryName has the public TLS key of each node that may connect.
	nodesDirectoryName = "nodes"
	// signerDataDirectoryName has the write-ahead log and the ledger.
	signerDataDirectoryName = "data"
)

// nodeFile is an entry of nodesDirectoryName.
type nodeFile struct {
	PublicKey chain.MemberKey `json:"public_key"`
}

func newRandomKeyFile() keyFile {
	var seed [32]byte
	rand.Read(seed[:])
	return keyFile{keyFormatVersion, hex.EncodeToString(seed[:])}
}

// lockDirectory excludes a node or a signer with that data directory, because the store takes the same lock.
func lockDirectory(dataDirectory string) (*flock.Flock, error) {
	if err := os.MkdirAll(dataDirectory, 0o750); err != nil {
		return nil, err
	}
	lock := flock.New(dataDirectory, flock.SetFlag(os.O_RDONLY))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("data directory %s is in use: stop its node or signer", dataDirectory)
	}
	return lock, err
}

// CreateSigner moves the key and the log of a stopped validator into a new signer home at directory. After an interruption, the
// validator's home still has the key, and the call can be repeated.
func CreateSigner(directory string, validator *Home) error {
	if validator.Key == nil {
		return fmt.Errorf("%s has no key to move: it is a gateway, or has signer.address set already", validator.Directory)
	}
	if _, err := os.Lstat(filepath.Join(directory, ConfigFileName)); err == nil {
		return fmt.Errorf("%s is the home of a node, expected a new directory", directory)
	}
	// Deleting the link would leave the key on the node's host.
	if target, err := os.Readlink(filepath.Join(validator.Directory, KeyFileName)); err == nil {
		return fmt.Errorf("%s in %s is a symbolic link: move its target %s over it, and repeat the command",
			KeyFileName, validator.Directory, target)
	}
	nodeLock, err := lockDirectory(validator.DataDirectory)
	if err != nil {
		return err
	}
	defer nodeLock.Close()

	key, err := ReadKey(filepath.Join(directory, KeyFileName))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && key.PublicKey() != validator.Key.PublicKey():
		return fmt.Errorf("%s holds another key, %s", directory, key.PublicKey())
	// The key is the last write, so a signer that has it is complete. But the validator may have run since, and have a newer log.
	case err != nil || wal.HasLog(validator.DataDirectory):
		if err := copyToSigner(directory, validator); err != nil {
			return err
		}
	}
	if err := wal.Remove(validator.DataDirectory); err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(validator.Directory, KeyFileName)), disk.SyncPath(validator.Directory))
}

func copyToSigner(directory string, validator *Home) error {
	log, recovery, err := validator.OpenLog()
	if err != nil {
		return err
	}
	if err := log.Close(); err != nil {
		return err
	}
	if recovery.IsUnreadable {
		return fmt.Errorf("cannot read the write-ahead log: %s", recovery.Reason)
	}
	dataDirectory := filepath.Join(directory, signerDataDirectoryName)
	if signer.HasLedger(dataDirectory) {
		return fmt.Errorf("%s has the data of a signer that has run, expected a new directory", directory)
	}
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.MkdirAll(dataDirectory, 0o700), wal.Remove(dataDirectory)); err != nil {
		return err
	}
	// A lost log stays lost.
	if !recovery.IsLost {
		if err := wal.Create(dataDirectory, recovery.Records...); err != nil {
			return err
		}
	}
	// Credentials that were created after an interrupted call stay valid.
	err = jsonfile.Create(filepath.Join(directory, tlsKeyFileName), newRandomKeyFile(), 0o600)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for _, name := range []string{GenesisFileName, MemberFileName, KeyFileName} {
		content, err := os.ReadFile(filepath.Join(validator.Directory, name))
		if err != nil {
			return err
		}
		if err := disk.ReplaceFile(filepath.Join(directory, name), content); err != nil {
			return err
		}
	}
	return disk.SyncPath(filepath.Dir(directory))
}

// AddSignerNode lets a node called name connect to the signer at directory, and creates its credentials at credentialsPath.
func AddSignerNode(directory, name, credentialsPath string) error {
	if err := chain.CheckName(name); err != nil {
		return err
	}
	signerKey, err := readTLSKey(directory)
	if err != nil {
		return err
	}
	credentials := credentialsFile{newRandomKeyFile(), signerKey.PublicKey()}
	nodeKey, err := credentials.deriveKey(credentialsPath)
	if err != nil {
		return err
	}
	nodePath := filepath.Join(directory, nodesDirectoryName, name+".json")
	if err := os.MkdirAll(filepath.Dir(nodePath), 0o700); err != nil {
		return err
	}
	if err := jsonfile.Create(credentialsPath, credentials, 0o600); err != nil {
		return err
	}
	if err := jsonfile.Create(nodePath, nodeFile{nodeKey.PublicKey()}, 0o600); err != nil {
		return errors.Join(err, os.Remove(credentialsPath))
	}
	return nil
}

func readTLSKey(directory string) (*chain.PrivateKey, error) {
	key, err := ReadKey(filepath.Join(directory, tlsKeyFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: create a signer's home with `oracle signer init`", err)
	}
	return key, err
}

// isKnownNode reads the files at each handshake, so that a new node needs no restart of the signer.
func isKnownNode(directory string, key chain.MemberKey, logger *slog.Logger) bool {
	nodesDirectory := filepath.Join(directory, nodesDirectoryName)
	entries, _ := os.ReadDir(nodesDirectory) // Without the directory, no node is known.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		var node nodeFile
		if err := jsonfile.Read(filepath.Join(nodesDirectory, entry.Name()), &node); err != nil {
			logger.Debug("cannot read the key of a node", "error", err)
			return false
		}
		return node.PublicKey == key
	})
}

// RunSigner serves the signer home at directory on address. It returns nil once ctx has ended.
func RunSigner(ctx context.Context, directory, address string, logger *slog.Logger) (err error) {
	options := signer.Options{DataDirectory: filepath.Join(directory, signerDataDirectoryName), Logger: logger, Now: time.Now}
	tlsKey, err := readTLSKey(directory)
	if err != nil {
		return err
	}
	if options.Key, err = ReadKey(filepath.Join(directory, KeyFileName)); err != nil {
		return err
	}
	if options.Genesis, err = readGenesis(filepath.Join(directory, GenesisFileName)); err != nil {
		return err
	}
	lock, err := lockDirectory(options.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	server, err := signer.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, server.Close()) }()
	listener, err := signer.Listen(address, &signer.Credentials{
		Key: tlsKey.Ed25519(), IsTrusted: func(key chain.MemberKey) bool { return isKnownNode(directory, key, logger) },
	})
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	logger.Info("signer started", "public_key", options.Key.PublicKey(), "network_id", options.Genesis.NetworkID(), "listen", address)
	return server.Serve(ctx, listener)
}
