// Package membership builds the documents that operators exchange: member records, the genesis
// and committee proposals. The same inputs give the same hash in any order.
package membership

import (
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const recordFormatVersion = 1

// Record is what an operator publishes to join a committee. The committee sets the weight.
type Record struct {
	FormatVersion     int                `json:"format_version"`
	Name              string             `json:"name"`
	PublicKey         chain.MemberKey    `json:"public_key"`
	BLSPublicKey      chain.BLSPublicKey `json:"bls_public_key"`
	ProofOfPossession chain.BLSSignature `json:"proof_of_possession"`
	// Address has the signing time as its sequence, as the addresses that a running node announces do.
	Address chain.AddressRecord `json:"address"`
	// Signature binds the name and the BLS key to PublicKey.
	Signature chain.Signature `json:"signature"`
}

// SignRecord returns the verified record of key's owner, reachable at address.
func SignRecord(key *chain.PrivateKey, name, address string) (*Record, error) {
	member := key.NewMember(name, 0)
	record := &Record{FormatVersion: recordFormatVersion, Name: name, PublicKey: member.PublicKey, BLSPublicKey: member.BLSPublicKey,
		ProofOfPossession: member.ProofOfPossession, Address: chain.SignAddress(key, uint64(time.Now().UnixMilli()), address)}
	record.Signature = key.Sign(record.buildMessage())
	return record, record.verify()
}

// ReadRecords reads and verifies one record from each path.
func ReadRecords(paths ...string) ([]*Record, error) {
	records := make([]*Record, len(paths))
	for index, path := range paths {
		records[index] = new(Record)
		if err := jsonfile.Read(path, records[index]); err != nil {
			return nil, err
		}
		if err := records[index].verify(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return records, nil
}

// IsMemberOf reports whether committee lists the record's name and keys.
func (r *Record) IsMemberOf(committee *chain.Committee) bool {
	index := committee.FindMember(r.PublicKey)
	return index >= 0 && committee.Members[index] == r.newMember(committee.Members[index].Weight)
}

func (r *Record) verify() error {
	if r.FormatVersion != recordFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", r.FormatVersion, recordFormatVersion)
	}
	if err := chain.CheckName(r.Name); err != nil {
		return err
	}
	if r.Address.PublicKey != r.PublicKey {
		return fmt.Errorf("address.public_key is %s, expected %s", r.Address.PublicKey, r.PublicKey)
	}
	member := r.newMember(0)
	if err := member.VerifyKey(); err != nil {
		return err
	}
	if err := VerifyRecordSignature(member, r.Signature); err != nil {
		return err
	}
	return r.Address.Verify()
}

// VerifyRecordSignature returns an error unless signature is that of a record with the name and both keys of member.
func VerifyRecordSignature(member chain.Member, signature chain.Signature) error {
	record := Record{Name: member.Name, PublicKey: member.PublicKey, BLSPublicKey: member.BLSPublicKey}
	if !(chain.StandardVerifier{}).Verify(member.PublicKey, record.buildMessage(), signature) {
		return fmt.Errorf("member %q has an invalid signature: the record was changed after it was signed", member.Name)
	}
	return nil
}

// buildMessage returns the signed bytes. Their first byte differs from that of every message of package chain, which starts with a length.
func (r *Record) buildMessage() []byte {
	return fmt.Appendf(nil, "pico-oracle/v1/member-record %s %x %s", r.PublicKey, r.BLSPublicKey[:], r.Name)
}

func (r *Record) newMember(weight uint64) chain.Member {
	return chain.Member{
		Name: r.Name, Weight: weight, PublicKey: r.PublicKey, BLSPublicKey: r.BLSPublicKey, ProofOfPossession: r.ProofOfPossession,
	}
}
