package stream

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

// decodeMessage returns what unmarshalMessage decodes from text. scan does that without reflection, for the subset of JSON
// that a scanner accepts. It must fail at each key of T that it does not read. The vendors' updates are all in that
// subset (journal/stream-decoding.md).
func decodeMessage[T any](text []byte, scan func(text string) (message T, isValid bool)) (T, error) {
	if len(text) <= largeMessageBytes {
		if message, isValid := scan(string(text)); isValid {
			return message, nil
		}
	}
	var message T
	err := unmarshalMessage(text, &message)
	return message, err
}

// scanner reads JSON without whitespace, escapes, exponents, non-ASCII text or repeated keys.
// After any other input, all reads return zero and isComplete returns false.
type scanner struct {
	text     string
	position int
}

func (s *scanner) fail() { s.position = len(s.text) + 1 }

// isComplete reports whether all of the text has been read without a failure.
func (s *scanner) isComplete() bool { return s.position == len(s.text) }

// accept consumes character if it is next.
func (s *scanner) accept(character byte) bool {
	if s.position < len(s.text) && s.text[s.position] == character {
		s.position++
		return true
	}
	return false
}

func (s *scanner) expect(character byte) {
	if !s.accept(character) {
		s.fail()
	}
}

// nextElement reads up to the element with the given index of an array, or returns false after the array's end.
func (s *scanner) nextElement(index int) bool { return s.nextMember(index, '[', ']') }

func (s *scanner) nextMember(index int, opener, closer byte) bool {
	if index == 0 {
		s.expect(opener)
	}
	if s.accept(closer) {
		return false
	}
	if index > 0 {
		s.expect(',')
	}
	if s.isComplete() {
		s.fail()
	}
	return s.position < len(s.text)
}

// objectKeys is the state of one object.
type objectKeys struct {
	// current is the key of the next value.
	current      string
	count        int
	fingerprints [24]uint32
}

// nextKey reads up to the next value of an object, or returns false after the object's end.
func (s *scanner) nextKey(keys *objectKeys) bool {
	if !s.nextMember(keys.count, '{', '}') {
		return false
	}
	key := s.readString()
	s.expect(':')
	if key == "" || keys.count == len(keys.fingerprints) {
		s.fail()
		return false
	}
	fingerprint := uint32(len(key))<<24 | uint32(key[0])<<16 | uint32(key[len(key)/2])<<8 | uint32(key[len(key)-1])
	if slices.Contains(keys.fingerprints[:keys.count], fingerprint) {
		s.fail()
		return false
	}
	keys.current, keys.fingerprints[keys.count] = key, fingerprint
	keys.count++
	return true
}

func (s *scanner) readString() string {
	s.expect('"')
	text, start := s.text, s.position
	for end := start; end < len(text); end++ {
		if character := text[end]; character == '"' {
			s.position = end + 1
			return text[start:end]
		} else if character-' ' > '~'-' ' || character == '\\' {
			break
		}
	}
	s.fail()
	return ""
}

// readDigits reads at least one digit as the continuation of value, which wraps around after 19.
func (s *scanner) readDigits(value uint64) (result uint64, digitCount int) {
	text, end := s.text, s.position
	for ; end < len(text) && text[end]-'0' <= 9; end++ {
		value = 10*value + uint64(text[end]-'0')
	}
	if digitCount, s.position = end-s.position, end; digitCount == 0 {
		s.fail()
	}
	return value, digitCount
}

// maxDigitCount digits fit an int64.
const maxDigitCount = 18

// readUnsigned reads an integer of at most maxDigitCount digits.
func (s *scanner) readUnsigned() uint64 {
	value, digitCount := s.readDigits(0)
	if digitCount > maxDigitCount || digitCount > 1 && s.text[s.position-digitCount] == '0' {
		s.fail()
	}
	return value
}

// readNumber returns the same value as parseDecimal.
func (s *scanner) readNumber() decimal {
	start := s.position
	isNegative := s.accept('-')
	mantissa, fractionDigitCount := s.readUnsigned(), 0
	if s.accept('.') {
		mantissa, fractionDigitCount = s.readDigits(mantissa)
	}
	switch {
	case s.position > len(s.text):
		return 0
	case isNegative || s.position-start > maxDigitCount+1 || mantissa > 1<<53:
		return parseDecimal(s.text[start:s.position])
	}
	// Both operands are exact, so the quotient is rounded correctly.
	return decimal(float64(mantissa) / math.Pow10(fractionDigitCount))
}

// readDecimal reads a number, or a string that holds one.
func (s *scanner) readDecimal() decimal {
	isQuoted := s.accept('"')
	value := s.readNumber()
	if isQuoted {
		s.expect('"')
	}
	return value
}

// integer is a JSON integer, or a string that holds one.
type integer int64

func (i *integer) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(bytes.Trim(text, `"`), (*int64)(i))
}

func (s *scanner) readInteger() integer {
	isQuoted := s.accept('"')
	value := s.readUnsigned()
	if isQuoted {
		s.expect('"')
	}
	return integer(value)
}

func (s *scanner) readDecimals() []decimal {
	elements := make([]decimal, 0, 4)
	for s.nextElement(len(elements)) {
		elements = append(elements, s.readDecimal())
	}
	return elements
}

func (s *scanner) readLevels() (levels []level) {
	for s.nextElement(len(levels)) {
		s.expect('[')
		price := s.readDecimal()
		s.expect(',')
		levels = append(levels, level{price, s.readDecimal()})
		s.expect(']')
	}
	return levels
}

// readTime reads an RFC 3339 time in UTC.
func (s *scanner) readTime() time.Time {
	text := s.readString()
	value, err := time.Parse(time.RFC3339, text)
	// Unlike RFC 3339, time.Parse accepts an hour of one digit and a decimal comma.
	if err != nil || text[len("2006-01-02T15")] != ':' || text[len("2006-01-02T15:04:05")] == ',' || text[len(text)-1] != 'Z' {
		s.fail()
	}
	return value
}

// skipScalar reads a string or a number. It fails if the key is one of decodedKeys, which unmarshalMessage would not ignore.
func (s *scanner) skipScalar(keys *objectKeys, decodedKeys ...string) {
	switch {
	case s.position >= len(s.text) || slices.Contains(decodedKeys, keys.current):
		s.fail()
	case s.text[s.position] == '"':
		s.readString()
	default:
		s.accept('-')
		s.readUnsigned()
		if s.accept('.') {
			s.readDigits(0)
		}
	}
}
