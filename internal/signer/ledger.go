package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const (
	ledgerFileName      = "ledger.json"
	ledgerFormatVersion = 1
)

// errDisk marks a failed read or write, which stops the signer.
var errDisk = errors.New("the signer's disk has failed")

type ledgerFile struct {
	FormatVersion int          `json:"format_version"`
	Reserved      floors       `json:"reserved"`
	Endorsements  endorsements `json:"endorsements,omitzero"`
}

// ledger is the history of this process, and a file with the positions at which any process may have signed. A later process refuses
// those, so one sync covers a round's signatures. No node can lower the reservations.
type ledger struct {
	path string
	// writeMutex is held during a write, for which signatures at reserved positions do not wait.
	writeMutex sync.Mutex
	isClosed   bool
	// endorsements requires writeMutex.
	endorsements endorsements

	mutex    sync.Mutex
	history  history
	reserved floors
}

// HasLedger reports whether a signer has signed with dataDirectory.
func HasLedger(dataDirectory string) bool {
	_, err := os.Lstat(filepath.Join(dataDirectory, ledgerFileName))
	return err == nil
}

// openLedger starts an empty ledger if dataDirectory has none. The nodes' fence covers the forgotten signatures.
func openLedger(dataDirectory string, logger *slog.Logger) (*ledger, error) {
	path := filepath.Join(dataDirectory, ledgerFileName)
	var file ledgerFile
	switch err := jsonfile.Read(path, &file); {
	case errors.Is(err, fs.ErrNotExist):
		logger.Warn("starting without a ledger of signatures, which is expected only at the first start", "file", path)
	case err != nil:
		return nil, fmt.Errorf("%w; if the file is damaged, delete it", err)
	case file.FormatVersion != ledgerFormatVersion:
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, file.FormatVersion, ledgerFormatVersion)
	}
	return &ledger{path: path, history: history{floors: file.Reserved}, reserved: file.Reserved, endorsements: file.Endorsements}, nil
}

// admitStatement returns nil once s conflicts with nothing that was signed, and its position is reserved.
func (l *ledger) admitStatement(s *statement) error {
	if s.isInEndorsementView() {
		return l.admitEndorsement(s)
	}
	l.mutex.Lock()
	err := l.history.admit(s)
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	return l.reserveRound(s.getPosition())
}

// admitEndorsement returns nil once the file holds s.
func (l *ledger) admitEndorsement(s *statement) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	admitted, err := l.endorsements.admit(s)
	if err != nil || slices.Equal(admitted.Newest, l.endorsements.Newest) {
		return err
	}
	if err := l.writeFile(l.getReserved(), admitted); err != nil {
		return err
	}
	l.endorsements = admitted
	return nil
}

// writeFile requires writeMutex.
func (l *ledger) writeFile(reserved floors, endorsed endorsements) error {
	if l.isClosed {
		return errUnknownSession
	}
	if err := jsonfile.Write(l.path, ledgerFile{ledgerFormatVersion, reserved, endorsed}, 0o600); err != nil {
		return fmt.Errorf("%w: write the ledger: %w", errDisk, err)
	}
	return nil
}

// reserveRound returns once the file covers at, and the price height of its round.
func (l *ledger) reserveRound(at position) error {
	at.Height += at.Height % 2
	if l.getReserved().covers(at) {
		return nil
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	previous := l.getReserved()
	reserved := previous.add(at)
	if slices.Equal(reserved, previous) {
		return nil
	}
	if err := l.writeFile(reserved, l.endorsements); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reserved = reserved
	return nil
}

func (l *ledger) getReserved() floors {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.reserved
}

// close prevents further writes, so that the caller can release the directory's lock.
func (l *ledger) close() {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.isClosed = true
}
