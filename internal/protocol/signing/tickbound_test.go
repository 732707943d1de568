package signing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func startUnusedNode(id int) *fixture {
	f := startNode(id, []*wire.Record{NewInitialRecord(getKey(id))}, false).answerFence(0)
	f.syncLog()
	return f
}

func (f *fixture) getLoggedTickBound() uint64 { return f.fence.NewAnswer(nonce).GetLoggedTickBound() }

func TestTickIsSyncedFirstUnlessAReservationCoversIt(t *testing.T) {
	f := startUnusedNode(0)
	for tick, expected := range []bool{false, false, false, true} {
		f.fence.Observe(horizon, uint64(tick))
		require.Equal(t, expected, f.state.TakeWrites().IsBinding, "tick %d", tick)
		if tick == 1 {
			f.Reserve()
			f.syncLog()
		}
	}

	observer := startUnusedNode(observerID)
	observer.fence.Observe(horizon, 3)
	require.Empty(t, observer.state.TakeWrites().Records)
}

func TestLoggedTickBoundOutlastsStartsUpToTheHorizon(t *testing.T) {
	for tick, expected := range map[uint64]uint64{3: 3, 1000: horizon} {
		f := startUnusedNode(0)
		f.fence.Observe(1000, tick)
		require.Equal(t, expected, f.restart().restart().getLoggedTickBound())
	}
}

func TestLogThatMayLackATickAnswersWithTheHorizon(t *testing.T) {
	released := startUnusedNode(0).disk
	findStart(released).GetStart().TickBound = 0
	stepped := startUnusedNode(0)
	stepped.fence.Start(nonce+1, restart.TickBound{})
	for name, f := range map[string]*fixture{
		"lost": startNode(0, startUnusedNode(0).disk, true), "foreign": startNode(0, startUnusedNode(1).disk, false),
		"release 0.3.0": startNode(0, released, false), "clock step": stepped,
	} {
		require.EqualValues(t, horizon, f.getLoggedTickBound(), name)
		require.EqualValues(t, horizon, f.restart().getLoggedTickBound(), name)
	}
}

// tickHistory is what one member has done before it answers. A nil answer is missing.
type tickHistory struct {
	hasTicked, isByOwnClock, isFaulty, isRolledBack bool
	answer                                          *wire.FenceAnswer
}

// listTickHistories runs an honest member through a tick of round, a power loss and a disk fault, and adds a faulty member.
func listTickHistories(round uint64) (histories []tickHistory) {
	for _, ticked := range []tickHistory{{}, {hasTicked: true}, {hasTicked: true, isByOwnClock: true}} {
		f := startUnusedNode(1)
		snapshot := slices.Clone(f.disk)
		if ticked.hasTicked {
			f.fence.Observe(horizon, round)
		}
		f.syncLog()
		processes := []*fixture{f, startNode(1, f.disk, false), startNode(1, nil, true).restart(), startNode(1, snapshot, false)}
		for index, process := range processes {
			history := ticked
			history.answer, history.isRolledBack = process.fence.NewAnswer(nonce), index == 3
			// The fixture starts with a clock that is behind, which the assumptions exclude only beside an old log.
			if ticked.isByOwnClock && history.isRolledBack {
				history.answer.TickBound = round
			}
			histories = append(histories, history)
		}
		histories = append(histories, ticked)
	}
	return append(histories, tickHistory{hasTicked: true, isFaulty: true, answer: &wire.FenceAnswer{Nonce: nonce}})
}

// searchLossBounds combines the histories of all members but member 0, which has ticked round and lost its log.
// It returns the lowest bound on that loss after a tick quorum, among the combinations that isAssumed accepts.
func searchLossBounds(size int, round uint64, isAssumed func(faultyCount, rolledBackCount int) bool) uint64 {
	committee, histories := chaintest.NewBuilder(size, 1, 1000).Tip.Committee, listTickHistories(round)
	keys := make([]chain.MemberKey, size)
	for id := range keys {
		keys[id] = getKey(id)
	}
	lowest := uint64(horizon)
	var extend func(chosen []tickHistory, firstIndex int)
	extend = func(chosen []tickHistory, firstIndex int) {
		if len(chosen) < size-1 {
			for index := firstIndex; index < len(histories); index++ {
				extend(append(chosen, histories[index]), index)
			}
			return
		}
		count := func(isCounted func(tickHistory) bool) int {
			return len(slices.DeleteFunc(slices.Clone(chosen), func(h tickHistory) bool { return !isCounted(h) }))
		}
		hasTickQuorum := 3*(1+count(func(h tickHistory) bool { return h.hasTicked })) > 2*size
		hasOrigin := 3*(1+count(func(h tickHistory) bool { return h.isByOwnClock || h.isFaulty })) > size
		faultyCount := count(func(h tickHistory) bool { return h.isFaulty })
		if !hasTickQuorum || !hasOrigin || !isAssumed(faultyCount, count(func(h tickHistory) bool { return h.isRolledBack })) {
			return
		}
		fence := restart.NewFence(keys[0])
		fence.Observe(horizon, 0)
		fence.Start(nonce, restart.TickBound{})
		for index, history := range chosen {
			fence.ReceiveAnswer(keys[index+1], history.answer)
		}
		lowest = min(lowest, fence.LimitLoss(committee, horizon))
	}
	extend(nil, 0)
	return lowest
}

func TestAnswersBoundEveryLostSignatureUnderTheAssumptions(t *testing.T) {
	const round = 3
	for _, size := range []int{4, 5, 6, 7} {
		require.EqualValues(t, round, searchLossBounds(size, round, func(faultyCount, rolledBackCount int) bool {
			return faultyCount == 0 || 3*(faultyCount+rolledBackCount) < size
		}), "%d members", size)
	}
	require.Less(t, searchLossBounds(4, round, func(faultyCount, _ int) bool { return faultyCount == 1 }), uint64(round),
		"the search finds the violation beside a faulty member and old logs")
}
