// Package proof verifies certificates, Merkle proofs and transcripts. It is written from
// docs/reference/formats.md alone and shares no code with the implementation that it checks.
package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/crypto/sha3"
)

// The formats of headers and committees.
const (
	Format1 = 1
	Format2 = 2
)

// Bytes is a byte string that is hex in JSON.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// NewBitmap returns an empty bitmap over memberCount members.
func NewBitmap(memberCount int) Bytes { return make(Bytes, (memberCount+7)/8) }

// HasBit reports whether the bitmap b holds the member index.
func (b Bytes) HasBit(index int) bool { return index/8 < len(b) && b[index/8]>>(index%8)&1 == 1 }

// isBitmapOver reports whether b has the length for bitCount bits, and no later bit.
func (b Bytes) isBitmapOver(bitCount int) bool {
	return len(b) == (bitCount+7)/8 && b[len(b)-1]>>((bitCount-1)%8) <= 1
}

// SetBit adds the member index to the bitmap b.
func (b Bytes) SetBit(index int) { b[index/8] |= 1 << (index % 8) }

// Hash is a digest or another word of 32 bytes. The zero value means "none".
type Hash [sha256.Size]byte

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return Bytes(h[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("hash %q has %d digits, expected %d", text, len(text), 2*len(h))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Price is a price code. Codes order like their values, and 0 is an abstention or no price.
type Price uint32

const (
	leastMantissa      = 10_000_000
	mantissasPerDecade = 9 * leastMantissa
	leastExponent      = -18
	greatestPrice      = 3_240_000_001
	significantDigits  = 8
)

func (p Price) String() string {
	if p == 0 {
		return "none"
	}
	digits := strconv.Itoa(int(p-1)%mantissasPerDecade + leastMantissa)
	integerDigitCount := int(p-1)/mantissasPerDecade + leastExponent + 1
	if integerDigitCount >= significantDigits {
		return digits + strings.Repeat("0", integerDigitCount-significantDigits)
	}
	if integerDigitCount < 1 {
		digits = strings.Repeat("0", 1-integerDigitCount) + digits
		integerDigitCount = 1
	}
	return strings.TrimSuffix(strings.TrimRight(digits[:integerDigitCount]+"."+digits[integerDigitCount:], "0"), ".")
}

// Float64 returns the nearest float64 to a non-zero price.
func (p Price) Float64() float64 {
	value, _ := strconv.ParseFloat(p.String(), 64)
	return value
}

// MarshalJSON implements json.Marshaler.
func (p Price) MarshalJSON() ([]byte, error) {
	if p == 0 {
		return []byte("null"), nil
	}
	return strconv.AppendQuote(nil, p.String()), nil
}

// UnmarshalText accepts only the canonical output text.
func (p *Price) UnmarshalText(text []byte) error {
	integer, fraction, _ := strings.Cut(string(text), ".")
	digits := strings.TrimLeft(integer+fraction, "0")
	exponent := len(digits) - len(fraction) - 1
	mantissa, err := strconv.Atoi((digits + "00000000")[:significantDigits])
	code := 1 + (exponent-leastExponent)*mantissasPerDecade + mantissa - leastMantissa
	if err != nil || code < 1 || code > greatestPrice || Price(code).String() != string(text) {
		return fmt.Errorf("price %q is not canonical output text", text)
	}
	*p = Price(code)
	return nil
}

// message accumulates the bytes that are hashed or signed. Its methods are the notation of docs/reference/formats.md.
type message []byte

func newMessage(formatVersion int, domain string) message {
	return message{}.text(fmt.Sprintf("pico-oracle/v%d/%s", formatVersion, domain))
}

func (m message) u16(value int) message      { return binary.BigEndian.AppendUint16(m, uint16(value)) }
func (m message) u32(value uint32) message   { return binary.BigEndian.AppendUint32(m, value) }
func (m message) i64(value int64) message    { return m.u64(uint64(value)) }
func (m message) u64(value uint64) message   { return binary.BigEndian.AppendUint64(m, value) }
func (m message) raw(value []byte) message   { return append(m, value...) }
func (m message) hash(value Hash) message    { return m.raw(value[:]) }
func (m message) bytes(value []byte) message { return m.u16(len(value)).raw(value) }
func (m message) text(value string) message  { return m.bytes([]byte(value)) }
func (m message) sum() Hash                  { return sha256.Sum256(m) }

func (m message) sumKeccak() Hash {
	digest := sha3.NewLegacyKeccak256()
	digest.Write(m)
	return Hash(digest.Sum(nil))
}
