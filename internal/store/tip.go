package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/pico-markets/oracle/chain"
)

// ReadLatestHeader returns the header of the newest intact round in dataDirectory, or nil if there is none.
// It takes no lock and changes no file, so a node may start meanwhile.
func ReadLatestHeader(dataDirectory string) (*chain.Header, error) {
	return findNewestHeader(dataDirectory, func(*chain.Header) bool { return true })
}

// findNewestHeader is ReadLatestHeader for the headers that satisfy isUsable.
func findNewestHeader(dataDirectory string, isUsable func(*chain.Header) bool) (*chain.Header, error) {
	segments, err := openSegments(filepath.Join(dataDirectory, roundsDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	lastIndex, err := segments.syncAndFindLastIndex()
	if err != nil {
		return nil, err
	}

	for index := lastIndex; ; index-- {
		if _, isFound := segments.findSegment(index); !isFound {
			return nil, nil
		}
		newest, err := segments.readRecord(index)
		switch {
		case isLost(err):
		case err != nil:
			return nil, err
		case isUsable(&newest.round.Header):
			return &newest.round.Header, nil
		}
	}
}
