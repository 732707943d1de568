package archive

import (
	"encoding/binary"
	"sort"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/candles"
	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	hourMs = 3_600_000
	// summarySize is that of four prices, their rounds and a count. The size is fixed, so a pair's offset is computed.
	summarySize = 4*(4+4) + 4
)

// Summary describes the firm prices of one pair in one Hour.
type Summary = candles.Summary

// Hour describes the consecutive rounds of a term whose timestamps are in one UTC hour. Each pair has a Summary of them.
type Hour struct {
	FirstIndex                        uint64
	RoundCount                        int
	FirstTimestampMs, LastTimestampMs int64
	// HasRestart is true if one of the rounds follows a restart, or was uncertified. The summaries are then not final.
	HasRestart bool
	// PreviousRound is that of the first round. With the other two numbers, it gives the skipped rounds.
	PreviousRound, FirstRound, LastRound uint64
}

// LastIndex returns half the height of the last round.
func (h *Hour) LastIndex() uint64 { return h.FirstIndex + uint64(h.RoundCount) - 1 }

// FindHour returns the position of the hour that has index, which must be that of a round of t.
func (t *Term) FindHour(index uint64) int {
	return sort.Search(len(t.Hours)-1, func(i int) bool { return t.Hours[i].LastIndex() >= index })
}

func appendSummary(buffer []byte, s *Summary, hour *Hour) []byte {
	for _, point := range []candles.RoundPrice{s.Open, s.High, s.Low, s.Close} {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(point.Price))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(point.Round-hour.FirstRound))
	}
	return binary.BigEndian.AppendUint32(buffer, uint32(s.PricedCount))
}

func decodeSummary(data []byte, hour *Hour) (s Summary) {
	if s.PricedCount = uint64(binary.BigEndian.Uint32(data[summarySize-4:])); s.PricedCount == 0 {
		return s
	}
	for _, point := range []*candles.RoundPrice{&s.Open, &s.High, &s.Low, &s.Close} {
		point.Price = chain.Price(binary.BigEndian.Uint32(data))
		point.Round = hour.FirstRound + uint64(binary.BigEndian.Uint32(data[4:]))
		data = data[8:]
	}
	return s
}

// ReadSummaries returns one summary per hour of term. It reads one frame. For a negative pairIndex, the summaries are zero.
func (s Source) ReadSummaries(term *Term, pairIndex int) ([]Summary, error) {
	summaries := make([]Summary, len(term.Hours))
	if pairIndex < 0 {
		return summaries, nil
	}
	frameSize := int64(disk.FrameHeaderSize + summarySize*len(term.Hours))
	payload, err := s.readFrame(extent{term.summaries.offset + int64(pairIndex)*frameSize, frameSize})
	if err != nil {
		return nil, err
	}
	if len(payload) != summarySize*len(summaries) {
		return nil, errInvalidStream
	}
	for position := range summaries {
		summaries[position] = decodeSummary(payload[position*summarySize:], &term.Hours[position])
	}
	return summaries, nil
}
