package wal

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/disk"
)

func makeRecords(texts ...string) (records [][]byte) {
	for _, text := range texts {
		records = append(records, []byte(text))
	}
	return records
}

func openLog(t testing.TB, dataDirectory string) (*Log, Recovery) {
	t.Helper()
	log, recovery, err := Open(dataDirectory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log, recovery
}

func createLog(t testing.TB) (log *Log, dataDirectory string) {
	t.Helper()
	dataDirectory = filepath.Join(t.TempDir(), "data")
	require.NoError(t, Create(dataDirectory))
	log, recovery := openLog(t, dataDirectory)
	require.Equal(t, Recovery{}, recovery)
	return log, dataDirectory
}

func requireRecords(t *testing.T, dataDirectory string, expected [][]byte) *Log {
	t.Helper()
	log, recovery := openLog(t, dataDirectory)
	require.Equal(t, Recovery{Records: expected}, recovery)
	return log
}

func TestAppendAndResetSurviveReopening(t *testing.T) {
	log, dataDirectory := createLog(t)
	for generation, size := range []int{3 * preallocatedSize, 10, blockSize, 0, 10} {
		expected := makeRecords(fmt.Sprint("generation ", generation), "")
		require.NoError(t, log.Reset(expected))
		log = requireRecords(t, dataDirectory, expected)
		for range 5 - generation {
			batch := [][]byte{bytes.Repeat([]byte{byte(generation)}, size), []byte("vote")}
			require.NoError(t, log.Append(batch))
			expected = append(expected, batch...)
		}
		log = requireRecords(t, dataDirectory, expected)
	}
	require.NoError(t, log.Reset(nil))
	requireRecords(t, dataDirectory, nil)
}

func TestCreateKeepsAnExistingLog(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Append(makeRecords("vote")))
	require.ErrorIs(t, Create(dataDirectory), fs.ErrExist)
	requireRecords(t, dataDirectory, makeRecords("vote"))
}

func TestLostLogStaysLostUntilReset(t *testing.T) {
	for name, damage := range map[string]func(directory string) error{
		"missing directory": os.RemoveAll,
		"missing slot":      func(directory string) error { return os.Remove(filepath.Join(directory, slotNames[1])) },
		"empty slot":        func(directory string) error { return os.Truncate(filepath.Join(directory, slotNames[1]), 0) },
		"truncated slot":    func(directory string) error { return os.Truncate(filepath.Join(directory, slotNames[1]), blockSize) },
	} {
		t.Run(name, func(t *testing.T) {
			log, dataDirectory := createLog(t)
			require.NoError(t, log.Reset(makeRecords("start")))
			require.NoError(t, log.Append(makeRecords("vote")))
			require.NoError(t, damage(filepath.Join(dataDirectory, directoryName)))
			for range 2 {
				var recovery Recovery
				log, recovery = openLog(t, dataDirectory)
				require.True(t, recovery.IsLost)
				require.NotEmpty(t, recovery.Reason)
				require.Empty(t, recovery.Records)
				require.ErrorIs(t, log.Append(makeRecords("vote")), ErrLost)
			}
			require.NoError(t, log.Reset(makeRecords("new start")))
			require.NoError(t, log.Append(makeRecords("new vote")))
			requireRecords(t, dataDirectory, makeRecords("new start", "new vote"))
		})
	}
}

func TestTornTailIsOverwritten(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Append(makeRecords("first")))
	require.NoError(t, WriteTornTail(dataDirectory, bytes.Repeat([]byte("garbage"), 3000)))
	content, err := os.ReadFile(filepath.Join(dataDirectory, directoryName, slotNames[0]))
	require.NoError(t, err)
	require.Contains(t, string(content), "garbage")
	require.NoError(t, requireRecords(t, dataDirectory, makeRecords("first")).Append(makeRecords("second")))
	requireRecords(t, dataDirectory, makeRecords("first", "second"))
}

func TestRecordThatImitatesABatchIsIgnored(t *testing.T) {
	log, dataDirectory := createLog(t)
	forged, err := encodeBatch(nil, position{generation: 2, offset: 2 * blockSize}, makeRecords("forged"))
	require.NoError(t, err)
	padding := make([]byte, blockSize-disk.FrameHeaderSize-positionSize-recordHeaderSize)
	require.NoError(t, log.Append([][]byte{append(padding, forged...)}))
	require.NoError(t, log.Reset(nil))
	require.NoError(t, log.Reset(nil))
	require.NoError(t, log.Append(makeRecords("vote")))
	requireRecords(t, dataDirectory, makeRecords("vote"))
}

func TestFailedWriteIsPermanent(t *testing.T) {
	log, dataDirectory := createLog(t)
	readOnly, err := os.Open(log.files[0].Name())
	require.NoError(t, err)
	require.NoError(t, log.files[0].Close())
	log.files[0] = readOnly
	require.ErrorContains(t, log.Append(makeRecords("vote")), dataDirectory)
	require.Error(t, log.Reset(makeRecords("the other slot is writable")))
	requireRecords(t, dataDirectory, nil)
}

// snapshot is the content of a log's files.
type snapshot struct {
	slots     [2][]byte
	watermark []byte
	records   [][]byte
}

