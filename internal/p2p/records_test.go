package p2p

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// appendRecords appends the records in which TLS 1.3 sends one write of plaintextBytes.
func appendRecords(ciphertext []byte, plaintextBytes int) []byte {
	for ; plaintextBytes > 0; plaintextBytes -= maxRecordPayload {
		length := min(plaintextBytes, maxRecordPayload) + recordOverheadBytes - recordHeaderBytes
		ciphertext = binary.BigEndian.AppendUint16(append(ciphertext, 23, 3, 3), uint16(length))
		ciphertext = append(ciphertext, make([]byte, length)...)
	}
	return ciphertext
}

// A frame that ends near the end of a record needs the most records for its size.
func TestRecordBudgetAdmitsHonestFramesAtRecordBoundaries(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var ciphertext []byte
	var frameSizes []int
	for range 500 {
		writeBytes := 0
		for range 1 + random.IntN(3) {
			size := max(0, random.IntN(3)*maxRecordPayload+random.IntN(3*headerBytes)-2*headerBytes)
			frameSizes = append(frameSizes, size)
			writeBytes += headerBytes + size
		}
		ciphertext = appendRecords(ciphertext, writeBytes)
	}

	reader := &recordReader{source: bytes.NewReader(ciphertext), budgetBytes: 1}
	decryptedBytes := 0
	readPlaintext := func(byteCount int) {
		for decryptedBytes < byteCount {
			var header [recordHeaderBytes]byte
			_, err := io.ReadFull(reader, header[:])
			require.NoError(t, err)
			length := int(binary.BigEndian.Uint16(header[3:]))
			_, err = io.CopyN(io.Discard, reader, int64(length))
			require.NoError(t, err)
			decryptedBytes += recordHeaderBytes + length - recordOverheadBytes
		}
		decryptedBytes -= byteCount
	}
	for _, size := range frameSizes {
		readPlaintext(headerBytes)
		reader.allowFrame(size)
		readPlaintext(size)
	}
}
