package reportcode

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// units are the steps of midpoints: half of a tick, which is usually a power of ten.
var units = [...]int32{1, 5, 50, 500, 5000, 50_000, 500_000}

// Token 0 is an unchanged price. Any other is 32 times the index of a unit, plus the bit length of the difference
// in that unit after zigzag coding. The bits below the leading one are the extra bits.
const (
	maxBitLength = 32
	maxToken     = len(units) * maxBitLength
)

// encodePrices sets the token of each pair, and returns the extra bits, least significant first.
func encodePrices(tokens, report, previous []byte) (extraBits []byte) {
	var pendingBits uint64
	pendingCount := 0
	for pair := range tokens {
		difference := int32(binary.BigEndian.Uint32(report[priceSize*pair:]) - binary.BigEndian.Uint32(previous[priceSize*pair:]))
		if difference == 0 {
			tokens[pair] = 0
			continue
		}
		unitIndex := 0
		for unitIndex+1 < len(units) && difference%units[unitIndex+1] == 0 {
			unitIndex++
		}
		quotient := difference / units[unitIndex]
		value := uint32(quotient<<1 ^ quotient>>31)
		bitLength := bits.Len32(value)
		tokens[pair] = byte(unitIndex*maxBitLength + bitLength)
		pendingBits |= uint64(value^1<<(bitLength-1)) << pendingCount
		for pendingCount += bitLength - 1; pendingCount >= 8; pendingCount -= 8 {
			extraBits, pendingBits = append(extraBits, byte(pendingBits)), pendingBits>>8
		}
	}
	if pendingCount > 0 {
		extraBits = append(extraBits, byte(pendingBits))
	}
	return extraBits
}

// tokenTable lets decodePrices run without a branch on the token, which is unpredictable. Unused tokens leave the price unchanged.
var tokenTable = func() (table [256]struct{ unit, leadingBit, extraMask, extraCount uint32 }) {
	for token := 1; token <= maxToken; token++ {
		entry := &table[token]
		entry.unit, entry.extraCount = uint32(units[(token-1)/maxBitLength]), uint32((token-1)%maxBitLength)
		entry.leadingBit, entry.extraMask = 1<<entry.extraCount, 1<<entry.extraCount-1
	}
	return table
}()

// maxExtraBytes exceeds the extra bits of chain.MaxPairs prices.
const maxExtraBytes = 1 << 16

// decodePrices adds the differences to the prices of report.
func (w *workspace) decodePrices(report, tokens, extraBits []byte) error {
	// A read from this array needs no bounds check. The result is discarded if any bit beyond extraBits is used.
	padded := &w.extraBits
	copy(padded[:], extraBits)
	var bitPosition uint32
	for pair, token := range tokens {
		entry := &tokenTable[token]
		offset := bitPosition / 8 % maxExtraBytes
		value := entry.leadingBit | uint32(binary.LittleEndian.Uint64(padded[offset:offset+8])>>(bitPosition%8))&entry.extraMask
		bitPosition += entry.extraCount
		price := report[priceSize*pair : priceSize*pair+priceSize]
		binary.BigEndian.PutUint32(price, binary.BigEndian.Uint32(price)+(value>>1^-(value&1))*entry.unit)
	}
	if expectedSize := int(bitPosition+7) / 8; len(extraBits) != expectedSize {
		return fmt.Errorf("coded prices have %d bytes of extra bits, expected %d", len(extraBits), expectedSize)
	}
	return nil
}
