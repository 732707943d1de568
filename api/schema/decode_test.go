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

func TestHeartbeatFloodIsMalformed(t *testing.T) {
	flood := bytes.NewReader(bytes.Repeat(schema.AppendFrame(nil, schema.FrameHeartbeat, nil), 5000))
	var malformed *schema.FrameError
	require.ErrorAs(t, schema.ReadFrame(flood, new(bytes.Buffer), schema.FrameRound, 1), &malformed)
}
