package evm

import (
	"encoding/binary"
	"fmt"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/pico-markets/oracle/chain"
)

const (
	// keysPerTable is the most keys that one call of storeKeys takes.
	keysPerTable = 120
	// signFlag, in the first byte of a compressed point, selects one of its two y coordinates.
	signFlag       = 0x20
	coordinateSize = 48
)

// EncodeCommittee returns the argument `committee` of submitHandover and of the verifier's constructor.
func EncodeCommittee(committee *chain.Committee) ([]byte, error) {
	if err := checkVersion(committee); err != nil {
		return nil, err
	}
	negatedSum := committee.BLSKeySum
	negatedSum[0] ^= signFlag
	return appendY(committee.AppendSummary(nil), negatedSum)
}

// EncodeKeys returns the argument of the next call of storeKeys, for a verifier whose getState reports missingKeyCount.
func EncodeKeys(committee *chain.Committee, missingKeyCount int) ([]byte, error) {
	if missingKeyCount < 1 || missingKeyCount > len(committee.Members) {
		return nil, fmt.Errorf("missingKeyCount is %d, expected 1 to %d", missingKeyCount, len(committee.Members))
	}
	var indexes []int
	for index := (missingKeyCount - 1) / keysPerTable * keysPerTable; index < missingKeyCount; index++ {
		indexes = append(indexes, index)
	}
	return appendKeys(nil, committee, indexes)
}

// PairProof holds the arguments of verifyPair, which an adapter's constructor takes.
type PairProof struct {
	Pair   string `abi:"pair"`
	PairID uint16 `abi:"pairId"`
	Path   []byte `abi:"path"`
}

// NewPairProof proves the ID of a listed or former pair to a verifier whose active committee is committee.
func NewPairProof(committee *chain.Committee, spelling string) (PairProof, error) {
	if err := checkVersion(committee); err != nil {
		return PairProof{}, err
	}
	id, err := FindPairID(committee, spelling)
	if err != nil {
		return PairProof{}, err
	}
	pair, _ := chain.NormalizePair(spelling) // FindPairID has checked it.
	return PairProof{pair, uint16(id), appendHashes(nil, committee.ProvePair(id))}, nil
}

func checkVersion(committee *chain.Committee) error {
	if committee.ProtocolVersion == chain.Format1 {
		return fmt.Errorf("committee %s has protocol_version 1, until the network's next handover: %w", committee.Hash(), ErrFormat1)
	}
	return nil
}

// appendKeys appends the weight, the key and its y coordinate for the members at the increasing indexes, and then their multiproof.
func appendKeys(data []byte, committee *chain.Committee, indexes []int) (_ []byte, err error) {
	for _, index := range indexes {
		member := &committee.Members[index]
		data = append(binary.BigEndian.AppendUint64(data, member.Weight), member.BLSPublicKey[:]...)
		if data, err = appendY(data, member.BLSPublicKey); err != nil {
			return nil, fmt.Errorf("member %s: %w", member.Name, err)
		}
	}
	return appendHashes(data, committee.ProveKeys(indexes)), nil
}

// appendY appends y.c0 and y.c1 of key, which spare the contract a square root.
func appendY(data []byte, key chain.BLSPublicKey) ([]byte, error) {
	point := new(blst.P2Affine).Uncompress(key[:])
	if point == nil {
		return nil, fmt.Errorf("BLS key %x is not a point of the curve", key[:8])
	}
	y := point.Serialize()[2*coordinateSize:]
	return append(append(data, y[coordinateSize:]...), y[:coordinateSize]...), nil
}
