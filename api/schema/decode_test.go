package schema_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
)

func TestDecodeCountsElementsAtAllDepths(t *testing.T) {
	for document, elementCount := range map[string]int{
		`[1]`:                           1,
		`{"a":[[],{"b":"[,,]"}],"c":1}`: 2,
		`{"a":[[0,0],[0]],"a":[0]}`:     6,
	} {
		var value any
		require.NoError(t, schema.Decode(strings.NewReader(document), &value, elementCount), document)
		var malformed *schema.FormatError
		require.ErrorAs(t, schema.Decode(strings.NewReader(document), &value, elementCount-1), &malformed, document)
	}
}

func TestDecodeTellsAFailedReadFromAMalformedBody(t *testing.T) {
	var value any
	require.Equal(t, io.ErrClosedPipe, schema.Decode(iotest.ErrReader(io.ErrClosedPipe), &value, 1))
	for _, document := range []string{"", `{"a":`, strings.Repeat(" ", schema.MaxJSONBytes) + "0"} {
		var malformed *schema.FormatError
		require.ErrorAs(t, schema.Decode(strings.NewReader(document), &value, 1), &malformed)
	}
}

func TestDecodeStopsReadingAtTheFirstExcess(t *testing.T) {
	for name, test := range map[string]struct {
		start, filler, expectedMessage string
		maxElements, maxReadBytes      int
	}{
		"elements":       {`{"a":[`, "0,", "more than 256 array elements", schema.MaxHandoverElements, 16 << 10},
		"spaces":         {"", " ", "exceeds 262144 bytes", schema.MaxCommitteeElements, 262145},
		"one string":     {`{"a":[0,"`, "a", "exceeds 278528 bytes", schema.MaxForkElements, 278529},
		"largest limits": {"[" + strings.Repeat("0,", 600), " ", "exceeds 8388608 bytes", 1000, 8388609},
	} {
		body := strings.NewReader(test.start + strings.Repeat(test.filler, schema.MaxJSONBytes+100))
		err := schema.Decode(body, new(any), test.maxElements)
		var malformed *schema.FormatError
		require.ErrorAs(t, err, &malformed, name)
		require.ErrorContains(t, err, test.expectedMessage, name)
		require.LessOrEqual(t, int(body.Size())-body.Len(), test.maxReadBytes, name)
	}
}

func TestDecodeReportsAReadThatFailsWithinOrAfterTheValue(t *testing.T) {
	for _, start := range []string{`{"a":[1`, `{"a":"b`, `{"a":1}`} {
		body := io.MultiReader(strings.NewReader(start), iotest.ErrReader(io.ErrUnexpectedEOF))
		require.Equal(t, io.ErrUnexpectedEOF, schema.Decode(body, new(any), 1), start)
	}
	var value []int
	require.NoError(t, schema.Decode(iotest.DataErrReader(iotest.OneByteReader(strings.NewReader("[1, 2]"))), &value, 2))
	require.Equal(t, []int{1, 2}, value)
}

func TestHeartbeatFloodIsMalformed(t *testing.T) {
	flood := bytes.NewReader(bytes.Repeat(schema.AppendFrame(nil, schema.FrameHeartbeat, nil), 5000))
	var malformed *schema.FrameError
	require.ErrorAs(t, schema.ReadFrame(flood, new(bytes.Buffer), schema.FrameRound, 1), &malformed)
}
