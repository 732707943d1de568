package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// testPeriod is the shortest one at which rounds do not overlap.
const testPeriod = chain.MinDeadline

func newMembers(tip chain.Tip) *peers.Members {
	table := peers.NewTable(&timer.Clock{Now: time.Second}, func(string) {})
	return table.NewMembers(tip.Committee, tip.Committee.Members[0].PublicKey, tip.Genesis.Period())
}

// newTestPacer returns the pacer of member 0 of 6, whose round r has the sample time getWall(r).
func newTestPacer() *Pacer { return newPacerWithPeriod(testPeriod) }

// newPacerWithPeriod allows clocks to be 15 periods off.
func newPacerWithPeriod(period time.Duration) *Pacer {
	tip := chaintest.NewBuilder(6, 1, 1000).Tip
	tip.Genesis.PeriodMs, tip.Genesis.MaxClockSkewMs = period.Milliseconds(), 15*period.Milliseconds()
	pacer := NewPacer(tip.Genesis)
	pacer.SetMembers(newMembers(tip), 0)
	return pacer
}

func getWall(round int64) time.Time { return time.UnixMilli(1000 + testPeriod.Milliseconds()*round) }

func deliverTicks(pacer *Pacer, wall time.Time, round uint64, members ...int) {
	for _, member := range members {
		pacer.members.Peers[member].Status = &wire.Status{Tick: round}
		pacer.members.Peers[member].IsConnected = true
	}
	pacer.Advance(wall, Progress{})
}

func TestTickIsEchoedOnlyAboveAThird(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(0), 1_000_000, 1, 2)
	require.Zero(t, pacer.OwnTick())
	deliverTicks(pacer, getWall(0), 5, 3)
	require.EqualValues(t, 5, pacer.OwnTick())
	deliverTicks(pacer, getWall(0), 0, 1, 2)
	require.EqualValues(t, 5, pacer.OwnTick(), "faulty members must not make the tick alternate, which would flood the peers")
}

func TestImplausibleTickIsNeitherEchoedNorKept(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(0), 1000, 1, 2, 3)
	require.Zero(t, pacer.OwnTick())
	deliverTicks(pacer, getWall(2000), 0, 1, 2, 3)
	require.EqualValues(t, 2000, pacer.OwnTick())
	deliverTicks(pacer, getWall(1), 0)
	require.EqualValues(t, 1, pacer.OwnTick())
}

func TestPulseNeedsMoreThanTwoThirds(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(1), 1, 1, 2, 3)
	require.Zero(t, pacer.Pulse())
	deliverTicks(pacer, getWall(1), 1, 4)
	require.EqualValues(t, 1, pacer.Pulse())
}

func TestFaultyTickCannotPulseARoundOfThePast(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(100), 100, 1, 2, 3)
	deliverTicks(pacer, getWall(100), 2, 4)
	require.Zero(t, pacer.Pulse())
}

func TestRoundOfTheSlowestHonestClockPulsesBehindAnEcho(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(100), 100, 1, 2, 3)
	deliverTicks(pacer, getWall(100), 70, 4)
	require.EqualValues(t, 70, pacer.Pulse())
}

func TestMemberTicksTheRoundOfItsClockOnceItIsReady(t *testing.T) {
	pacer := newTestPacer()
	pacer.Advance(getWall(2), Progress{IsSealed: true})
	require.Zero(t, pacer.OwnTick(), "a round is in progress")
	pacer.Advance(getWall(2).Add(300*time.Millisecond), Progress{ParentRound: 1})
	require.EqualValues(t, 2, pacer.OwnTick())
	pacer.Advance(getWall(5).Add(200*time.Millisecond), Progress{ParentRound: 2})
	require.EqualValues(t, 5, pacer.OwnTick(), "rounds 3 and 4 must leave no backlog")
}

