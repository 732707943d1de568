package history

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcatenateDropsAnIncompleteLine(t *testing.T) {
	for _, name := range []string{FileName, CompressedFileName} {
		directory := t.TempDir()
		source, receipt := filepath.Join(directory, "trace"), &Receipt{Stamp: Stamp{3, 40}, Round: 5, Hash: "ab"}
		writer, err := OpenWriter(source)
		require.NoError(t, err)
		writer.Write(Event{Receipt: receipt})
		require.NoError(t, writer.Close())
		data, err := os.ReadFile(source)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(source, append(data, `{"step":{"no`...), 0o600))

		require.NoError(t, Concatenate(filepath.Join(directory, name), []string{source, source}))
		h, err := ReadDirectories(directory)
		require.NoError(t, err)
		require.Equal(t, &History{Receipts: []*Receipt{receipt, receipt}}, h)
	}
}

func TestDecodeNamesTheBadLine(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"effect\":{}}\n{\"other\":{}}": "line 2: unknown event",
		`{"run":{"format_version":1}}`:    "format_version is 1, expected 2",
		`{"step":`:                        "line 1",
	} {
		require.ErrorContains(t, new(History).Decode(bytes.NewBufferString(text)), expected)
	}
}
