package schema_test

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestReadFrameDistinguishesEndTruncationAndMalformedInput(t *testing.T) {
	data := schema.AppendFrame(schema.AppendFrame(nil, schema.FrameHeartbeat, nil), schema.FrameRound, []byte("payload"))
	payload := new(bytes.Buffer)
	for size := range len(data) {
		expected := io.ErrUnexpectedEOF
		if size == 0 || size == 5 {
			expected = io.EOF
		}
		require.Equal(t, expected, schema.ReadFrame(bytes.NewReader(data[:size]), payload, schema.FrameRound, 7), size)
	}
	require.NoError(t, schema.ReadFrame(bytes.NewReader(data), payload, schema.FrameRound, 7))
	require.Equal(t, "payload", payload.String())
	require.IsType(t, new(schema.FrameError), schema.ReadFrame(bytes.NewReader(data), payload, schema.FrameRound, 6))
	require.IsType(t, new(schema.FrameError), schema.ReadFrame(bytes.NewReader(data), payload, schema.FrameTranscript, 7))
}

func FuzzReadFrame(f *testing.F) {
	f.Add(schema.AppendFrame(make([]byte, 5), schema.FrameRound, []byte("payload")))
	f.Fuzz(func(t *testing.T, data []byte) {
		var payload bytes.Buffer
		if schema.ReadFrame(bytes.NewReader(data), &payload, schema.FrameRound, 64) == nil {
			require.LessOrEqual(t, payload.Len(), 64)
			require.True(t, bytes.Contains(data, schema.AppendFrame(nil, schema.FrameRound, payload.Bytes())))
		}
	})
}

func FuzzRoundJSON(f *testing.F) {
	builder := chaintest.NewBuilder(4, 2, 1)
	original, _ := builder.Extend(chaintest.Options{})
	committee := builder.Tip.Committee
	seed, err := json.Marshal(schema.NewRound(original, committee.Pairs))
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded schema.Round
		if json.Unmarshal(data, &decoded) != nil {
			return
		}
		if round, err := decoded.ToRound(committee.Pairs); err == nil && round.Verify(original.Header.NetworkID, committee) == nil {
			require.Equal(t, original, round)
		}
	})
}
