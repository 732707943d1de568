package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// UnmarshalStrict decodes one JSON value from a file's content. It honors a byte order mark, and
// rejects unknown keys, duplicate keys and trailing data.
func UnmarshalStrict(data []byte, value any) error {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); errors.Is(err, io.EOF) {
		return errors.New("the file is empty, expected a JSON value")
	} else if err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected data after the JSON value")
	}
	// encoding/json silently keeps the last of several values of one key, and ignores the case of keys.
	return jsontext.NewDecoder(bytes.NewReader(bytes.ToLower(data)), jsontext.AllowInvalidUTF8(true)).SkipValue()
}
