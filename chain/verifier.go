package chain

import (
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"filippo.io/edwards25519"
	blst "github.com/supranational/blst/bindings/go"
	"golang.org/x/sync/errgroup"
)

const (
	compressedPointFlag = 0x80
	// batchScalarBits gives a batch with a false claim a probability of 2^-64 to pass. The scalars
	// are secret and new for each batch, so there is no offline search.
	batchScalarBits = 64
)

// Claim states that Signers, a bitmap that fits Committee, all signed Message.
type Claim struct {
	Committee *Committee
	Signers   Bitmap
	Message   []byte
	Signature BLSSignature
}

// NewMemberClaim returns the claim that one member signed message.
func NewMemberClaim(committee *Committee, member int, message []byte, signature BLSSignature) Claim {
	signers := NewBitmap(len(committee.Members))
	signers.Set(member)
	return Claim{committee, signers, message, signature}
}

// Verifier checks signatures. Only simulations use another implementation than StandardVerifier.
type Verifier interface {
	// Verify checks an Ed25519 signature.
	Verify(key MemberKey, message []byte, signature Signature) bool
	// Aggregate sums one or more shares without verifying them. It fails on a malformed share.
	Aggregate(shares ...Share) (BLSSignature, bool)
	// VerifyClaims reports whether every claim holds.
	VerifyClaims(claims ...Claim) bool
}

// StandardVerifier verifies Ed25519 with tables of the most recently used keys, and BLS12-381 with blst.
type StandardVerifier struct{}

// Verify implements Verifier.
func (StandardVerifier) Verify(key MemberKey, message []byte, signature Signature) bool {
	return verifyEd25519(key, message, signature)
}

// Aggregate implements Verifier. The subgroup check is left to the verification of the sum.
func (StandardVerifier) Aggregate(shares ...Share) (BLSSignature, bool) {
	points := make(blst.P1Affines, len(shares))
	for index := range shares {
		// blst would also read a compressed point and ignore the last 48 bytes, which would give
		// one signature many encodings.
		if shares[index][0]&compressedPointFlag != 0 || points[index].Deserialize(shares[index][:]) == nil {
			return BLSSignature{}, false
		}
	}
	return BLSSignature(points.Add().Compress()), true
}

// Uncompress returns s as a summand of Aggregate, which rejects the result for a malformed signature.
func (s BLSSignature) Uncompress() Share {
	point := new(blst.P1Affine).Uncompress(s[:])
	if point == nil {
		return Share{compressedPointFlag}
	}
	return Share(point.Serialize())
}

// VerifyClaims implements Verifier. Several claims are one randomized batch on all cores, which
// shares the final exponentiation and the pairing of the signatures.
func (StandardVerifier) VerifyClaims(claims ...Claim) bool {
	if len(claims) == 1 {
		return verifyBLS(claims[0].aggregateKeys(), claims[0].Signature, claims[0].Message, signatureSuite)
	}
	keys, signatures, messages := make([]*blst.P2Affine, len(claims)), make([]*blst.P1Affine, len(claims)),
		make([]blst.Message, len(claims))
	isDecoded := findFailure(len(claims), func(index int) bool {
		claim := &claims[index]
		keys[index], signatures[index], messages[index] = claim.aggregateKeys(), new(blst.P1Affine).Uncompress(claim.Signature[:]),
			claim.Message
		return keys[index] != nil && signatures[index] != nil
	}) < 0
	return len(claims) == 0 ||
		isDecoded && new(blst.P1Affine).MultipleAggregateVerify(signatures, true, keys, true, messages, signatureSuite, drawScalar,
			batchScalarBits)
}

func drawScalar(scalar *blst.Scalar) {
	var random [blst.BLST_SCALAR_BYTES]byte
	rand.Read(random[:])
	scalar.FromBEndian(random[:])
}

// aggregateKeys returns nil if there is no signer, or a signer's key is malformed.
func (c *Claim) aggregateKeys() *blst.P2Affine {
	keys := c.Committee.blsKeys()
	signerKeys := make([]*blst.P2Affine, 0, len(keys))
	for index := range c.Signers.All() {
		signerKeys = append(signerKeys, keys[index])
	}
	if len(signerKeys) == 0 || slices.Contains(signerKeys, nil) {
		return nil
	}
	return blst.P2AffinesAdd(signerKeys).ToAffine()
}

// verifyBLS includes the subgroup checks of key and signature, and rejects the identity key.
func verifyBLS(key *blst.P2Affine, signature BLSSignature, message, suite []byte) bool {
	point := new(blst.P1Affine).Uncompress(signature[:])
	return key != nil && point != nil && blst.CoreVerifyPkInG2(key, point, true, message, suite) == 0
}

// decodeBLSKeys returns the members' keys, with nil for a malformed one.
func (c *CommitteeDocument) decodeBLSKeys() []*blst.P2Affine {
	keys := make([]*blst.P2Affine, len(c.Members))
	for index := range c.Members {
		keys[index] = new(blst.P2Affine).Uncompress(c.Members[index].BLSPublicKey[:])
	}
	return keys
}

// sumBLSKeys returns zero if there is no key, or a malformed one.
func sumBLSKeys(keys []*blst.P2Affine) BLSPublicKey {
	if len(keys) == 0 || slices.Contains(keys, nil) {
		return BLSPublicKey{}
	}
	return BLSPublicKey(blst.P2AffinesAdd(keys).Compress())
}

// VerifyKey checks the Ed25519 key, and the proof of possession, which rules out rogue-key attacks on aggregates.
func (m *Member) VerifyKey() error {
	point, err := new(edwards25519.Point).SetBytes(m.PublicKey[:])
	if err != nil || MemberKey(point.Bytes()) != m.PublicKey {
		return fmt.Errorf("member %q has public_key %s, which is not a canonical Ed25519 point", m.Name, m.PublicKey)
	}
	// Anyone can sign for a point of small order. An omitted JSON field gives one, the zero key.
	if point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return fmt.Errorf("member %q has public_key %s, which is missing or has small order", m.Name, m.PublicKey)
	}
	if !verifyBLS(new(blst.P2Affine).Uncompress(m.BLSPublicKey[:]), m.ProofOfPossession, m.BLSPublicKey[:], possessionSuite) {
		return fmt.Errorf("member %q has an invalid bls_public_key or proof_of_possession", m.Name)
	}
	return nil
}

// VerifyKeys checks every member's proof of possession, and the sum of the keys.
func (c *Committee) VerifyKeys() error {
	if index := findFailure(len(c.Members), func(index int) bool { return c.Members[index].VerifyKey() == nil }); index >= 0 {
		return c.Members[index].VerifyKey()
	}
	if c.ProtocolVersion != Format1 && c.BLSKeySum != sumBLSKeys(c.blsKeys()) {
		return errors.New("bls_key_sum is not the sum of the members' bls_public_key values")
	}
	return nil
}

// findFailure runs check for indexes 0 to count-1 on all cores, and returns the first that fails, or -1.
func findFailure(count int, check func(index int) bool) int {
	passed := make([]bool, count)
	if count == 1 {
		passed[0] = check(0)
		return slices.Index(passed, false)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			passed[index] = check(index)
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return slices.Index(passed, false)
}
