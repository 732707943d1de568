package chain

import (
	"bytes"
	"errors"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// strictOptions differ from encoding/json, which keeps the last of several values of one key, and ignores the case of keys.
var strictOptions = json.JoinOptions(
	jsonv1.DefaultOptionsV1(), json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(false), jsontext.AllowDuplicateNames(false),
)

// UnmarshalStrict decodes one JSON value from a file's content. It honors a byte order mark, and rejects
// unknown keys, keys in another case, duplicate keys and trailing data, so that every JSON reader sees the same values.
func UnmarshalStrict(data []byte, value any) error {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return err
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data))
	document, err := decoder.ReadValue()
	if errors.Is(err, io.EOF) {
		return errors.New("the file is empty, expected a JSON value")
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(document, value, strictOptions); err != nil {
		return err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected data after the JSON value")
	}
	return nil
}
