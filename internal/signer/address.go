package signer

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	// maxSequenceLead keeps a faulty node from signing an address that no later record can replace.
	maxSequenceLead = 24 * time.Hour
	// sequenceFileName holds the highest sequence number that the signer has signed, in decimal.
	sequenceFileName = "address-sequence"
)

// admitAddress also admits the successor of the highest signed sequence, because only that replaces a record from a fast clock.
func (s *Server) admitAddress(sequence uint64) error {
	s.addressMutex.Lock()
	defer s.addressMutex.Unlock()
	path := filepath.Join(s.options.DataDirectory, sequenceFileName)
	// A missing or damaged file leaves the limit of the clock.
	content, _ := os.ReadFile(path)
	highestSequence, err := strconv.ParseUint(string(content), 10, 63)
	if err != nil {
		highestSequence = 0
	}
	if limit := max(uint64(s.options.Now().Add(maxSequenceLead).UnixMilli()), highestSequence+1); sequence > limit {
		return fmt.Errorf("the address record has sequence %d, and the signer's clock allows up to %d", sequence, limit)
	}
	if sequence <= highestSequence {
		return nil
	}
	if err := disk.ReplaceFile(path, strconv.AppendUint(nil, sequence, 10)); err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	return nil
}
