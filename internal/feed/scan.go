package feed

import (
	"encoding/binary"
	"math/bits"
	"strings"

	"github.com/tidwall/gjson"
)

// The functions of this file validate JSON while they measure it, because a separate validation was a third of a poll's parsing.
// Each takes text that starts with a value, and returns that value's length, or 0 if it is invalid.

// measureDocument returns len(text) if text is one value with optional whitespace, and otherwise 0. measure takes that value.
func measureDocument(text string, measure func(text string) int) int {
	start := skipWhitespace(text, 0)
	if length := measure(text[start:]); length == 0 || skipWhitespace(text, start+length) < len(text) {
		return 0
	}
	return len(text)
}

func measureValue(text string) int {
	switch getByte(text, 0) {
	case '"':
		return measureString(text)
	case '{', '[':
		return scanMembers(text, func(_, text string) int { return measureValue(text) })
	case 't', 'f', 'n':
		for _, literal := range [...]string{"true", "false", "null"} {
			if strings.HasPrefix(text, literal) {
				return len(literal)
			}
		}
	}
	return measureNumber(text)
}

// scanMembers calls visit for each member of the object or array at the start of text. visit takes the member's key,
// which is empty in an array, and text from its value on. It measures that value.
func scanMembers(text string, visit func(key, text string) int) int {
	closer := byte(']')
	if text[0] == '{' {
		closer = '}'
	}
	position := skipWhitespace(text, 1)
	if getByte(text, position) == closer {
		return position + 1
	}

	for {
		var key string
		if closer == '}' {
			keyLength := measureString(text[position:])
			key = getText(text[position : position+keyLength])
			position = skipWhitespace(text, position+keyLength)
			if keyLength == 0 || getByte(text, position) != ':' {
				return 0
			}
			position = skipWhitespace(text, position+1)
		}

		length := visit(key, text[position:])
		position = skipWhitespace(text, position+length)
		switch separator := getByte(text, position); {
		case length == 0 || separator != closer && separator != ',':
			return 0
		case separator == closer:
			return position + 1
		}
		position = skipWhitespace(text, position+1)
	}
}

func measureString(text string) int {
	if getByte(text, 0) != '"' {
		return 0
	}
	hasEscape := false
	for position := skipPlainCharacters(text, 1); position < len(text); position++ {
		switch character := text[position]; {
		case character > '"' && character != '\\':
		case character == '\\':
			hasEscape = true
			position++
		case character < ' ':
			return 0
		case character != '"':
		case hasEscape && !gjson.Valid(text[:position+1]):
			return 0
		default:
			return position + 1
		}
	}
	return 0
}

// skipPlainCharacters advances 8 bytes at a time, at most to the first quote, backslash or control character.
// A loop over bytes would mispredict the end of every string.
func skipPlainCharacters(text string, position int) int {
	const ones = 0x0101010101010101
	for ; position+8 <= len(text); position += 8 {
		word := binary.LittleEndian.Uint64([]byte(text[position : position+8]))
		// A subtraction sets the high bit of each ASCII byte that is below its operand. Only later bytes can be false matches.
		if found := ((word - ones*('"'+1)) | ((word ^ ones*'\\') - ones)) &^ word & (ones << 7); found != 0 {
			return position + bits.TrailingZeros64(found)/8
		}
	}
	return position
}

func measureNumber(text string) int {
	position := 0
	if getByte(text, position) == '-' {
		position++
	}
	if getByte(text, position) == '0' {
		position++
	} else if position = skipDigits(text, position); position == 0 {
		return 0
	}

	if getByte(text, position) == '.' {
		if position = skipDigits(text, position+1); position == 0 {
			return 0
		}
	}
	if character := getByte(text, position); character != 'e' && character != 'E' {
		return position
	}
	position++
	if character := getByte(text, position); character == '+' || character == '-' {
		position++
	}
	return skipDigits(text, position)
}

// skipDigits returns 0 if there is no digit at start.
func skipDigits(text string, start int) int {
	position := start
	for getByte(text, position)-'0' <= 9 {
		position++
	}
	if position == start {
		return 0
	}
	return position
}

func skipWhitespace(text string, position int) int {
	const whitespaceBits = 1<<' ' | 1<<'\t' | 1<<'\r' | 1<<'\n'
	for position < len(text) && text[position] <= ' ' && uint64(whitespaceBits)>>text[position]&1 != 0 {
		position++
	}
	return position
}

// getByte returns 0 beyond the end of text.
func getByte(text string, position int) byte {
	if position < len(text) {
		return text[position]
	}
	return 0
}
