package pacing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

func TestStepOfOneClockSkipsNoRoundAtTheDefaultPeriod(t *testing.T) {
	scenarios.RequireEveryRound(t, runClockStep(t, scenarios.Period, 2))
}

func TestStepOfOneClockSkipsNoRoundAtAShortPeriod(t *testing.T) {
	scenarios.RequireEveryRound(t, runClockStep(t, 3*time.Second, 2))
}

// The restarted member has no status of the others yet, and the quorum needs it.
func TestRestartWithAFastClockSkipsNoRound(t *testing.T) {
	const shortPeriod, crashPhase = 3 * time.Second, 1400 * time.Millisecond
	for duration := 200 * time.Millisecond; duration < 2*time.Second; duration += 400 * time.Millisecond {
		runRestart := func(round uint64) *sim.Result {
			crash := sim.Fault{At: time.Duration(round)*shortPeriod + crashPhase, Duration: duration, Nodes: []int{0}, Effect: sim.Crash{}}
			result := runClockStep(t, shortPeriod, round, crash)
			require.Zero(t, result.CountSkippedRounds(), "restart of %v after round %d", duration, round)
			return result
		}

		// The other members started less than a horizon ago, so their answers cannot lower the fence below the fast clock's round.
		require.LessOrEqual(t, runRestart(2).CountUnknownRounds(), 15/3+1, "restart of %v", duration)

		// Later it is fenced only if the others tick the next round before they answer. Connecting takes up to half a second.
		maxCount := 0
		if crashPhase+duration > shortPeriod-800*time.Millisecond {
			maxCount = 1
		}
		require.LessOrEqual(t, runRestart(12).CountUnknownRounds(), maxCount, "restart of %v", duration)
	}
}

// countSkippedAfterOutage has each honest clock 15 s ahead or behind, or exact. Faulty members send random ticks and clock claims.
func countSkippedAfterOutage(t *testing.T, shortPeriod time.Duration, effect sim.Effect, seed uint64) (skippedCount uint64) {
	t.Helper()
	const exemptRoundCount = 2
	config := newShortPeriodAttack(shortPeriod, seed)
	config.Rounds = uint64(90 * time.Second / shortPeriod)
	outage := sim.Fault{At: 48400 * time.Millisecond, Duration: 15 * time.Second, Nodes: sim.ListNodes(0, 4), Effect: effect}
	config.Faults = []sim.Fault{outage}
	rounds := slices.DeleteFunc(scenarios.RunAttack(t, config).Rounds, func(published sim.RoundResult) bool {
		return published.StoredAt[5] <= outage.At+outage.Duration
	})

	for _, published := range rounds[exemptRoundCount:] {
		skippedCount += published.Round.Header.Round - published.Round.Header.PreviousRound - 1
	}
	return skippedCount
}

func TestClockSpreadSkipsNoRoundAfterAPauseAtThreeSeconds(t *testing.T) {
	t.Parallel()
	require.Zero(t, countSkippedAfterOutage(t, 3*time.Second, sim.Pause{}, 56))
}

func TestKnownClockSpreadSkipsRoundsAfterAnOutage(t *testing.T) {
	t.Parallel()
	var total, highest uint64
	for seed := uint64(0); seed < 5 || seed < 30 && total == 0; seed++ {
		skippedCount := countSkippedAfterOutage(t, time.Second, sim.Partition{}, seed)
		total, highest = total+skippedCount, max(highest, skippedCount)
	}
	knownbug.ExpectAtMost(t, "KP16", "the most skipped rounds after one outage", highest, 13)
	knownbug.ExpectAtMost(t, "KP16", "the number of skipped rounds after all outages", total, 26)
	var violation error
	if total > 0 {
		violation = fmt.Errorf("%d rounds are skipped after the outages have ended", total)
	}
	knownbug.ExpectFailure(t, "KP16", violation)
}

// runClockStep steps one honest clock 15 s forward half a period after round, when no status is due.
// The faulty members amplify each of its ticks.
func runClockStep(t *testing.T, testPeriod time.Duration, round uint64, faults ...sim.Fault) *sim.Result {
	t.Helper()
	const skew = 15 * time.Second
	config, s := scenarios.NewAttack(10, 3)
	config.Period = testPeriod
	config.Rounds = round + 10
	config.Liveness = sim.LivenessNone
	config.Faults = []sim.Fault{{At: config.GetSampleTime(round) + testPeriod/2, Nodes: []int{0},
		Effect: sim.ClockStep{Min: skew, Max: skew}}}
	config.Faults = append(config.Faults, faults...)
	s.IsDelivered = func(int, int, *wire.Message) bool { return false }
	s.ObserveMessage = func(from int, message *wire.Message) {
		if from != 0 || message.GetStatus() == nil {
			return
		}
		for _, node := range s.Faulty {
			s.SendToHonest(node, message)
		}
	}

	result := scenarios.RunAttack(t, config)
	require.Empty(t, scenarios.ListUnpricedRounds(result), "period %v", testPeriod)
	require.GreaterOrEqual(t, result.Rounds[len(result.Rounds)-1].Round.Header.Round, config.Rounds)
	return result
}

