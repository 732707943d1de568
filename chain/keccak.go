package chain

import (
	"hash"
	"io"

	"golang.org/x/crypto/sha3"
)

// keccak computes Keccak-256, the EVM's hash, without allocating. It is not safe for concurrent use.
type keccak struct {
	state interface {
		hash.Hash
		io.Reader
	}
	input  [2 * len(Hash{})]byte
	output Hash
}

func newKeccak() *keccak {
	k := new(keccak)
	k.state = sha3.NewLegacyKeccak256().(interface {
		hash.Hash
		io.Reader
	})
	return k
}

func (k *keccak) hash(data []byte) Hash {
	k.state.Reset()
	k.state.Write(data)
	_, _ = k.state.Read(k.output[:]) // It never fails.
	return k.output
}

func (k *keccak) hashNode(left, right Hash) Hash {
	copy(k.input[:], left[:])
	copy(k.input[len(left):], right[:])
	return k.hash(k.input[:])
}