func TestOldPulseIsNotSampledAtOnceAfterAnEarlierEcho(t *testing.T) {
	pacer := newTestPacer()
	clock, timing := pacer.members.Clock, pacer.members.Timing
	wall := getWall(1).Add(testPeriod * 7 / 10)
	deliverTicks(pacer, wall, 1, 1, 2, 3)
	clock.Now += time.Minute
	deliverTicks(pacer, wall, 1, 4)
	require.Equal(t, clock.Now+timing.Lead-timing.Unit/2, pacer.GetSampleTime(wall))
}

func TestSampleTimeIsClampedToTheLeadAfterTheEcho(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(1), 1, 1, 2, 3, 4)
	now, lead := pacer.members.Clock.Now, pacer.members.Timing.Lead
	require.Equal(t, now, pacer.GetSampleTime(getWall(9)))
	require.Equal(t, now+lead/2, pacer.GetSampleTime(getWall(1).Add(-lead/2)))
	require.Equal(t, now+lead, pacer.GetSampleTime(getWall(-9)))
}

func TestPulseExpiresAfterAPeriodWithoutTheOwnCommit(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(2), 2, 1, 2, 3, 4)
	require.True(t, pacer.HasPulsed(Progress{ParentRound: 1}))

	pacer.members.Clock.Now += testPeriod
	require.False(t, pacer.HasPulsed(Progress{ParentRound: 1}))
	require.True(t, pacer.HasPulsed(Progress{ParentRound: 1, HasCommitted: true}))
	require.True(t, pacer.HasPulsed(Progress{ParentRound: 1, CommitRound: 2}), "the quorum may need this member's commit")
	pacer.Advance(getWall(3), Progress{ParentRound: 1})
	require.EqualValues(t, 3, pacer.OwnTick())
}

func TestRoundThatWouldMissItsDeadlineIsSkippedOnlyAfterAnOutage(t *testing.T) {
	lateWall := getWall(5).Add(testPeriod * 7 / 10)
	for name, test := range map[string]struct {
		progress     Progress
		expectedTick uint64
	}{
		"slow parent":        {Progress{ParentRound: 4}, 5},
		"stalled parent":     {Progress{ParentRound: 2}, 2},
		"parent after a gap": {Progress{ParentRound: 4, FollowsGap: true}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			pacer := newTestPacer()
			pacer.Advance(lateWall, test.progress)
			require.Equal(t, test.expectedTick, pacer.OwnTick())
		})
	}

	pacer := newTestPacer()
	pacer.Advance(getWall(4), Progress{ParentRound: 4, FollowsGap: true})
	pacer.Advance(lateWall, Progress{ParentRound: 4, FollowsGap: true})
	require.EqualValues(t, 5, pacer.OwnTick(), "a clock step must skip nothing")
}

func TestRoundAfterTheNextIsTickedOnlyByTheClocksOfAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		// peerRounds has the round that the clock of each of members 1 to 5 is in.
		peerRounds   []int64
		expectedTick uint64
	}{
		"own clock is ahead":           {[]int64{90, 90, 90, 90, 90}, 91},
		"two thirds claim to be ahead": {[]int64{100, 100, 100, 95, 90}, 95},
		"one clock is behind":          {[]int64{100, 100, 100, 100, 0}, 100},
		"own clock is behind":          {[]int64{110, 110, 110, 110, 110}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			pacer := newTestPacer()
			for index, round := range test.peerRounds {
				pacer.members.Peers[index+1].Status = &wire.Status{}
				pacer.members.Peers[index+1].WallOrigin = time.Time{}.Add(getWall(round).Sub(getWall(100)))
			}
			pacer.Advance(getWall(100), Progress{ParentRound: 90})
			require.Equal(t, test.expectedTick, pacer.OwnTick())
		})
	}

	pacer := newTestPacer()
	for _, peer := range pacer.members.Peers[1:] {
		peer.Status = &wire.Status{}
		peer.WallOrigin = time.Time{}.Add(time.UnixMilli(0).Sub(getWall(100)))
	}
	pacer.Advance(getWall(100), Progress{ParentRound: 1})
	require.EqualValues(t, 70, pacer.OwnTick(), "claims must hold the tick back by twice max_clock_skew at most")
}

