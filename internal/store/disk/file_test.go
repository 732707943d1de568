package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDataOfAFailedSyncIsUnreadable(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "records"))
	require.NoError(t, err)
	defer file.Close()
	synced, failed := AppendFrame(nil, []byte("synced")), AppendFrame(nil, []byte("failed"))
	require.NoError(t, WriteSynced(file, synced, 0))
	require.ErrorIs(t, writeAndSync(file, failed, int64(len(synced)), func(*os.File) error { return syscall.EIO }), syscall.EIO)
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, synced, content[:len(synced)])
	_, err = ParseFrame(content[len(synced):])
	require.ErrorIs(t, err, ErrDamaged)
}
