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

func TestTickIsAmplifiedOnlyAboveAThird(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(0), 1_000_000, 1, 2)
	require.Zero(t, pacer.OwnTick())
	deliverTicks(pacer, getWall(0), 5, 3)
	require.EqualValues(t, 5, pacer.OwnTick())
	deliverTicks(pacer, getWall(0), 0, 1, 2)
	require.EqualValues(t, 5, pacer.OwnTick(), "faulty members must not make the tick alternate, which would flood the peers")
}

func TestImplausibleTickIsNeitherAmplifiedNorKept(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(0), 1000, 1, 2, 3)
	require.Zero(t, pacer.OwnTick())
	deliverTicks(pacer, getWall(2000), 0, 1, 2, 3)
	require.EqualValues(t, 2000, pacer.OwnTick())
	deliverTicks(pacer, getWall(1), 0)
	require.EqualValues(t, 1, pacer.OwnTick())
}

func TestTickQuorumNeedsMoreThanTwoThirds(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(1), 1, 1, 2, 3)
	require.Zero(t, pacer.TickQuorum())
	deliverTicks(pacer, getWall(1), 1, 4)
	require.EqualValues(t, 1, pacer.TickQuorum())
}

func TestFaultyTickCannotCompleteATickQuorumForAPastRound(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(100), 100, 1, 2, 3)
	deliverTicks(pacer, getWall(100), 2, 4)
	require.Zero(t, pacer.TickQuorum())
}

func TestRoundOfTheSlowestHonestClockGetsATickQuorumBehindAnAmplifiedTick(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(100), 100, 1, 2, 3)
	deliverTicks(pacer, getWall(100), 70, 4)
	require.EqualValues(t, 70, pacer.TickQuorum())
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

func TestOldTickQuorumIsNotSampledAtOnceAfterAnEarlierAmplification(t *testing.T) {
	pacer := newTestPacer()
	clock, timing := pacer.members.Clock, pacer.members.Timing
	wall := getWall(1).Add(testPeriod * 7 / 10)
	deliverTicks(pacer, wall, 1, 1, 2, 3)
	clock.Now += time.Minute
	deliverTicks(pacer, wall, 1, 4)
	require.Equal(t, clock.Now+timing.Lead-timing.Unit/2, pacer.GetSampleTime(wall))
}

func TestSampleTimeIsClampedToTheLeadAfterTheAmplification(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(1), 1, 1, 2, 3, 4)
	now, lead := pacer.members.Clock.Now, pacer.members.Timing.Lead
	require.Equal(t, now, pacer.GetSampleTime(getWall(9)))
	require.Equal(t, now+lead/2, pacer.GetSampleTime(getWall(1).Add(-lead/2)))
	require.Equal(t, now+lead, pacer.GetSampleTime(getWall(-9)))
}

func TestTickQuorumExpiresAfterAPeriodWithoutTheOwnCommit(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(2), 2, 1, 2, 3, 4)
	require.True(t, pacer.HasTickQuorum(Progress{ParentRound: 1}))

	pacer.members.Clock.Now += testPeriod
	require.False(t, pacer.HasTickQuorum(Progress{ParentRound: 1}))
	require.True(t, pacer.HasTickQuorum(Progress{ParentRound: 1, HasCommitted: true}))
	require.True(t, pacer.HasTickQuorum(Progress{ParentRound: 1, CommitRound: 2}), "the quorum may need this member's commit")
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
func TestTickQuorumOfARetiredCommitteeEndsWithItsTerm(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(100), 1_000_000, 1, 2, 3, 4, 5)
	require.EqualValues(t, 1_000_000, pacer.TickQuorum())

	pacer.SetMembers(newTestPacer().members, 99)
	deliverTicks(pacer, getWall(100), 100, 1, 2, 3, 4)
	require.EqualValues(t, 100, pacer.TickQuorum())
	require.EqualValues(t, 100, pacer.OwnTick())
}

