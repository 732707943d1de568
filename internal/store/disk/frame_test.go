package disk

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseFrameTellsAnotherVersionFromDamage(t *testing.T) {
	frame := AppendFrame(nil, []byte("pay"), []byte("load"))
	payload, err := ParseFrame(append(frame, "trailing"...))
	require.NoError(t, err)
	require.Equal(t, "payload", string(payload))

	frame[5]++
	_, err = ParseFrame(frame)
	require.ErrorIs(t, err, ErrDamaged)

	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[4:], castagnoliTable))
	_, err = ParseFrame(frame)
	require.ErrorIs(t, err, ErrVersion)
	require.ErrorContains(t, err, "version is 2")
}

func FuzzParseFrame(f *testing.F) {
	f.Add(AppendFrame(nil, []byte("payload")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if payload, err := ParseFrame(data); err == nil {
			require.Equal(t, data[:FrameHeaderSize+len(payload)], AppendFrame(nil, payload))
		}
	})
}
