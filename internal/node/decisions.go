package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/signer"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// signerFiles is the part of a *signer.Session that keeps signer.FileNames.
type signerFiles interface {
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, content []byte) error
}

// absentFileContent is the signer's copy of a file that the active node lacks. Without it, a later node would upload an outdated file.
var absentFileContent = []byte("null")

// fetchDecisionFiles replaces the operator's approvals in the home with those at the signer, which the previous active node has
// written. If the signer has none, as after the move of the key, it gets those of the home.
func fetchDecisionFiles(session signerFiles, homeDirectory string) error {
	directory := admin.GetDirectory(homeDirectory)
	for _, name := range signer.FileNames {
		path := filepath.Join(directory, name)
		content, err := session.ReadFile(name)
		if err != nil {
			return err
		}
		local, readErr := os.ReadFile(path)
		if errors.Is(readErr, fs.ErrNotExist) {
			local, readErr = absentFileContent, nil
		}
		switch {
		case len(content) == 0 && readErr != nil:
			err = readErr
		case len(content) == 0:
			err = session.WriteFile(name, local)
		case bytes.Equal(content, local):
		case bytes.Equal(content, absentFileContent):
			err = os.Remove(path)
		default:
			err = disk.ReplaceFile(path, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mentionSignerCopy extends an error of the operator's decisions, because the next session would restore a file that is deleted here.
func (d *driver) mentionSignerCopy(err error) error {
	if err == nil || d.signer == nil {
		return err
	}
	return fmt.Errorf("%w; if the signer's data directory has a copy of a damaged file, delete that too", err)
}

// writeDecisionFile is jsonfile.Write for one of signer.FileNames. It writes the copy of a separate signer first.
func (d *driver) writeDecisionFile(path string, value any, mode fs.FileMode) error {
	if d.isStandby() {
		return errors.New("this node is a standby: run the command on the active node, whose approvals pass to this one at a takeover")
	}
	if d.session != nil {
		content, err := json.Marshal(value)
		if err == nil {
			err = d.session.WriteFile(filepath.Base(path), content)
		}
		if err != nil {
			return err
		}
	}
	return jsonfile.Write(path, value, mode)
}
