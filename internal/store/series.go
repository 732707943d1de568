package store

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/archive"
	"github.com/pico-markets/oracle/internal/store/disk"
)

// PairSample is the result of one pair in one round of the chain.
type PairSample struct {
	Round, PreviousRound, Height uint64
	TimestampMs                  int64
	Incarnation                  uint64
	// IsCertified is false for a base without its own certificate. Its round is unknown, and Result is zero.
	IsCertified bool
	Result      chain.Result
}

// ScanPair visits, in order and until visit returns false, the rounds that list a normalized pair and whose timestamps are from
// fromMs to toMs-1. Its memory is constant. It ends with ErrMissing, ErrBeforeCheckpoint or ErrDamaged at the first round that
// the store lacks, and with ErrNotPublished if the chain is truncated meanwhile.
func (s *Store) ScanPair(ctx context.Context, pair string, fromMs, toMs int64, visit func(PairSample) bool) error {
	scan, err := s.newPairScan(pair, fromMs, toMs, func(_ *archive.Hour, isListed bool) bool { return !isListed })
	if err != nil {
		return err
	}
	for entry := range scan.iterateEntries(ctx) {
		if entry.err != nil || entry.isListed && !visit(entry.sample) {
			return entry.err
		}
	}
	return nil
}

// pairEntry is one round, the summary of an hour, or the error of one or more rounds.
type pairEntry struct {
	sample   PairSample
	isListed bool
	hour     *archive.Hour
	summary  archive.Summary
	err      error
}

// pairScan reads one pair in a range of rounds.
type pairScan struct {
	store    *Store
	current  *tip
	revision uint64
	pair     string
	run      indexRange
	// next is the header after run, or nil if run ends with the newest round.
	next *chain.Header
	// acceptsSummary reports whether one entry may stand for all rounds of an hour.
	acceptsSummary func(hour *archive.Hour, isListed bool) bool
	// pairIndexes caches the pair's index by committee hash.
	pairIndexes sync.Map
}

func (s *Store) newPairScan(pair string, fromMs, toMs int64, acceptsSummary func(*archive.Hour, bool) bool) (*pairScan, error) {
	if fromMs < 0 || fromMs >= toMs {
		return nil, fmt.Errorf("fromMs is %d and toMs is %d, expected 0 <= fromMs < toMs", fromMs, toMs)
	}
	scan := &pairScan{store: s, revision: s.GetRevision(), current: s.tip.Load(), pair: pair, acceptsSummary: acceptsSummary}
	first, err := s.findFirstAtTime(scan.current, fromMs)
	if err == nil {
		scan.next, err = s.findFirstAtTime(scan.current, toMs)
	}
	if scan.run = (indexRange{1, 0}); first == nil || err != nil {
		return scan, err
	}
	scan.run = indexRange{first.Height / 2, scan.current.index()}
	if scan.next != nil {
		scan.run.Last = scan.next.Height/2 - 1
	}
	// Only a header of format 2 shows that its parent is older than fromMs.
	isParentOlder := first.TimestampMs == fromMs || first.FormatVersion != chain.Format1 && first.PreviousTimestampMs < fromMs
	if scan.current.findGap(scan.run.First-1) >= 0 && !isParentOlder {
		scan.run.First--
	}
	return scan, nil
}

// findFirstAtTime returns the oldest stored header whose timestamp is at least timeMs, or nil.
func (s *Store) findFirstAtTime(current *tip, timeMs int64) (*chain.Header, error) {
	if current.record == nil || current.header.TimestampMs < timeMs {
		return nil, nil
	}
	first, err := s.findFirstRound(current, func(header *chain.Header) bool { return header.TimestampMs >= timeMs })
	if err != nil {
		return nil, fmt.Errorf("the first round from time %d: %w", timeMs, err)
	}
	return &first.Header, nil
}

