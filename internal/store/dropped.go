package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const (
	// droppedNameFormat names a directory of orphans/ with links to the round files of a truncation, after the index of its base.
	droppedNameFormat = "dropped-%d-"
	// droppedRetryInterval separates the attempts to turn those files into orphans.
	droppedRetryInterval = 10 * time.Minute
)

// keepDroppedRounds precedes the truncation to baseIndex. It saves the later rounds as orphans, and copies the earlier ones out of
// an archive that will be removed. If a read error or a lack of space prevents that, it keeps their files for saveDroppedRounds.
func (s *Store) keepDroppedRounds(baseIndex uint64) error {
	unreadableErr, err := s.segments.extractArchivePrefix(baseIndex)
	if err != nil {
		return err
	}
	if err = cmp.Or(s.saveOrphansAfter(context.Background(), s.segments, baseIndex), unreadableErr); err == nil {
		return nil
	}
	s.options.Logger.Warn("keeping the files of dropped rounds until they can be saved as orphans", "height", 2*baseIndex, "error", err)
	return s.linkDroppedFiles(baseIndex)
}

// saveOrphansAfter saves each readable round of source after baseIndex. It leaves reservedBytes to appends.
func (s *Store) saveOrphansAfter(ctx context.Context, source *segmentSet, baseIndex uint64) error {
	return source.visitRecordsAfter(baseIndex, func(dropped *record) error {
		if err := cmp.Or(ctx.Err(), s.checkFreeBytes(reservedBytes)); err != nil {
			return err
		}
		return s.saveOrphan(s.applyCertificate(dropped).round)
	})
}

// linkDroppedFiles durably links each round file with a record after baseIndex into a new directory, which appears atomically.
func (s *Store) linkDroppedFiles(baseIndex uint64) error {
	temporaryPath, err := os.MkdirTemp(s.files.temporaryDirectory, temporaryPrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryPath)
	for _, path := range s.segments.listPathsAfter(baseIndex) {
		if err := s.linkFile(path, filepath.Join(temporaryPath, filepath.Base(path))); err != nil {
			return err
		}
	}
	if err := s.files.syncPath(temporaryPath); err != nil {
		return err
	}
	name := fmt.Sprintf(droppedNameFormat, baseIndex) + filepath.Base(temporaryPath)
	return s.files.commitFile(temporaryPath, filepath.Join(s.directory, orphansDirectoryName, name))
}

// saveDroppedRounds saves the rounds in the directories of linkDroppedFiles, and removes each directory that has no hidden round left.
func (s *Store) saveDroppedRounds(ctx context.Context) error {
	entries, failures := os.ReadDir(filepath.Join(s.directory, orphansDirectoryName))
	for _, entry := range entries {
		var baseIndex uint64
		if _, err := fmt.Sscanf(entry.Name(), droppedNameFormat, &baseIndex); err != nil {
			continue
		}
		directory := filepath.Join(s.directory, orphansDirectoryName, entry.Name())
		source, err := openSegments(directory)
		if err == nil {
			source.networkID, source.spanSize, source.readAt = s.segments.networkID, s.segments.spanSize, s.segments.readAt
			err = s.saveOrphansAfter(ctx, source, baseIndex)
		}
		if err == nil {
			err = os.RemoveAll(directory)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("the orphans in %s stay unlisted: %w", directory, err))
		}
	}
	return failures
}
