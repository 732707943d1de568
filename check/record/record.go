// Package record stores what one client machine sent and received, as zstd-compressed JSON lines.
// The first line is a Setup. Each distinct body is stored once, and later events refer to it by number.
// The clients of oracle-check and those of the lab write this format.
package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/pico-markets/oracle/check/proof"
)

const formatVersion = 1

// largeTextBytes is the size from which a body is compressed by itself, outside the writer's lock.
// A transcript of 120 members and 4,000 pairs has 10 MB (journal/one-checker.md).
const largeTextBytes = 256 << 10

// TimeResolution is that of measured times. Finer ones would only make a record compress worse.
const TimeResolution = 10 * time.Microsecond

// Node is a validator, standby or gateway. A validator's name is its member name.
type Node struct {
	Name      string `json:"name"`
	URL       string `json:"url"`
	IsGateway bool   `json:"is_gateway"`
	// Upstreams names the nodes that a gateway follows, if they are known.
	Upstreams []string `json:"upstreams,omitzero"`
	// Recorder is the index of the recorder that follows the node.
	Recorder int `json:"recorder"`
}

// Setup identifies the network of a record.
type Setup struct {
	FormatVersion int           `json:"format_version"`
	Genesis       proof.Genesis `json:"genesis"`
	Nodes         []Node        `json:"nodes"`
}

// Kind says which request or output an event holds.
type Kind string

// The kinds of event.
const (
	Latest       Kind = "latest"     // The newest round, or one pair of it.
	Numbered     Kind = "numbered"   // A round, or one pair of it, by number.
	Stream       Kind = "stream"     // One event of a subscription.
	History      Kind = "history"    // One round of a node's whole history, read after the load.
	Reveals      Kind = "reveals"    // A round's transcript.
	Committee    Kind = "committee"  // A committee document.
	Evidence     Kind = "evidence"   // A node's proofs of equivocation.
	Status       Kind = "status"     // A node's status.
	Truth        Kind = "truth"      // The market's true prices for a round.
	Watch        Kind = "watch"      // An output line of `oracle watch --json`.
	Liquidator   Kind = "liquidator" // An output line of the liquidator.
	SDKRead      Kind = "sdk_read"   // A read through the SDK. The body is a ReadBody.
	ProxyRequest Kind = "lie"        // A request that reached the fault proxy.
	End          Kind = "end"        // The end of the load.

	Receipt     Kind = "receipt"      // A round of a binary stream, which the client has verified. The body is a ReceiptBody.
	Base        Kind = "base"         // The uncertified base of a restart on a binary stream, which unlike JSON has its results.
	GenesisRead Kind = "genesis_read" // A read of a new SDK client that trusts only the genesis file. The body is a ReadBody.
)

// ReceiptBody identifies a round. It replaces the whole round, which thousands of subscribers cannot record without delaying it.
type ReceiptBody struct {
	Round         int64      `json:"round"`
	PreviousRound int64      `json:"previous_round"`
	Hash          proof.Hash `json:"hash"`
}

// ReadBody is the result of one read through the SDK, and an output line of `oracle-lab load`. Round is 0 after an error.
type ReadBody struct {
	LatencyMs int64       `json:"latency_ms"`
	Pair      string      `json:"pair"`
	Round     int64       `json:"round,omitzero"`
	Price     proof.Price `json:"price,omitzero"`
	Error     string      `json:"error,omitzero"`
}

// Event is one request with its response, or one line of a consumer's output.
type Event struct {
	Kind Kind   `json:"kind"`
	Node string `json:"node,omitzero"`
	Path string `json:"path,omitzero"`
	// Client counts from 1 the SDK clients that fail over between nodes and stamp their own events. Their events have no Node.
	Client int `json:"client,omitzero"`
	// Round and Pair are the requested ones. A stream requests the rounds after Round.
	Round int64  `json:"round,omitzero"`
	Pair  string `json:"pair,omitzero"`

	SentMs     int64  `json:"sent_ms,omitzero"`
	ReceivedMs int64  `json:"received_ms"`
	StatusCode int    `json:"status,omitzero"`
	Error      string `json:"error,omitzero"`
	// SentFraction and ReceivedFraction are the parts of the two times below one millisecond, if the client measured them.
	SentFraction     time.Duration `json:"sent_fraction_ns,omitzero"`
	ReceivedFraction time.Duration `json:"received_fraction_ns,omitzero"`
	// Verification is the time that the client of a Receipt took to decode and verify the round.
	Verification time.Duration `json:"verification_ns,omitzero"`

	// Body lacks the keys `certificate` and `stale`, which are the only ones that differ between nodes.
	Body        string `json:"-"`
	Certificate string `json:"-"`
	IsStale     bool   `json:"stale,omitzero"`
}

// GetSentTime returns SentMs with its fraction.
func (e *Event) GetSentTime() time.Time { return time.UnixMilli(e.SentMs).Add(e.SentFraction) }

// GetReceivedTime returns ReceivedMs with its fraction.
func (e *Event) GetReceivedTime() time.Time {
	return time.UnixMilli(e.ReceivedMs).Add(e.ReceivedFraction)
}

// SetTimes stores both times with a resolution of TimeResolution.
func (e *Event) SetTimes(sent, received time.Time) {
	getFraction := func(at time.Time) time.Duration {
		return time.Duration(at.Nanosecond()).Truncate(TimeResolution) % time.Millisecond
	}
	e.SentMs, e.SentFraction = sent.UnixMilli(), getFraction(sent)
	e.ReceivedMs, e.ReceivedFraction = received.UnixMilli(), getFraction(received)
}

