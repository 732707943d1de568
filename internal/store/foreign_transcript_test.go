package store

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The node stops after it has stored the transcript of a block that loses, and then syncs the decided round without a transcript.
func TestTranscriptOfAnotherBlockIsAbsentAndNoDamage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(chaintest.Options{})
	round := f.buildRound(chaintest.Options{})
	require.NoError(t, f.store.PutTranscript(&chain.Transcript{Seal: f.transcripts[1].Seal, Reveals: f.transcripts[1].Reveals[1:]}))
	var logged strings.Builder
	f.options.Logger = slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelWarn}))
	f.reopen()
	require.NoError(t, f.store.Append(round))

	_, err := f.store.Transcript(round.Header.Round)
	require.ErrorIs(t, err, ErrNotFound)
	require.False(t, f.store.HasTranscript(round.Header.Round))
	require.Empty(t, logged.String())

	f.flipBit(f.store.getTranscriptPath(1), 20)
	_, err = f.store.Transcript(1)
	require.ErrorIs(t, err, ErrNotFound)
	require.Contains(t, logged.String(), "damaged or unreadable transcript")
}
