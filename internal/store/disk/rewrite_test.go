package disk

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// cachedFile models a page cache that cannot be evicted. Sync writes only the bytes that are dirty.
type cachedFile struct {
	cache, device    []byte
	dirtyLengths     map[int64]int
	unreadableOffset int64
}

func (f *cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset == f.unreadableOffset {
		return 0, syscall.EIO
	}
	return bytes.NewReader(f.cache).ReadAt(buffer, offset)
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirtyLengths[offset] = len(data)
	return copy(f.cache[offset:], data), nil
}

func (f *cachedFile) Sync() error {
	for offset, length := range f.dirtyLengths {
		copy(f.device[offset:], f.cache[offset:][:length])
	}
	return nil
}

func TestRewriteMakesTheCleanPagesOfAFailedSyncDurable(t *testing.T) {
	const size = 4*rewriteBlockSize + 100
	content := bytes.Repeat([]byte{1}, size)
	file := &cachedFile{bytes.Clone(content), make([]byte, size), map[int64]int{}, 2 * rewriteBlockSize}
	require.NoError(t, rewriteBlocks(file, rewriteBlockSize+1, size))

	require.Equal(t, content, file.cache)
	clear(content[:rewriteBlockSize])
	clear(content[file.unreadableOffset:][:rewriteBlockSize])
	require.Equal(t, content, file.device)
}
