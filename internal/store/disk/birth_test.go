package disk

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoredMarkerWithTheSameInodeNumberIsRecreated(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bound")
	require.NoError(t, WriteBoundFile(path, nil))
	// The recorded identity is that of an earlier marker with this inode number.
	identity, err := readIdentity(path + markerSuffix)
	require.NoError(t, err)
	identity.ChangedAtNs -= time.Hour.Nanoseconds()
	encoded, err := binary.Append(nil, binary.BigEndian, identity)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, AppendFrame(nil, encoded), FileMode))

	file, err := ReadBoundFile(path)
	require.NoError(t, err)
	require.False(t, file.IsOriginal)
	hasBirthTime := ReadBirthTimeNs(path) != 0
	require.Equal(t, hasBirthTime, file.IsRecreated)
}
