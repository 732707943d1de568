package faultproxy

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// The offsets of the fields before the columns of compact results.
const (
	baseFlagOffset = 0
	countOffset    = 1
	ageStepOffset  = 3
)

// editCompactFrame takes an honest FrameCompactRound, and changes its header or its results.
func (e *editor) editCompactFrame(frame []byte) []byte {
	payload := frame[frameHeaderBytes:]
	end := 2 + int(binary.BigEndian.Uint16(payload))
	round, err := chain.DecodeRound(payload[2:end])
	if err != nil {
		return frame
	}
	results := payload[end:]
	if e.edit != alter || e.random.IntN(2) == 0 || !e.alterHeader(round) {
		results = e.editCompactResults(results)
	}
	return schema.AppendCompactFrame(nil, round, results)
}

// editCompactResults takes honest results. Most edits are valid codings, which only the comparison with results_root rejects.
func (e *editor) editCompactResults(data []byte) []byte {
	count := int(binary.BigEndian.Uint16(data[countOffset:]))
	switch variant := e.random.IntN(4); {
	case e.edit == inflate:
		count = chain.MaxPairs
	case e.edit == truncate:
		count = 1 + e.random.IntN(count)
	case variant < 2:
		data[drawChoice(e.random, baseFlagOffset, ageStepOffset)] ^= 1
		return data
	}
	const price = chain.MinPrice + 1
	forged := chain.Result{Price: price, Estimate: price, Low: price, High: price, CountedWeight: 3}
	return schema.EncodeCompactResults(nil, slices.Repeat([]chain.Result{forged}, count))
}

// editPackedLine takes the honest first data line of a compact or multiproof event.
func (e *editor) editPackedLine(line []byte, isCompact bool) []byte {
	data, err := base64.StdEncoding.AppendDecode(nil, line)
	switch {
	case isCompact && err == nil:
		return base64.StdEncoding.AppendEncode(nil, e.editCompactResults(data))
	case e.edit == inflate:
		return bytes.Repeat(line, drawChoice(e.random, 2, inflatedBytes/len(line)))
	case e.edit == truncate:
		return line[:e.random.IntN(len(line))/4*4]
	}
	line[e.random.IntN(len(line))] = drawChoice[byte](e.random, 'A', 'B')
	return line
}
