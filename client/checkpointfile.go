package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const (
	forkFormatVersion  = 1
	stateFormatVersion = 1
	lockTimeout        = 10 * time.Second
	lockRetryInterval  = 2 * time.Millisecond
	// forkReserveBytes holds a forkRecord of the largest committee.
	forkReserveBytes = 16 << 10
)

// Checkpoint is a root of trust that is newer than the genesis file. It is immutable.
type Checkpoint = trust.Checkpoint

// Term states that a committee certifies the rounds from FirstRound until the next term begins.
type Term = trust.Term

// LoadCheckpoint reads a checkpoint file, and checks that it belongs to genesis and is at most maxAge old at now.
func LoadCheckpoint(path string, genesis *chain.Genesis, maxAge time.Duration, now time.Time) (*Checkpoint, error) {
	checkpoint, err := readCheckpoint(path, genesis)
	if err != nil {
		return nil, err
	}
	if err := CheckRootAge(genesis, &checkpoint.Header, maxAge, now); err != nil {
		return nil, fmt.Errorf("checkpoint file %s: %w", path, err)
	}
	return checkpoint, nil
}

func readCheckpoint(path string, genesis *chain.Genesis) (*Checkpoint, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read checkpoint file: %w", err)
	}
	checkpoint, err := trust.ParseCheckpoint(data, genesis)
	if err != nil {
		return nil, fmt.Errorf("checkpoint file %s: %w", path, err)
	}
	return checkpoint, nil
}

// CheckRootAge returns ErrCheckpointExpired if root, a trusted header or genesis.Header(), is older than maxAge at now.
func CheckRootAge(genesis *chain.Genesis, root *chain.Header, maxAge time.Duration, now time.Time) error {
	return trust.CheckRootAge(genesis, root, maxAge, now)
}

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
	Proof         *chain.HistoryProof   `json:"history_proof,omitempty"`
}

// stateRecord holds what has no key in a checkpoint file, whose earlier readers refuse new keys.
type stateRecord struct {
	FormatVersion int                 `json:"format_version"`
	NetworkID     chain.Hash          `json:"network_id"`
	Acknowledged  trust.TruncationSet `json:"acknowledged_truncations,omitempty"`
	// UnconfirmedFrom is that of a checkpoint whose header has format 1.
	UnconfirmedFrom uint64 `json:"unconfirmed_from,omitzero"`
}

// trustedHeader is a chain.CertifiedHeader whose certificate may be zero, which has no JSON form.
type trustedHeader struct {
	chain.Header
	HeaderHash  chain.Hash        `json:"hash"`
	Certificate chain.Certificate `json:"certificate,omitzero"`
}

func (f checkpointFile) getForkPath() string      { return f.path + ".fork" }
func (f checkpointFile) getCommitteePath() string { return f.path + ".committee" }
func (f checkpointFile) getReservePath() string   { return f.path + ".reserve" }
func (f checkpointFile) getStatePath() string     { return f.path + ".state" }

// loadState ignores a file that is damaged or belongs to another network. Without it, a truncation is only reported again.
func (f checkpointFile) loadState() (state stateRecord) {
	empty := stateRecord{FormatVersion: stateFormatVersion, NetworkID: f.genesis.NetworkID()}
	if jsonfile.Read(f.getStatePath(), &state) != nil || state.FormatVersion != stateFormatVersion || state.NetworkID != empty.NetworkID {
		return empty
	}
	return state
}

// loadCheckpoint includes the state beside the file.
func (f checkpointFile) loadCheckpoint() (*Checkpoint, error) {
	stored, err := readCheckpoint(f.path, f.genesis)
	if err == nil && !hasHistoryProofs(stored) {
		stored.UnconfirmedFrom = cmp.Or(stored.UnconfirmedFrom, f.loadState().UnconfirmedFrom)
	}
	return stored, err
}

// loadTruncation returns the truncation of the file or nil, and verifies no certificate.
func (f checkpointFile) loadTruncation() *TruncatedError {
	var stored Checkpoint
	if data, err := os.ReadFile(f.path); err == nil && json.Unmarshal(data, &stored) == nil &&
		stored.Header.NetworkID == f.genesis.NetworkID() {
		return stored.Truncation
	}
	return nil
}