// recordSnapshots returns the log after each write. The last generation reuses the first one's slot.
func recordSnapshots(t testing.TB) (snapshots []snapshot) {
	log, dataDirectory := createLog(t)
	readFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(dataDirectory, directoryName, name))
		require.NoError(t, err)
		return content[:min(len(content), 6*blockSize)]
	}
	for _, batchCount := range []int{3, 2, 3} {
		var records [][]byte
		for index := range batchCount {
			batch := [][]byte{fmt.Append(nil, "batch ", len(snapshots)), bytes.Repeat([]byte{7}, 50+index%2*blockSize)}
			if records = append(records, batch...); index == 0 {
				require.NoError(t, log.Reset(batch))
			} else {
				require.NoError(t, log.Append(batch))
			}
			snapshots = append(snapshots, snapshot{
				[2][]byte{readFile(slotNames[0]), readFile(slotNames[1])}, readFile(watermarkName), slices.Clone(records),
			})
		}
	}
	return snapshots
}

func (s snapshot) matches(records [][]byte) bool {
	return slices.EqualFunc(s.records, records, bytes.Equal)
}

func TestWriteTornAtEveryByteIsAtomic(t *testing.T) {
	snapshots := recordSnapshots(t)
	for index, after := range snapshots[1:] {
		before := snapshots[index]
		for _, isReversed := range []bool{false, true} {
			torn := [2][]byte{slices.Clone(before.slots[0]), slices.Clone(before.slots[1])}
			for step := range 2 * len(torn[0]) {
				slot, offset := step%2, step/2
				if isReversed {
					offset = len(torn[0]) - 1 - offset
				}
				if torn[slot][offset] == after.slots[slot][offset] {
					continue
				}
				torn[slot][offset] = after.slots[slot][offset]
				records, _, err := recoverRecords(torn, before.watermark)
				require.NoError(t, err)
				require.True(t, before.matches(records) || after.matches(records), "write %d, offset %d", index+1, offset)
			}
			require.Equal(t, after.slots, torn)
		}
	}
}

func TestDamageAtEveryByteLosesNoRecordSilently(t *testing.T) {
	snapshots := recordSnapshots(t)
	for _, state := range []snapshot{snapshots[5], snapshots[7]} {
		lostCount := 0
		check := func(slots [2][]byte, watermark []byte) {
			if records, _, err := recoverRecords(slots, watermark); err != nil {
				require.ErrorIs(t, err, disk.ErrDamaged)
				lostCount++
			} else {
				require.True(t, state.matches(records))
			}
		}
		for offset := range state.watermark {
			flipped := slices.Clone(state.watermark)
			flipped[offset] ^= 1 << (offset % 8)
			check(state.slots, flipped)
			check(state.slots, state.watermark[:offset])
		}
		require.Zero(t, lostCount, "the watermark is only a hint")
		for slot, content := range state.slots {
			for offset := range content {
				content[offset] ^= 1 << (offset % 8)
				check(state.slots, state.watermark)
				content[offset] ^= 1 << (offset % 8)
				truncated := state.slots
				truncated[slot] = content[:offset]
				check(truncated, state.watermark)
			}
		}
		require.Positive(t, lostCount)
	}
}

func TestLaterBatchProvesCorruptionWithoutWatermark(t *testing.T) {
	state := recordSnapshots(t)[7]
	for _, offset := range []int{40, blockSize + 40} {
		state.slots[1][offset] ^= 1
		_, _, err := recoverRecords(state.slots, nil)
		require.ErrorIs(t, err, disk.ErrDamaged)
		state.slots[1][offset] ^= 1
	}
}

func FuzzRecoverRecords(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 'a'}, []byte("tail"), []byte{})
	f.Fuzz(func(t *testing.T, body, tail, watermark []byte) {
		slot := disk.AppendFrame(nil, position{}.encode(), body)
		records, _, err := recoverRecords([2][]byte{slot, tail}, watermark)
		if err == nil && len(tail) < disk.FrameHeaderSize+positionSize {
			batch, err := encodeBatch(nil, position{}, records)
			require.NoError(t, err)
			require.Equal(t, slot, batch[:len(slot)])
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	for _, size := range []int{200, 8 << 10, 200 << 10, 16 << 20} {
		for _, operation := range []string{"append", "reset"} {
			b.Run(fmt.Sprintf("%s/%d", operation, size), func(b *testing.B) {
				log, _ := createLog(b)
				batch := [][]byte{bytes.Repeat([]byte{1}, size)}
				var durations []time.Duration
				for b.Loop() {
					start := time.Now()
					require.NoError(b, log.Reset(batch))
					if operation == "append" {
						start = time.Now()
						require.NoError(b, log.Append(batch))
					}
					durations = append(durations, time.Since(start))
				}
				slices.Sort(durations)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

func TestReusedBufferLeavesNoOldBytesInThePadding(t *testing.T) {
	large, err := encodeBatch(nil, position{}, [][]byte{bytes.Repeat([]byte{0xff}, 2*blockSize)})
	require.NoError(t, err)
	expected, err := encodeBatch(nil, position{}, makeRecords("small"))
	require.NoError(t, err)

	actual, err := encodeBatch(large, position{}, makeRecords("small"))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCreateKeepsALogThatCannotBeExamined(t *testing.T) {
	directory := t.TempDir()
	// A link to itself fails os.Stat, as a read error does, and can still be renamed.
	require.NoError(t, os.Symlink(directoryName, filepath.Join(directory, directoryName)))
	require.ErrorIs(t, Create(directory, []byte("initial")), os.ErrExist)
}
