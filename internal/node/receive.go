package node

import (
	"bytes"
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxFieldCount bounds the memory of a decoded message: an empty list element takes two bytes on
// the wire and up to a hundred decoded. The largest valid message has one entry per member.
const maxFieldCount = chain.MaxMembers + 64

var errTooManyFields = errors.New("message has too many fields")

// receiver implements p2p.Handler. It decodes on the peer's goroutine, off the protocol loop.
type receiver struct {
	inbox    *inbox
	repairer *repairer
	metrics  *metrics
}

func (r *receiver) Connect(peer chain.MemberKey) {
	r.inbox.put(input{kind: inputConnect, peer: peer}, 0)
}

func (r *receiver) Disconnect(peer chain.MemberKey) {
	r.inbox.put(input{kind: inputDisconnect, peer: peer}, 0)
}

func (r *receiver) SetRoundTrip(peer chain.MemberKey, roundTrip time.Duration) {
	r.inbox.put(input{kind: inputRoundTrip, peer: peer, roundTrip: roundTrip}, 0)
}

func (r *receiver) Receive(peer chain.MemberKey, payload []byte) {
	switch message, err := decodeMessage(payload); {
	case err != nil:
		r.metrics.countDrop(wire.DropMalformed)
	case !message.GetSyncResponse().GetIsRepair():
		r.inbox.put(input{kind: inputMessage, peer: peer, message: message}, len(payload))
	case !r.repairer.offerResponse(peer, message.GetSyncResponse()):
		r.metrics.countDrop(wire.DropUnsolicited)
	}
}

// decodeMessage copies all that it keeps from payload.
func decodeMessage(payload []byte) (*wire.Message, error) {
	if message := decodeEntryMessage(payload); message != nil {
		return message, nil
	}
	message := new(wire.Message)
	if len(payload) > 2*maxFieldCount && countFields(payload, message.ProtoReflect().Descriptor()) > maxFieldCount {
		return nil, errTooManyFields
	}
	return message, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(payload, message)
}

// decodeEntryMessage returns nil unless payload is exactly a height and an entry. Most messages of a round are,
// and proto.Unmarshal decodes their oneof through reflection.
func decodeEntryMessage(payload []byte) *wire.Message {
	const heightTag, entryTag = 1<<3 | byte(protowire.VarintType), 3<<3 | byte(protowire.BytesType)
	if len(payload) == 0 || payload[0] != heightTag {
		return nil
	}
	height, heightSize := protowire.ConsumeVarint(payload[1:])
	if heightSize < 0 {
		return nil
	}
	field := payload[1+heightSize:]
	if len(field) == 0 || field[0] != entryTag {
		return nil
	}
	entry, entrySize := protowire.ConsumeBytes(field[1:])
	if entrySize < 0 || 1+entrySize != len(field) {
		return nil
	}
	return &wire.Message{Height: height, Body: &wire.Message_Entry{Entry: bytes.Clone(entry)}}
}

// countFields counts the fields of data and of its nested messages, until the first malformed one or just above maxFieldCount.
func countFields(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for ; len(data) > 0 && count <= maxFieldCount; count++ {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if field := descriptor.Fields().ByNumber(number); wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += countFields(nested, field.Message())
		}
		data = data[size:]
	}
	return count
}
