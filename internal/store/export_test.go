package store

import (
	"os"
	"syscall"
	"testing"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// OpenWithUnreadableTail returns a store of four rounds, of which the last two give an I/O error.
func OpenWithUnreadableTail(t *testing.T) (*Store, *chain.Genesis) {
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 4)...)
	f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
		if offset > int64(len(buffer)) {
			return 0, syscall.EIO
		}
		return file.ReadAt(buffer, offset)
	}
	f.openWithoutScrub()
	return f.store, f.options.Genesis
}
