package jsonfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWriteReplacesAFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "value.json")
	var value int
	require.NoError(t, Create(path, 1, 0o600))
	require.ErrorIs(t, Create(path, 2, 0o600), fs.ErrExist)
	require.Error(t, Write(path, func() {}, 0o600))
	require.NoError(t, Read(path, &value))
	require.Equal(t, 1, value)

	require.NoError(t, Write(path, 3, 0o600))
	require.NoError(t, Read(path, &value))
	require.Equal(t, 3, value)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "a temporary file remains")
}

func TestDuplicateKeyIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "value.json")
	require.NoError(t, os.WriteFile(path, []byte(`[{"weight": 1}, {"weight": 1, "weight": 9}]`), 0o600))
	var members []struct{ Weight int }
	err := Read(path, &members)
	require.ErrorContains(t, err, path)
	require.ErrorContains(t, err, `duplicate object member name "weight" within "/1"`)
}
