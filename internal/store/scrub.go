package store

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/archive"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// scrubInterval separates two passes. The first starts with the store.
	scrubInterval = 24 * time.Hour
	// The scrub reads in bursts, because frequent wake-ups would cost more CPU than the checksums.
	scrubBurstBytes = 4 << 20
	maxScrubPause   = 16 * time.Second
	// maxScrubPauseSum bounds the pauses of one pass, so that a pass and the interval take under a week at any size.
	maxScrubPauseSum = 4 * 24 * time.Hour
	// minScrubReadBytes is the least that the read of an uncompressed round counts for.
	minScrubReadBytes = 4096
)

// scrubPass reads the history, newest first, so that damage is found before a client asks.
type scrubPass struct {
	*Store
	ctx context.Context
	// isBackground adds the transcripts, and makes the pass resume an interrupted one.
	isBackground bool
	pause        time.Duration
	byteCount    int64
	// child is the round that was checked last.
	child           *chain.Round
	committeeErrors map[chain.Hash]error
}

func (s *Store) scrubHistory(ctx context.Context) error {
	usage, err := ReadUsage(s.directory)
	pass := scrubPass{Store: s, ctx: ctx, isBackground: true, pause: computeScrubPause(usage.RoundBytes + usage.TranscriptBytes)}
	return errors.Join(err, pass.checkHistory())
}

func computeScrubPause(totalBytes int64) time.Duration {
	return min(maxScrubPause, maxScrubPauseSum/time.Duration(totalBytes/scrubBurstBytes+1))
}

// FindDamage reads all rounds and committees without a pause, and updates DamagedHeights.
func (s *Store) FindDamage(ctx context.Context) error {
	return (&scrubPass{Store: s, ctx: ctx}).checkHistory()
}

func (p *scrubPass) checkHistory() error {
	if err := p.repairTree(p.ctx); err != nil {
		return err
	}
	p.committeeErrors = map[chain.Hash]error{p.options.Genesis.Committee.Hash(): nil}
	var cursor uint64
	if p.isBackground {
		cursor = p.scrubCursor.Load()
	}
	var checkedSpan indexRange
	for index := p.tip.Load().index(); index > 0 && p.ctx.Err() == nil; index-- {
		current := p.tip.Load()
		span, isArchived := p.segments.findArchive(index)
		var err error
		switch position := current.findGap(index); {
		case position >= 0:
			index = current.gaps[position].First
			continue
		case isArchived && cursor != 0 && span.First > cursor:
			index = span.First
			continue
		case !isArchived:
			source, _ := p.segments.findSegment(index)
			p.countBytes(max(source.recordSize, minScrubReadBytes))
		case span != checkedSpan:
			checkedSpan, err = span, p.checkArchive(current, span)
		}
		if err = cmp.Or(err, p.checkRound(current, index)); err != nil {
			return err
		}
	}
	if p.ctx.Err() != nil {
		return p.ctx.Err()
	}
	if p.reportLostCommittees(p.child, nil, p.committeeErrors); p.isBackground {
		p.scrubCursor.Store(0)
	}
	return p.repairManifest()
}

// countBytes adds byteCount to the bytes that the pass has read, and pauses once for each scrubBurstBytes.
func (p *scrubPass) countBytes(byteCount int64) {
	for p.byteCount += byteCount; p.byteCount >= scrubBurstBytes; p.byteCount -= scrubBurstBytes {
		ctxtime.Sleep(p.ctx, p.pause)
	}
}

// checkArchive verifies every checksum of an archive. It decodes no result, which its writer has done.
func (p *scrubPass) checkArchive(current *tip, span indexRange) error {
	if p.isBackground {
		p.scrubCursor.Store(span.Last)
	}
	p.segments.caches.purge()
	return ignoreAbsence(p.segments.useArchive(span, func(file archiveFile, directory *archive.RoundDirectory) error {
		p.checkArchiveFrames(current, span, file, directory)
		return nil
	}))
}

func (p *scrubPass) checkArchiveFrames(current *tip, span indexRange, file archiveFile, directory *archive.RoundDirectory) {
	metadataErr := file.CheckDirectoryCopies()
	for _, term := range directory.Terms {
		byteCount, err := file.CheckTerm(term)
		metadataErr = cmp.Or(metadataErr, err)
		p.countBytes(byteCount)
	}
	if metadataErr != nil && p.staleArchives.add(span.First) {
		p.options.Logger.Warn("rewriting a damaged archive", "file", getArchiveName(span), "error", metadataErr)
	}
	for _, block := range directory.Blocks {
		byteCount, err := file.CheckBlock(block)
		if err != nil {
			p.segments.caches.purge()
		}
		for index := block.FirstIndex; err != nil && index <= block.LastIndex(); index++ {
			_, _ = p.getRecord(current, index) // It reports the damage, unless a segment has repaired it.
		}
		if p.countBytes(byteCount); p.ctx.Err() != nil {
			break
		}
	}
}

