package p2p

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/pico-markets/oracle/chain"
)

// ProtocolVersion covers the framing and the messages of internal/protocol/wire. Peers must run the same one.
const ProtocolVersion = 4

// hello states who the sender is. Later versions must keep its first two fields.
type hello struct {
	protocolVersion uint16
	networkID       chain.Hash
	session         uint64
	// generation is the arbiter's number for this connection.
	generation uint64
	release    string
	address    chain.AddressRecord
}

const (
	helloPrefixBytes = 2 + len(chain.Hash{})
	// helloCounterBytes hold the session, the generation and the length of the release.
	helloCounterBytes = 8 + 8 + 1
	maxHelloBytes     = 1024
	maxReleaseBytes   = 64
)

func (n *Network) newHello(generation uint64) *hello {
	return &hello{n.config.protocolVersion, n.config.NetworkID, n.session, generation, n.config.Release, n.addresses.own}
}

func (h *hello) encode() []byte {
	data := append(binary.BigEndian.AppendUint16(nil, h.protocolVersion), h.networkID[:]...)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, h.session), h.generation)
	return appendRecord(append(append(data, byte(len(h.release))), h.release...), &h.address)
}

// sanitizeRelease keeps what is safe in logs and terminals.
func sanitizeRelease(release string) string {
	release = strings.Map(func(character rune) rune {
		if character < ' ' || character > '~' {
			return -1
		}
		return character
	}, release)
	return release[:min(len(release), maxReleaseBytes)]
}

// versionError is the protocol version of a refused peer of this network.
type versionError uint16

func (v versionError) Error() string {
	return fmt.Sprintf("the peer runs protocol version %d", uint16(v))
}

// decodeHello checks the version and the network before anything that another version may encode differently.
func decodeHello(data []byte, protocolVersion uint16, networkID chain.Hash) (*hello, error) {
	if len(data) < helloPrefixBytes {
		return nil, failureMalformed.wrap("hello has only %d bytes", len(data))
	}
	h := &hello{protocolVersion: binary.BigEndian.Uint16(data), networkID: chain.Hash(data[2:])}
	if h.networkID != networkID {
		return nil, failureMismatch.wrap("the peer has network ID %s, this node's genesis has %s", h.networkID, networkID)
	}
	if h.protocolVersion != protocolVersion {
		return nil, failureMismatch.wrap("%w, this node runs %d", versionError(h.protocolVersion), protocolVersion)
	}
	if data = data[helloPrefixBytes:]; len(data) < helloCounterBytes || len(data) < helloCounterBytes+int(data[helloCounterBytes-1]) {
		return nil, failureMalformed.wrap("hello is truncated")
	}
	h.session, h.generation = binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])
	releaseEnd := helloCounterBytes + int(data[helloCounterBytes-1])
	if h.release = string(data[helloCounterBytes:releaseEnd]); h.release != sanitizeRelease(h.release) {
		return nil, failureMalformed.wrap("hello has the release %.80q, expected at most %d printable ASCII characters", h.release,
			maxReleaseBytes)
	}
	records, err := decodeRecords(data[releaseEnd:])
	if err != nil || len(records) != 1 {
		return nil, failureMalformed.wrap("hello does not end in one address record")
	}
	h.address = records[0]
	return h, nil
}
