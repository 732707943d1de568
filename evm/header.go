package evm

import (
	"encoding/binary"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/pico-markets/oracle/chain"
)

// signersOffset is that of the bitmap in an encoded certificate.
const signersOffset = 117

// EncodeHeader returns the summary and the body of a header of format 2.
func EncodeHeader(header *chain.Header) []byte {
	return header.AppendEncoding(header.AppendSummary(nil))
}

// EncodeHistoryProof returns the leaf and the path of proof, or no bytes if it is nil.
func EncodeHistoryProof(proof *chain.HistoryProof) []byte {
	if proof == nil {
		return nil
	}
	return appendHashes(nil, append([]chain.Hash{proof.Leaf}, proof.Path...))
}

// EncodeCertificate returns the certificate of header, which committee has signed.
func EncodeCertificate(header *chain.Header, certificate *chain.Certificate, committee *chain.Committee, options Options) ([]byte, error) {
	if header.FormatVersion == chain.Format1 {
		return nil, fmt.Errorf("round %d has format_version 1: %w", header.Round, ErrFormat1)
	}
	if err := checkVersion(committee); err != nil {
		return nil, err
	}
	signature := new(blst.P1Affine).Uncompress(certificate.Signature[:])
	if signature == nil {
		return nil, fmt.Errorf("the signature of round %d is not a point of the curve", header.Round)
	}

	incarnation, height := header.Incarnation, header.Height
	if certificate.Kind == chain.Restart {
		incarnation, height = certificate.Incarnation, chain.RestartHeight
	}
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, incarnation), height)
	data = binary.BigEndian.AppendUint32(append(data, byte(certificate.Kind)), certificate.View)
	data = append(append(data, signature.Serialize()...), certificate.Signers...)
	if !options.IncludeKeys {
		return data, nil
	}
	return AppendNonSignerKeys(data, committee)
}

// AppendNonSignerKeys completes the encoding of a certificate of committee that lacks the keys.
func AppendNonSignerKeys(certificate []byte, committee *chain.Committee) ([]byte, error) {
	if len(certificate) < signersOffset {
		return nil, fmt.Errorf("the certificate has %d bytes, expected at least %d", len(certificate), signersOffset)
	}
	var nonSigners []int
	for index := range committee.Members {
		if !chain.Bitmap(certificate[signersOffset:]).Has(index) {
			nonSigners = append(nonSigners, index)
		}
	}
	return appendKeys(slices.Clip(certificate), committee, nonSigners)
}
