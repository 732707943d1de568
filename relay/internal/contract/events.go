package contract

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
)

const (
	summarySize = 89
	// headerTag precedes a summary in a header's hash.
	headerTag = "\x00\x15pico-oracle/v2/header"
)

// HeaderAcceptedTopic identifies the event HeaderAccepted.
var HeaderAcceptedTopic = Verifier.ABI.Events["HeaderAccepted"].ID

// LoggedHeader is the content of the event HeaderAccepted.
type LoggedHeader struct {
	Round                uint64
	Hash                 chain.Hash
	summary, certificate []byte
}

// DecodeLoggedHeader decodes the data of an event with HeaderAcceptedTopic.
func DecodeLoggedHeader(data []byte) (*LoggedHeader, error) {
	values, err := Verifier.ABI.Unpack("HeaderAccepted", data)
	if err != nil {
		return nil, fmt.Errorf("decode HeaderAccepted: %w", err)
	}
	evidence := values[0].([]byte)
	if len(evidence) < summarySize {
		return nil, fmt.Errorf("HeaderAccepted has %d bytes, expected at least %d", len(evidence), summarySize)
	}
	summary := evidence[:summarySize]
	hash := chain.Hash(crypto.Keccak256Hash([]byte(headerTag), summary))
	return &LoggedHeader{binary.BigEndian.Uint64(summary), hash, summary, evidence[summarySize:]}, nil
}

// EncodeFork returns the call of submitFork, given a header of the same committee that contradicts h.
func (h *LoggedHeader) EncodeFork(rival SignedHeader) ([]byte, error) {
	certificate, err := h.certificate, error(nil)
	if !rival.HasStoredKeys {
		certificate, err = evm.AppendNonSignerKeys(certificate, rival.Committee)
	}
	rivalCertificate, rivalErr := rival.encodeCertificate()
	headers, certificates := [2][]byte{h.summary, evm.EncodeHeader(&rival.Header)}, [2][]byte{certificate, rivalCertificate}
	if rival.Round < h.Round {
		slices.Reverse(headers[:])
		slices.Reverse(certificates[:])
	}
	return Verifier.EncodeCall("submitFork", [2][32]byte{rival.CommitteeHash, rival.CommitteeHash}, headers, certificates, []byte{}),
		errors.Join(err, rivalErr)
}
