package schema

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/pico-markets/oracle/chain"
)

// MaxJSONBytes admits the largest valid committee document.
const MaxJSONBytes = 8 << 20

// A response may take baseJSONBytes, and maxElementBytes more for each array element that it has begun. The largest
// element is a Fork of the largest committee, with 10 KB. Both leave room for the fields of later releases.
const (
	baseJSONBytes   = 256 << 10
	maxElementBytes = 16 << 10
)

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

// Decode reads an untrusted JSON body of at most maxElements array elements into value. It returns a *FormatError as soon
// as the body exceeds that count, or the bytes that its elements so far can need, and never reads over MaxJSONBytes.
// The byte limit alone would not bound memory: the two bytes "0," allocate a whole struct.
func Decode(body io.Reader, value any, maxElements int) error {
	recorder := &bodyRecorder{body: body, maxBytes: baseJSONBytes}
	if err := recorder.readTokens(maxElements); err != nil {
		return cmp.Or(recorder.err, error(&FormatError{err}))
	}
	if err := json.Unmarshal(recorder.data.Bytes(), value); err != nil {
		return &FormatError{err}
	}
	return nil
}

// bodyRecorder keeps the data that is read from body, and fails beyond maxBytes.
type bodyRecorder struct {
	body     io.Reader
	maxBytes int
	data     bytes.Buffer
	// err is the error of the last Read, unless that is io.EOF.
	err error
}

func (r *bodyRecorder) Read(buffer []byte) (int, error) {
	byteCount, err := r.body.Read(buffer[:min(len(buffer), r.maxBytes+1-r.data.Len())])
	if r.data.Len()+byteCount > r.maxBytes {
		byteCount, err = 0, &FormatError{fmt.Errorf("response exceeds %d bytes", r.maxBytes)}
	}
	r.data.Write(buffer[:byteCount])
	if err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a failed read.
		r.err = err
	}
	return byteCount, err
}

// readTokens reads the body to its end, and raises maxBytes with each array element.
func (r *bodyRecorder) readTokens(maxElements int) error {
	// The check for duplicate names would keep every name in memory.
	decoder := jsontext.NewDecoder(r, jsontext.AllowDuplicateNames(true))
	for elementCount := 0; elementCount <= maxElements; {
		parentKind, _ := decoder.StackIndex(decoder.StackDepth())
		token, err := decoder.ReadToken()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failed read.
			return nil
		}
		if err != nil {
			return err
		}
		if parentKind == '[' && token.Kind() != ']' {
			elementCount++
			r.maxBytes = min(MaxJSONBytes, r.maxBytes+maxElementBytes)
		}
	}
	return fmt.Errorf("response has more than %d array elements", maxElements)
}
