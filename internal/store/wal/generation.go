package wal

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/internal/store/disk"
)

// generationMarkerPrefix starts the name of an empty file that each Reset renames. Copying an old log over the files in
// place leaves the newer name. The marker may lag or be missing, so it is never synced, and its errors are ignored.
const generationMarkerPrefix = "generation-"

func (p position) formatMarkerPrefix() string {
	return fmt.Sprintf("%s%x-", generationMarkerPrefix, p.logID)
}

// formatMarkerName returns names that sort by generation.
func (p position) formatMarkerName() string {
	return fmt.Sprintf("%s%020d", p.formatMarkerPrefix(), p.generation)
}

func listGenerationMarkers(directory string) (names []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), generationMarkerPrefix) {
			names = append(names, entry.Name())
		}
	}
	return names
}

// isOverwritten reports whether directory has held a later generation than end, or another log that may be later.
// Another log is earlier only if it was last opened, which sets its marker's modification time, before birthTimeNs (0 if unknown).
func isOverwritten(directory string, end position, birthTimeNs int64) bool {
	return slices.ContainsFunc(listGenerationMarkers(directory), func(name string) bool {
		if strings.HasPrefix(name, end.formatMarkerPrefix()) {
			return name > end.formatMarkerName()
		}
		marker, err := os.Stat(filepath.Join(directory, name))
		return err != nil || birthTimeNs == 0 || marker.ModTime().UnixNano() >= birthTimeNs
	})
}

// createGenerationMarker also removes the markers of earlier generations.
func (l *Log) createGenerationMarker() {
	directory, currentName := filepath.Join(l.dataDirectory, directoryName), l.end.formatMarkerName()
	_ = os.WriteFile(filepath.Join(directory, currentName), nil, disk.FileMode)
	for _, name := range listGenerationMarkers(directory) {
		if name != currentName {
			_ = os.Remove(filepath.Join(directory, name))
		}
	}
}

func (l *Log) renameGenerationMarker(previous position) {
	directory := filepath.Join(l.dataDirectory, directoryName)
	if os.Rename(filepath.Join(directory, previous.formatMarkerName()), filepath.Join(directory, l.end.formatMarkerName())) != nil {
		l.createGenerationMarker()
	}
}
