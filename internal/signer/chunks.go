package signer

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// The record of a price vote holds every reveal, and its transfer would delay the vote. So a node sends the reveals ahead as chunks,
// and the body of a write is a sequence of parts: protobuf fields that hold either bytes or the ID of a chunk.
const (
	literalField protowire.Number = 1
	chunkField   protowire.Number = 2

	minChunkBytes = 512
	// maxCacheBytes holds a window of reveals of 120 members at 4,000 pairs, counting recordOverheadBytes more for each.
	maxCacheBytes = 32 << 20
	// entryDepth is the nesting of a reveal in a wire.Record.
	entryDepth = 2
)

// chunkCache holds the newest chunks of a session. Both ends add the same ones in the same order, so their IDs agree.
type chunkCache struct {
	chunks  []string
	firstID uint64
	size    int
	// ids is nil at the signer, which looks up no content.
	ids map[string]uint64
}

func (c *chunkCache) addChunks(chunks [][]byte) {
	for _, chunk := range chunks {
		content := string(chunk)
		if c.ids != nil {
			c.ids[content] = c.firstID + uint64(len(c.chunks))
		}
		c.chunks, c.size = append(c.chunks, content), c.size+len(chunk)+recordOverheadBytes
		for ; c.size > maxCacheBytes; c.firstID++ {
			oldest := c.chunks[0]
			if c.ids[oldest] == c.firstID {
				delete(c.ids, oldest)
			}
			c.chunks[0] = ""
			c.chunks, c.size = c.chunks[1:], c.size-len(oldest)-recordOverheadBytes
		}
	}
}

// appendParts appends parts that expand to the result of appendRecords.
func (c *chunkCache) appendParts(parts []byte, records [][]byte) []byte {
	appendLiteral := func(literal []byte) {
		parts = protowire.AppendBytes(protowire.AppendTag(parts, literalField, protowire.BytesType), literal)
	}
	for _, record := range records {
		appendLiteral(protowire.AppendVarint(nil, uint64(len(record))))
		encodedEnd := 0
		c.findChunks(record, 0, entryDepth, func(start, end int, id uint64) {
			appendLiteral(record[encodedEnd:start])
			parts, encodedEnd = protowire.AppendVarint(protowire.AppendTag(parts, chunkField, protowire.VarintType), id), end
		})
		appendLiteral(record[encodedEnd:])
	}
	return parts
}

// findChunks reports, in order, the range of each cached chunk that is a field at depth in the protobuf message data[offset:].
func (c *chunkCache) findChunks(data []byte, offset, depth int, report func(start, end int, id uint64)) {
	for offset < len(data) {
		_, fieldType, length := protowire.ConsumeField(data[offset:])
		if length < 0 {
			return
		}
		if end := offset + length; fieldType == protowire.BytesType && length >= minChunkBytes {
			_, _, tagLength := protowire.ConsumeTag(data[offset:])
			value, _ := protowire.ConsumeBytes(data[offset+tagLength:])
			if depth > 1 {
				c.findChunks(data[:end], end-len(value), depth-1, report)
			} else if id, isCached := c.ids[string(value)]; isCached {
				report(end-len(value), end, id)
			}
		}
		offset += length
	}
}

// expandParts appends the content of parts to data.
func (c *chunkCache) expandParts(data, parts []byte) ([]byte, error) {
	for len(parts) > 0 {
		field, fieldType, length := protowire.ConsumeField(parts)
		if length < 0 {
			return nil, fmt.Errorf("part of the log: %w", protowire.ParseError(length))
		}
		_, _, tagLength := protowire.ConsumeTag(parts)
		switch value := parts[tagLength:length]; {
		case field == literalField && fieldType == protowire.BytesType:
			literal, _ := protowire.ConsumeBytes(value)
			data = append(data, literal...)
		case field == chunkField && fieldType == protowire.VarintType:
			id, _ := protowire.ConsumeVarint(value)
			if id-c.firstID >= uint64(len(c.chunks)) {
				return nil, fmt.Errorf("chunk %d is not among the %d from %d", id, len(c.chunks), c.firstID)
			}
			data = append(data, c.chunks[id-c.firstID]...)
		default:
			return nil, errors.New("a part of the log is neither bytes nor a chunk")
		}
		if parts = parts[length:]; len(data) > maxLogBytes {
			return nil, fmt.Errorf("the parts expand to more than %d bytes", maxLogBytes)
		}
	}
	return data, nil
}