// iterateEntries yields the entries of the scan in order. It reads several chunks at once, on at most half of the cores.
func (p *pairScan) iterateEntries(ctx context.Context) iter.Seq[pairEntry] {
	return func(yield func(pairEntry) bool) {
		maxReaderCount := min(max(runtime.GOMAXPROCS(0)/2, 1), scanReaderCount)
		for rest, readerCount := p.run, 1; !rest.isEmpty(); readerCount = min(2*readerCount, maxReaderCount) {
			chunks := make([][]pairEntry, readerCount)
			var readers sync.WaitGroup
			for position := 0; position < len(chunks) && !rest.isEmpty(); position++ {
				chunk := p.findFirstChunk(rest)
				readers.Go(func() { chunks[position] = p.runChunkStep(ctx, chunk) })
				rest.First = chunk.Last + 1
			}
			readers.Wait()
			if err := p.checkValid(ctx); err != nil {
				yield(pairEntry{err: err})
				return
			}
			for _, entries := range chunks {
				for _, entry := range entries {
					if !yield(entry) {
						return
					}
				}
			}
		}
	}
}

type stepRunnerKey struct{}

// StepRunner runs step, possibly after a wait, or fails because ctx has ended.
type StepRunner = func(ctx context.Context, step func() error) error

// WithStepRunner returns a context whose scans pass each read to run, so that a server can schedule them. No step calls visit.
func WithStepRunner(ctx context.Context, run StepRunner) context.Context {
	return context.WithValue(ctx, stepRunnerKey{}, run)
}

func (p *pairScan) runChunkStep(ctx context.Context, chunk indexRange) (entries []pairEntry) {
	run, hasRunner := ctx.Value(stepRunnerKey{}).(StepRunner)
	if !hasRunner {
		return p.readChunk(chunk)
	}
	if err := run(ctx, func() error { entries = p.readChunk(chunk); return nil }); err != nil {
		return []pairEntry{{err: err}}
	}
	return entries
}

func (p *pairScan) checkValid(ctx context.Context) error {
	if p.store.GetRevision() != p.revision {
		return fmt.Errorf("the rounds of %.50q: %w, the chain has changed during the read", p.pair, ErrNotPublished)
	}
	return ctx.Err()
}

// findFirstChunk returns the start of run that lies in one gap, in one archive, or in neither.
func (p *pairScan) findFirstChunk(run indexRange) indexRange {
	if position := p.current.findGap(run.First); position >= 0 {
		return run.intersect(p.current.gaps[position].indexRange)
	}
	if position := slices.IndexFunc(p.current.gaps, func(skipped gap) bool { return skipped.overlaps(run) }); position >= 0 {
		run.Last = p.current.gaps[position].First - 1
	}
	if span, isFound := p.store.segments.findArchive(run.First); isFound {
		return run.intersect(span)
	}
	return indexRange{run.First, min(run.Last, run.First+maxScanChunkSize-1, p.store.segments.getArchiveSpan(run.First).Last)}
}

func (p *pairScan) readChunk(chunk indexRange) (entries []pairEntry) {
	if p.current.findGap(chunk.First) >= 0 {
		return []pairEntry{p.readRound(chunk.First)}
	}
	span, isArchived := p.store.segments.findArchive(chunk.First)
	if isArchived {
		// After any failure, readRound names the cause, starts the repair, or finds the repaired round.
		_ = p.store.segments.useArchive(span, func(file archiveFile, directory *archive.RoundDirectory) error {
			err := p.store.checkLeafHash(directory.LastIndex(), directory.LastHash)
			if err == nil {
				entries, chunk.First = p.readArchive(file, directory, chunk)
			}
			return err
		})
	}
	for ; !chunk.isEmpty(); chunk.First++ {
		entry, isRead := p.readPlainResult(chunk.First)
		if !isRead {
			entry = p.readRound(chunk.First)
		}
		entries = append(entries, entry)
	}
	return entries
}

// readPlainResult is readRound for an intact, certified record that is not archived yet, of a committee that the scan has met.
// It decodes no other pair, which takes a sixth of the time.
func (p *pairScan) readPlainResult(index uint64) (_ pairEntry, isRead bool) {
	frame := framePool.Get().(*[]byte)
	defer framePool.Put(frame)
	source, isFound := p.store.segments.findSegment(index)
	if !isFound || p.store.segments.readSegmentFrame(source, index, frame) != nil {
		return pairEntry{}, false
	}
	payload, err := disk.ParseFrame(*frame)
	if err != nil {
		return pairEntry{}, false
	}
	pairIndex, isKnown := -1, false
	round, result, err := chain.DecodeRoundResult(payload, func(header *chain.Header) int {
		var cached any
		if cached, isKnown = p.pairIndexes.Load(header.CommitteeHash); isKnown {
			pairIndex = cached.(int)
		}
		return pairIndex
	})
	if err != nil || !isKnown || round.Header.Height != 2*index || !round.IsCertified() || p.store.checkLeaf(&round.Header) != nil {
		return pairEntry{}, false
	}
	return pairEntry{sample: newPairSample(index, archive.NewRow(round), result), isListed: pairIndex >= 0}, true
}

