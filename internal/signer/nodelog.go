package signer

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/pico-markets/oracle/internal/store/wal"
)

// nodeLog stores the write-ahead log of the active node. The signer parses none of its records, which hold peers' messages.
type nodeLog struct {
	dataDirectory string

	mutex sync.Mutex
	// log is nil until the first read. size is what its records count against maxLogBytes.
	log    *wal.Log
	size   int
	isLost bool
}

// readRecords returns the log as it is on disk. Since session has started, no earlier one can write.
func (l *nodeLog) readRecords(session context.Context) (recovery wal.Recovery, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if session.Err() != nil {
		return recovery, errUnknownSession
	}
	if err = l.closeFiles(); err == nil {
		l.log, recovery, err = wal.Open(l.dataDirectory)
	}
	if err != nil {
		return recovery, fmt.Errorf("%w: open the write-ahead log: %w", errDisk, err)
	}
	l.size = measureRecords(recovery.Records)
	l.isLost = recovery.IsLost
	return recovery, nil
}

// writeRecords returns nil once records are durable. With isReset they replace the log.
func (l *nodeLog) writeRecords(session context.Context, records [][]byte, isReset bool) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size := measureRecords(records)
	if !isReset {
		size += l.size
	}
	switch {
	case session.Err() != nil:
		return errUnknownSession
	case l.log == nil:
		return errors.New("the log must be read before a write")
	case size > maxLogBytes:
		return fmt.Errorf("the log would have %d bytes, and the limit is %d", size, maxLogBytes)
	case isReset:
		err = l.log.Reset(records)
	case l.isLost:
		return wal.ErrLost
	default:
		err = l.log.Append(records)
	}
	if err != nil {
		return fmt.Errorf("%w: write the write-ahead log: %w", errDisk, err)
	}
	l.size, l.isLost = size, false
	return nil
}

func (l *nodeLog) close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.closeFiles()
}

func (l *nodeLog) closeFiles() error {
	log := l.log
	if l.log = nil; log == nil {
		return nil
	}
	return log.Close()
}
