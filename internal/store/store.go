// Package store keeps a node's rounds, transcripts, committees, evidence and forks in its data directory.
// docs/reference/storage.md describes the files.
//
// All methods are safe for concurrent use, and no read holds a lock that Append needs during I/O.
// Stored and returned values are shared, so callers must not modify them.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/migration"
	"github.com/pico-markets/oracle/internal/store/archive"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/store/hashtree"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// The entries of a data directory.
const (
	roundsDirectoryName      = "rounds"
	committeesDirectoryName  = "committees"
	transcriptsDirectoryName = "transcripts"
	evidenceDirectoryName    = "evidence"
	handoversDirectoryName   = "handovers"
	restartsDirectoryName    = "restarts"
	forksDirectoryName       = "forks"
	orphansDirectoryName     = "orphans"
	temporaryDirectoryName   = "tmp"
)

// Options configure a store.
type Options struct {
	// Genesis is required. Open refuses the data of another network.
	Genesis *chain.Genesis
	// TranscriptRetention is measured back from the newest round. 0 keeps transcripts forever.
	TranscriptRetention time.Duration
	// RoundRetention is measured likewise, and also limits TranscriptRetention. 0 keeps rounds forever.
	RoundRetention time.Duration
	// Logger receives damage reports and background errors. The default is slog.Default().
	Logger *slog.Logger
	// Now is the wall clock, against which retired keys expire. The default is time.Now.
	Now func() time.Time

	// Tests replace these functions to inject faults.
	getFreeBytes  func(string) (uint64, error)
	readFile      func(string) ([]byte, error)
	readDirectory func(string) ([]os.DirEntry, error)
	syncFile      func(*os.File) error
	writeSynced   func(*os.File, []byte, int64) error
	readAt        readAtFunc
	// Tests lower these sizes to reach compaction with few rounds.
	spanSize, packSize uint64
}

// Store is an open data directory. It implements replica.History.
type Store struct {
	directory string
	options   Options
	// directoryLock outlasts a deletion of the lock file. fileLock excludes earlier releases.
	fileLock, directoryLock *flock.Flock
	segments                *segmentSet
	files                   *fileWriter
	proofs                  proofIndex

	// appendMutex serializes the writers of tip.
	appendMutex sync.Mutex
	tip         atomic.Pointer[tip]
	// incomingRound is the newest round whose write has begun since Open, or 0.
	incomingRound atomic.Uint64
	// committeeWriteCount is the number of PutCommittee calls that are writing.
	committeeWriteCount atomic.Int64
	// arrival is that of the newest round.
	arrival         atomic.Pointer[arrival]
	revision        atomic.Uint64
	lastOrphanRound atomic.Uint64
	manifest        manifestFile

	tree *hashtree.File
	// missingLeaves holds the indexes of the rounds whose leaves tree lacks.
	missingLeaves   rangeSet
	treeDamageFound wakeup.Signal
	// lastContradictedIndex is the result of checkFormat1Links.
	lastContradictedIndex atomic.Uint64

	committees committeeCache
	// committeeMissed holds a signal once a read has found no intact copy of a committee.
	committeeMissed wakeup.Signal
	// lastMissedAncestor keeps repeated misses of a committee in a gap from waking the receiver of damageFound again.
	lastMissedAncestor atomic.Value
	evidence           evidenceSet
	forks              forkSet
	handovers          handoverSet
	restarts           restartSet
	// damage holds the indexes of rounds that are unreadable, or that hand over to an unreadable committee.
	damage      rangeSet
	damageFound wakeup.Signal
	// repairMutex serializes the changes to rounds and hashes below the newest. It is taken before appendMutex.
	repairMutex sync.Mutex
	// damagedTranscripts holds the indexes of discarded transcripts.
	damagedTranscripts rangeSet
	// unreadableTranscripts holds the round numbers whose transcript was damaged or unreadable at its last read.
	unreadableTranscripts rangeSet
	// damagedOrphans holds the round numbers of the damaged orphans that have been logged.
	damagedOrphans rangeSet
	// hasUnreadableFiles is true if an I/O error hid a file or directory that reloadUnreadableFiles reads.
	hasUnreadableFiles atomic.Bool

	// compactionMutex serializes Compact. It is taken before repairMutex.
	compactionMutex sync.Mutex
	packs           packSet
	// staleArchives holds the first index of each archive whose rounds may be intact, and whose other content is damaged.
	staleArchives rangeSet
	scrubCursor   atomic.Uint64

	stopBackground context.CancelFunc
	background     sync.WaitGroup
}

