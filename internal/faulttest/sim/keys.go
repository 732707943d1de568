package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// fakeKeys implements chain.Signer and chain.Verifier with 64-bit tags, which are a function of key
// and message. They cannot be forged within a simulation, where only a node's own fakeKeys computes
// them. An aggregate is the sum of its tags, so it verifies only for the exact set of signers.
type fakeKeys struct {
	key   chain.MemberKey
	costs Costs
	// busyTime accumulates the modeled cost of the calls.
	busyTime time.Duration
}

// NewMemberKey returns the key of a node.
func NewMemberKey(node int) (key chain.MemberKey) {
	binary.BigEndian.PutUint16(key[:], uint16(node))
	copy(key[2:], "simulated member key")
	return key
}

// GetKeyNode is the inverse of NewMemberKey.
func GetKeyNode(key chain.MemberKey) int { return int(binary.BigEndian.Uint16(key[:])) }

func hashMessage(message []byte) uint64 {
	digest := sha256.Sum256(message)
	return binary.BigEndian.Uint64(digest[:])
}

// mixValues returns a pseudorandom function of its arguments.
func mixValues(state uint64, values ...uint64) uint64 {
	for _, value := range values {
		var generator rand.PCG
		generator.Seed(state, value)
		state = generator.Uint64()
		state ^= generator.Uint64()
	}
	return state
}

func computeTag(key chain.MemberKey, messageHash uint64) uint64 {
	return mixValues(messageHash, uint64(GetKeyNode(key)))
}

func computeSignature(key chain.MemberKey, message []byte) (signature chain.Signature) {
	binary.BigEndian.PutUint64(signature[:], computeTag(key, hashMessage(message)))
	return signature
}

func (k *fakeKeys) PublicKey() chain.MemberKey { return k.key }

func (k *fakeKeys) Sign(message []byte) chain.Signature {
	k.busyTime += k.costs.Sign
	return computeSignature(k.key, message)
}

func (k *fakeKeys) SignShare(message []byte) (share chain.Share) {
	k.busyTime += k.costs.SignShare
	binary.BigEndian.PutUint64(share[:], computeTag(k.key, hashMessage(message)))
	return share
}

func (k *fakeKeys) Verify(key chain.MemberKey, message []byte, signature chain.Signature) bool {
	k.busyTime += k.costs.Verify
	// As with Ed25519, a signer has many valid signatures of one message. They differ in the last byte.
	signature[len(signature)-1] = 0
	return signature == computeSignature(key, message)
}

func (k *fakeKeys) Aggregate(shares ...chain.Share) (signature chain.BLSSignature, ok bool) {
	var sum uint64
	for index := range shares {
		if [88]byte(shares[index][8:]) != [88]byte{} {
			return signature, false
		}
		sum += binary.BigEndian.Uint64(shares[index][:])
	}
	binary.BigEndian.PutUint64(signature[:], sum)
	return signature, true
}

func (k *fakeKeys) VerifyClaims(claims ...chain.Claim) bool {
	for _, claim := range claims {
		k.busyTime += k.costs.VerifyClaim
		var sum uint64
		messageHash := hashMessage(claim.Message)
		for signer := range claim.Signers.All() {
			sum += computeTag(claim.Committee.Members[signer].PublicKey, messageHash)
		}
		var expected chain.BLSSignature
		binary.BigEndian.PutUint64(expected[:], sum)
		if claim.Signature != expected || claim.Signers.Count() == 0 {
			return false
		}
	}
	return true
}

// buildCommittees returns the documents of specifications, in the same order.
func buildCommittees(specifications []Committee) ([]*chain.Committee, error) {
	committees := make([]*chain.Committee, len(specifications))
	for index, specification := range specifications {
		document := chain.CommitteeDocument{ProtocolVersion: chain.ProtocolVersion, Pairs: chaintest.NewPairs(specification.PairCount)}
		if index > 0 {
			document = committees[specification.Previous].NewSuccessor(nil, document.Pairs, chain.MaxRound)
		}
		for node, weight := range specification.Weights {
			if weight > 0 {
				member := chain.Member{Name: fmt.Sprintf("node-%d", node), Weight: weight, PublicKey: NewMemberKey(node)}
				copy(member.BLSPublicKey[:], member.PublicKey[:])
				document.Members = append(document.Members, member)
			}
		}
		var err error
		if committees[index], err = chain.NewCommittee(document); err != nil {
			return nil, fmt.Errorf("committee %d: %w", index, err)
		}
	}
	return committees, nil
}
