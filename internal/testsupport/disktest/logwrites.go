package disktest

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// WaitForLogWrites returns once the validator that runs in dataDirectory has written its write-ahead log writeCount more times.
func WaitForLogWrites(t testing.TB, dataDirectory string, writeCount int) {
	t.Helper()
	path := filepath.Join(dataDirectory, "wal", "watermark")
	for previous, deadline := []byte(nil), time.Now().Add(time.Minute); writeCount >= 0; time.Sleep(20 * time.Microsecond) {
		current, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, time.Now().Before(deadline), "%s is not written", path)
		if !bytes.Equal(current, previous) {
			previous, writeCount = current, writeCount-1
		}
	}
}