// A member that has just restarted sees the tick quorum of round 4 late, while it has expired at the others.
func TestTickQuorumFromAnOutageExpiresWithTheParentIfItsRoundIsSkipped(t *testing.T) {
	for publishedAfter, isUsable := range map[time.Duration]bool{testPeriod * 3 / 10: true, testPeriod * 12 / 10: false} {
		pacer := newTestPacer()
		wall := getWall(4).Add(publishedAfter)
		for _, peer := range pacer.members.Peers[1:] {
			peer.Status = &wire.Status{Tick: 4}
			peer.IsConnected = true
		}
		pacer.Advance(wall, Progress{IsSealed: true})
		require.EqualValues(t, 4, pacer.TickQuorum())

		progress := Progress{ParentRound: 1}
		pacer.Advance(wall, progress)
		require.Equal(t, isUsable, pacer.HasTickQuorum(progress), "%v after the sample time", publishedAfter)
		progress.CommitRound = 4
		require.True(t, pacer.HasTickQuorum(progress), "the quorum may need this member's commit")
	}
}

func TestLateRoundIsTickedWhileItCanMeetItsDeadline(t *testing.T) {
	for lateness, expectedTick := range map[time.Duration]uint64{2400 * time.Millisecond: 5, 2800 * time.Millisecond: 8} {
		pacer := newPacerWithPeriod(time.Second)
		pacer.Advance(time.UnixMilli(pacer.genesis.SampleTimeMs(5)).Add(lateness), Progress{ParentRound: 4})
		require.Equal(t, expectedTick, pacer.OwnTick(), "%v late", lateness)
	}
}

// showLag gives members a status whose clock is lag behind, and a proof of provenLag.
func showLag(pacer *Pacer, lag, provenLag time.Duration, members ...int) {
	for _, member := range members {
		peer := pacer.members.Peers[member]
		peer.IsConnected, peer.IsInMesh, peer.Status = true, true, &wire.Status{}
		peer.WallOrigin, peer.ProvenLag = pacer.members.Clock.WallOrigin.Add(-lag), provenLag
		pacer.members.Claims.ObserveStatus(peer)
	}
}

func TestOnlyProvenLagsOfAThirdExtendTheTimeToSample(t *testing.T) {
	const lag = 100 * testPeriod
	for name, test := range map[string]struct {
		claimedLag, provenLag time.Duration
		members               []int
		isPastDeadline        bool
	}{
		"proofs of a third":                   {lag, lag, []int{1, 2}, false},
		"proofs of less":                      {lag, lag, []int{1}, true},
		"delayed statuses, or suspended host": {lag, 0, []int{1, 2, 3, 4, 5}, true},
		"clocks that have since advanced":     {0, lag, []int{1, 2, 3, 4, 5}, true},
	} {
		pacer := newTestPacer()
		showLag(pacer, test.claimedLag, test.provenLag, test.members...)
		require.Equal(t, test.isPastDeadline, pacer.IsPastDeadline(1, getWall(101)), name)
		require.True(t, pacer.IsPastDeadline(1, getWall(102)), name)
	}
}

func TestDelayedStatusRevivesNoProofFromBeforeACorrectionOfTheOwnClock(t *testing.T) {
	const lag = 100 * testPeriod
	pacer := newTestPacer()
	showLag(pacer, lag, lag, 1, 2)
	clock := pacer.members.Clock
	clock.WallOrigin = clock.WallOrigin.Add(-lag)
	pacer.Advance(getWall(0), Progress{})
	for _, peer := range pacer.members.Peers[1:3] {
		peer.WallOrigin = clock.WallOrigin.Add(-lag)
	}
	require.True(t, pacer.IsPastDeadline(1, getWall(101)))
}

func TestPacingDelayOfAThirdExtendsTheTimeToSample(t *testing.T) {
	pacer := newTestPacer()
	showLag(pacer, 0, 0, 1, 2)
	pacer.members.Peers[1].Status.PacingDelayMs = uint32(testPeriod.Milliseconds())
	require.True(t, pacer.IsPastDeadline(1, getWall(2)))
	pacer.members.Peers[2].Status.PacingDelayMs = uint32(testPeriod.Milliseconds())
	require.False(t, pacer.IsPastDeadline(1, getWall(2)))
}