// Open locks dataDirectory, creating it if needed, and finds the newest intact round.
// The lock also protects the write-ahead log.
func Open(dataDirectory string, options Options) (*Store, error) {
	s, err := openFiles(dataDirectory, options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.stopBackground = cancel
	for _, task := range s.listPeriodicTasks() {
		s.startPeriodicTask(ctx, task)
	}
	s.startTaskOnDemand(ctx, "repair the history tree", s.treeDamageFound, s.repairTree)
	s.startTaskOnDemand(ctx, "find lost committees", s.committeeMissed, s.reportLostAncestor)
	return s, nil
}

// openFiles is Open without the background tasks.
func openFiles(dataDirectory string, options Options) (*Store, error) {
	if options.TranscriptRetention < 0 || options.RoundRetention < 0 {
		return nil, fmt.Errorf("transcript retention is %s and round retention is %s, expected 0 (forever) or more",
			options.TranscriptRetention, options.RoundRetention)
	}
	options.TranscriptRetention = options.getTranscriptRetention()
	options.spanSize, options.packSize = cmp.Or(options.spanSize, defaultSpanSize), cmp.Or(options.packSize, defaultPackSize)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.getFreeBytes == nil {
		options.getFreeBytes = disk.GetFreeBytes
	}
	if options.readFile == nil {
		options.readFile = os.ReadFile
	}
	if options.readDirectory == nil {
		options.readDirectory = os.ReadDir
	}
	if options.syncFile == nil {
		options.syncFile = (*os.File).Sync
	}
	if options.writeSynced == nil {
		options.writeSynced = disk.WriteSynced
	}
	if options.readAt == nil {
		options.readAt = (*os.File).ReadAt
	}
	s := &Store{
		directory: dataDirectory, options: options, damageFound: wakeup.New(), treeDamageFound: wakeup.New(),
		committeeMissed: wakeup.New(),
		fileLock:        flock.New(filepath.Join(dataDirectory, migration.LockName)),
		directoryLock:   flock.New(dataDirectory, flock.SetFlag(os.O_RDONLY)),
	}
	s.packs.directories = newPartCache[archive.TranscriptDirectory](cachedPackCount)
	s.packs.transcripts = newPartCache[*chain.Transcript](cachedTranscriptCount)
	s.handovers.byNextCommittee = map[chain.Hash]*chain.CertifiedHeader{}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", dataDirectory, err), s.releaseLocks())
	}
	return s, nil
}

// Directory returns the path of the data directory.
func (s *Store) Directory() string { return s.directory }

// Close stops the background tasks, saves their progress and releases the locks. It fails if the proof of a fork cannot be written.
func (s *Store) Close() error {
	s.stopBackground()
	s.background.Wait()
	if err := s.saveProgress(context.Background()); err != nil {
		s.options.Logger.Warn("cannot sync the history tree, the next start derives its newest leaves again", "error", err)
	}
	s.tree.Close()
	s.proofs.file.Close()
	return errors.Join(s.writeUnsavedForks(context.Background()), s.releaseLocks())
}

func (s *Store) load() (err error) {
	if err := disk.MakeDirectory(s.directory); err != nil {
		return err
	}
	for _, lock := range []*flock.Flock{s.fileLock, s.directoryLock} {
		if isLocked, err := lock.TryLock(); !isLocked {
			return cmp.Or(err, ErrLocked)
		}
	}
	if s.files, err = newFileWriter(filepath.Join(s.directory, temporaryDirectoryName), s.options.syncFile); err != nil {
		return err
	}
	if err := s.prepareDirectories(); err != nil {
		return err
	}
	if s.segments, err = openSegments(filepath.Join(s.directory, roundsDirectoryName)); err != nil {
		return err
	}
	s.segments.networkID, s.segments.spanSize = s.options.Genesis.NetworkID(), s.options.spanSize
	s.segments.readAt, s.segments.writeSynced, s.segments.syncPath = s.options.readAt, s.options.writeSynced, s.files.syncPath
	if s.tree, err = hashtree.Open(filepath.Join(s.directory, historyTreeName)); err != nil {
		return err
	}
	s.tree.SyncFile = s.options.syncFile
	defer func() {
		if err != nil {
			s.tree.Close()
		}
	}()
	if err := s.loadManifest(); err != nil {
		return err
	}
	s.scrubCursor.Store(s.getManifest().ScrubCursor)
	if err := s.loadTip(); err != nil {
		return err
	}
	if err := errors.Join(
		s.loadEvidence(), s.loadForks(), s.loadHandovers(), s.loadRestarts(), s.loadOrphans(), s.loadArrival(), s.loadTree(),
	); err != nil {
		return err
	}
	if err := s.prepareForkReserve(); err != nil {
		s.options.Logger.Warn("cannot reserve the space for the proof of a fork", "error", err)
	}
	s.checkFormat1Links()
	if err := errors.Join(s.repairManifest(), migration.RemoveObsoleteFiles(s.directory)); err != nil {
		s.options.Logger.Warn("cannot update the files of the data directory", "error", err)
	}
	return s.proofs.open(filepath.Join(s.directory, proofIndexName))
}

// prepareDirectories creates and syncs the directories. A killed process can leave a file whose rename is not durable.
func (s *Store) prepareDirectories() error {
	buckets, err := s.options.readDirectory(filepath.Join(s.directory, transcriptsDirectoryName))
	if err := s.deferUnreadableDirectory(err); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	// No vote depends on the present content of these.
	optionalNames := []string{
		handoversDirectoryName, restartsDirectoryName, transcriptsDirectoryName, evidenceDirectoryName, orphansDirectoryName,
	}
	for _, name := range selectRecentBuckets(buckets) {
		optionalNames = append(optionalNames, filepath.Join(transcriptsDirectoryName, name))
	}

	for position, name := range append(optionalNames, roundsDirectoryName, committeesDirectoryName, forksDirectoryName, ".") {
		path := filepath.Join(s.directory, name)
		err := disk.MakeDirectory(path)
		if err == nil {
			err = s.files.syncPath(path)
		}
		if position < len(optionalNames) {
			err = s.deferUnreadableDirectory(err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
