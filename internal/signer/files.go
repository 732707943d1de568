package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pico-markets/oracle/internal/store/disk"
)

// FileNames are the files of a home's admin directory that hold the operator's approvals. The signer keeps them for the
// next active node, without parsing them.
var FileNames = []string{"approvals.json", "proposals.json"}

// ReadFile returns the signer's copy of one of FileNames, which is empty if it has none.
func (s *Session) ReadFile(name string) ([]byte, error) {
	content, _, err := s.post(pathReadFile+"?name="+name, nil)
	return content, err
}

// WriteFile durably replaces the signer's copy of one of FileNames.
func (s *Session) WriteFile(name string, content []byte) error {
	_, _, err := s.post(pathWriteFile+"?name="+name, content)
	return err
}

// transferFile requires s.transfer.mutex, so a write of an ended session cannot follow the read of its successor.
func (s *Server) transferFile(e *exchange, body []byte) (err error) {
	name := e.request.URL.Query().Get("name")
	if !slices.Contains(FileNames, name) {
		return fmt.Errorf("name is %.80q, expected one of %q", name, FileNames)
	}
	path := filepath.Join(s.options.DataDirectory, name)
	if e.request.URL.Path == pathWriteFile {
		err = disk.ReplaceFile(path, body)
	} else if body, err = os.ReadFile(path); err == nil {
		_, _ = e.writer.Write(body) // The node detects a truncated body.
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	return nil
}