func TestProofIsRequestedOnceASecondAndOnlyForAnUnprovenLag(t *testing.T) {
	pacer := newTestPacer()
	showLag(pacer, 900*time.Millisecond, 0, 1)
	showLag(pacer, time.Minute, time.Minute, 2)
	showLag(pacer, time.Minute, 0, 3)
	countRequests := func(elapsed time.Duration) int {
		pacer.members.Clock.Now += elapsed
		pacer.Advance(getWall(0), Progress{})
		return len(pacer.members.TakeMessages())
	}
	require.Equal(t, []int{1, 0, 1}, []int{countRequests(0), countRequests(999 * time.Millisecond), countRequests(time.Millisecond)})
}

func TestLateTickQuorumDelaysTheTicksOnlyAsFarAsASlowClockIsProven(t *testing.T) {
	const lateness = 4 * testPeriod
	for _, provenLag := range []time.Duration{0, testPeriod, time.Hour} {
		pacer := newTestPacer()
		showLag(pacer, provenLag, provenLag, 1, 2)
		pacer.Advance(getWall(1).Add(lateness), Progress{CommitRound: 1})
		delay := min(provenLag, lateness-pacer.members.Timing.Unit)
		require.Equal(t, delay, pacer.Delay())

		showLag(pacer, 0, 0, 1, 2)
		pacer.Advance(getWall(2).Add(lateness), Progress{ParentRound: 1, CommitRound: 2, IsOverlapping: true})
		require.Equal(t, max(delay-testPeriod/slewRoundCount, 0), pacer.Delay(), "the delay outlasts the proofs")
		pacer.Advance(getWall(8), Progress{ParentRound: 9})
		require.Zero(t, pacer.Delay(), "the chain has passed the delayed clock")
	}
}

func TestHandoverDiscardsAnAmplifiedTick(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(0), 5, 1, 2, 3)
	require.EqualValues(t, 5, pacer.OwnTick())
	pacer.SetMembers(newTestPacer().members, 4)
	pacer.Advance(getWall(0), Progress{ParentRound: 4})
	require.EqualValues(t, 4, pacer.OwnTick())
}

func TestTickCountsOnlyUnderItsOwnCommittee(t *testing.T) {
	for tagOffset, expectedTick := range []uint64{5, 0} {
		pacer := newTestPacer()
		signing := &wire.SigningStatus{CommitteeTag: pacer.members.CommitteeTag + uint64(tagOffset)}
		for _, peer := range pacer.members.Peers[1:] {
			peer.IsConnected, peer.Status = true, &wire.Status{Tick: 5, Signing: signing}
		}
		pacer.Advance(getWall(0), Progress{})
		require.Equal(t, expectedTick, pacer.OwnTick())
	}
}

// The pacer's own committee has 6 members, like that of a disk from before a handover.
func TestClockRoundCoversTheLeadOfEveryCommittee(t *testing.T) {
	for _, period := range []time.Duration{100 * time.Millisecond, time.Second, 30 * time.Second} {
		pacer := newPacerWithPeriod(period)
		for elapsed := time.Duration(0); elapsed < 2*period; elapsed += period / 997 {
			wall := time.UnixMilli(pacer.genesis.SampleTimeMs(7)).Add(elapsed)
			round, minMemberCount := pacer.GetClockRound(wall)
			for _, memberCount := range []int{1, 6, 300, 301, 330, 1000, chain.MaxMembers} {
				bound := round
				if uint32(memberCount) < minMemberCount {
					bound--
				}
				expected := pacer.getRoundAt(wall.Add(timer.GetLead(period, memberCount)))
				require.Equal(t, expected, bound, "%d members at %v", memberCount, wall)
			}
		}
	}
}
