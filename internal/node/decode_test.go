package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestFrequentMessagesDecodeAsProtobufDecodesThem(t *testing.T) {
	messages := map[string]*wire.Message{
		"entry":        wire.NewEntryMessage(300, []byte("entry")),
		"vote":         wire.NewVoteMessage(300, &wire.Vote{Kind: 1, View: 200, BlockHash: []byte("hash"), Share: []byte("share")}),
		"nullify vote": wire.NewVoteMessage(1, &wire.Vote{Kind: 2, Share: []byte("share")}),
		"certificate": wire.NewCertificateMessage(300,
			&wire.Certificate{Kind: 3, View: 200, BlockHash: []byte("hash"), Signature: []byte("sum"), Signers: []byte{7}}),
	}
	for name, message := range messages {
		t.Run(name, func(t *testing.T) {
			valid := mustMarshal(t, message)
			for _, payload := range listMutations(valid) {
				requireProtobufDecoding(t, payload)
			}

			// The reader reuses the payload's buffer.
			decoded := decodeFrequentMessage(valid)
			clear(valid)
			require.True(t, proto.Equal(message, decoded), "decoded %v", decoded)
		})
	}
}

func FuzzDecodeAsProtobuf(f *testing.F) {
	f.Add(mustMarshal(f, wire.NewEntryMessage(300, []byte("entry"))))
	f.Add(mustMarshal(f, wire.NewVoteMessage(300, &wire.Vote{Kind: 1, View: 200, BlockHash: []byte("hash"), Share: []byte("share")})))
	f.Add(mustMarshal(f, wire.NewCertificateMessage(1, &wire.Certificate{Kind: 3, Signature: []byte("sum"), Signers: []byte{7}})))
	// A vote whose height tag is not minimal, and whose kind exceeds 32 bits.
	f.Add([]byte("\x88\x00\x01\x32\x06\x08\x81\x80\x80\x80\x10"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		// A longer payload can exceed maxFieldCount, which only decodeMessage refuses.
		requireProtobufDecoding(t, payload[:min(len(payload), 2*maxFieldCount)])
	})
}

// requireProtobufDecoding compares decodeMessage with proto.Unmarshal, after the reader has overwritten its buffer.
func requireProtobufDecoding(t *testing.T, payload []byte) {
	expected := new(wire.Message)
	expectedErr := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(payload, expected)
	buffer := slices.Clone(payload)
	actual, err := decodeMessage(buffer)
	clear(buffer)

	require.Equal(t, expectedErr == nil, err == nil, "payload %x", payload)
	require.True(t, err != nil || proto.Equal(expected, actual), "payload %x", payload)
}

// listMutations returns valid repeated, each prefix of it, and each replacement of one byte.
func listMutations(valid []byte) [][]byte {
	payloads := [][]byte{slices.Concat(valid, valid)}
	for index := range valid {
		payloads = append(payloads, valid[:index])
		for value := range 256 {
			payloads = append(payloads, slices.Concat(valid[:index], []byte{byte(value)}, valid[index+1:]))
		}
	}
	return payloads
}
