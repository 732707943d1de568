package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/candles"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

type memoryFile []byte

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	*f = append(*f, make([]byte, max(0, int(offset)+len(data)-len(*f)))...)
	return copy((*f)[offset:], data), nil
}

func (f *memoryFile) getSource() Source { return Source{bytes.NewReader(*f), int64(len(*f))} }

// drawPrice favors neighbors and extremes, which the predictions treat differently.
func drawPrice(t *rapid.T) chain.Price {
	return chain.Price(rapid.OneOf(rapid.Uint32(), rapid.SampledFrom([]uint32{0, 1, 1000, 1050, 1100, math.MaxUint32})).Draw(t, "price"))
}

func drawBounds(t *rapid.T) chain.Bounds {
	codes := rapid.SliceOfN(rapid.Byte(), 3, 3).Draw(t, "bounds")
	return chain.Bounds{Lower: chain.Distance(codes[0]), Upper: chain.Distance(codes[1]), Age: chain.Age(codes[2])}
}

// drawRounds returns rounds with any content that the canonical encoding preserves, and with holes, handovers and hours.
func drawRounds(t *rapid.T) (rounds []*chain.Round) {
	header := chain.Header{FormatVersion: chain.Format1}
	results := make([]chain.Result, rapid.SampledFrom([]int{1, 3, tileWidth + 1}).Draw(t, "pair count"))
	for range rapid.IntRange(1, 2*maxBlockRows+1).Draw(t, "round count") {
		header.Height, header.PreviousRound, header.Round = header.Height+2, header.Round, header.Round+1
		header.TimestampMs += 1000
		switch rapid.IntRange(0, 100).Draw(t, "event") {
		case 11:
			header.Height += 2
		case 12:
			header.CommitteeHash[0]++
		case 13:
			header.FormatVersion = chain.FormatVersion
		case 14:
			header.TimestampMs += hourMs
		case 15:
			header.Round += 2 * math.MaxUint32
		}
		price := drawPrice(t)
		results[rapid.IntRange(0, len(results)-1).Draw(t, "pair")] = chain.Result{
			Price: price * chain.Price(rapid.IntRange(0, 1).Draw(t, "is priced")), Estimate: price, Low: drawPrice(t), High: drawPrice(t),
			CountedWeight: rapid.Uint64().Draw(t, "weight"), LastPricedRound: rapid.Uint64().Draw(t, "last priced"),
			Bounds: drawBounds(t), Reason: chain.Reason(rapid.Byte().Draw(t, "reason")),
		}
		drawn := &chain.Round{Header: header, Certificate: chain.Certificate{Kind: chain.Finalize}, Results: results}
		round, err := chain.DecodeRound(drawn.Encode())
		require.NoError(t, err)
		rounds = append(rounds, round)
	}
	return rounds
}

func writeRounds(t require.TestingT, rounds []*chain.Round) *memoryFile {
	file := &memoryFile{}
	writer := NewRoundWriter(file)
	for _, round := range rounds {
		require.NoError(t, writer.AddRound(round, chaintest.NewPairs(len(round.Results))))
	}
	require.NoError(t, writer.Finish())
	return file
}

func readRound(source Source, index uint64) (*chain.Round, error) {
	directory, err := source.ReadRoundDirectory()
	if err != nil {
		return nil, err
	}
	block := directory.FindBlock(index)
	headers, err := source.ReadHeaders(block)
	if err != nil {
		return nil, err
	}
	results, err := source.ReadResults(block)
	if err != nil {
		return nil, err
	}
	round, err := headers.DecodeRound(int(index - block.FirstIndex))
	if err == nil {
		round.Results = results.ListResults(int(index - block.FirstIndex))
	}
	return round, err
}

func TestRoundsColumnsAndSummariesAreRestoredExactly(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		rounds := drawRounds(t)
		source, pairIndex := writeRounds(t, rounds).getSource(), rapid.IntRange(0, len(rounds[0].Results)-1).Draw(t, "pair")
		directory, err := source.ReadRoundDirectory()
		require.NoError(t, err)
		expectedSummaries := map[*Hour]*Summary{}
		for _, expected := range rounds {
			index := expected.Header.Height / 2
			round, err := readRound(source, index)
			require.NoError(t, err)
			require.Equal(t, expected.Encode(), round.Encode())

			block := directory.FindBlock(index)
			rows, results, err := source.ReadColumn(block, pairIndex)
			require.NoError(t, err)
			require.Equal(t, expected.Results[pairIndex], results[index-block.FirstIndex])
			require.Equal(t, expected.Header.Round, rows[index-block.FirstIndex].Round)

			hour := &block.Term.Hours[block.Term.FindHour(index)]
			require.Equal(t, expected.Header.TimestampMs/hourMs, hour.FirstTimestampMs/hourMs)
			if expectedSummaries[hour] == nil {
				expectedSummaries[hour] = &Summary{}
			}
			expectedSummaries[hour].Extend(candles.NewSummary(expected.Results[pairIndex].Price, expected.Header.Round))
		}
		for _, term := range directory.Terms {
			summaries, err := source.ReadSummaries(term, pairIndex)
			require.NoError(t, err)
			for position, summary := range summaries {
				require.Equal(t, *expectedSummaries[&term.Hours[position]], summary)
			}
		}
	})
}

