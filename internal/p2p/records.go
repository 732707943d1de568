package p2p

import (
	"encoding/binary"
	"io"
)

const (
	recordHeaderBytes = 5
	maxRecordPayload  = 16 << 10
	// recordCostBytes is charged for each record on top of its length. A KeyUpdate has 27 bytes, and costs a key derivation.
	recordCostBytes = 1 << 10
	// recordOverheadBytes is what TLS 1.3 adds to the plaintext of a record without padding.
	recordOverheadBytes = recordHeaderBytes + 17
	// handshakeBudgetBytes covers about twice the records of a handshake and a hello.
	handshakeBudgetBytes = 24 << 10
	// readAheadBytes holds a reveal of 400 pairs with the frames around it, so that one system call reads them.
	readAheadBytes = 2560
)

// recordReader passes the ciphertext of a connection to TLS, and bounds the records and padding that
// accompany each frame. The read rates count frames and plaintext, which this ties the cost of TLS to.
type recordReader struct {
	source io.Reader
	// budgetBytes must be positive at the start of a record. It is negative while a record holds unread frames.
	budgetBytes int
	// remainingBytes of the current record have not been passed on.
	remainingBytes int
	// pending is the part of storage that was read ahead.
	pending []byte
	storage [readAheadBytes]byte
}

// allowFrame grants the records of a frame with a payload of size bytes, and of the next frame's header.
// Unused budget expires, so a peer cannot save it up.
func (r *recordReader) allowFrame(size int) {
	recordCount := size/maxRecordPayload + 2
	r.budgetBytes = min(r.budgetBytes, 0) + headerBytes + size + recordCount*(recordCostBytes+recordOverheadBytes)
}

// Read never returns bytes of two records, so TLS processes no record that was not charged.
func (r *recordReader) Read(data []byte) (count int, err error) {
	if r.remainingBytes == 0 {
		if err := r.startRecord(); err != nil {
			return 0, err
		}
	}

	data = data[:min(len(data), r.remainingBytes)]
	if len(r.pending) == 0 {
		count, err = r.source.Read(data)
	} else {
		count = copy(data, r.pending)
		r.pending = r.pending[count:]
	}
	r.remainingBytes -= count
	return count, err
}

func (r *recordReader) startRecord() error {
	if len(r.pending) < recordHeaderBytes {
		keptCount := copy(r.storage[:], r.pending)
		count, err := io.ReadAtLeast(r.source, r.storage[keptCount:], recordHeaderBytes-keptCount)
		r.pending = r.storage[:keptCount+count]
		if err != nil {
			return err
		}
	}
	if r.budgetBytes <= 0 {
		return failureFlood.wrap("the peer sends more TLS records or padding than its frames need")
	}

	r.remainingBytes = recordHeaderBytes + int(binary.BigEndian.Uint16(r.pending[3:]))
	r.budgetBytes -= r.remainingBytes + recordCostBytes
	return nil
}
