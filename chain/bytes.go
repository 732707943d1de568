package chain

import (
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 or Keccak-256 digest, or another word of a Merkle path.
type Hash [32]byte

// Salt hides a report inside its commit.
type Salt [32]byte

// MemberKey is the Ed25519 public key that identifies a node in commits, addresses and TLS.
type MemberKey [32]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// BLSPublicKey is a compressed BLS12-381 G2 point.
type BLSPublicKey [96]byte

// BLSSignature is a compressed BLS12-381 G1 point: one signature or an aggregate.
type BLSSignature [48]byte

// Share is one member's BLS signature, uncompressed so that aggregation needs no square root.
type Share [96]byte

// IsZero reports whether h is the zero value, which stands for "none" in a header.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string      { return hex.EncodeToString(h[:]) }
func (k MemberKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler with lower-case hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", h[:], text) }

// MarshalText implements encoding.TextMarshaler with lower-case hex.
func (s Salt) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Salt) UnmarshalText(text []byte) error { return decodeHex("salt", s[:], text) }

// MarshalText implements encoding.TextMarshaler with lower-case hex.
func (k MemberKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *MemberKey) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// MarshalText implements encoding.TextMarshaler with lower-case hex.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }

// MarshalText implements encoding.TextMarshaler with lower-case hex.
func (k BLSPublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *BLSPublicKey) UnmarshalText(text []byte) error {
	return decodeHex("BLS public key", k[:], text)
}

// MarshalText implements encoding.TextMarshaler with lower-case hex.
func (s BLSSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *BLSSignature) UnmarshalText(text []byte) error {
	return decodeHex("BLS signature", s[:], text)
}

func decodeHex(name string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s %.70q has %d characters, expected %d hex digits", name, text, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s %.70q: %w", name, text, err)
	}
	return nil
}
