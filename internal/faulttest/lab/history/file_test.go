package history

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/record"
)

func TestConcatenateDropsAnIncompleteLine(t *testing.T) {
	for _, name := range []string{FileName, CompressedFileName} {
		directory := t.TempDir()
		source, step := filepath.Join(directory, "trace"), &record.Step{Stamp: record.Stamp{Node: 3, At: 40}, Height: 5}
		writer, err := OpenWriter(source)
		require.NoError(t, err)
		writer.Write(Event{Step: step})
		require.NoError(t, writer.Close())
		data, err := os.ReadFile(source)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(source, append(data, `{"step":{"no`...), 0o600))

		require.NoError(t, Concatenate(filepath.Join(directory, name), []string{source, source}))
		h := new(History)
		require.NoError(t, h.readFile(filepath.Join(directory, name)))
		require.Equal(t, &History{Steps: []*record.Step{step, step}}, h)
	}
}

func TestDecodeNamesTheBadLine(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"effect\":{}}\n{\"other\":{}}": "line 2: unknown event",
		`{"run":{"format_version":1}}`:    "format_version is 1, expected 3",
		`{"step":`:                        "line 1",
	} {
		require.ErrorContains(t, new(History).Decode(bytes.NewBufferString(text)), expected)
	}
}
