package chain

import (
	"fmt"
	"net"
	"strconv"
)

const maxAddressBytes = 261 // A DNS name, a colon and a port.

// AddressRecord is a node's self-signed peer address. A higher sequence replaces a lower one.
// It names no network, because an operator signs the first one before the genesis exists.
type AddressRecord struct {
	PublicKey MemberKey `json:"public_key"`
	Sequence  uint64    `json:"sequence"`
	Address   string    `json:"address"`
	Signature Signature `json:"signature"`
}

// SignAddress returns signer's record for address, which is host:port.
func SignAddress(signer Signer, sequence uint64, address string) AddressRecord {
	record := AddressRecord{PublicKey: signer.PublicKey(), Sequence: sequence, Address: address}
	record.Signature = signer.Sign(record.Message())
	return record
}

// CheckAddress returns an error unless address is a host:port that an AddressRecord may hold.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	portNumber, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || portNumber == 0 || host == "" || len(address) > maxAddressBytes {
		return fmt.Errorf("address %.80q is not host:port", address)
	}
	return nil
}

// Verify checks the address syntax and the signature.
func (r *AddressRecord) Verify() error {
	if err := CheckAddress(r.Address); err != nil {
		return err
	}
	if !(StandardVerifier{}).Verify(r.PublicKey, r.Message(), r.Signature) {
		return fmt.Errorf("address %q has an invalid signature for public_key %s", r.Address, r.PublicKey)
	}
	return nil
}

// Message returns the signed bytes.
func (r *AddressRecord) Message() []byte {
	return newMessage(GenesisFormatVersion, "address").fixed(r.PublicKey[:]).uint64(r.Sequence).text(r.Address)
}
