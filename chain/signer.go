package chain

import (
	"crypto/ed25519"
	"crypto/sha256"

	blst "github.com/supranational/blst/bindings/go"
)

// Ciphersuites of the IETF BLS signature draft, with signatures in G1 and proofs of possession.
var (
	signatureSuite  = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionSuite = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// Signer holds one member's private keys. Signatures are deterministic.
type Signer interface {
	PublicKey() MemberKey
	// Sign returns an Ed25519 signature.
	Sign(message []byte) Signature
	// SignShare returns a BLS signature.
	SignShare(message []byte) Share
}

// PrivateKey is the Signer for real keys.
type PrivateKey struct {
	ed25519Key ed25519.PrivateKey
	blsKey     *blst.SecretKey
}

// NewPrivateKey derives both keys of a member from a secret, uniformly random seed.
func NewPrivateKey(seed [32]byte) *PrivateKey {
	ed25519Seed := sha256.Sum256(newMessage(GenesisFormatVersion, "ed25519-key").fixed(seed[:]))
	return &PrivateKey{ed25519.NewKeyFromSeed(ed25519Seed[:]), blst.KeyGen(seed[:], newMessage(GenesisFormatVersion, "bls-key"))}
}

// Ed25519 returns the private key that authenticates TLS connections.
func (k *PrivateKey) Ed25519() ed25519.PrivateKey { return k.ed25519Key }

// PublicKey implements Signer.
func (k *PrivateKey) PublicKey() MemberKey { return MemberKey(k.ed25519Key[ed25519.SeedSize:]) }

// Sign implements Signer.
func (k *PrivateKey) Sign(message []byte) Signature {
	return Signature(ed25519.Sign(k.ed25519Key, message))
}

// SignShare implements Signer.
func (k *PrivateKey) SignShare(message []byte) Share {
	return Share(new(blst.P1Affine).Sign(k.blsKey, message, signatureSuite).Serialize())
}

// NewMember returns the public keys and the proof of possession under name and weight.
func (k *PrivateKey) NewMember(name string, weight uint64) Member {
	blsPublicKey := new(blst.P2Affine).From(k.blsKey).Compress()
	proof := new(blst.P1Affine).Sign(k.blsKey, blsPublicKey, possessionSuite).Compress()
	return Member{name, weight, k.PublicKey(), BLSPublicKey(blsPublicKey), BLSSignature(proof)}
}
