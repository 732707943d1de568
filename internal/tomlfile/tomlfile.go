// Package tomlfile reads the project's TOML files strictly.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read decodes the file at path as Decode does. Errors start with path.
func Read(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := Decode(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode decodes data into value, whose fields keep their defaults for absent keys. It honors a
// byte order mark and rejects unknown keys. Errors name the line and the key.
func Decode(data []byte, value any) error {
	reader := transform.NewReader(bytes.NewReader(data), unicode.BOMOverride(transform.Nop))
	err := toml.NewDecoder(reader).DisallowUnknownFields().Decode(value)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		messages := make([]string, len(unknown.Errors))
		for index := range unknown.Errors {
			line, _ := unknown.Errors[index].Position()
			messages[index] = fmt.Sprintf("line %d: unknown key %.80q", line, strings.Join(unknown.Errors[index].Key(), "."))
		}
		return errors.New(strings.Join(messages, "; "))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		if key := invalid.Key(); len(key) > 0 {
			return fmt.Errorf("line %d, column %d: key %.80q: %w", line, column, strings.Join(key, "."), err)
		}
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}

// Duration is a time.Duration written as a Go duration string, such as "1m30s". It is a struct
// because the decoder would store a bare integer in an integer type as nanoseconds.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		// For a bare number, the decoder reports a position only with this error type.
		return unstable.NewParserError(text, `%.40q is not a quoted duration such as "30s"`, text)
	}
	return nil
}

// CheckRange returns an error that names key unless value is from minimum to maximum. NaN is out of range.
func CheckRange[Number int | float64](key string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
}
