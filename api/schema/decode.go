package schema

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/pico-markets/oracle/chain"
)

// MaxJSONBytes admits the largest valid committee document.
const MaxJSONBytes = 8 << 20

// WindowLeafCount is the most leaves in the history window of a latest value.
const WindowLeafCount = 16

// The most array elements, at all depths together, that a valid response holds.
const (
	MaxCommitteeElements = chain.MaxMembers + 2*chain.MaxPairs + chain.MaxPairIDs
	MaxHandoverElements  = 256
	MaxForkElements      = 16
	// MaxEvidenceElements covers 4,096 proofs with two signatures each.
	MaxEvidenceElements = 3 * 4096
	// MaxPairRoundElements covers one round with one result, its Merkle path and its Ancestry.
	MaxPairRoundElements = 1 + chain.MaxPathLength + WindowLeafCount + 2*chain.MaxFrontierLength
	// MaxHistoryElements covers a chain.HistoryWindow or a chain.HistoryProof.
	MaxHistoryElements = chain.MaxWindowLeaves + chain.MaxFrontierLength
	// MaxReportElements covers a PairList, a Status or a StatsReport, which also list past pairs or members.
	MaxReportElements = 4 * chain.MaxPairs
)

// FormatError is a malformed or oversized body, as opposed to a failed read.
type FormatError struct{ cause error }

// Error truncates the message, because it can quote the body.
func (e *FormatError) Error() string { return fmt.Sprintf("%.300s", e.cause) }

// Decode reads an untrusted JSON body of at most MaxJSONBytes and maxElements array elements into
// value. The byte limit alone would not bound memory: the two bytes "0," allocate a whole struct.
func Decode(body io.Reader, value any, maxElements int) error {
	data, err := io.ReadAll(io.LimitReader(body, MaxJSONBytes+1))
	if err != nil {
		return err
	}
	if len(data) > MaxJSONBytes {
		return &FormatError{fmt.Errorf("response exceeds %d bytes", MaxJSONBytes)}
	}

	if err := checkElementCount(data, maxElements); err != nil {
		return &FormatError{err}
	}
	if err := json.Unmarshal(data, value); err != nil {
		return &FormatError{err}
	}
	return nil
}

func checkElementCount(data []byte, maxElements int) error {
	// The check for duplicate names would keep every name in memory.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	for elementCount := 0; elementCount <= maxElements; {
		parentKind, _ := decoder.StackIndex(decoder.StackDepth())
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if parentKind == '[' && token.Kind() != ']' {
			elementCount++
		}
	}
	return fmt.Errorf("response has more than %d array elements", maxElements)
}
