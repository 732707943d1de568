package logqueue

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// destination blocks while its mutex is held, and fails while err is set.
type destination struct {
	mutex   sync.Mutex
	err     error
	content bytes.Buffer
}

func (d *destination) Write(line []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil {
		return 0, d.err
	}
	return d.content.Write(line)
}

func TestLinesKeepTheirOrderAndContent(t *testing.T) {
	output := new(destination)
	writer := NewWriter(output)
	var expected strings.Builder
	for index := range 1000 {
		fmt.Fprintln(writer, index)
		fmt.Fprintln(&expected, index)
	}
	writer.Flush(time.Minute)
	require.Equal(t, expected.String(), output.content.String())
}

func TestBlockedDestinationBlocksNoCallerAndBoundsTheQueue(t *testing.T) {
	for lineSize, capacity := range map[int]int{2: maxQueuedLines, 1024: maxQueuedBytes / 1024} {
		output := new(destination)
		output.mutex.Lock()
		writer, line := NewWriter(output), strings.Repeat("#", lineSize-1)+"\n"
		for range 2 * capacity {
			_, err := fmt.Fprint(writer, line)
			require.NoError(t, err)
		}
		writer.Flush(time.Millisecond)
		droppedCount := int(writer.CountDroppedLines())
		require.InDelta(t, capacity, droppedCount, 1)

		output.mutex.Unlock()
		writer.Flush(time.Minute)
		require.Equal(t, 2*capacity-droppedCount, strings.Count(output.content.String(), line))
		require.True(t, strings.HasSuffix(output.content.String(), fmt.Sprintf("line_count=%d\n", droppedCount)))
	}
}

func TestFailedWritesAreReportedOnceAfterTheDestinationRecovers(t *testing.T) {
	output := &destination{err: syscall.ENOSPC}
	writer := NewWriter(output)
	for range 3 {
		fmt.Fprintln(writer, "lost")
	}
	writer.Flush(time.Minute)
	output.err = nil
	for _, line := range []string{"first", "second"} {
		fmt.Fprintln(writer, line)
		writer.Flush(time.Minute)
	}
	require.Regexp(t, "^first\n.*WARN.*line_count=3\nsecond\n$", output.content.String())
}
