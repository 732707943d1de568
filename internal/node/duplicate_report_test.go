package node

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const duplicateRefusalKind = 10

// sendDuplicateRefusal sends record as the first frame of a connection of key, as docs/internals/transport.md specifies it.
func sendDuplicateRefusal(t *testing.T, key *chain.PrivateKey, record chain.AddressRecord) {
	conn, err := net.Dial("tcp", record.Address)
	require.NoError(t, err)
	defer conn.Close()
	template, privateKey, publicKey := new(x509.Certificate), key.Ed25519(), key.PublicKey()
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	require.NoError(t, err)
	_, err = conn.Write(append([]byte("PICO"), publicKey[:]...))
	require.NoError(t, err)
	payload := append(binary.BigEndian.AppendUint64(record.PublicKey[:], record.Sequence), record.Signature[:]...)
	payload = append(binary.BigEndian.AppendUint16(payload, uint16(len(record.Address))), record.Address...)
	header := append(binary.BigEndian.AppendUint32(nil, duplicateRefusalKind<<24|uint32(len(payload))), make([]byte, 8)...)
	tlsConn := tls.Client(conn, &tls.Config{InsecureSkipVerify: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}})
	_, err = tlsConn.Write(append(header, payload...))
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, tlsConn)
}

func TestAThirdOfARetiredCommitteeCannotStopANodeThatCatchesUp(t *testing.T) {
	// Members 0 to 6 are the genesis committee. Members 0 to 2 have left, and hold none of the current weight.
	builder := chaintest.NewBuilder(7, 3, time.Now().Add(-time.Hour).UnixMilli())
	successor := builder.NewCommittee(3, 7, chaintest.NewPairs(3))
	for builder.Extend(chaintest.Options{Approve: successor}); builder.Tip.Committee != successor; {
		builder.Extend(chaintest.Options{})
	}
	f := newMemberFixture(t, builder, 9)
	ctx, stop := context.WithCancel(t.Context())
	exited := make(chan error, 1)
	go func() { exited <- Run(ctx, f.home, Options{Logger: slog.New(slog.DiscardHandler)}) }()
	defer func() { stop(); require.NoError(t, <-exited) }()
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, string(replica.StateSyncing))

	// Any peer has such a record from a hello or the genesis file. No second process exists.
	record := chain.SignAddress(f.home.Key, 1, f.home.Config.Peer.Listen)
	time.Sleep(500 * time.Millisecond)
	for id := range 3 {
		sendDuplicateRefusal(t, chaintest.NewKey(id), record)
	}
	time.Sleep(time.Second)
	_, status := f.get(f.home.Config.API.Listen, "/v1/status")
	conn, err := net.Dial("tcp", f.home.Config.Peer.Listen)
	require.NoError(t, err, "the peer listener is closed; status: %.500s", status)
	require.NoError(t, conn.Close())
}

func TestRefusedNodeOnlySyncsUntilALaterCommitteeOutweighsTheRefusals(t *testing.T) {
	f := newFixture(t)
	f.start()
	members := []chain.MemberKey{nodeKey, peerKey, chaintest.NewKey(2).PublicKey(), chaintest.NewKey(3).PublicKey()}
	f.machine.emit(&replica.Output{Mesh: members})
	f.waitForMetric("oracle_p2p_mesh_peers 3")
	for _, id := range []int{2, 3} {
		sendDuplicateRefusal(t, chaintest.NewKey(id), chain.SignAddress(f.home.Key, 1, f.home.Config.Peer.Listen))
	}
	f.waitForMetric("oracle_not_voting 1")

	request := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: new(wire.SyncRequest)}}
	f.machine.emit(&replica.Output{Messages: append(newEnvelopes(1), replica.Envelope{To: []chain.MemberKey{peerKey}, Message: request})})
	require.NotNil(t, receiveFrom(t, f.peer.received).GetSyncRequest(), "the entry before the request was sent")

	var previousCount int
	f.machine.update(func() {
		previousCount = len(f.machine.connected)
		f.machine.status.Committee = chaintest.NewBuilder(7, 3, 1).Tip.Committee
	})
	// If both sides redial, the second connection replaces the first.
	f.waitUntil("a new connection", f.machine.check(func() bool { return len(f.machine.connected) > previousCount }))
	f.waitForMetric("oracle_not_voting 0")
	f.waitUntil("the peer's side of it", func() bool { return f.peer.GetStats().ConnectedMembers == 1 })
	f.machine.emit(&replica.Output{Messages: newEnvelopes(3)})
	require.EqualValues(t, 3, receiveFrom(t, f.peer.received).GetHeight())
}

// The node can register a connection before its peer refuses it. Member 1 is connected and silent, and member 2 has refused.
func TestOnlyAMessageOfAMemberEndsTheExclusionOfRefusers(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.machine.emit(&replica.Output{Mesh: []chain.MemberKey{nodeKey, peerKey, chaintest.NewKey(2).PublicKey()}})
	f.waitForMetric("oracle_p2p_mesh_peers 2")
	const missingAddressReason, refusalReason = "no address is known for", "1 of the peers have refused this process"
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, missingAddressReason)

	nonMember, _ := f.startPeer(9, f.signOwnAddress())
	f.waitUntil("the non-member's connection", func() bool { return nonMember.GetStats().ConnectedMembers == 1 })
	message := newEnvelopes(1)[0].Message
	require.NoError(t, sendEnvelopes(nonMember.Network, replica.Envelope{To: []chain.MemberKey{nodeKey}, Message: message}))
	f.waitUntil("the non-member's message", f.machine.check(func() bool { return len(f.machine.received) == 1 }))
	sendDuplicateRefusal(t, chaintest.NewKey(2), f.signOwnAddress())
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, refusalReason)

	f.sendToNode(message)
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, missingAddressReason)
}
