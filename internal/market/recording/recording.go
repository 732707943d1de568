// Package recording reads recorded markets. docs/reference/market.md describes the formats.
package recording

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
)

// Tick is one vendor's best bid and ask of one pair.
type Tick struct {
	// At is when the recorder received the quote.
	At           time.Time
	Vendor, Pair string
	// The sizes are 0 if the recording has none.
	Bid, Ask, BidSize, AskSize float64
	// Sequence and Timestamp are the vendor's, or zero.
	Sequence  uint64
	Timestamp time.Time
}

// Message is a WebSocket message as the vendor sent it.
type Message struct {
	At  time.Time
	Raw []byte
	// Symbol is the vendor's name for the market that the message concerns.
	Symbol string
}

// Recording is the content of one file, in order of time. It has at least one tick.
type Recording struct {
	// Protocol is the stream protocol of Messages, or empty for a table.
	Protocol string
	Messages []Message
	// Ticks of a message log are what the stream adapter decodes from Messages.
	Ticks []Tick
}

// Read reads a message log or a CSV table, compressed if path ends in .gz.
func Read(path string) (*Recording, error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	parse := parseLog
	if strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".csv") {
		parse = parseTable
	}
	recorded, err := parse(content)
	if err == nil && len(recorded.Ticks) == 0 {
		err = errors.New("no quotes found")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	slices.SortStableFunc(recorded.Ticks, func(first, second Tick) int { return first.At.Compare(second.At) })
	return recorded, nil
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var reader io.Reader = bufio.NewReader(file)
	if strings.HasSuffix(path, ".gz") {
		if reader, err = gzip.NewReader(reader); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	content, err := io.ReadAll(reader)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

// ListPairs returns the recorded pairs, sorted.
func (r *Recording) ListPairs() []string {
	return r.listDistinct(func(tick *Tick) string { return tick.Pair })
}

// ListVendors returns the recorded vendors, sorted.
func (r *Recording) ListVendors() []string {
	return r.listDistinct(func(tick *Tick) string { return tick.Vendor })
}

func (r *Recording) listDistinct(getValue func(*Tick) string) (values []string) {
	for index := range r.Ticks {
		value := getValue(&r.Ticks[index])
		if position, isPresent := slices.BinarySearch(values, value); !isPresent {
			values = slices.Insert(values, position, value)
		}
	}
	return values
}
