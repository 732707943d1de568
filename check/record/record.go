// Package record stores what one client machine sent and received, as zstd-compressed JSON lines.
// The first line is a Setup. Each distinct body is stored once, and later events refer to it by number.
package record

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/pico-markets/oracle/check/proof"
)

const formatVersion = 1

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
	Latest     Kind = "latest"     // The newest round, or one pair of it.
	Numbered   Kind = "numbered"   // A round, or one pair of it, by number.
	Stream     Kind = "stream"     // One event of a subscription.
	History    Kind = "history"    // One round of a node's whole history, read after the load.
	Reveals    Kind = "reveals"    // A round's transcript.
	Committee  Kind = "committee"  // A committee document.
	Evidence   Kind = "evidence"   // A node's proofs of equivocation.
	Status     Kind = "status"     // A node's status.
	Truth      Kind = "truth"      // The market's true prices for a round.
	Watch      Kind = "watch"      // An output line of `oracle watch --json`.
	Liquidator Kind = "liquidator" // An output line of the liquidator.
	SDKRead    Kind = "sdk_read"   // An output line of `oracle-lab load`.
	Lie        Kind = "lie"        // A request that reached the lying endpoint.
	End        Kind = "end"        // The end of the load.
)

// Event is one request with its response, or one line of a consumer's output.
type Event struct {
	Kind Kind   `json:"kind"`
	Node string `json:"node,omitzero"`
	Path string `json:"path,omitzero"`
	// Round and Pair are the requested ones. A stream requests the rounds after Round.
	Round int64  `json:"round,omitzero"`
	Pair  string `json:"pair,omitzero"`

	SentMs     int64  `json:"sent_ms,omitzero"`
	ReceivedMs int64  `json:"received_ms"`
	StatusCode int    `json:"status,omitzero"`
	Error      string `json:"error,omitzero"`

	// Body lacks the keys `certificate` and `stale`, which are the only ones that differ between nodes.
	Body        string `json:"-"`
	Certificate string `json:"-"`
	IsStale     bool   `json:"stale,omitzero"`
}

// SetBody stores a response body in the event.
func (e *Event) SetBody(body []byte) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(body, &fields) == nil && fields["certificate"] != nil {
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
	NewTexts          []string `json:"texts,omitzero"`
	BodyNumber        int      `json:"body,omitzero"`
	CertificateNumber int      `json:"certificate,omitzero"`
}

// Writer writes a record. It is safe for concurrent use.
type Writer struct {
	mutex       sync.Mutex
	compressor  *zstd.Encoder
	encoder     *json.Encoder
	textNumbers map[proof.Hash]int
	err         error
}

// NewWriter starts a record on output.
func NewWriter(output io.Writer, setup Setup) (*Writer, error) {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return nil, err
	}
	writer := &Writer{compressor: compressor, encoder: json.NewEncoder(compressor), textNumbers: map[proof.Hash]int{sha256.Sum256(nil): 0}}
	setup.FormatVersion = formatVersion
	return writer, writer.encoder.Encode(setup)
}

// Append adds an event. Close reports the first failed write.
func (w *Writer) Append(event *Event) {
	bodyHash, certificateHash := sha256.Sum256([]byte(event.Body)), sha256.Sum256([]byte(event.Certificate))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry := line{Event: event}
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

// Close completes the record.
func (w *Writer) Close() error { return errors.Join(w.err, w.compressor.Close()) }

// Record is a decoded record.
type Record struct {
	Setup
	Events []*Event
}

// Read decodes a complete record.
func Read(input io.Reader) (*Record, error) {
	decompressor, err := zstd.NewReader(input)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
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
		texts = append(texts, entry.NewTexts...)
		if max(uint(entry.BodyNumber), uint(entry.CertificateNumber)) >= uint(len(texts)) {
			return nil, fmt.Errorf("event %d refers to an undefined text", len(record.Events))
		}
		entry.Body = texts[entry.BodyNumber]
		entry.Certificate = texts[entry.CertificateNumber]
		record.Events = append(record.Events, entry.Event)
	}
}
