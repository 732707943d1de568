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
	limbCount = 16
	limbBits  = 256 / limbCount
	// A table of a key takes 15 KB, and the one of the base point 240 KB.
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

// summand is the multiple of a point for one signed digit of a scalar. The multiple of the digit 0 is unused.
type summand struct {
	multiple affinePoint
	digit    int
}

// selectSummands fills summands, which has one element per digit, lowest first. A scalar is below 2^253, so no carry remains.
// A table is seldom in the cache. The misses of these copies overlap, which misses between the additions would not.
func (t *pointTable) selectSummands(summands []summand, scalar *edwards25519.Scalar) {
	encoded, mask, carry := scalar.Bytes(), 1<<t.digitBits-1, 0
	for index := range summands {
		bit := index * t.digitBits
		digit := int(encoded[bit/8]>>(bit%8))&mask + carry
		carry = (digit + mask/2 + 1) >> t.digitBits
		digit -= carry << t.digitBits
		summands[index] = summand{t.multiples[bit/limbBits][max(digit, -digit, 1)-1], digit}
	}
}

// addSummands adds the summand of each limb whose digit starts at bit, if digits start there.
func (t *pointTable) addSummands(sum *extendedPoint, summands []summand, bit int) {
	if bit%t.digitBits != 0 {
		return
	}
	for index := bit / t.digitBits; index < len(summands); index += limbBits / t.digitBits {
		switch s := &summands[index]; {
		case s.digit > 0:
			sum.addAffine(&s.multiple, false)
		case s.digit < 0:
			sum.addAffine(&s.multiple, true)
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
	var baseSummands [256 / baseDigitBits]summand
	var keySummands [256 / keyDigitBits]summand
	baseTable.selectSummands(baseSummands[:], s)
	keyTable.selectSummands(keySummands[:], k)
	for bit := limbBits - keyDigitBits; ; bit -= keyDigitBits {
		baseTable.addSummands(sum, baseSummands[:], bit)
		keyTable.addSummands(sum, keySummands[:], bit)
		if bit == 0 {
			return sum.encode() == [32]byte(encodedR)
		}
		for range keyDigitBits {
			sum.double()
		}
	}
}
