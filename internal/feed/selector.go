package feed

import (
	"regexp"
	"strings"

	"github.com/tidwall/gjson"
)

// plainPathPattern matches a GJSON path without wildcards, queries, modifiers or escapes.
var plainPathPattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

// selector evaluates several GJSON paths on each entry of a response. gjson scans an entry once to find its end and once per path,
// which was most of a poll's cost. Here the plain paths share the first scan.
type selector struct{ fields []field }

// field is one path of a selector.
type field struct {
	// key is the first component of a plain path, and otherwise empty. rest is the remainder of that path.
	path, key, rest string
	// value is the JSON text at path in the last entry, or empty.
	value string
}

// newSelector gives no value to an empty path.
func newSelector(paths []string) selector {
	fields := make([]field, len(paths))
	for index, path := range paths {
		fields[index].path = path
		if plainPathPattern.MatchString(path) {
			fields[index].key, fields[index].rest, _ = strings.Cut(path, ".")
		}
	}
	return selector{fields}
}

// selectFields sets the value of every field from the entry at the start of text, and returns the entry's length, or 0 if it is invalid.
func (s selector) selectFields(text string) (length int) {
	for index := range s.fields {
		s.fields[index].value = ""
	}
	isObject := getByte(text, 0) == '{'
	if isObject {
		length = scanMembers(text, s.selectMember)
	} else {
		length = measureValue(text)
	}

	for index := range s.fields {
		if current := &s.fields[index]; current.path != "" && (current.key == "" || !isObject) {
			current.value = gjson.Get(text[:length], current.path).Raw
		}
	}
	return length
}

func (s selector) selectMember(key, text string) (length int) {
	length = measureValue(text)
	if length == 0 || key == "" {
		return length
	}
	for index := range s.fields {
		current := &s.fields[index]
		switch {
		case len(current.key) != len(key) || current.key[0] != key[0] || current.key != key || current.value != "":
			// The first two conditions save most calls of the string comparison.
		case current.rest == "":
			current.value = text[:length]
		case text[0] == '{' || text[0] == '[':
			current.value = gjson.Get(text[:length], current.rest).Raw
		}
	}
	return length
}

// getText returns a JSON string's content or a number's exact digits, and "" for other types.
func getText(value string) string {
	switch {
	case value == "":
		return ""
	case value[0] == '-' || value[0] >= '0' && value[0] <= '9':
		return value
	case value[0] != '"' || len(value) < 2:
		return ""
	case strings.IndexByte(value, '\\') >= 0:
		return gjson.Parse(value).Str
	}
	return value[1 : len(value)-1]
}
