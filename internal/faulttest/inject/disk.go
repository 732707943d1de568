package inject

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	flipsPerFile = 3
	// logPrefixBytes is the part of a log file that is sure to hold data rather than padding.
	logPrefixBytes   = 100
	logDirectoryName = "wal"
	// copyAttemptCount allows for temporary files that vanish while a running node's disk is copied.
	copyAttemptCount = 5
)

// CopyDisk replaces destination with a copy of the data directory of a node, which may be running.
func CopyDisk(source, destination string) (err error) {
	for range copyAttemptCount {
		if err = errors.Join(os.MkdirAll(source, 0o750), os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(source))); err == nil {
			break
		}
	}
	return err
}

// CorruptDisk flips bits in every file, so that no copy of a committee or of the log stays intact.
func CorruptDisk(directory string, random *rand.Rand) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) || err == nil && !entry.Type().IsRegular() {
			return nil
		}
		return errors.Join(err, flipBits(path, random))
	})
}

func flipBits(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	size := len(data)
	if filepath.Base(filepath.Dir(path)) == logDirectoryName {
		size = min(size, logPrefixBytes)
	}
	for range flipsPerFile {
		data[random.IntN(size)] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, data, 0o600)
}
