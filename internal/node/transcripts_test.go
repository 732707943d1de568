package node

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// requireStoredTranscript requires that the node of f has stopped.
func requireStoredTranscript(t *testing.T, f *fixture, expected *chain.Transcript) {
	t.Helper()
	rounds, err := store.Open(f.home.DataDirectory, store.Options{Genesis: f.home.Genesis, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	stored, err := rounds.Transcript(expected.Seal.Round)
	require.NoError(t, errors.Join(err, rounds.Close()))
	require.Equal(t, expected.Encode(), stored.Encode())
}

func TestPublishedRoundKeepsOnlyItsOwnTranscript(t *testing.T) {
	for name, test := range map[string]struct {
		droppedRevealCount int
		isSynced           bool
	}{
		"expected block": {0, false}, "other block": {1, false}, "expected block by sync": {0, true}, "other block by sync": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.start()
			round, transcript := f.builder.Extend(chaintest.Options{})
			expected := &chain.Transcript{Seal: transcript.Seal, Reveals: transcript.Reveals[test.droppedRevealCount:]}
			f.machine.emit(&replica.Output{ExpectedTranscript: expected})
			path := filepath.Join(f.home.DataDirectory, "transcripts", "0", "1")
			require.Eventually(t, func() bool { _, err := os.Stat(path); return err == nil }, testTimeout, time.Millisecond)

			published := replica.Published{Round: round, Transcript: transcript}
			if test.isSynced {
				published.Transcript = nil
			}
			f.machine.emit(&replica.Output{SendsFirst: true, Rounds: []replica.Published{published}})
			require.Eventually(t, func() bool {
				header, err := store.ReadLatestHeader(f.home.DataDirectory)
				return err == nil && header != nil
			}, testTimeout, time.Millisecond)

			if test.isSynced && test.droppedRevealCount > 0 {
				require.NoFileExists(t, path)
				return
			}
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, disk.AppendFrame(nil, transcript.Encode()), stored)
		})
	}
}

func TestPackedRevealsAreRestoredFromTheLogAndTheTranscript(t *testing.T) {
	for name, droppedRevealCount := range map[string]int{"frozen block": 0, "other block": 1} {
		t.Run(name, func(t *testing.T) {
			f := newMemberFixture(t, chaintest.NewBuilder(40, 4000, time.Now().UnixMilli()), 0)
			f.start()
			round, transcript := f.builder.Extend(chaintest.Options{})
			frozen := &wire.Block{Hash: []byte("hash"), Members: []byte("members")}
			for _, reveal := range transcript.Reveals[droppedRevealCount:] {
				frozen.Entries = append(frozen.Entries, reveal.Encode())
			}
			record := &wire.Record{Height: 2, Body: &wire.Record_Frozen{Frozen: frozen}}
			expectedRecord := mustMarshal(t, record)
			f.machine.emit(&replica.Output{Records: []*wire.Record{record}, ResetLog: true, ExpectedTranscript: transcript})
			f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: round, Transcript: transcript}}})
			f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/1/reveals", http.StatusOK, "salt")
			f.shutDown()
			require.Equal(t, expectedRecord, mustMarshal(t, record), "the machine's record was modified")

			log, recovery, err := wal.Open(f.home.DataDirectory)
			require.NoError(t, err)
			require.NoError(t, log.Close())
			require.Less(t, len(recovery.Records[0]), len(expectedRecord)/2)
			requireStoredTranscript(t, f, transcript)

			f.start()
			require.Len(t, f.machine.config.Log, 1)
			require.Equal(t, expectedRecord, mustMarshal(t, f.machine.config.Log[0]))
		})
	}
}

func TestRoundIsNotStoredAfterAFailedBackgroundWriteOfItsTranscript(t *testing.T) {
	f := newFixture(t)
	f.start()
	// A directory at the transcript's path fails the rename.
	require.NoError(t, os.MkdirAll(filepath.Join(f.home.DataDirectory, "transcripts", "0", "1"), 0o700))
	round, transcript := f.builder.Extend(chaintest.Options{})
	f.machine.emit(&replica.Output{ExpectedTranscript: transcript})
	f.machine.emit(&replica.Output{SendsFirst: true, Rounds: []replica.Published{{Round: round, Transcript: transcript}}})

	require.ErrorContains(t, receiveFrom(t, f.exited), "store the transcript of round 1")
	stored, err := store.ReadLatestHeader(f.home.DataDirectory)
	require.NoError(t, err)
	require.Nil(t, stored)
}
