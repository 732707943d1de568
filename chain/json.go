package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// UnmarshalStrict decodes one JSON value from a file's content. It honors a byte order mark, and
// rejects unknown keys and trailing data.
func UnmarshalStrict(data []byte, value any) error {
	decoder := json.NewDecoder(transform.NewReader(bytes.NewReader(data), unicode.BOMOverride(transform.Nop)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); errors.Is(err, io.EOF) {
		return errors.New("the file is empty, expected a JSON value")
	} else if err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected data after the JSON value")
	}
	return nil
}
