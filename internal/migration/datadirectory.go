package migration

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// LockName is the file in the data directory that releases up to 0.2.1 lock instead of the directory.
// A store locks it too, or it could open the files while such a release is still writing them.
const LockName = "lock"

// Checkpoint is a stored round that the store accepted without its predecessors.
type Checkpoint struct {
	// Index is half of the round's height, and at least 2.
	Index, Round uint64
}

// Markers is the metadata that releases up to 0.2.2 kept in separate files.
type Markers struct {
	// Checkpoints are sorted by index, and distinct.
	Checkpoints []Checkpoint
	// EarlyArrival is the JSON of the arrival of a round that was dated in the future, or nil.
	EarlyArrival json.RawMessage
}

// ReadMarkers reads the marker files of dataDirectory, and fails only if its rounds cannot be listed. readPayload returns the payload
// of a framed file; a file that it cannot read is skipped. The files stay, so that the earlier release can still open the directory.
func ReadMarkers(dataDirectory string, readPayload func(path string) ([]byte, error)) (Markers, error) {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, "rounds"))
	if err != nil {
		return Markers{}, err
	}
	// A checkpoint is the name of an empty file among the rounds. Later releases copied those names into a list.
	var names []string
	list, err := readPayload(filepath.Join(dataDirectory, "checkpoint-markers"))
	if err != nil || json.Unmarshal(list, &names) != nil {
		names = nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}

	var markers Markers
	for _, name := range names {
		var parsed Checkpoint
		if _, err := fmt.Sscanf(name, "checkpoint-%d-%d-", &parsed.Index, &parsed.Round); err == nil && parsed.Index >= 2 {
			markers.Checkpoints = append(markers.Checkpoints, parsed)
		}
	}
	slices.SortStableFunc(markers.Checkpoints, func(a, b Checkpoint) int { return cmp.Compare(a.Index, b.Index) })
	markers.Checkpoints = slices.CompactFunc(markers.Checkpoints, func(a, b Checkpoint) bool { return a.Index == b.Index })

	if payload, err := readPayload(filepath.Join(dataDirectory, "early-arrival")); err == nil {
		markers.EarlyArrival = payload
	}
	return markers, nil
}

// RemoveObsoleteFiles deletes the caches of earlier releases from dataDirectory, which the caller must have locked.
// Those releases rebuild them from the rounds.
func RemoveObsoleteFiles(dataDirectory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dataDirectory, "proofs-1.index")),
		os.RemoveAll(filepath.Join(dataDirectory, "linked-history")))
}
