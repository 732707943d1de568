// Package tomlfile reads the project's TOML files strictly.
package tomlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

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
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(value)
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
		// The decoder would name the first byte of a multibyte character as a character of its own.
		if character, size := utf8.DecodeRune(sliceFromPosition(data, line, column)); size > 1 {
			return fmt.Errorf("line %d, column %d: unexpected character %#U outside quotes", line, column, character)
		}
		if key := invalid.Key(); len(key) > 0 {
			return fmt.Errorf("line %d, column %d: key %.80q: %w", line, column, strings.Join(key, "."), err)
		}
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	var document any
	if err := cmp.Or(err, toml.Unmarshal(data, &document)); err != nil {
		return err
	}
	return checkKeyCase("", document, reflect.TypeOf(value))
}

// sliceFromPosition returns data from a line and a byte column on, both counted from 1.
func sliceFromPosition(data []byte, line, column int) []byte {
	for range line - 1 {
		_, data, _ = bytes.Cut(data, []byte("\n"))
	}
	return data[min(max(column-1, 0), len(data)):]
}

// checkKeyCase rejects two keys that set one struct field. The decoder ignores their case, and keeps the last value.
func checkKeyCase(path string, document any, target reflect.Type) (err error) {
	for target.Kind() == reflect.Pointer || target.Kind() == reflect.Slice {
		target = target.Elem()
	}
	if elements, isArray := document.([]any); isArray {
		for _, element := range elements {
			err = cmp.Or(err, checkKeyCase(path, element, target))
		}
	}
	table, _ := document.(map[string]any)
	spellings := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if other, isDuplicate := spellings[strings.ToLower(key)]; isDuplicate && target.Kind() == reflect.Struct {
			return fmt.Errorf("keys %.80q and %.80q are the same setting, expected one of them", path+other, path+key)
		}
		spellings[strings.ToLower(key)] = key
		err = cmp.Or(err, checkKeyCase(path+key+".", table[key], findValueType(target, key)))
	}
	return err
}

func findValueType(table reflect.Type, key string) reflect.Type {
	switch table.Kind() {
	case reflect.Map:
		return table.Elem()
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(table) {
			if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); strings.EqualFold(cmp.Or(name, field.Name), key) {
				return field.Type
			}
		}
	}
	return reflect.TypeFor[any]()
}

// Duration is a time.Duration written as a Go duration string, such as "1m30s", or with leading
// days, such as "7d". It is a struct because the decoder would store a bare integer in an integer
// type as nanoseconds.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = parseDuration(string(text)); err != nil {
		// For a bare number, the decoder reports a position only with this error type.
		return unstable.NewParserError(text, `%.40q is not a quoted duration such as "30s" or "1h30m", in the units d, h, m, s and ms`,
			text)
	}
	return nil
}

var leadingDays = regexp.MustCompile(`^([\d.]+)d(\d.*)?$`)

func parseDuration(text string) (time.Duration, error) {
	match := leadingDays.FindStringSubmatch(text)
	if match == nil {
		return time.ParseDuration(text)
	}
	daysAsHours, daysErr := time.ParseDuration(match[1] + "h")
	rest, restErr := time.ParseDuration(cmp.Or(match[2], "0"))
	if daysAsHours > (math.MaxInt64-rest)/24 {
		return 0, fmt.Errorf("duration %q overflows", text)
	}
	return 24*daysAsHours + rest, cmp.Or(daysErr, restErr)
}

// CheckRange returns an error that names key unless value is from minimum to maximum. NaN is out of range.
func CheckRange[Number int | float64](key string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
}