func drawTranscript(t *rapid.T, round uint64, previous *chain.Transcript) *chain.Transcript {
	transcript, pairCount := &chain.Transcript{Seal: &chain.Seal{Round: round}}, rapid.SampledFrom([]int{3, 3, 3, 9}).Draw(t, "pair count")
	isFormat1 := rapid.IntRange(0, 5).Draw(t, "format") == 3
	if isFormat1 {
		transcript.Seal.ParentHash[0] = 1
	}
	for member := range rapid.SampledFrom([]int{0, 1, 5, 5, 5, 200}).Draw(t, "member count") {
		reveal := &chain.Reveal{Member: member + int(round%2), Report: chain.NewReport(pairCount)}
		if previous != nil && member < len(previous.Reveals) {
			copy(reveal.Prices, previous.Reveals[member].Prices)
		}
		pair := member % pairCount
		reveal.Prices[0], reveal.Prices[pair], reveal.Bounds[pair] = chain.Price(member), drawPrice(t), drawBounds(t)
		if reveal.Closed.Set(pair); isFormat1 {
			reveal.Report = chain.Report{Prices: reveal.Prices}
		}
		transcript.Reveals = append(transcript.Reveals, reveal)
	}
	return transcript
}

func writeTranscripts(t require.TestingT, transcripts []*chain.Transcript) *memoryFile {
	file := &memoryFile{}
	writer := NewTranscriptWriter(file)
	for _, transcript := range transcripts {
		require.NoError(t, writer.AddTranscript(transcript))
	}
	require.NoError(t, writer.Finish())
	return file
}

func readTranscripts(source Source) (transcripts []*chain.Transcript, _ error) {
	directory, err := source.ReadTranscriptDirectory()
	var previous *chain.Transcript
	for position := 0; position < len(directory) && err == nil; position++ {
		if position%TranscriptGroupSize == 0 {
			previous = nil
		}
		previous, err = source.ReadTranscript(directory[position], previous)
		transcripts = append(transcripts, previous)
	}
	return transcripts, err
}

func requireSameTranscripts(t require.TestingT, expected, actual []*chain.Transcript) {
	require.True(t, slices.EqualFunc(expected, actual, func(a, b *chain.Transcript) bool { return bytes.Equal(a.Encode(), b.Encode()) }))
}

func TestTranscriptsAreRestoredExactly(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		expected := []*chain.Transcript{drawTranscript(t, 1, nil)}
		for position := range TranscriptGroupSize + 1 {
			expected = append(expected, drawTranscript(t, uint64(position+2), expected[position]))
		}
		transcripts, err := readTranscripts(writeTranscripts(t, expected).getSource())
		require.NoError(t, err)
		requireSameTranscripts(t, expected, transcripts)
	})
}

func buildChain(count int) (rounds []*chain.Round, transcripts []*chain.Transcript) {
	builder := chaintest.NewBuilder(4, 3, 1_000_000)
	for range count {
		round, transcript := builder.Extend(chaintest.Options{})
		rounds, transcripts = append(rounds, round), append(transcripts, transcript)
	}
	return rounds, transcripts
}

func TestWritersRefuseWhatTheyCannotRestore(t *testing.T) {
	t.Parallel()
	rounds, transcripts := buildChain(2)
	require.ErrorIs(t, NewRoundWriter(&memoryFile{}).AddRound(rounds[0], []string{"BTC-USD"}), ErrUnsupported)
	rounds[0].Results[0].Reason = chain.NoSources
	roundWriter := NewRoundWriter(&memoryFile{})
	require.NoError(t, roundWriter.AddRound(rounds[0], chaintest.NewPairs(3)))
	require.ErrorIs(t, roundWriter.Finish(), ErrUnsupported)

	file := &memoryFile{}
	writer := NewTranscriptWriter(file)
	transcripts[0].Reveals[1].Report = chain.NewReport(2)
	require.ErrorIs(t, writer.AddTranscript(transcripts[0]), ErrUnsupported)
	require.NoError(t, writer.AddTranscript(transcripts[1]))
	require.NoError(t, writer.Finish())
	restored, err := readTranscripts(file.getSource())
	require.NoError(t, err)
	requireSameTranscripts(t, transcripts[1:], restored)
}

