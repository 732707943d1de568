package archive

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/candles"
)

// RoundWriter writes a file of rounds. It holds one block and the summaries of one term in memory.
type RoundWriter struct {
	frames    frameWriter
	directory RoundDirectory
	// pending holds the rounds of the next block.
	pending []*chain.Round
	// term is nil before the first round. summaries has one entry per hour of it.
	term      *Term
	summaries [][]Summary
	previous  *chain.Header
}

// NewRoundWriter requires an empty target.
func NewRoundWriter(target io.WriterAt) *RoundWriter {
	return &RoundWriter{frames: newFrameWriter(target)}
}

// AddRound requires rounds of increasing height, each with one result per entry of pairs. In format 1, the CountedWeight of
// a result without a price may be any value. The error wraps ErrUnsupported if a block does not decode to its rounds.
func (w *RoundWriter) AddRound(round *chain.Round, pairs []string) error {
	header := &round.Header
	if w.term == nil || header.CommitteeHash != w.term.CommitteeHash || header.Height != w.previous.Height+2 {
		w.finishTerm()
		names := compressStreams(stream{data: []byte(strings.Join(pairs, " "))})
		w.term = &Term{CommitteeHash: header.CommitteeHash, PairCount: len(pairs), pairs: w.frames.writeFrames(names)}
	}
	if len(round.Results) != w.term.PairCount {
		return fmt.Errorf("round %d %w: it has %d results, expected %d", header.Round, ErrUnsupported, len(round.Results), w.term.PairCount)
	}
	w.summarizeRound(round)
	w.pending, w.previous = append(w.pending, round), header
	if len(w.pending) == maxBlockRows || (len(w.pending)+1)*len(pairs) > maxBlockCells {
		w.writeBlock()
	}
	return w.frames.err
}

// Finish completes the file. It requires at least one round.
func (w *RoundWriter) Finish() error {
	w.finishTerm()
	w.directory.LastHash = w.previous.Hash()
	return w.frames.finish(w.directory.encode())
}

func (w *RoundWriter) summarizeRound(round *chain.Round) {
	header, count := &round.Header, len(w.term.Hours)
	if count == 0 || header.TimestampMs/hourMs != w.previous.TimestampMs/hourMs ||
		header.Round-w.term.Hours[count-1].FirstRound > math.MaxUint32 {
		w.term.Hours = append(w.term.Hours, Hour{FirstIndex: header.Height / 2, FirstTimestampMs: header.TimestampMs,
			PreviousRound: header.PreviousRound, FirstRound: header.Round})
		w.summaries, count = append(w.summaries, make([]Summary, w.term.PairCount)), count+1
	}
	hour, summaries := &w.term.Hours[count-1], w.summaries[count-1]
	hour.RoundCount, hour.LastTimestampMs, hour.LastRound = hour.RoundCount+1, header.TimestampMs, header.Round
	hour.HasRestart = hour.HasRestart || header.FollowsRestart() || !round.IsCertified()
	for pair := range summaries {
		summaries[pair].Extend(candles.NewSummary(round.Results[pair].Price, header.Round))
	}
}

func (w *RoundWriter) finishTerm() {
	if w.term == nil {
		return
	}
	w.writeBlock()
	payloads := make([][]byte, w.term.PairCount)
	for pair := range payloads {
		for position := range w.term.Hours {
			payloads[pair] = appendSummary(payloads[pair], &w.summaries[position][pair], &w.term.Hours[position])
		}
	}
	w.term.summaries, w.summaries = w.frames.writeFrames(payloads...), nil
	w.directory.Terms = append(w.directory.Terms, w.term)
}

func (w *RoundWriter) writeBlock() {
	if len(w.pending) == 0 {
		return
	}
	table, headers, tiles := encodeBlock(w.pending)
	w.frames.err = cmp.Or(w.frames.err, verifyBlock(w.pending, table, headers, tiles))
	w.directory.Blocks = append(w.directory.Blocks, &Block{
		w.pending[0].Header.Height / 2, len(w.pending), w.term,
		w.frames.writeFrames(table), w.frames.writeFrames(headers), w.frames.writeFrames(tiles...),
	})
	w.pending = nil
}

// verifyBlock decodes the payloads, because the caller deletes the only other copy of rounds.
func verifyBlock(rounds []*chain.Round, table, headerPayload []byte, tiles [][]byte) error {
	headers, headersErr := decodeHeaders(headerPayload, len(rounds))
	results, resultsErr := decodeResults(table, tiles, len(rounds), len(rounds[0].Results))
	for position, expected := range rounds {
		if headersErr == nil && resultsErr == nil {
			decoded, err := headers.DecodeRound(position)
			if err == nil && decoded.Header.Hash() == expected.Header.Hash() &&
				reflect.DeepEqual(decoded.Certificate, expected.Certificate) &&
				slices.Equal(decoded.Frontier, expected.Frontier) && slices.Equal(results.ListResults(position), expected.Results) {
				continue
			}
		}
		return fmt.Errorf("round %d %w: its coding does not restore it", expected.Header.Round, ErrUnsupported)
	}
	return nil
}
