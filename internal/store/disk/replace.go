package disk

import (
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// ReplaceFile atomically and durably creates or replaces the file at path, and creates its directory. Only the owner can read them.
func ReplaceFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return SyncPath(directory)
}
