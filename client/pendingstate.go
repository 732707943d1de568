package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const pendingFormatVersion = 1

// pendingState is what the next process must know besides the checkpoint.
type pendingState struct {
	// Headers have postponed branch checks that no endpoint has passed.
	Headers []trustedHeader `json:"headers,omitempty"`
	// EarlyRound is trustStore.earlyRound.
	EarlyRound storedArrival `json:"early_round,omitzero"`
}

type storedArrival struct {
	Round        uint64 `json:"round"`
	VerifiedAtMs int64  `json:"verified_at_ms"`
}

type pendingRecord struct {
	FormatVersion int          `json:"format_version"`
	Pending       pendingState `json:"pending"`
}

func (f checkpointFile) getPendingPath() string { return f.path + ".pending" }

func (f checkpointFile) loadPending() (pendingState, error) {
	var record pendingRecord
	isOfOtherNetwork := func(header trustedHeader) bool { return header.NetworkID != f.genesis.NetworkID() }
	switch err := jsonfile.Read(f.getPendingPath(), &record); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return pendingState{}, fmt.Errorf("read the file of pending fork checks: %w", err)
	case record.FormatVersion != pendingFormatVersion:
		return pendingState{}, fmt.Errorf("%s has format_version %d, expected %d",
			f.getPendingPath(), record.FormatVersion, pendingFormatVersion)
	case slices.ContainsFunc(record.Pending.Headers, isOfOtherNetwork):
		return pendingState{}, fmt.Errorf("%s has a header whose network_id is not %s", f.getPendingPath(), f.genesis.NetworkID())
	}
	return record.Pending, nil
}

// updatePending requires the lock. It replaces the stored state with the result of merge, and keeps no empty file.
func (f checkpointFile) updatePending(merge func(stored pendingState) pendingState) error {
	stored, err := f.loadPending()
	if err != nil {
		return err
	}
	switch merged := merge(stored); {
	case reflect.DeepEqual(merged, stored):
		return nil
	case reflect.DeepEqual(merged, pendingState{}):
		return os.Remove(f.getPendingPath())
	default:
		return jsonfile.Write(f.getPendingPath(), pendingRecord{pendingFormatVersion, merged}, 0o644)
	}
}

// importPending adds the state that a process has stored in the file at path, and returns the headers that do not fit.
func (t *trustStore) importPending(state pendingState, path string) (excess []trustedHeader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, stored := range state.Headers {
		header := new(chain.CertifiedHeader(stored))
		switch {
		case t.postponedChecks.hasHeader(header):
		case t.postponedChecks.addHeader(header) == nil:
			t.markStored(header, path)
		default:
			excess = append(excess, stored)
		}
	}
	t.recordArrival(state.EarlyRound.Round, time.UnixMilli(state.EarlyRound.VerifiedAtMs))
	return excess
}

// confirmRemovedChecks keeps this process from restoring the checks that another one has removed from the pending file.
func (t *trustStore) confirmRemovedChecks(stored pendingState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.postponedChecks.markConfirmed(func(hash chain.Hash) bool {
		return t.storedPaths[hash] == t.file.getPendingPath() &&
			!slices.ContainsFunc(stored.Headers, func(header trustedHeader) bool { return header.HeaderHash == hash })
	})
}

func (t *trustStore) exportPending() (state pendingState) {
	now := t.now()
	for _, header := range t.postponedChecks.listUnconfirmed(t.genesis.RoundAt(now.Add(-t.maxAge).UnixMilli())) {
		state.Headers = append(state.Headers, trustedHeader(*header))
	}
	if early := t.earlyRound.Load(); early != nil && !t.genesis.IsStale(t.genesis.SampleTimeMs(early.round), now.UnixMilli()) {
		state.EarlyRound = storedArrival{early.round, early.verifiedAt.UnixMilli()}
	}
	return state
}
