package store

import (
	"bytes"
	"errors"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/revealset"
)

// packedTranscriptTag starts a file with packed reveals, in place of the format version of a canonical encoding.
const packedTranscriptTag = "\x80\x02"

// transcriptBuffers save an allocation of 3.4 MB per transcript at 120 members and 4,000 pairs.
var transcriptBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encodeTranscriptFile returns the parts of a file's payload, which may lie in buffer. It packs large reveals, unless
// candidate holds them or that saves nothing.
func encodeTranscriptFile(buffer *[]byte, transcript *chain.Transcript, candidate *revealset.Set) [][]byte {
	var packed []byte
	switch reveals := transcript.Reveals; {
	case len(reveals) == 0 || transcript.Seal.FormatVersion() == chain.Format1:
	case candidate.HasReveals(reveals):
		packed = candidate.Packed
	case len(reveals)*chain.ReportSize(len(reveals[0].Prices)) >= revealset.MinSize:
		packed = packReveals(buffer, reveals)
	}
	if packed == nil {
		*buffer = transcript.AppendEncoding((*buffer)[:0])
		return [][]byte{*buffer}
	}
	return [][]byte{protowire.AppendBytes([]byte(packedTranscriptTag), (&chain.Transcript{Seal: transcript.Seal}).Encode()), packed}
}

// packReveals overwrites buffer. It returns nil if reveals would not become smaller.
func packReveals(buffer *[]byte, reveals []*chain.Reveal) []byte {
	*buffer = (*buffer)[:0]
	entries := make([][]byte, len(reveals))
	for index, reveal := range reveals {
		start := len(*buffer)
		*buffer = reveal.AppendEncoding(*buffer)
		entries[index] = (*buffer)[start:]
	}
	if set := revealset.Pack(entries); set != nil {
		return set.Packed
	}
	return nil
}

// decodeTranscriptFile decodes the output of encodeTranscriptFile.
func decodeTranscriptFile(payload []byte) (*chain.Transcript, error) {
	payload, isPacked := bytes.CutPrefix(payload, []byte(packedTranscriptTag))
	if !isPacked {
		return chain.DecodeTranscript(payload)
	}
	encodedSeal, length := protowire.ConsumeBytes(payload)
	if length < 0 {
		return nil, errors.New("the seal of a transcript with packed reveals is truncated")
	}
	transcript, err := chain.DecodeTranscript(encodedSeal)
	if err != nil {
		return nil, err
	}
	entries, err := revealset.Unpack(payload[length:])
	if err != nil {
		return nil, err
	}
	transcript.Reveals = make([]*chain.Reveal, len(entries))
	for index, entry := range entries {
		if transcript.Reveals[index], err = chain.DecodeReveal(entry); err != nil {
			return nil, err
		}
	}
	return transcript, nil
}