// checkRoundFile runs every check of the scrub.
func checkRoundFile(source Source) error {
	directory, err := source.ReadRoundDirectory()
	if err != nil {
		return fmt.Errorf("no copy of the directory is left: %v", err) //nolint:errorlint // One flip must not cause this.
	}
	_, termErr := source.CheckTerm(directory.Terms[0])
	_, blockErr := source.CheckBlock(directory.Blocks[0])
	return cmp.Or(termErr, blockErr, source.CheckDirectoryCopies())
}

func TestBitFlipAtEveryByteIsDetectedAndChangesNoValue(t *testing.T) {
	t.Parallel()
	rounds, transcripts := buildChain(2)
	roundFile, transcriptFile := writeRounds(t, rounds), writeTranscripts(t, transcripts)
	checks := map[*memoryFile]func(Source) error{
		roundFile: func(source Source) error {
			if round, err := readRound(source, 2); err == nil {
				require.Equal(t, rounds[1], round)
			}
			return checkRoundFile(source)
		},
		transcriptFile: func(source Source) error {
			restored, err := readTranscripts(source)
			if err == nil {
				requireSameTranscripts(t, transcripts, restored)
			}
			return cmp.Or(err, source.CheckDirectoryCopies())
		},
	}
	for file, check := range checks {
		undetectedCount := 0
		for offset := range *file {
			(*file)[offset] ^= 1 << (offset % 8)
			if err := check(file.getSource()); err == nil {
				undetectedCount++
			} else {
				require.ErrorIs(t, err, disk.ErrDamaged)
			}
			(*file)[offset] ^= 1 << (offset % 8)
		}
		require.Equal(t, directoryPaddingSize, undetectedCount)
	}
}

// A checksum can be right by chance, or in a file that another program wrote.
func TestInvalidStreamsCauseNoPanic(t *testing.T) {
	t.Parallel()
	rounds, transcripts := buildChain(3)
	_, _, tiles := encodeBlock(rounds)
	reports, err := encodeTranscript(transcripts[1], transcripts[0])
	require.NoError(t, err)
	corrupt := func(t *rapid.T, payload []byte, streamCount int) []byte {
		streams := make([]stream, streamCount)
		require.NoError(t, decompressStreams(payload, streams))
		changed := &streams[rapid.IntRange(0, streamCount-1).Draw(t, "stream")]
		offset := rapid.IntRange(0, len(changed.data)).Draw(t, "offset")
		changed.data = slices.Replace(changed.data, offset, min(offset+2, len(changed.data)),
			rapid.SliceOfN(rapid.Byte(), 0, 3).Draw(t, "bytes")...)
		return compressStreams(streams...)
	}
	rapid.Check(t, func(t *rapid.T) {
		_, transcriptErr := decodeTranscript(corrupt(t, reports, reportStreamCount), transcripts[0])
		for _, err := range []error{transcriptErr, decodeTile(corrupt(t, tiles[0], tileStreamCount), make([]cell, 9), 3)} {
			require.True(t, err == nil || errors.Is(err, disk.ErrDamaged), err)
		}
	})
}

// testdata/ holds files of the first version, which every later release must read.
func TestStoredFilesStayReadable(t *testing.T) {
	t.Parallel()
	roundFile, err := os.ReadFile("testdata/rounds.archive")
	require.NoError(t, err)
	transcriptFile, err := os.ReadFile("testdata/transcripts.pack")
	require.NoError(t, err)
	transcripts, err := readTranscripts(new(memoryFile(transcriptFile)).getSource())
	require.NoError(t, err)
	require.Len(t, transcripts, 6)
	genesis := chaintest.NewBuilder(4, 3, 1_000_000).Tip.Genesis
	for position, transcript := range transcripts {
		round, err := readRound(new(memoryFile(roundFile)).getSource(), uint64(position+1))
		require.NoError(t, err)
		require.NoError(t, round.Verify(genesis.NetworkID(), genesis.Committee))
		require.NoError(t, transcript.Verify(&round.Header, genesis.Committee))
	}
}
