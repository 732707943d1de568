package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runPauseTests runs check for each pause and each lead of the local clock over the vendors' clocks.
func runPauseTests(t *testing.T, check func(t *testing.T, s *silenceTest, pauseDuration time.Duration)) {
	for _, clockLead := range []time.Duration{-15 * time.Second, -5 * time.Second, 0, 5 * time.Second, 15 * time.Second} {
		for _, pauseDuration := range []time.Duration{5 * time.Second, 12 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(clockLead, "/", pauseDuration), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { check(t, startSkewedSilenceTest(t, clockLead), pauseDuration) })
			})
		}
	}
}

// The sample follows the first pong after the backlog, as WaitUntilRefreshed makes it.
func TestPauseBesideASkewedClockFreezesNoStream(t *testing.T) {
	runPauseTests(t, func(t *testing.T, s *silenceTest, pauseDuration time.Duration) {
		s.deliverPause(pauseDuration)
		require.Equal(t, len(s.pairs), s.countPrices())
	})
}

func TestStreamsThatFreezeDuringAPauseBesideASkewedClockPriceNothing(t *testing.T) {
	runPauseTests(t, func(t *testing.T, s *silenceTest, pauseDuration time.Duration) {
		s.frozenAt = s.sentAt + time.Second
		s.deliverPause(pauseDuration)
		require.Zero(t, s.countPrices())
	})
}

// deliverPause delivers the backlog of pauseDuration and then one pong, because a paused process sends no ping.
func (s *silenceTest) deliverPause(pauseDuration time.Duration) {
	time.Sleep(pauseDuration)
	for s.sentAt < time.Since(virtualStart) {
		s.sentAt += silenceStep
		if s.frozenAt != 0 && s.sentAt > s.frozenAt {
			continue
		}
		for _, current := range s.feed.sources {
			s.deliverChanges(&current.table)
		}
	}
	for _, current := range s.feed.sources {
		current.table.HandleHeartbeat(time.Now())
	}
}
