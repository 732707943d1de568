package signer

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/pico-markets/oracle/chain"
)

// statement is a commit or a vote. Exactly one of the two is set.
type statement struct {
	scope  chain.Scope
	height uint64
	commit *chain.Commit
	vote   *chain.Vote
}

var errUnknownMessage = errors.New("the message is no commit, vote, address record or TLS handshake")

// parseStatement accepts only the exact bytes that package chain signs for a commit or a vote of the current format.
func parseStatement(message []byte) (*statement, error) {
	input := cryptobyte.String(message)
	s := &statement{scope: chain.Scope{FormatVersion: chain.FormatVersion}}
	// A failed read leaves zero values, which the comparison below rejects.
	var domain cryptobyte.String
	input.ReadUint16LengthPrefixed(&domain)
	input.CopyBytes(s.scope.NetworkID[:])
	input.CopyBytes(s.scope.CommitteeHash[:])
	input.ReadUint64(&s.scope.Incarnation)
	input.ReadUint64(&s.height)

	var canonical []byte
	if bytes.HasSuffix(domain, []byte("/commit")) {
		var member uint16
		input.ReadUint16(&member)
		s.commit = &chain.Commit{Member: int(member)}
		input.ReadUint64(&s.commit.Round)
		input.CopyBytes(s.commit.Digest[:])
		canonical = s.commit.Message(s.scope, s.height)
	} else {
		s.vote = new(chain.Vote)
		input.ReadUint8((*uint8)(&s.vote.Kind))
		input.ReadUint32(&s.vote.View)
		input.CopyBytes(s.vote.BlockHash[:])
		canonical = s.vote.Message(s.scope, s.height)
	}
	if !bytes.Equal(message, canonical) {
		return nil, errUnknownMessage
	}
	return s, nil
}

func (s *statement) getPosition() position { return position{s.scope.Incarnation, s.height} }

// parseAddress returns the unsigned record of key if message is the exact bytes that package chain signs for it.
func parseAddress(message []byte, key chain.MemberKey) (record chain.AddressRecord, ok bool) {
	input := cryptobyte.String(message)
	var domain, address cryptobyte.String
	record.PublicKey = key
	ok = input.ReadUint16LengthPrefixed(&domain) && input.Skip(len(key)) && input.ReadUint64(&record.Sequence) &&
		input.ReadUint16LengthPrefixed(&address)
	record.Address = string(address)
	return record, ok && bytes.Equal(message, record.Message())
}

// isTLSHandshake reports whether message is the content of a CertificateVerify signature (RFC 8446, section 4.4.3).
func isTLSHandshake(message []byte) bool {
	for _, side := range []string{"client", "server"} {
		hash, hasPrefix := bytes.CutPrefix(message, []byte(strings.Repeat(" ", 64)+"TLS 1.3, "+side+" CertificateVerify\x00"))
		if hasPrefix && (len(hash) == sha256.Size || len(hash) == sha512.Size384) {
			return true
		}
	}
	return false
}