// A quorum pauses during the handover, so the next round is due when that is published. The handover drops that round's
// tick quorum, and reads the clocks from statuses that are as old as the pause.
func TestNewMembersCountInARoundThatFollowsTheHandoverAtOnce(t *testing.T) {
	t.Parallel()
	const nodeCount, memberCount = 14, 12
	for _, test := range []struct{ period, delay time.Duration }{
		{3 * time.Second, 80 * time.Millisecond}, {3 * time.Second, 160 * time.Millisecond}, {scenarios.Period, 160 * time.Millisecond},
	} {
		testPeriod, delay := test.period, test.delay
		config := sim.NewConfig(nodeCount)
		config.Committees = []sim.Committee{
			sim.NewCommittee(nodeCount, sim.ListNodes(0, memberCount)),
			sim.NewCommittee(nodeCount, sim.ListNodes(nodeCount-memberCount, nodeCount)),
		}
		config.Period = testPeriod
		config.Rounds = 11
		config.Liveness = sim.LivenessNone
		config.GetDelay = sim.NewUniformDelay(delay)
		approval := sim.Fault{Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}
		config.Faults = []sim.Fault{approval}
		pausedAt := scenarios.FindHandover(t, scenarios.RunAttack(t, &config)).SampledAt + 3*delay

		for _, duration := range []time.Duration{testPeriod, 4 * testPeriod} {
			t.Run(fmt.Sprintf("period %v delay %v pause %v", testPeriod, delay, duration), func(t *testing.T) {
				config.Faults = []sim.Fault{approval, {At: pausedAt, Duration: duration, Nodes: sim.ListNodes(0, 9), Effect: sim.Pause{}}}
				result := scenarios.RunAttack(t, &config)

				handoverRound := scenarios.FindHandover(t, result).Round.Header.Round
				require.Greater(t, result.Rounds[len(result.Rounds)-1].Round.Header.Round, handoverRound)
				for _, published := range result.Rounds {
					if header := published.Round.Header; header.Round > handoverRound {
						require.Equal(t, memberCount, header.Counted.Count(), "counted members of round %d", header.Round)
					}
				}
			})
		}
	}
}

// A quorum pauses for a period of 3 s at each step of the handover round.
func TestDistantNewMembersCountAfterAPausedHandover(t *testing.T) {
	t.Parallel()
	const nodeCount, memberCount, delay = 14, 12, 160 * time.Millisecond
	config := sim.NewConfig(nodeCount)
	config.Committees = []sim.Committee{
		sim.NewCommittee(nodeCount, sim.ListNodes(0, memberCount)),
		sim.NewCommittee(nodeCount, sim.ListNodes(nodeCount-memberCount, nodeCount)),
	}
	config.Period, config.Rounds, config.Liveness = 3*time.Second, 14, sim.LivenessNone
	config.GetDelay = sim.NewUniformDelay(delay)
	approval := sim.Fault{Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}
	config.Faults = []sim.Fault{approval}
	sampledAt := scenarios.FindHandover(t, scenarios.RunAttack(t, &config)).SampledAt

	for pausedAt := sampledAt; pausedAt < sampledAt+5*delay; pausedAt += delay {
		config.Faults = []sim.Fault{approval, {At: pausedAt, Duration: config.Period, Nodes: sim.ListNodes(0, 9), Effect: sim.Pause{}}}
		result := scenarios.RunAttack(t, &config)
		handoverRound := scenarios.FindHandover(t, result).Round.Header.Round
		index := slices.IndexFunc(result.Rounds, func(published sim.RoundResult) bool {
			return published.Round.Header.Round > handoverRound
		})
		require.Positive(t, index, "no round follows the handover")
		for node := memberCount; node < nodeCount; node++ {
			require.NoError(t, scenarios.CheckNodeCounted(t, &result.Rounds[index], result.Committees[1], node))
		}
	}
}

// These are the outages of oracle-check. Each begins while the ticks, the commits or the reveals of round 2 are in flight,
// so some statuses are read 12 s after they were sent.
func TestRoundsMeetTheirDeadlinesFromFiveSecondsAfterAnOutage(t *testing.T) {
	t.Parallel()
	const memberCount, duration = 10, 12 * time.Second
	phases := []time.Duration{-280 * time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond}
	for name, outage := range map[string]sim.Fault{
		"pause of half":     {Nodes: sim.ListNodes(0, 5), Effect: sim.Pause{}},
		"pause of a quorum": {Nodes: sim.ListNodes(0, 7), Effect: sim.Pause{}},
		"partition":         {Nodes: sim.ListNodes(0, 4), Effect: sim.Partition{}},
		"one-way partition": {Nodes: sim.ListNodes(0, 4), Effect: sim.Partition{IsOneWay: true}},
		"power loss":        {Nodes: sim.ListNodes(0, memberCount), Effect: sim.Crash{IsSilent: true}},
	} {
		for _, testPeriod := range []time.Duration{3 * time.Second, scenarios.Period} {
			for _, phase := range phases {
				t.Run(fmt.Sprintf("%s period %v phase %v", name, testPeriod, phase), func(t *testing.T) {
					outage.At = 2*testPeriod + phase
					outage.Duration = duration
					requireDeadlinesAfterOutage(t, memberCount, testPeriod, outage)
				})
			}
		}
	}
}

func requireDeadlinesAfterOutage(t *testing.T, memberCount int, testPeriod time.Duration, outage sim.Fault) {
	t.Helper()
	exemptTime := min(5*time.Second, testPeriod)
	firstRound := uint64((outage.At+outage.Duration+exemptTime)/testPeriod) + 1
	config := sim.NewConfig(memberCount)
	config.Period = testPeriod
	config.Rounds = firstRound + 1
	config.Liveness = sim.LivenessNone
	config.Faults = []sim.Fault{outage}
	result := scenarios.RunAttack(t, &config)

	for round := firstRound; round <= config.Rounds; round++ {
		published := result.FindRound(round)
		require.NotNil(t, published, "round %d is unpublished", round)
		require.Equal(t, memberCount, published.Round.Header.Counted.Count(), "counted members of round %d", round)
		require.Len(t, published.StoredAt, memberCount, "nodes with round %d", round)
		for node, storedAt := range published.StoredAt {
			require.Less(t, storedAt, config.GetSampleTime(round+1), "round %d at node %d", round, node)
		}
	}
}
