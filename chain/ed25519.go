package chain

import (
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

// A scalar is split into limbCount limbs of limbBits, each with its own multiples of the point. All limbs then share
// limbBits doublings, where a verification without tables takes 253 (journal/cpu-per-round.md).
const (
	limbCount = 8
	limbBits  = 256 / limbCount
	// A table of a key takes 8 KB, and the one of the base point 120 KB.
	keyDigitBits, baseDigitBits = 4, 8
)

// pointTable has the multiples 1 to 2^(digitBits-1) of a point, times 2^(limbBits*limb), for each limb.
type pointTable struct {
	digitBits int
	multiples [limbCount][]affinePoint
}

var (
	getBaseTable = sync.OnceValue(func() *pointTable { return newPointTable(edwards25519.NewGeneratorPoint(), baseDigitBits) })
	// keyTables holds the tables of the negated keys of the largest committee. New fails only for a size below 1.
	keyTables, _ = lru.New[MemberKey, *pointTable](MaxMembers)
)

func newPointTable(point *edwards25519.Point, digitBits int) *pointTable {
	count, power := 1<<(digitBits-1), new(edwards25519.Point).Set(point)
	multiples := make([]edwards25519.Point, limbCount*count)
	for limbMultiples := range slices.Chunk(multiples, count) {
		limbMultiples[0].Set(power)
		for index := 1; index < count; index++ {
			limbMultiples[index].Add(&limbMultiples[index-1], power)
		}
		for range limbBits {
			power.Double(power)
		}
	}
	return &pointTable{digitBits, [limbCount][]affinePoint(slices.Collect(slices.Chunk(convertToAffine(multiples), count)))}
}

// splitScalar returns the signed digits of scalar, indexed by their lowest bit. A scalar is below 2^253, so no carry remains.
func (t *pointTable) splitScalar(scalar *edwards25519.Scalar) (digits [256]int16) {
	encoded, radix, carry := scalar.Bytes(), int16(1)<<t.digitBits, int16(0)
	for bit := 0; bit < len(digits); bit += t.digitBits {
		digit := int16(encoded[bit/8]>>(bit%8))%radix + carry
		carry = (digit + radix/2) / radix
		digits[bit] = digit - carry*radix
	}
	return digits
}

// addDigits adds the multiples for the digit at bit of each limb to sum.
func (t *pointTable) addDigits(sum *extendedPoint, digits *[256]int16, bit int) {
	for limb, multiples := range t.multiples {
		switch digit := digits[limb*limbBits+bit]; {
		case digit > 0:
			sum.addAffine(&multiples[digit-1], false)
		case digit < 0:
			sum.addAffine(&multiples[-digit-1], true)
		}
	}
}

// verifyEd25519 returns the verdict of crypto/ed25519.Verify: S must be canonical, and R must be the encoding of [S]B - [k]A.
func verifyEd25519(key MemberKey, message []byte, signature Signature) bool {
	encodedR, encodedS := signature[:len(signature)/2], signature[len(signature)/2:]
	s, err := edwards25519.NewScalar().SetCanonicalBytes(encodedS)
	if err != nil {
		return false
	}
	keyTable, isCached := keyTables.Get(key)
	if !isCached {
		point, err := new(edwards25519.Point).SetBytes(key[:])
		if err != nil {
			return false
		}
		keyTable = newPointTable(point.Negate(point), keyDigitBits)
		keyTables.Add(key, keyTable)
	}
	challenge := sha512.Sum512(slices.Concat(encodedR, key[:], message))
	k, _ := edwards25519.NewScalar().SetUniformBytes(challenge[:]) // It fails only for another length than 64.

	baseTable, sum := getBaseTable(), new(extendedPoint)
	sum.setIdentity()
	baseDigits, keyDigits := baseTable.splitScalar(s), keyTable.splitScalar(k)
	for bit := limbBits - keyDigitBits; ; bit -= keyDigitBits {
		baseTable.addDigits(sum, &baseDigits, bit)
		keyTable.addDigits(sum, &keyDigits, bit)
		if bit == 0 {
			return sum.encode() == [32]byte(encodedR)
		}
		for range keyDigitBits {
			sum.double()
		}
	}
}
