package store

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestConcurrentTranscriptsDoNotShareBufferContents(t *testing.T) {
	f := newFixture(t)
	var transcripts []*chain.Transcript
	for index := range 16 {
		// A withheld reveal makes every second transcript shorter than the buffer's previous content.
		round, transcript := f.Extend(chaintest.Options{Withheld: chain.Bitmap{byte(index % 2)}})
		require.NoError(t, f.store.Append(round))
		transcripts = append(transcripts, transcript)
	}

	var writers sync.WaitGroup
	for _, transcript := range transcripts {
		writers.Go(func() { assert.NoError(t, f.store.PutTranscript(transcript)) })
	}
	writers.Wait()

	for index, expected := range transcripts {
		actual, err := f.store.Transcript(uint64(index + 1))
		require.NoError(t, err)
		require.Equal(t, expected.Encode(), actual.Encode(), "round %d", index+1)
	}
}
