package feed

import (
	"math/bits"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"
)

// plainPathPattern matches a GJSON path without wildcards, queries, modifiers or escapes.
var plainPathPattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

// maxPlainFieldCount is the size of member.fieldIndexes. gjson evaluates any further path.
const maxPlainFieldCount = 64

// selector evaluates several GJSON paths on each entry of a response. gjson scans an entry once to find its end and once per path,
// which was most of a poll's cost. Here the plain paths share the first scan.
type selector struct {
	fields []field
	// members and closing are the text around the values of the last object that was scanned. Entries usually repeat it.
	members []member
	closing string
}

// member is the position of one value in an object.
type member struct {
	// prefix is the text from the previous value on, with the key.
	prefix string
	// fieldIndexes has one bit for each field with that key.
	fieldIndexes uint64
}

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
		if index < maxPlainFieldCount && plainPathPattern.MatchString(path) {
			fields[index].key, fields[index].rest, _ = strings.Cut(path, ".")
		}
	}
	return selector{fields: fields}
}

// selectFields sets the value of every field from the entry at the start of text, and returns the entry's length, or 0 if it is invalid.
func (s *selector) selectFields(text string) (length int) {
	isObject := getByte(text, 0) == '{'
	if !isObject {
		s.clearFields()
		length = measureValue(text)
	} else if length = s.matchMembers(text); length == 0 && s.learnMembers(text) {
		length = s.matchMembers(text)
	}

	for index := range s.fields {
		if current := &s.fields[index]; current.path != "" && (current.key == "" || !isObject) {
			current.value = gjson.Get(text[:length], current.path).Raw
		}
	}
	return length
}

func (s *selector) clearFields() {
	for index := range s.fields {
		s.fields[index].value = ""
	}
}

// learnMembers sets s.members and s.closing from the object at the start of text, and reports whether it is valid.
func (s *selector) learnMembers(text string) bool {
	s.members, s.closing = s.members[:0], ""
	previousEnd := 0
	length := scanMembers(text, func(key, rest string) int {
		start, valueLength := len(text)-len(rest), measureValue(rest)
		learned := member{prefix: text[previousEnd:start]}
		for index := range s.fields {
			if key != "" && s.fields[index].key == key {
				learned.fieldIndexes |= 1 << index
			}
		}
		s.members, previousEnd = append(s.members, learned), start+valueLength
		return valueLength
	})
	if length > 0 {
		s.closing = text[previousEnd:length]
	}
	return length > 0
}

// matchMembers sets the fields with plain paths, and returns the length of the object at the start of text.
// It returns 0 unless that object is valid and differs from the learned one only in its values.
func (s *selector) matchMembers(text string) (length int) {
	s.clearFields()
	for _, expected := range s.members {
		rest, hasPrefix := strings.CutPrefix(text[length:], expected.prefix)
		if !hasPrefix {
			return 0
		}
		value := rest[:measureValue(rest)]
		if value == "" {
			return 0
		}
		for indexes := expected.fieldIndexes; indexes != 0; indexes &= indexes - 1 {
			s.fields[bits.TrailingZeros64(indexes)].selectValue(value)
		}
		length += len(expected.prefix) + len(value)
	}
	if s.closing == "" || !strings.HasPrefix(text[length:], s.closing) {
		return 0
	}
	return length + len(s.closing)
}

// selectValue takes the value of a member with f.key. The first one that has the path counts.
func (f *field) selectValue(value string) {
	switch {
	case f.value != "":
	case f.rest == "":
		f.value = value
	case value[0] == '{' || value[0] == '[':
		f.value = gjson.Get(value, f.rest).Raw
	}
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
