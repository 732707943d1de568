package record

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventsSurviveTheFile(t *testing.T) {
	large := strings.Repeat("x", largeTextBytes)
	events := []*Event{
		{Kind: Reveals, Body: large, Certificate: "first"}, {Kind: Latest, Body: "small", Certificate: "first"},
		{Kind: Reveals, Body: large}, {Kind: Reveals, Body: large + "y", Certificate: "small"}, {Kind: End},
	}
	events[1].SetTimes(time.UnixMicro(5_019), time.UnixMicro(7_990))
	path := filepath.Join(t.TempDir(), "record")
	file, err := os.Create(path)
	require.NoError(t, err)
	writer, err := NewWriter(file, Setup{})
	require.NoError(t, err)
	for _, event := range events {
		writer.Append(event)
	}
	require.NoError(t, writer.Close())
	require.NoError(t, file.Close())

	records, err := ReadFiles(path, path)
	require.NoError(t, err)
	require.Equal(t, events, records[1].Events)
	timed := records[0].Events[1]
	require.Equal(t, []int64{5_010, 7_990}, []int64{timed.GetSentTime().UnixMicro(), timed.GetReceivedTime().UnixMicro()})

	require.NoError(t, os.Truncate(path, 40))
	_, err = ReadFiles(path)
	require.ErrorContains(t, err, path)
}
