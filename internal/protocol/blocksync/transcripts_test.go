package blocksync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestLargeTranscriptsOfOldRoundsAreOmittedDuringARound(t *testing.T) {
	const storedHeight = 200
	for name, testCase := range map[string]struct {
		pairCount                             int
		height                                uint64
		isRoundInProgress, expectsTranscripts bool
	}{
		"fifth newest round":  {4000, storedHeight - 8, true, false},
		"fourth newest round": {4000, storedHeight - 6, true, true},
		"between rounds":      {4000, 100, false, true},
		"small transcripts":   {400, 100, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMembers(chaintest.NewBuilder(4, testCase.pairCount, 1000).Tip.Committee)
			server := Server{Period: 30 * time.Second, StoredHeight: storedHeight, IsRoundInProgress: testCase.isRoundInProgress}
			server.Enqueue(m, m.Peers[1], newSyncRequest(testCase.height, &wire.SyncRequest{WithTranscripts: true}))

			jobs := releaseJobs(m, &server)
			require.Len(t, jobs, 1)
			require.Equal(t, testCase.height, jobs[0].Message.GetHeight())
			require.Equal(t, testCase.expectsTranscripts, jobs[0].Message.GetSyncRequest().GetWithTranscripts())
		})
	}
}

func TestStalledRoundAllowsLargeResponsesWithoutLargeTranscripts(t *testing.T) {
	m := newMembers(chaintest.NewBuilder(4, 4000, 1000).Tip.Committee)
	server := Server{Period: 30 * time.Second, StoredHeight: 200, IsRoundInProgress: true, IsRoundStalled: true}
	server.Enqueue(m, m.Peers[1], newSyncRequest(100, &wire.SyncRequest{WithTranscripts: true}))

	jobs := releaseJobs(m, &server)
	require.Len(t, jobs, 1)
	require.Equal(t, ResponseSize, jobs[0].TargetSize)
	require.False(t, jobs[0].Message.GetSyncRequest().GetWithTranscripts())
}

// A standby requests each round as soon as it is published.
func TestNewestTranscriptIsOmittedIfItExceedsItsShareOfThePeriod(t *testing.T) {
	for name, testCase := range map[string]struct {
		pairCount          int
		period             time.Duration
		expectsTranscripts bool
	}{
		"400 pairs at 1 s":    {400, time.Second, true},
		"2,000 pairs at 1 s":  {2000, time.Second, false},
		"2,000 pairs at 30 s": {2000, 30 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMembers(chaintest.NewBuilder(120, testCase.pairCount, 1000).Tip.Committee)
			server := Server{Period: testCase.period, StoredHeight: 200}
			server.Enqueue(m, m.Peers[1], newSyncRequest(200, &wire.SyncRequest{WithTranscripts: true}))

			jobs := releaseJobs(m, &server)
			require.Len(t, jobs, 1)
			require.Equal(t, testCase.expectsTranscripts, jobs[0].Message.GetSyncRequest().GetWithTranscripts())
		})
	}
}

// Peers are the only source of a validator that replaces a damaged transcript.
func TestRepairGetsATranscriptThatExceedsItsShareOfThePeriod(t *testing.T) {
	m := newMembers(chaintest.NewBuilder(120, 400, 1000).Tip.Committee)
	server := Server{Period: 500 * time.Millisecond, StoredHeight: 200}
	server.Enqueue(m, m.Peers[1], newSyncRequest(100, &wire.SyncRequest{IsRepair: true, IsProbe: true, WithTranscripts: true}))

	jobs := releaseJobs(m, &server)
	require.Len(t, jobs, 1)
	require.True(t, jobs[0].Message.GetSyncRequest().GetWithTranscripts())
}
