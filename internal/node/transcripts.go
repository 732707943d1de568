package node

import (
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/revealset"
)

// transcriptWriter stores a transcript in the background while the votes that decide its round are in transit.
// Only the protocol loop uses it.
type transcriptWriter struct {
	store *store.Store
	write sync.WaitGroup
	// expected is the transcript of the last startWrite, or nil. err is the result of that write, once it has ended.
	expected *chain.Transcript
	err      error
}

// startWrite stores transcript in the background, unless the last call has. Its round must be above the stored ones.
// frozenReveals, which may be nil, save their second packing if transcript has the same.
func (w *transcriptWriter) startWrite(transcript *chain.Transcript, frozenReveals *revealset.Set) {
	if w.isExpected(transcript) {
		return
	}
	w.waitForWrite()
	w.expected = transcript
	w.write.Go(func() { w.err = w.store.PutPackedTranscript(transcript, frozenReveals) })
}

func (w *transcriptWriter) waitForWrite() { w.write.Wait() }

// isExpected compares addresses, because all blocks of one height share their seal and reveals.
func (w *transcriptWriter) isExpected(transcript *chain.Transcript) bool {
	return w.expected != nil && w.expected.Seal == transcript.Seal && slices.Equal(w.expected.Reveals, transcript.Reveals)
}

// finishWrite returns once the transcript of published, if it has one, is durable.
func (w *transcriptWriter) finishWrite(published replica.Published) error {
	w.waitForWrite()
	defer func() { w.expected = nil }()
	switch {
	case published.Transcript != nil && (!w.isExpected(published.Transcript) || w.err != nil):
		return w.store.PutTranscript(published.Transcript)
	// Until its first read, the store would list the transcript of a block that has lost.
	case published.Transcript == nil && w.expected != nil:
		return w.store.RemoveForeignTranscript(&published.Round.Header)
	default:
		return nil
	}
}