func (p *pairScan) readRound(index uint64) pairEntry {
	stored, err := p.store.getRecord(p.store.tip.Load(), index)
	if err != nil {
		return pairEntry{err: err}
	}
	pairIndex, err := p.findPairIndex(stored.round.Header.CommitteeHash, func() ([]string, error) {
		committee, err := p.store.GetCommitteeOfRound(&stored.round.Header)
		if err != nil {
			return nil, err
		}
		return committee.Pairs, nil
	})
	if errors.Is(err, ErrNotFound) {
		err = fmt.Errorf("the committee at height %d: %w", 2*index, ErrDamaged)
	}
	if err != nil {
		return pairEntry{err: err}
	}
	var result chain.Result
	if pairIndex >= 0 && stored.round.IsCertified() {
		result = stored.round.Results[pairIndex]
	}
	return pairEntry{sample: newPairSample(index, archive.NewRow(stored.round), result), isListed: pairIndex >= 0}
}

func newPairSample(index uint64, row archive.Row, result chain.Result) PairSample {
	if !result.IsPriced() {
		// An archived result of format 1 has the index of the last price there.
		result.CountedWeight = 0
	}
	return PairSample{row.Round, row.PreviousRound, 2 * index, row.TimestampMs, row.Incarnation, row.IsCertified, result}
}

func (p *pairScan) findPairIndex(committeeHash chain.Hash, readPairs func() ([]string, error)) (int, error) {
	if pairIndex, isKnown := p.pairIndexes.Load(committeeHash); isKnown {
		return pairIndex.(int), nil
	}
	pairs, err := readPairs()
	pairIndex := slices.Index(pairs, p.pair)
	if err == nil {
		p.pairIndexes.Store(committeeHash, pairIndex)
	}
	return pairIndex, err
}

// readArchive returns the entries from the start of chunk, and the index before which the chunk ends or the archive fails.
func (p *pairScan) readArchive(file archiveFile, directory *archive.RoundDirectory, chunk indexRange) ([]pairEntry, uint64) {
	var entries []pairEntry
	var term *archive.Term
	var summaries []archive.Summary
	for block := directory.FindBlock(chunk.First); block != nil && !chunk.isEmpty(); block = directory.FindBlock(chunk.First) {
		pairIndex, err := p.findPairIndex(block.Term.CommitteeHash, func() ([]string, error) { return file.ReadPairs(block.Term) })
		if err != nil {
			break
		}
		position := block.Term.FindHour(chunk.First)
		hour := &block.Term.Hours[position]
		if hour.FirstIndex == chunk.First && hour.LastIndex() <= chunk.Last && !hour.HasRestart && p.acceptsSummary(hour, pairIndex >= 0) {
			if term != block.Term {
				summaries, _ = file.ReadSummaries(block.Term, pairIndex) // The rounds replace damaged summaries.
			}
			if term = block.Term; summaries != nil {
				entries = append(entries, pairEntry{isListed: pairIndex >= 0, hour: hour, summary: summaries[position]})
				chunk.First = hour.LastIndex() + 1
				continue
			}
		}
		lastIndex := min(chunk.Last, block.LastIndex(), hour.LastIndex())
		entries, chunk.First = p.appendColumn(entries, file, block, pairIndex, indexRange{chunk.First, lastIndex}), lastIndex+1
	}
	return entries, chunk.First
}

func (p *pairScan) appendColumn(entries []pairEntry, file archiveFile, block *archive.Block, pairIndex int, run indexRange) []pairEntry {
	rows, results, err := file.ReadColumn(block, pairIndex)
	for index := run.First; index <= run.Last; index++ {
		// A base may have received its certificate since.
		if position := index - block.FirstIndex; err != nil || !rows[position].IsCertified {
			entries = append(entries, p.readRound(index))
		} else {
			entries = append(entries, pairEntry{sample: newPairSample(index, rows[position], results[position]), isListed: pairIndex >= 0})
		}
	}
	return entries
}
