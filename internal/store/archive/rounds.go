package archive

import (
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/pico-markets/oracle/chain"
)

// maxRoundCount bounds the rounds of one file.
const maxRoundCount = 1 << 20

// RoundDirectory lists the content of a file of rounds, by increasing index. Rounds may be absent between blocks.
type RoundDirectory struct {
	// LastHash is that of the last header.
	LastHash chain.Hash
	Terms    []*Term
	Blocks   []*Block
}

// Term describes consecutive rounds of one committee.
type Term struct {
	CommitteeHash    chain.Hash
	PairCount        int
	Hours            []Hour
	pairs, summaries extent
}

func (d *RoundDirectory) encode() []byte {
	var s stream
	s.putBytes(d.LastHash[:])
	s.putUint(uint64(len(d.Terms)))
	for _, term := range d.Terms {
		s.putBytes(term.CommitteeHash[:])
		s.putUint(uint64(term.PairCount))
		s.putExtent(term.pairs)
		s.putExtent(term.summaries)
		s.putUint(uint64(len(term.Hours)))
		for _, hour := range term.Hours {
			s.putUint(hour.FirstIndex)
			s.putUint(uint64(hour.RoundCount))
			s.putInt(hour.FirstTimestampMs)
			s.putInt(hour.LastTimestampMs)
			s.putByte(encodeFlag(hour.HasRestart, 1))
			s.putUint(hour.PreviousRound)
			s.putUint(hour.FirstRound)
			s.putUint(hour.LastRound)
		}
		blocks := slices.DeleteFunc(slices.Clone(d.Blocks), func(block *Block) bool { return block.Term != term })
		s.putUint(uint64(len(blocks)))
		for _, block := range blocks {
			s.putUint(block.FirstIndex)
			s.putUint(uint64(block.RoundCount))
			s.putExtent(block.table)
			s.putExtent(block.headers)
			s.putExtent(block.tiles)
		}
	}
	return s.data
}

// ReadRoundDirectory returns a directory with at least one block, or an error.
func (s Source) ReadRoundDirectory() (*RoundDirectory, error) {
	payload, err := s.readDirectory()
	if err != nil {
		return nil, err
	}
	source, directory := stream{data: payload}, &RoundDirectory{}
	copy(directory.LastHash[:], source.takeBytes())
	for range source.takeCount(len(source.data)) {
		term := &Term{}
		copy(term.CommitteeHash[:], source.takeBytes())
		term.PairCount, term.pairs, term.summaries = source.takeCount(chain.MaxPairs), source.takeExtent(), source.takeExtent()
		for range source.takeCount(len(source.data)) {
			term.Hours = append(term.Hours, Hour{
				source.takeUint(), source.takeCount(maxRoundCount), source.takeInt(), source.takeInt(), source.takeByte() != 0,
				source.takeUint(), source.takeUint(), source.takeUint(),
			})
		}
		blocks := make([]Block, source.takeCount(len(source.data)))
		for position := range blocks {
			blocks[position] = Block{
				source.takeUint(), max(source.takeCount(maxBlockRows), 1), term, source.takeExtent(), source.takeExtent(),
				source.takeExtent(),
			}
			directory.Blocks = append(directory.Blocks, &blocks[position])
		}
		directory.Terms = append(directory.Terms, term)
	}
	if checkConsumed(source) != nil || len(directory.Blocks) == 0 {
		return nil, errInvalidStream
	}
	return directory, nil
}

// FindBlock returns the block that has the round at index, or nil.
func (d *RoundDirectory) FindBlock(index uint64) *Block {
	position := sort.Search(len(d.Blocks), func(i int) bool { return d.Blocks[i].LastIndex() >= index })
	if position == len(d.Blocks) || d.Blocks[position].FirstIndex > index {
		return nil
	}
	return d.Blocks[position]
}

// LastIndex returns half the height of the last round.
func (d *RoundDirectory) LastIndex() uint64 { return d.Blocks[len(d.Blocks)-1].LastIndex() }

// ReadPairs returns the pairs of the committee of term. That is much faster than decoding the committee's keys.
func (s Source) ReadPairs(term *Term) ([]string, error) {
	var streams [1]stream
	payload, err := s.readFrame(term.pairs)
	if err == nil {
		err = decompressStreams(payload, streams[:])
	}
	if err != nil {
		return nil, err
	}
	return strings.Fields(string(streams[0].data)), nil
}

// CheckTerm verifies the checksums of the pairs and the summaries of term, and returns their size in bytes.
func (s Source) CheckTerm(term *Term) (int64, error) {
	_, pairsErr := s.readFrame(term.pairs)
	_, summariesErr := s.readFrames(term.summaries)
	return term.pairs.size + term.summaries.size, errors.Join(pairsErr, summariesErr)
}
