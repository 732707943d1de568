// Package jsonfile reads the project's JSON files strictly, and writes them atomically.
package jsonfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/pico-markets/oracle/chain"
)

// Read decodes the file at path with chain.UnmarshalStrict. Errors name path.
func Read(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := chain.UnmarshalStrict(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Write durably creates or replaces the file at path.
func Write(path string, value any, mode fs.FileMode) error {
	return write(path, value, mode, (*renameio.PendingFile).CloseAtomicallyReplace)
}

// Create is like Write, but fails with fs.ErrExist instead of replacing a file.
func Create(path string, value any, mode fs.FileMode) error {
	return write(path, value, mode, func(file *renameio.PendingFile) error {
		if err := file.Sync(); err != nil {
			return err
		}
		err := os.Link(file.Name(), path)
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s: %w", path, fs.ErrExist)
		}
		return err
	})
}

func write(path string, value any, mode fs.FileMode, publish func(*renameio.PendingFile) error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory.Name()), renameio.WithPermissions(mode))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // A leftover temporary file is harmless.
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(value); err != nil {
		return err
	}
	if err := publish(file); err != nil {
		return err
	}
	return directory.Sync()
}
