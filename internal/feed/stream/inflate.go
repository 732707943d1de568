package stream

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/gzip"
)

var errInflatedSize = &failure{reason: ReasonTooLarge, message: "received a message that exceeds the size limit after decompression"}

// inflater decompresses the messages of one connection.
type inflater struct {
	input  bytes.Reader
	reader gzip.Reader
	output bytes.Buffer
}

// inflateMessage returns the content of a gzip message, in a buffer that the next call overwrites.
func (i *inflater) inflateMessage(message []byte, maxBytes int64) ([]byte, error) {
	i.input.Reset(message)
	i.output.Reset()
	if i.reader.Reset(&i.input) != nil {
		return nil, errMalformed
	}
	switch length, err := i.output.ReadFrom(io.LimitReader(&i.reader, maxBytes+1)); {
	case err != nil:
		return nil, errMalformed
	case length > maxBytes:
		return nil, errInflatedSize
	}
	return i.output.Bytes(), nil
}
