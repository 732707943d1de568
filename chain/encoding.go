package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

const (
	// FormatVersion is the format in which validators sign.
	FormatVersion = 2
	// Format1 is the format of stored history before the switch to FormatVersion.
	Format1 = 1
	// GenesisFormatVersion is the format of the genesis file and header, of keys and of address records.
	GenesisFormatVersion = Format1
)

// ErrUnsupportedFormat is wrapped by the errors for data of a format that is newer than this release.
var ErrUnsupportedFormat = errors.New("unsupported format: upgrade this program")

// checkVersion returns an error unless this release reads version, the value of the field name.
func checkVersion(name string, version uint16) error {
	switch {
	case version > FormatVersion:
		return fmt.Errorf("%s is %d, this release reads up to %d: %w", name, version, FormatVersion, ErrUnsupportedFormat)
	case version < Format1:
		return fmt.Errorf("%s is %d, expected %d to %d", name, version, Format1, FormatVersion)
	default:
		return nil
	}
}

// encoder appends canonical fields: big-endian integers, and byte strings after a 16-bit length.
type encoder []byte

// newMessage starts a hashed or signed message with its versioned domain tag.
func newMessage(version uint16, domain string) encoder {
	return make(encoder, 0, 256).text("pico-oracle/v" + strconv.Itoa(int(version)) + "/" + domain)
}

func (e encoder) uint8(value uint8) encoder   { return append(e, value) }
func (e encoder) uint16(value int) encoder    { return binary.BigEndian.AppendUint16(e, uint16(value)) }
func (e encoder) uint32(value uint32) encoder { return binary.BigEndian.AppendUint32(e, value) }
func (e encoder) uint64(value uint64) encoder { return binary.BigEndian.AppendUint64(e, value) }
func (e encoder) int64(value int64) encoder   { return e.uint64(uint64(value)) }
func (e encoder) fixed(value []byte) encoder  { return append(e, value...) }
func (e encoder) bytes(value []byte) encoder  { return e.uint16(len(value)).fixed(value) }
func (e encoder) text(value string) encoder   { return append(e.uint16(len(value)), value...) }
func (e encoder) hash() Hash                  { return sha256.Sum256(e) }

func (e encoder) hashes(values []Hash) encoder {
	e = e.uint16(len(values))
	for index := range values {
		e = e.fixed(values[index][:])
	}
	return e
}

// decoder reads what encoder wrote. After the first error every read returns zero.
type decoder struct {
	data []byte
	err  error
}

var errTruncated = errors.New("input is truncated")

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err, d.data = err, nil
	}
}

// take returns the next size bytes without copying, or nil after an error.
func (d *decoder) take(size int) []byte {
	if len(d.data) < size {
		d.fail(errTruncated)
		return nil
	}
	field := d.data[:size]
	d.data = d.data[size:]
	return field
}

func (d *decoder) integer(size int) (value uint64) {
	for _, part := range d.take(size) {
		value = value<<8 | uint64(part)
	}
	return value
}

func (d *decoder) uint8() uint8             { return uint8(d.integer(1)) }
func (d *decoder) uint16() int              { return int(d.integer(2)) }
func (d *decoder) uint32() uint32           { return uint32(d.integer(4)) }
func (d *decoder) uint64() uint64           { return d.integer(8) }
func (d *decoder) int64() int64             { return int64(d.uint64()) }
func (d *decoder) fixed(destination []byte) { copy(destination, d.take(len(destination))) }
func (d *decoder) bytes() []byte            { return slices.Clone(d.take(d.uint16())) }
func (d *decoder) text() string             { return string(d.take(d.uint16())) }

// count reads a list length, and rejects one whose items of minItemSize bytes exceed the input,
// so that a short input cannot cause a large allocation.
func (d *decoder) count(minItemSize int) int {
	count := d.uint16()
	if count*minItemSize > len(d.data) {
		d.fail(errTruncated)
		return 0
	}
	return count
}

func (d *decoder) hashes() []Hash {
	values := make([]Hash, d.count(len(Hash{})))
	for index := range values {
		d.fixed(values[index][:])
	}
	return values
}

// version reads the field name, and fails unless this release reads that version.
func (d *decoder) version(name string) uint16 {
	version := uint16(d.uint16())
	if err := checkVersion(name, version); err != nil {
		d.fail(err)
	}
	return version
}

// decodeAll decodes exactly one value from data.
func decodeAll[T any](name string, data []byte, decode func(*T, *decoder)) (*T, error) {
	value, d := new(T), decoder{data: data}
	decode(value, &d)
	if len(d.data) != 0 {
		d.fail(fmt.Errorf("%d trailing bytes", len(d.data)))
	}
	if d.err != nil {
		return nil, fmt.Errorf("decode %s: %w", name, d.err)
	}
	return value, nil
}