func (p *scrubPass) checkRound(current *tip, index uint64) error {
	stored, err := p.getRecordPart(current, index, headerPart)
	if errors.Is(err, errOtherBranch) {
		err = p.reportOtherBranch(current, index)
	}
	if stored == nil {
		return ignoreAbsence(err)
	}
	// Release 0.3.0 kept no such list, and a lost manifest or copied round files have none.
	if err := p.addUncertifiedHeights(stored); err != nil {
		return err
	}
	hashes := ListCommitteeHashes(&stored.round.Header)
	for _, hash := range hashes {
		if _, isChecked := p.committeeErrors[hash]; !isChecked {
			_, p.committeeErrors[hash] = p.loadCommittee(hash)
		}
	}
	p.reportLostCommittees(p.child, hashes, p.committeeErrors)
	if p.child = stored.round; p.isBackground && stored.round.Header.Round >= p.FirstRetainedRound() {
		p.checkTranscriptFiles(current, &stored.round.Header)
	}
	return nil
}

// checkTranscriptFiles reads the transcript file of header, and checks its pack. readTranscript reports each damaged transcript.
func (p *scrubPass) checkTranscriptFiles(current *tip, header *chain.Header) {
	if info, err := os.Stat(p.getTranscriptPath(header.Round)); err == nil {
		_, _ = p.readTranscript(header)
		p.countBytes(info.Size())
	} else if _, err := os.Stat(p.getTranscriptPath(header.Round) + damagedSuffix); err == nil {
		// An earlier process or pass has found the damage, and no source may have had the transcript then.
		if _, err := p.readTranscript(header); errors.Is(err, ErrNotFound) {
			p.damagedTranscripts.add(header.Height / 2)
			p.damageFound.Notify()
		}
	}
	byteCount, lostNumbers := p.checkPackedTranscript(header.Round)
	for _, number := range lostNumbers {
		if round, err := p.findRoundAtOrAfter(current, number); err == nil && round.Header.Round == number {
			_, _ = p.readTranscript(&round.Header)
		}
	}
	p.countBytes(byteCount)
}

// reportOtherBranch calls saveOtherBranch for the intact record at index that its leaf contradicts, if its child is in the chain.
func (s *Store) reportOtherBranch(current *tip, index uint64) error {
	stored, err := s.readUncheckedRecord(current, index, wholeRecord)
	child, childErr := s.readCheckedRecord(current, index+1, headerPart)
	if err := errors.Join(err, childErr); err != nil {
		return err
	}
	return s.saveOtherBranch(stored.round, child.round)
}

// saveOtherBranch keeps a stored round that inChain contradicts as an orphan. It raises the alarm unless a restart separates
// the two, or the round's keys have expired. A copied file can hold anything, so it ignores a round that does not verify.
func (s *Store) saveOtherBranch(round, inChain *chain.Round) error {
	if chain.CheckSameChain(&round.Header, &inChain.Header) == nil {
		return nil
	}
	committee, err := s.Committee(round.Header.CommitteeHash)
	if err != nil && !isIrrecoverable(err) {
		return err
	}
	if err != nil || round.Verify(s.segments.networkID, committee) != nil {
		return nil //nolint:nilerr // The round is damage, and no proof.
	}
	if _, err := s.findUnexpiredCommittee(committee.Hash()); err == nil || committee.Hash() == s.LatestHeader().NextCommitteeHash {
		_ = s.saveFork(inChain, round) // It logs the fork.
	}
	return s.saveOrphan(round)
}

// reportLostCommittees reports the round that hands over to a lost committee, because peers send
// the document with that round.
func (s *Store) reportLostCommittees(round *chain.Round, parentHashes []chain.Hash, committeeErrors map[chain.Hash]error) {
	if round == nil {
		return
	}
	for _, hash := range ListCommitteeHashes(&round.Header) {
		if err := committeeErrors[hash]; isLost(err) && !slices.Contains(parentHashes, hash) {
			s.reportDamage(round.Header.Height/2, err)
		}
	}
}
