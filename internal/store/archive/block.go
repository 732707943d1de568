package archive

import (
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	// A read of one round decodes its whole block, and a read of one pair decodes one tile per block.
	maxBlockRows  = 64
	maxBlockCells = 1 << 17
	tileWidth     = 128
)

// Block locates consecutive rounds of one committee. Its frames are the table of rows, the headers, and the tiles.
type Block struct {
	// FirstIndex is half the height of the first round.
	FirstIndex uint64
	RoundCount int
	// Term has the block's committee.
	Term                  *Term
	table, headers, tiles extent
}

// LastIndex returns half the height of the last round.
func (b *Block) LastIndex() uint64 { return b.FirstIndex + uint64(b.RoundCount) - 1 }

// Row holds the fields of a round that a series of prices needs.
type Row struct {
	Round, PreviousRound, Incarnation uint64
	TimestampMs                       int64
	IsCertified                       bool
	isFormat1                         bool
	maxWeight                         uint64
}

// NewRow returns the row of round.
func NewRow(round *chain.Round) Row {
	header := &round.Header
	return Row{
		Round: header.Round, PreviousRound: header.PreviousRound, Incarnation: header.Incarnation, TimestampMs: header.TimestampMs,
		IsCertified: round.IsCertified(), isFormat1: header.FormatVersion == chain.Format1,
	}
}

// The flags of a row.
const (
	uncertifiedFlag = 1 << iota
	format1Flag
)

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// encodeBlock returns the payloads of the frames of rounds, which have the same number of results.
func encodeBlock(rounds []*chain.Round) (table, headers []byte, tiles [][]byte) {
	var tableStream, headerStream stream
	rows, previous := make([]Row, len(rounds)), Row{}
	for position, round := range rounds {
		row := NewRow(round)
		for pair := range round.Results {
			if result := &round.Results[pair]; result.IsPriced() {
				row.maxWeight = max(row.maxWeight, result.CountedWeight)
			}
		}
		tableStream.putByte(encodeFlag(!row.IsCertified, uncertifiedFlag) | encodeFlag(row.isFormat1, format1Flag))
		tableStream.putUint(row.PreviousRound - previous.Round)
		tableStream.putUint(row.Round - row.PreviousRound)
		tableStream.putUint(row.Incarnation - previous.Incarnation)
		tableStream.putInt(row.TimestampMs - previous.TimestampMs)
		tableStream.putInt(int64(row.maxWeight - previous.maxWeight))
		headerStream.putBytes((&chain.Round{Header: round.Header, Certificate: round.Certificate, Frontier: round.Frontier}).Encode())
		rows[position], previous = row, row
	}

	cells := make([]cell, 0, tileWidth*len(rounds))
	for pair := range rounds[0].Results {
		for position, round := range rounds {
			cells = append(cells, newCell(&round.Results[pair], &rows[position]))
		}
		if len(cells) == cap(cells) || pair == len(rounds[0].Results)-1 {
			tiles, cells = append(tiles, encodeTile(cells, len(rounds))), cells[:0]
			tableStream.putUint(uint64(len(tiles[len(tiles)-1])))
		}
	}
	return tableStream.data, compressStreams(headerStream), tiles
}

// decodeTable returns the rows, and leaves the payload sizes of the tiles in the stream.
func decodeTable(payload []byte, rowCount int) ([]Row, stream) {
	table, rows, row := stream{data: payload}, make([]Row, rowCount), Row{}
	for position := range rows {
		flags := table.takeByte()
		row.IsCertified, row.isFormat1 = flags&uncertifiedFlag == 0, flags&format1Flag != 0
		row.PreviousRound = row.Round + table.takeUint()
		row.Round = row.PreviousRound + table.takeUint()
		row.Incarnation += table.takeUint()
		row.TimestampMs += table.takeInt()
		row.maxWeight += uint64(table.takeInt())
		rows[position] = row
	}
	return rows, table
}

// Headers holds the encoded rounds of a block without their results.
type Headers [][]byte

// ReadHeaders reads one frame.
func (s Source) ReadHeaders(block *Block) (Headers, error) {
	payload, err := s.readFrame(block.headers)
	if err != nil {
		return nil, err
	}
	return decodeHeaders(payload, block.RoundCount)
}

func decodeHeaders(payload []byte, rowCount int) (Headers, error) {
	var streams [1]stream
	if err := decompressStreams(payload, streams[:]); err != nil {
		return nil, err
	}
	headers := make(Headers, rowCount)
	for position := range headers {
		headers[position] = streams[0].takeBytes()
	}
	return headers, checkConsumed(streams[0])
}

// DecodeRound returns the round at position without its results.
func (h Headers) DecodeRound(position int) (*chain.Round, error) {
	round, err := chain.DecodeRound(h[position])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	return round, nil
}

// Results holds all results of a block, by pair and then by round.
type Results struct {
	rows  []Row
	cells []cell
}

// ReadResults reads and decodes every tile of block.
func (s Source) ReadResults(block *Block) (*Results, error) {
	table, err := s.readFrame(block.table)
	if err != nil {
		return nil, err
	}
	tiles, err := s.readFrames(block.tiles)
	if err != nil {
		return nil, err
	}
	return decodeResults(table, tiles, block.RoundCount, block.Term.PairCount)
}

func decodeResults(table []byte, tiles [][]byte, rowCount, pairCount int) (*Results, error) {
	rows, rest := decodeTable(table, rowCount)
	if rest.isInvalid || len(tiles) != (pairCount+tileWidth-1)/tileWidth {
		return nil, errInvalidStream
	}
	results := &Results{rows, make([]cell, rowCount*pairCount)}
	for cells := range slices.Chunk(results.cells, tileWidth*rowCount) {
		if err := decodeTile(tiles[0], cells, rowCount); err != nil {
			return nil, err
		}
		tiles = tiles[1:]
	}
	return results, nil
}

// ListResults returns a new slice with the results of the round at position.
func (r *Results) ListResults(position int) []chain.Result {
	results := make([]chain.Result, len(r.cells)/len(r.rows))
	for pair := range results {
		results[pair] = r.cells[pair*len(r.rows)+position].getResult(&r.rows[position])
	}
	return results
}

// ReadColumn returns the rows of block and the results of one pair. It reads two frames.
// For a negative pairIndex, the results are zero.
func (s Source) ReadColumn(block *Block, pairIndex int) ([]Row, []chain.Result, error) {
	table, err := s.readFrame(block.table)
	if err != nil {
		return nil, nil, err
	}
	rows, tileSizes := decodeTable(table, block.RoundCount)
	results, tile := make([]chain.Result, len(rows)), extent{offset: block.tiles.offset}
	for range max(pairIndex, 0)/tileWidth + 1 {
		tile = extent{tile.offset + tile.size, disk.FrameHeaderSize + int64(tileSizes.takeCount(maxStreamSize))}
	}
	if tileSizes.isInvalid {
		return nil, nil, errInvalidStream
	}
	if pairIndex < 0 {
		return rows, results, nil
	}
	payload, err := s.readFrame(tile)
	if err != nil {
		return nil, nil, err
	}
	column, err := decodeTileColumn(payload, pairIndex%tileWidth, len(rows))
	for position := range column {
		results[position] = column[position].getResult(&rows[position])
	}
	return rows, results, err
}

// CheckBlock verifies the checksums of block, and returns its size in bytes.
func (s Source) CheckBlock(block *Block) (int64, error) {
	whole := extent{block.table.offset, block.table.size + block.headers.size + block.tiles.size}
	_, err := s.readFrames(whole)
	return whole.size, err
}
