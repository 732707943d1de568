package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/chaintest"
	"github.com/pico-markets/oracle/internal/timer"
)

// newTestPacer returns the pacer of member 0 of 6, whose round r has the sample time getWall(r).
func newTestPacer() *Pacer {
	genesis := chaintest.NewBuilder(6, 1, 1000).Tip.Genesis
	pacer := NewPacer(genesis, &timer.Clock{Now: time.Second})
	pacer.SetCommittee(genesis.Committee, 0, make([]uint64, 6))
	return pacer
}

func getWall(round int64) time.Time { return time.UnixMilli(1000 + 1000*round) }

func deliverTicks(pacer *Pacer, wall time.Time, round uint64, members ...int) {
	for _, member := range members {
		pacer.ReceiveTick(member, round)
	}
	pacer.Advance(wall)
}

func TestTickIsEchoedOnlyAboveAThird(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(0), 1_000_000, 1, 2)
	require.Zero(t, pacer.OwnTick())
	deliverTicks(pacer, getWall(0), 5, 3)
	require.EqualValues(t, 5, pacer.OwnTick())
}

func TestPulseNeedsMoreThanTwoThirds(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(1), 1, 1, 2, 3, 3)
	require.Zero(t, pacer.Pulse())
	deliverTicks(pacer, getWall(1), 7, 4)
	require.EqualValues(t, 1, pacer.Pulse())
}

func TestPulseOneRoundEarlySkipsNoRound(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(0), 5, 1, 2, 3, 4)
	require.EqualValues(t, 4, pacer.CommitRound(3))
	require.EqualValues(t, 5, pacer.CommitRound(4))
	require.EqualValues(t, 4, pacer.CommitRound(0), "after an outage the chain jumps to the present")
}

func TestSampleTimeIsClampedToTheLeadAfterThePulse(t *testing.T) {
	for clockError, expectedWait := range map[time.Duration]time.Duration{
		-200 * time.Millisecond: 200 * time.Millisecond, -15 * time.Second: baseLead, 500 * time.Millisecond: 0,
	} {
		pacer, wall := newTestPacer(), getWall(20).Add(clockError)
		require.Zero(t, pacer.FindSampleTime(20, wall))
		deliverTicks(pacer, wall, 20, 1, 2, 3, 4)
		require.Equal(t, pacer.clock.Now+expectedWait, pacer.FindSampleTime(20, wall), "clock error %v", clockError)
	}
}

func TestHandoverRecountsTheTicksOfTheNewMembers(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(3), 3, 1, 2)
	pacer.SetCommittee(chaintest.NewBuilder(4, 1, 1000).Tip.Committee, 0, []uint64{0, 3, 3, 0})
	pacer.Advance(getWall(3))
	require.EqualValues(t, 3, pacer.Pulse())
}

func TestForgottenTicksDoNotAddUp(t *testing.T) {
	pacer := newTestPacer()
	deliverTicks(pacer, getWall(0), 1_000_000, 1, 2)
	pacer.ForgetTick(1)
	deliverTicks(pacer, getWall(0), 1_000_000, 3)
	require.Zero(t, pacer.OwnTick())
}
