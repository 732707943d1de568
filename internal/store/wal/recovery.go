package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/pico-markets/oracle/internal/store/disk"
)

func readDirectory(directory string) (records [][]byte, end position, err error) {
	var slots [2][]byte
	for slot, name := range slotNames {
		path := filepath.Join(directory, name)
		// A killed process can leave its last batch in the page cache only.
		if err := disk.SyncAndEvict(path, 0); err != nil {
			return nil, position{}, err
		}

		slots[slot], err = os.ReadFile(path)
		if errors.Is(err, syscall.EIO) {
			return nil, position{}, fmt.Errorf("%w: %w", disk.ErrDamaged, err)
		} else if err != nil {
			return nil, position{}, err
		}
	}
	watermark, err := os.ReadFile(filepath.Join(directory, watermarkName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, position{}, err
	}
	return recoverRecords(slots, watermark)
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
