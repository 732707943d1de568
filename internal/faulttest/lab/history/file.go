package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/pico-markets/oracle/check/record"
)

// The names of a history and of its record in an output directory.
const (
	FileName           = "history.jsonl"
	CompressedFileName = FileName + ".gz"
	RecordFileName     = "clients.record"
)

const maxLineBytes = 64 << 20

// Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// OpenWriter creates the file at path or appends to it.
func OpenWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file}, nil
}

// Write appends events with one system call, so that they survive a SIGKILL and do not interleave
// with those of other processes. Close reports the first error.
func (w *Writer) Write(events ...Event) {
	if len(events) == 0 {
		return
	}
	var buffer bytes.Buffer
	var err error
	encoder := json.NewEncoder(&buffer)
	for index := range events {
		err = errors.Join(err, encoder.Encode(&events[index]))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, writeErr := w.file.Write(buffer.Bytes())
	if w.err == nil {
		w.err = errors.Join(err, writeErr)
	}
}

// Close closes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Concatenate writes the complete lines of the source files to path, compressed if it ends in ".gz".
// A process that is killed during a write can leave an incomplete last line.
func Concatenate(path string, sources []string) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var output io.Writer = file
	if strings.HasSuffix(path, ".gz") {
		compressor := gzip.NewWriter(file)
		defer func() { err = errors.Join(err, compressor.Close()) }()
		output = compressor
	}
	for _, source := range sources {
		data, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		if _, err := output.Write(data[:bytes.LastIndexByte(data, '\n')+1]); err != nil {
			return err
		}
	}
	return nil
}

// History holds the events of one run by type. Those of one process keep their order.
type History struct {
	Runs      []*Run
	Processes []*Process
	Effects   []*Effect
	Reports   []*record.Report
	Steps     []*record.Step
	Usages    []*Usage
	CPUWaits  []*CPUWait
	Remargins []*Remargin
	// Records holds what the clients of each of Runs saw.
	Records []*record.Record
}

// ReadDirectories merges the histories and the records in the given output directories.
func ReadDirectories(directories ...string) (h *History, err error) {
	h = new(History)
	var recordPaths []string
	for _, directory := range directories {
		paths, _ := filepath.Glob(filepath.Join(directory, FileName+"*"))
		if len(paths) == 0 {
			return nil, fmt.Errorf("%s has neither %s nor %s", directory, FileName, CompressedFileName)
		}
		if err := h.readFile(paths[0]); err != nil {
			return nil, fmt.Errorf("%s: %w", paths[0], err)
		}
		recordPaths = append(recordPaths, filepath.Join(directory, RecordFileName))
	}
	h.Records, err = record.ReadFiles(recordPaths...)
	return h, err
}

func (h *History) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if !strings.HasSuffix(path, ".gz") {
		return h.Decode(file)
	}
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	return h.Decode(decompressor)
}

// Decode adds the events in reader.
func (h *History) Decode(reader io.Reader) error {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineBytes)
	for line := 1; scanner.Scan(); line++ {
		var e Event
		if err := json.Unmarshal(scanner.Bytes(), &e); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		if e.Run != nil && e.Run.FormatVersion != FormatVersion {
			return fmt.Errorf("line %d: format_version is %d, expected %d", line, e.Run.FormatVersion, FormatVersion)
		}
		if e == (Event{}) {
			return fmt.Errorf("line %d: unknown event %.80q", line, scanner.Text())
		}
		appendIfSet(&h.Runs, e.Run)
		appendIfSet(&h.Processes, e.Process)
		appendIfSet(&h.Effects, e.Effect)
		appendIfSet(&h.Reports, e.Report)
		appendIfSet(&h.Steps, e.Step)
		appendIfSet(&h.Usages, e.Usage)
		appendIfSet(&h.CPUWaits, e.CPUWait)
		appendIfSet(&h.Remargins, e.Remargin)
	}
	return scanner.Err()
}

func appendIfSet[T any](list *[]*T, event *T) {
	if event != nil {
		*list = append(*list, event)
	}
}

// SubtractOffsets moves the times of each host's history and record back by the offset of that host, by its Run.HostIndex.
// h must have one record for each run. The end of the run and the rounds that were fetched after it keep their times.
func (h *History) SubtractOffsets(hostOffsets map[int]time.Duration) {
	nodeOffsets := map[int]time.Duration{}
	for index, run := range h.Runs {
		offset := hostOffsets[run.HostIndex]
		for _, node := range run.Nodes {
			nodeOffsets[node] = offset
		}
		for _, event := range h.Records[index].Events {
			if offset != 0 && event.Kind != record.End && event.Kind != record.Numbered {
				event.SetTimes(event.GetSentTime().Add(-offset), event.GetReceivedTime().Add(-offset))
			}
		}
	}
	subtractOffsets(h.Processes, nodeOffsets)
	subtractOffsets(h.Reports, nodeOffsets)
	subtractOffsets(h.Steps, nodeOffsets)
	subtractOffsets(h.Usages, nodeOffsets)
}

func subtractOffsets[T interface{ GetStamp() *record.Stamp }](events []T, offsets map[int]time.Duration) {
	for _, event := range events {
		stamp := event.GetStamp()
		stamp.At -= offsets[stamp.Node]
	}
}
