package node

import (
	"bytes"
	"errors"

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

// decodeMessage copies all that it keeps from payload.
func decodeMessage(payload []byte) (*wire.Message, error) {
	if message := decodeFrequentMessage(payload); message != nil {
		return message, nil
	}
	message := new(wire.Message)
	if len(payload) > 2*maxFieldCount && countFields(payload, message.ProtoReflect().Descriptor()) > maxFieldCount {
		return nil, errTooManyFields
	}
	return message, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(payload, message)
}

// decodeFrequentMessage returns nil unless payload is an entry, a vote or a certificate as proto.Marshal encodes it.
// Most messages of a round are, and proto.Unmarshal decodes their oneof through reflection (journal/cpu.md).
func decodeFrequentMessage(payload []byte) *wire.Message {
	outer := fieldReader(payload)
	message := &wire.Message{Height: outer.readInteger(1), Incarnation: outer.readInteger(24)}
	number, _, _ := protowire.ConsumeTag(outer)
	body := fieldReader(outer.readBytes(number))
	if body == nil || len(outer) > 0 {
		return nil
	}

	// The field numbers are those of wire.proto.
	switch number {
	case 3:
		message.Body = &wire.Message_Entry{Entry: bytes.Clone(body)}
		return message
	case 6:
		message.Body = &wire.Message_Vote{Vote: &wire.Vote{
			Kind:      uint32(body.readInteger(1)),
			View:      uint32(body.readInteger(2)),
			BlockHash: bytes.Clone(body.readBytes(3)),
			Share:     bytes.Clone(body.readBytes(4)),
		}}
	case 7:
		message.Body = &wire.Message_Certificate{Certificate: &wire.Certificate{
			Kind:      uint32(body.readInteger(1)),
			View:      uint32(body.readInteger(2)),
			BlockHash: bytes.Clone(body.readBytes(3)),
			Signature: bytes.Clone(body.readBytes(4)),
			Signers:   bytes.Clone(body.readBytes(5)),
		}}
	}
	if message.GetBody() == nil || len(body) > 0 {
		return nil
	}
	return message
}

// fieldReader holds unread protobuf fields. A read returns zero and consumes nothing, unless the next field
// is well formed and has the requested number and type.
type fieldReader []byte

func (r *fieldReader) readInteger(number protowire.Number) uint64 {
	value, _ := protowire.ConsumeVarint(r.readField(number, protowire.VarintType))
	return value
}

func (r *fieldReader) readBytes(number protowire.Number) []byte {
	value, _ := protowire.ConsumeBytes(r.readField(number, protowire.BytesType))
	return value
}

// readField returns the field without its tag.
func (r *fieldReader) readField(number protowire.Number, wireType protowire.Type) []byte {
	nextNumber, nextType, tagSize := protowire.ConsumeTag(*r)
	if tagSize < 0 || nextNumber != number || nextType != wireType {
		return nil
	}
	field := (*r)[tagSize:]
	size := protowire.ConsumeFieldValue(number, wireType, field)
	if size < 0 {
		return nil
	}
	*r = field[size:]
	return field[:size]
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
