package chain

import (
	"encoding/hex"
	"fmt"
	"iter"
	"math/bits"
)

// Bitmap is a set of member or pair indexes: index i is bit i%8 of byte i/8.
// Methods that combine bitmaps require equal lengths.
type Bitmap []byte

// NewBitmap returns the empty set over memberCount members.
func NewBitmap(memberCount int) Bitmap { return make(Bitmap, (memberCount+7)/8) }

// Has reports whether index is in the set. An index out of range is not.
func (b Bitmap) Has(index int) bool {
	return index >= 0 && index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0
}

// Set adds index.
func (b Bitmap) Set(index int) { b[index/8] |= 1 << (index % 8) }

// Clear removes index.
func (b Bitmap) Clear(index int) { b[index/8] &^= 1 << (index % 8) }

// Count returns the size of the set.
func (b Bitmap) Count() int {
	count := 0
	for _, value := range b {
		count += bits.OnesCount8(value)
	}
	return count
}

// All iterates over the indexes in increasing order.
func (b Bitmap) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for byteIndex, value := range b {
			for ; value != 0; value &= value - 1 {
				if !yield(8*byteIndex + bits.TrailingZeros8(value)) {
					return
				}
			}
		}
	}
}

// Contains reports whether other is a subset of b.
func (b Bitmap) Contains(other Bitmap) bool {
	for index, value := range other {
		if value&^b[index] != 0 {
			return false
		}
	}
	return true
}

// Union returns a new bitmap with the indexes of b or other.
func (b Bitmap) Union(other Bitmap) Bitmap {
	return b.combine(other, func(x, y byte) byte { return x | y })
}

// Intersect returns a new bitmap with the indexes of both b and other.
func (b Bitmap) Intersect(other Bitmap) Bitmap {
	return b.combine(other, func(x, y byte) byte { return x & y })
}

// Subtract returns a new bitmap with the indexes of b that other lacks.
func (b Bitmap) Subtract(other Bitmap) Bitmap {
	return b.combine(other, func(x, y byte) byte { return x &^ y })
}

func (b Bitmap) combine(other Bitmap, operation func(x, y byte) byte) Bitmap {
	result := make(Bitmap, len(b))
	for index := range b {
		result[index] = operation(b[index], other[index])
	}
	return result
}

// Fits reports whether b is a canonical bitmap over memberCount members: exact length, zero padding.
func (b Bitmap) Fits(memberCount int) bool {
	return len(b) == (memberCount+7)/8 && (memberCount%8 == 0 || b[len(b)-1]>>(memberCount%8) == 0)
}

// MarshalText implements encoding.TextMarshaler with lower-case hex.
func (b Bitmap) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bitmap) UnmarshalText(text []byte) error {
	if len(text) > 2*MaxPairs/8 {
		return fmt.Errorf("bitmap has %d hex digits, the limit is %d", len(text), 2*MaxPairs/8)
	}
	*b = make(Bitmap, len(text)/2)
	return decodeHex("bitmap", *b, text)
}
