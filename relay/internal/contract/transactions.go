package contract

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
)

// Limits are what a read requires of a price. Ages are in seconds.
type Limits struct{ ToleranceBps, MaxAge, MaxEvidenceAge uint32 }

// Sequencer is a rollup's uptime feed, or zero. GracePeriod is in seconds.
type Sequencer struct {
	UptimeFeed  common.Address
	GracePeriod uint32
}

// SignedHeader is a header with its certificate and the committee that has signed it.
type SignedHeader struct {
	*chain.CertifiedHeader
	Committee *chain.Committee
	// HasStoredKeys is true if the verifier is known to hold all keys of that committee.
	HasStoredKeys bool
}

func (h SignedHeader) encodeCertificate() ([]byte, error) {
	return evm.EncodeCertificate(&h.Header, &h.Certificate, h.Committee, evm.Options{IncludeKeys: !h.HasStoredKeys})
}

// EncodeVerifierDeployment returns the creation code of a verifier that trusts checkpoint, which names the committee next.
func EncodeVerifierDeployment(genesis *chain.Genesis, checkpoint *chain.Header, next *chain.Committee, maxUpdateAge time.Duration) (
	[]byte, error,
) {
	if checkpoint.FormatVersion == chain.Format1 {
		return nil, fmt.Errorf("round %d has format_version 1: %w", checkpoint.Round, evm.ErrFormat1)
	}
	committee, err := evm.EncodeCommittee(next)
	if err != nil {
		return nil, err
	}
	network := struct {
		NetworkID                               [32]byte `abi:"networkId"`
		GenesisTimeMs, PeriodMs, MaxClockSkewMs uint64
	}{genesis.NetworkID(), uint64(genesis.GenesisTimeMs), uint64(genesis.PeriodMs), uint64(genesis.MaxClockSkewMs)}
	header := struct {
		Hash, NextCommitteeHash         [32]byte
		Round, Incarnation, TimestampMs uint64
	}{checkpoint.Hash(), checkpoint.NextCommitteeHash, checkpoint.Round, checkpoint.Incarnation, uint64(checkpoint.TimestampMs)}
	return Verifier.EncodeDeployment(network, header, committee, uint32(maxUpdateAge/time.Second)), nil
}

// EncodeAdapterDeployment returns the creation code of an adapter.
func EncodeAdapterDeployment(verifier common.Address, pair evm.PairProof, decimals uint8, limits Limits, sequencer Sequencer) []byte {
	return Adapter.EncodeDeployment(verifier, pair, decimals, limits, sequencer)
}

// EncodeHandover returns the call of submitHandover.
func EncodeHandover(handover SignedHeader, next *chain.Committee) ([]byte, error) {
	certificate, certificateErr := handover.encodeCertificate()
	committee, committeeErr := evm.EncodeCommittee(next)
	return Verifier.EncodeCall("submitHandover", evm.EncodeHeader(&handover.Header), certificate, committee),
		errors.Join(certificateErr, committeeErr)
}

// AncestryMethod is a function that takes a header and one of its ancestors.
type AncestryMethod string

// The values of AncestryMethod.
const (
	SubmitHistory  AncestryMethod = "submitHistory"
	ChallengeTip   AncestryMethod = "challengeTip"
	SubmitAncestor AncestryMethod = "submitAncestor"
)

// Encode returns the call. proof is nil if ancestor is header. With SubmitHistory, both may be nil after a restart.
func (m AncestryMethod) Encode(header SignedHeader, ancestor *chain.Header, proof *chain.HistoryProof) ([]byte, error) {
	certificate, err := header.encodeCertificate()
	var encodedAncestor []byte
	if ancestor != nil {
		encodedAncestor = evm.EncodeHeader(ancestor)
	}
	return Verifier.EncodeCall(string(m), evm.EncodeHeader(&header.Header), certificate, encodedAncestor,
		evm.EncodeHistoryProof(proof)), err
}

// EncodeFork returns the call of submitFork for two headers in either order. proof is nil if the headers suffice.
func EncodeFork(a, b SignedHeader, proof *chain.HistoryProof) ([]byte, error) {
	if a.Round > b.Round {
		a, b = b, a
	}
	certificateA, errA := a.encodeCertificate()
	certificateB, errB := b.encodeCertificate()
	return Verifier.EncodeCall("submitFork", [2][32]byte{a.CommitteeHash, b.CommitteeHash},
		[2][]byte{evm.EncodeHeader(&a.Header), evm.EncodeHeader(&b.Header)}, [2][]byte{certificateA, certificateB},
		evm.EncodeHistoryProof(proof)), errors.Join(errA, errB)
}

// EncodeChallenge returns the call of challengeHandover.
func EncodeChallenge(header SignedHeader) ([]byte, error) {
	certificate, err := header.encodeCertificate()
	return Verifier.EncodeCall("challengeHandover", header.CommitteeHash, evm.EncodeHeader(&header.Header), certificate), err
}

// EncodeStoreKeys returns the call of storeKeys for a verifier whose State has missingKeyCount.
func EncodeStoreKeys(committee *chain.Committee, missingKeyCount int) ([]byte, error) {
	keys, err := evm.EncodeKeys(committee, missingKeyCount)
	return Verifier.EncodeCall("storeKeys", keys), err
}
