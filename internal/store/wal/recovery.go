package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/pico-markets/oracle/internal/store/disk"
)

// errUnwritable stops a start without discarding the log, whose content may be intact.
var errUnwritable = errors.New("cannot sync the log")

// isLost reports whether err means that a file is missing, damaged or unreadable.
func isLost(err error) bool {
	if errors.Is(err, errUnwritable) {
		return false
	}
	return errors.Is(err, disk.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// readDirectory returns the records of the log in directory, and the position after them.
func readDirectory(directory string) (records [][]byte, end position, err error) {
	var slots [2][]byte
	for slot, name := range slotNames {
		if slots[slot], err = readSlot(filepath.Join(directory, name)); err != nil {
			return nil, position{}, err
		}
	}
	watermark, err := os.ReadFile(filepath.Join(directory, watermarkName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, position{}, err
	}
	if records, end, err = recoverRecords(slots, watermark); err != nil {
		return nil, position{}, err
	}

	// Without the watermark, a damaged last batch would pass for a torn one. The first releases created an empty log without it.
	isNeverOpened := len(watermark) == 0 && end.generation == 0 && len(records) == 0 &&
		bytes.Equal(slots[1], make([]byte, preallocatedSize))
	if _, _, err := parsePosition(watermark); err != nil && !isNeverOpened {
		return nil, position{}, fmt.Errorf("watermark of the write-ahead log: %w", err)
	}
	return records, end, nil
}

// readSlot returns only durable content. A killed process, or a failed sync, can leave a batch in the page cache alone.
func readSlot(path string) ([]byte, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	if err := errors.Join(disk.SyncAndEvict(path, 0), disk.RewriteTail(path, math.MaxInt64)); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnwritable, err)
	}
	return os.ReadFile(path)
}

// recoverRecords returns the records of the newest generation, up to the first invalid batch.
// That batch is a torn tail unless the watermark or a later batch proves that it was synced.
func recoverRecords(slots [2][]byte, watermark []byte) (records [][]byte, end position, err error) {
	if end, err = findNewestGeneration(slots); err != nil {
		return nil, position{}, err
	}
	for {
		body, isValid := readBatch(slots[end.slot()], end)
		if !isValid {
			break
		}
		batchRecords, err := splitRecords(body)
		if err != nil {
			return nil, position{}, err
		}
		records, end = append(records, batchRecords...), end.advance(disk.FrameHeaderSize+positionSize+len(body))
	}
	synced, _, err := parsePosition(watermark)
	if err == nil && (synced.logID != end.logID || synced.isAfter(end)) || hasLaterBatch(slots, end) {
		return nil, position{}, fmt.Errorf("%w: write-ahead log lacks synced records after offset %d of generation %d",
			disk.ErrDamaged, end.offset, end.generation)
	}
	return records, end, nil
}

// findNewestGeneration returns the start of the newest generation whose first batch is valid.
func findNewestGeneration(slots [2][]byte) (newest position, err error) {
	err = fmt.Errorf("%w: write-ahead log has no valid first batch", disk.ErrDamaged)
	for slot, content := range slots {
		start, _, parseErr := parsePosition(content)
		if errors.Is(parseErr, disk.ErrVersion) {
			return position{}, parseErr
		}
		if parseErr == nil && start.offset == 0 && start.slot() == slot && (err != nil || start.isAfter(newest)) {
			newest, err = start, nil
		}
	}
	return newest, err
}

func readBatch(content []byte, expected position) (body []byte, isValid bool) {
	if expected.offset >= int64(len(content)) {
		return nil, false
	}
	start, body, err := parsePosition(content[expected.offset:])
	return body, err == nil && start == expected
}

// hasLaterBatch reports whether a batch was written after the one at end, which must then have been synced.
func hasLaterBatch(slots [2][]byte, end position) bool {
	for _, content := range slots {
		for offset := blockSize; offset+disk.FrameHeaderSize < len(content); offset += blockSize {
			if !bytes.HasPrefix(content[offset+disk.FrameHeaderSize:], end.logID[:]) {
				continue
			}
			if start, _, err := parsePosition(content[offset:]); err == nil && start.isAfter(end) {
				return true
			}
		}
	}
	return false
}
