package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const (
	forkFormatVersion = 1
	lockTimeout       = 10 * time.Second
	lockRetryInterval = 2 * time.Millisecond
)

// PrepareDefaultCheckpointFile returns the path at which the current user keeps the checkpoint of
// a network, $XDG_STATE_HOME/oracle/NETWORK_ID.json, and creates its directory. XDG_STATE_HOME
// defaults to ~/.local/state.
func PrepareDefaultCheckpointFile(genesis *chain.Genesis) (string, error) {
	directory := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(directory) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("find the default checkpoint file: %w", err)
		}
		directory = filepath.Join(home, ".local", "state")
	}
	directory = filepath.Join(directory, "oracle")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", fmt.Errorf("create the directory of the default checkpoint file: %w", err)
	}
	return filepath.Join(directory, genesis.NetworkID().String()+".json"), nil
}

// checkpointFile stores a checkpoint at path and the proof of a fork beside it, or nothing if path is empty.
type checkpointFile struct {
	path    string
	genesis *chain.Genesis
}

type forkRecord struct {
	FormatVersion int                   `json:"format_version"`
	Trusted       trustedHeader         `json:"trusted"`
	Conflicting   chain.CertifiedHeader `json:"conflicting"`
}

// trustedHeader is a chain.CertifiedHeader whose certificate may be zero, which has no JSON form.
type trustedHeader struct {
	chain.Header
	HeaderHash  chain.Hash        `json:"hash"`
	Certificate chain.Certificate `json:"certificate,omitzero"`
}

func (f checkpointFile) getForkPath() string { return f.path + ".fork" }

func (f checkpointFile) checkWritable() error {
	probe, err := renameio.TempFile(filepath.Dir(f.path), f.path)
	if err != nil {
		return fmt.Errorf("checkpoint file %s is not writable: %w", f.path, err)
	}
	return probe.Cleanup()
}

// load returns nil for each file that does not exist.
func (f checkpointFile) load() (*Checkpoint, *ForkError, error) {
	if f.path == "" {
		return nil, nil, nil
	}
	checkpoint, err := readCheckpoint(f.path, f.genesis)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	var record forkRecord
	switch err := jsonfile.Read(f.getForkPath(), &record); {
	case errors.Is(err, fs.ErrNotExist):
		return checkpoint, nil, nil
	case err != nil:
		return nil, nil, fmt.Errorf("read fork file: %w", err)
	case record.FormatVersion != forkFormatVersion:
		return nil, nil, fmt.Errorf("fork file %s has format_version %d, expected %d",
			f.getForkPath(), record.FormatVersion, forkFormatVersion)
	}
	return checkpoint, &ForkError{chain.CertifiedHeader(record.Trusted), record.Conflicting, f.getForkPath()}, nil
}

// save writes checkpoint, unless another process has stored a newer one, or a contradicting one, which it returns.
func (f checkpointFile) save(ctx context.Context, checkpoint *Checkpoint) (contradicting *Checkpoint, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock := flock.New(f.path + ".lock")
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return nil, fmt.Errorf("lock checkpoint file %s: %w", f.path, err)
	}
	defer lock.Close()
	switch stored, err := readCheckpoint(f.path, f.genesis); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case chain.CheckSameChain(&stored.Header, &checkpoint.Header) != nil:
		return stored, nil
	case stored.Header.Round >= checkpoint.Header.Round:
		return nil, nil
	case stored.CheckHeader(&checkpoint.Header) != nil:
		return nil, newUnverifiableError("checkpoint file %s: %w", f.path, stored.CheckHeader(&checkpoint.Header))
	}
	if err := jsonfile.Write(f.path, checkpoint, 0o644); err != nil {
		return nil, fmt.Errorf("write checkpoint file: %w", err)
	}
	return nil, nil
}

// saveFork keeps an earlier proof, and sets fork.File if it has written this one.
func (f checkpointFile) saveFork(fork *ForkError) error {
	if f.path == "" {
		return nil
	}
	record := forkRecord{forkFormatVersion, trustedHeader(fork.Trusted), fork.Conflicting}
	if err := jsonfile.Create(f.getForkPath(), record, 0o644); err != nil {
		return fmt.Errorf("write fork file: %w", err)
	}
	fork.File = f.getForkPath()
	return nil
}
