package chain_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func reduceScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
	return scalar
}

// listPointEncodings returns scalar * B plus each point of small order. For a zero scalar it adds non-canonical encodings.
func listPointEncodings(t *testing.T, scalar *edwards25519.Scalar) (encodings [][]byte) {
	encodedGenerator, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	torsionGenerator, err := new(edwards25519.Point).SetBytes(encodedGenerator)
	require.NoError(t, err)
	point := new(edwards25519.Point).ScalarBaseMult(scalar)
	for range 8 {
		encodings = append(encodings, point.Add(point, torsionGenerator).Bytes())
	}
	if scalar.Equal(edwards25519.NewScalar()) == 0 {
		return encodings
	}

	for _, signBit := range []byte{0, 0x80} {
		// The y coordinates are p - 1, p, p + 1 and 1.
		for _, lowByte := range []byte{0xec, 0xed, 0xee} {
			encodings = append(encodings, slices.Concat([]byte{lowByte}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f | signBit}))
		}
		encodings = append(encodings, slices.Concat([]byte{1}, make([]byte, 30), []byte{signBit}))
	}
	return encodings
}

// addGroupOrder returns a non-canonical encoding of scalar.
func addGroupOrder(scalar *edwards25519.Scalar) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	encoded := scalar.Bytes()
	slices.Reverse(encoded)
	order.Add(order, new(big.Int).SetBytes(encoded)).FillBytes(encoded)
	slices.Reverse(encoded)
	return encoded
}

// Members and auditors must agree on the validity of a seal, also if a faulty member crafts its key or its nonce.
func TestEd25519AcceptsExactlyWhatTheStandardLibraryAccepts(t *testing.T) {
	verdictCounts := map[bool]int{}
	compareVerdicts := func(key, nonce []byte, keyScalar, nonceScalar *edwards25519.Scalar) {
		for variant := range byte(4) {
			message := []byte{variant}
			response := new(edwards25519.Scalar).MultiplyAdd(reduceScalar(nonce, key, message), keyScalar, nonceScalar)
			for _, signature := range [][]byte{slices.Concat(nonce, response.Bytes()), slices.Concat(nonce, addGroupOrder(response))} {
				expected := ed25519.Verify(key, message, signature)
				actual := verifier.Verify(chain.MemberKey(key), message, chain.Signature(signature))
				require.Equal(t, expected, actual, "key %x, message %x, signature %x", key, message, signature)
				verdictCounts[expected]++
			}
		}
	}
	for _, keyScalar := range []*edwards25519.Scalar{edwards25519.NewScalar(), reduceScalar([]byte("key"))} {
		for _, nonceScalar := range []*edwards25519.Scalar{edwards25519.NewScalar(), reduceScalar([]byte("nonce"))} {
			for _, key := range listPointEncodings(t, keyScalar) {
				for _, nonce := range listPointEncodings(t, nonceScalar) {
					compareVerdicts(key, nonce, keyScalar, nonceScalar)
				}
			}
		}
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 100)
}

// The keys outnumber the cached tables, and each is used again after its eviction.
func TestEd25519RejectsEachChangedBitOfRandomSignatures(t *testing.T) {
	random := newRandom(4)
	for index := range 2 * (chain.MaxMembers + 10) {
		privateKey := ed25519.NewKeyFromSeed(reduceScalar(big.NewInt(int64(index % (chain.MaxMembers + 10))).Bytes()).Bytes())
		message := reduceScalar(big.NewInt(random.Int64()).Bytes()).Bytes()[:1+random.IntN(32)]
		key, signature := chain.MemberKey(privateKey[ed25519.SeedSize:]), chain.Signature(ed25519.Sign(privateKey, message))
		require.True(t, verifier.Verify(key, message, signature), "key %x, message %x", key, message)

		changed := [][]byte{key[:], message, signature[:]}[index%3]
		changed[random.IntN(len(changed))] ^= 1 << random.IntN(8)
		require.False(t, verifier.Verify(key, message, signature), "key %x, message %x, signature %x", key, message, signature)
	}
}