// A node that catches up counts the ticks of committees that have retired, whose keys may have leaked.
func TestPulseOfARetiredCommitteeEndsWithItsTerm(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(100), 1_000_000, 1, 2, 3, 4, 5)
	require.EqualValues(t, 1_000_000, pacer.Pulse())

	pacer.SetMembers(newTestPacer().members, 99)
	deliverTicks(pacer, getWall(100), 100, 1, 2, 3, 4)
	require.EqualValues(t, 100, pacer.Pulse())
	require.EqualValues(t, 100, pacer.OwnTick())
}

// A member that has just restarted sees the pulse of round 4 late, while it has expired at the others.
func TestPulseFromAnOutageExpiresWithTheParentIfItsRoundIsSkipped(t *testing.T) {
	for publishedAfter, isUsable := range map[time.Duration]bool{testPeriod * 3 / 10: true, testPeriod * 12 / 10: false} {
		pacer := newTestPacer()
		wall := getWall(4).Add(publishedAfter)
		for _, peer := range pacer.members.Peers[1:] {
			peer.Status = &wire.Status{Tick: 4}
			peer.IsConnected = true
		}
		pacer.Advance(wall, Progress{IsSealed: true})
		require.EqualValues(t, 4, pacer.Pulse())

		progress := Progress{ParentRound: 1}
		pacer.Advance(wall, progress)
		require.Equal(t, isUsable, pacer.HasPulsed(progress), "%v after the sample time", publishedAfter)
		progress.CommitRound = 4
		require.True(t, pacer.HasPulsed(progress), "the quorum may need this member's commit")
	}
}

// A suspended host stops its monotonic clock, which looks like a step of the own wall clock until later statuses arrive.
func TestOwnClockStepCountsAsElapsedTimeUntilTheNextCommit(t *testing.T) {
	pacer := newTestPacer()
	clock := pacer.members.Clock
	clock.WallOrigin = getWall(0)
	for _, peer := range pacer.members.Peers {
		peer.RecordWallOrigin(clock.WallOrigin)
	}
	deliverTicks(pacer, getWall(1), 1, 1, 2, 3, 4, 5)
	clock.WallOrigin = getWall(100)
	require.True(t, pacer.IsPastDeadline(1, getWall(101)))
	pacer.RestartClockReadings()
	require.False(t, pacer.IsPastDeadline(2, getWall(102)))
}

// The peers' clocks were once far ahead. Their later statuses look 100 periods slow, although the own clock is correct.
func TestDelayedStatusesHideNoLatenessAfterCorrectedClocks(t *testing.T) {
	pacer := newTestPacer()
	pacer.members.Clock.WallOrigin = getWall(100)
	deliverTicks(pacer, getWall(101), 101, 1, 2, 3, 4, 5)
	for _, origin := range []time.Time{getWall(200), getWall(0), getWall(0), getWall(0)} {
		for _, peer := range pacer.members.Peers {
			peer.RecordWallOrigin(origin)
		}
		pacer.RestartClockReadings()
	}
	require.True(t, pacer.IsPastDeadline(101, getWall(150)))
}

func TestLateRoundIsTickedWhileItCanMeetItsDeadline(t *testing.T) {
	for lateness, expectedTick := range map[time.Duration]uint64{2400 * time.Millisecond: 5, 2800 * time.Millisecond: 8} {
		pacer := newPacerWithPeriod(time.Second)
		pacer.Advance(time.UnixMilli(pacer.genesis.SampleTimeMs(5)).Add(lateness), Progress{ParentRound: 4})
		require.Equal(t, expectedTick, pacer.OwnTick(), "%v late", lateness)
	}
}