// saveState requires the lock, and precedes save, so that no crash removes a truncation without its acknowledgement.
func (f checkpointFile) saveState(checkpoint *Checkpoint, acknowledged trust.TruncationSet) error {
	stored := f.loadState()
	next := stateRecord{stored.FormatVersion, stored.NetworkID, stored.Acknowledged.Add(acknowledged...), 0}
	if !hasHistoryProofs(checkpoint) {
		next.UnconfirmedFrom = checkpoint.UnconfirmedFrom
	}
	if reflect.DeepEqual(next, stored) {
		return nil
	}
	if err := jsonfile.Write(f.getStatePath(), next, 0o644); err != nil {
		return fmt.Errorf("write the state of the checkpoint file: %w", err)
	}
	return nil
}

// loadCommittee returns the cached committee, which saves the next process its largest request, or nil.
func (f checkpointFile) loadCommittee() (committee *chain.Committee) {
	if jsonfile.Read(f.getCommitteePath(), &committee) != nil {
		return nil
	}
	return committee
}

func (f checkpointFile) checkWritable() error {
	probe, err := renameio.TempFile(filepath.Dir(f.path), f.path)
	if err != nil {
		return fmt.Errorf("checkpoint file %s is not writable: %w", f.path, err)
	}
	return probe.Cleanup()
}

// loadFork returns nil if the fork file does not exist.
func (f checkpointFile) loadFork() (*ForkError, error) {
	var record forkRecord
	switch err := jsonfile.Read(f.getForkPath(), &record); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read fork file: %w", err)
	case record.FormatVersion != forkFormatVersion:
		return nil, fmt.Errorf("fork file %s has format_version %d, expected %d",
			f.getForkPath(), record.FormatVersion, forkFormatVersion)
	}
	return &ForkError{
		Trusted: chain.CertifiedHeader(record.Trusted), Conflicting: record.Conflicting, Proof: record.Proof, File: f.getForkPath(),
	}, nil
}

// acquireLock excludes the writes of other processes until the caller closes the lock.
func (f checkpointFile) acquireLock(ctx context.Context) (*flock.Flock, error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock := flock.New(f.path+".lock", flock.SetPermissions(0o644))
	// A free lock needs no time, so ctx may have ended.
	if isLocked, _ := lock.TryLock(); isLocked {
		return lock, nil
	}
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return nil, fmt.Errorf("lock checkpoint file %s: %w", f.path, err)
	}
	return lock, nil
}

// save requires the lock, and accepts a nil committee. It also allocates the space that saveFork needs on a full disk.
func (f checkpointFile) save(checkpoint *Checkpoint, committee *chain.Committee) error {
	if err := jsonfile.Write(f.path, checkpoint.ConvertForFile(), 0o644); err != nil {
		return fmt.Errorf("write checkpoint file: %w", err)
	}
	if cached := f.loadCommittee(); committee != nil && (cached == nil || cached.Hash() != committee.Hash()) {
		_ = jsonfile.Write(f.getCommitteePath(), committee, 0o644) // Any endpoint can supply it again.
	}
	if info, err := os.Stat(f.getReservePath()); err == nil && info.Size() == forkReserveBytes {
		return nil
	}
	return os.WriteFile(f.getReservePath(), padRecord(nil), 0o644) //nolint:gosec // The proof of a fork is public.
}

func padRecord(data []byte) []byte {
	return append(data, bytes.Repeat([]byte(" "), max(0, forkReserveBytes-len(data)))...)
}

// saveFork keeps an earlier proof, and sets fork.File if it has written this one.
func (f checkpointFile) saveFork(fork *ForkError) error {
	if f.path == "" {
		return nil
	}
	record := forkRecord{forkFormatVersion, trustedHeader(fork.Trusted), fork.Conflicting, fork.Proof}
	err := jsonfile.Create(f.getForkPath(), record, 0o644)
	if _, statErr := os.Stat(f.getForkPath()); err != nil && statErr != nil && f.saveForkInReserve(record) == nil {
		err = nil
	}
	if err != nil {
		return fmt.Errorf("write fork file: %w", err)
	}
	fork.File = f.getForkPath()
	return nil
}

// saveForkInReserve overwrites the reserve in place and renames it, which needs no free block or inode.
func (f checkpointFile) saveForkInReserve(record forkRecord) error {
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	reserve, err := os.OpenFile(f.getReservePath(), os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	// A copy-on-write file system can refuse the write. An unreadable fork file still stops the next process.
	_, err = reserve.Write(padRecord(data))
	if err := errors.Join(err, reserve.Close(), os.Rename(f.getReservePath(), f.getForkPath())); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