// SetBody stores a response body in the event.
func (e *Event) SetBody(body []byte) {
	var fields map[string]json.RawMessage
	if bytes.Contains(body, []byte(`"certificate"`)) && json.Unmarshal(body, &fields) == nil && fields["certificate"] != nil {
		e.Certificate = string(fields["certificate"])
		e.IsStale = string(fields["stale"]) == "true"
		delete(fields, "certificate")
		delete(fields, "stale")
		body, _ = json.Marshal(fields) // The fields are valid JSON.
	}
	e.Body = string(body)
}

// line is an event with the texts that it is the first to use. Text numbers count from 1; 0 is the empty text.
type line struct {
	*Event
	// LargeText is a text of at least largeTextBytes, as a zstd frame. It precedes NewTexts.
	LargeText         []byte   `json:"large_text,omitzero"`
	NewTexts          []string `json:"texts,omitzero"`
	BodyNumber        int      `json:"body,omitzero"`
	CertificateNumber int      `json:"certificate,omitzero"`
}

// Writer writes a record. It is safe for concurrent use.
type Writer struct {
	mutex                      sync.Mutex
	compressor, textCompressor *zstd.Encoder
	encoder                    *json.Encoder
	textNumbers                map[proof.Hash]int
	err                        error
}

// NewWriter starts a record on output.
func NewWriter(output io.Writer, setup Setup) (*Writer, error) {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return nil, err
	}
	textCompressor, err := zstd.NewWriter(nil)
	if err != nil {
		return nil, err
	}
	writer := &Writer{compressor: compressor, textCompressor: textCompressor,
		encoder: json.NewEncoder(compressor), textNumbers: map[proof.Hash]int{sha256.Sum256(nil): 0}}
	setup.FormatVersion = formatVersion
	return writer, writer.encoder.Encode(setup)
}

// Append adds an event. Close reports the first failed write.
func (w *Writer) Append(event *Event) {
	bodyHash, certificateHash := sha256.Sum256([]byte(event.Body)), sha256.Sum256([]byte(event.Certificate))
	var frame []byte
	if len(event.Body) >= largeTextBytes && !w.hasText(bodyHash) {
		frame = w.textCompressor.EncodeAll([]byte(event.Body), nil)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry := line{Event: event}
	if _, isKnown := w.textNumbers[bodyHash]; frame != nil && !isKnown {
		number := len(w.textNumbers)
		w.textNumbers[bodyHash], entry.LargeText = number, frame
	}
	intern := func(hash proof.Hash, text string) int {
		if _, isKnown := w.textNumbers[hash]; !isKnown {
			number := len(w.textNumbers)
			w.textNumbers[hash] = number
			entry.NewTexts = append(entry.NewTexts, text)
		}
		return w.textNumbers[hash]
	}
	entry.BodyNumber = intern(bodyHash, event.Body)
	entry.CertificateNumber = intern(certificateHash, event.Certificate)
	if w.err == nil {
		w.err = w.encoder.Encode(entry)
	}
}

func (w *Writer) hasText(hash proof.Hash) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, isKnown := w.textNumbers[hash]
	return isKnown
}

// Close completes the record.
func (w *Writer) Close() error { return errors.Join(w.err, w.compressor.Close()) }

// Record is a decoded record.
type Record struct {
	Setup
	Events []*Event
}

// ReadFiles decodes the complete records at paths. They share the memory of equal bodies.
func ReadFiles(paths ...string) (records []*Record, err error) {
	sharedTexts := map[string]string{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		record, err := decode(file, sharedTexts)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		records = append(records, record)
	}
	return records, nil
}

// Read decodes a complete record.
func Read(input io.Reader) (*Record, error) { return decode(input, map[string]string{}) }

func decode(input io.Reader, sharedTexts map[string]string) (*Record, error) {
	decompressor, err := zstd.NewReader(input)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	textDecompressor, err := zstd.NewReader(nil)
	if err != nil {
		return nil, err
	}
	defer textDecompressor.Close()
	decoder := json.NewDecoder(decompressor)
	var record Record
	if err := decoder.Decode(&record.Setup); err != nil {
		return nil, fmt.Errorf("setup: %w", err)
	}
	if record.FormatVersion != formatVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", record.FormatVersion, formatVersion)
	}
	texts := []string{""}
	for {
		entry := line{Event: &Event{}}
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) {
			return &record, nil
		} else if err != nil {
			return nil, fmt.Errorf("event %d: %w", len(record.Events), err)
		}
		if entry.LargeText != nil {
			text, err := textDecompressor.DecodeAll(entry.LargeText, nil)
			if err != nil {
				return nil, fmt.Errorf("large_text of event %d: %w", len(record.Events), err)
			}
			entry.NewTexts = slices.Insert(entry.NewTexts, 0, string(text))
		}
		for _, text := range entry.NewTexts {
			if _, isKnown := sharedTexts[text]; !isKnown {
				sharedTexts[text] = text
			}
			texts = append(texts, sharedTexts[text])
		}
		if max(uint(entry.BodyNumber), uint(entry.CertificateNumber)) >= uint(len(texts)) {
			return nil, fmt.Errorf("event %d refers to an undefined text", len(record.Events))
		}
		entry.Body = texts[entry.BodyNumber]
		entry.Certificate = texts[entry.CertificateNumber]
		record.Events = append(record.Events, entry.Event)
	}
}
