package verify

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/pico-markets/oracle/check/record"
)

// clockMarginMs covers the offset between correct clocks, and the lead of a tick before its sample time.
const clockMarginMs = 500

// recoveryRoundCount is the number of due rounds within which a member that is healthy again must count.
const recoveryRoundCount = 3

func (v *verifier) getLastRequiredRound() int64 {
	return min(v.countScheduledRounds(v.endMs), cmp.Or(v.timeline.LastRound, never))
}

// checkDeadlines requires that every healthy node serves each due round by its deadline.
func (v *verifier) checkDeadlines(promise *Promise) {
	answers := map[string][]answer{}
	for _, answer := range v.answers {
		answers[answer.Node] = append(answers[answer.Node], answer)
	}
	servedMs := v.indexServedTimes()
	for number := int64(1); number <= v.getLastRequiredRound(); number++ {
		s := v.getSchedule(number)
		if !s.isDue || !promise.expectInRound(number, s.receivedMs != never, "round %d was due and was not published", number) {
			continue
		}
		limitMs := s.deadlineMs + v.timeline.ClockToleranceMs
		if !promise.expectInRound(number, s.receivedMs <= limitMs,
			"round %d was first received %d ms after its sample time, and %d ms late",
			number, s.receivedMs-s.sampleMs, s.receivedMs-s.deadlineMs) || s.deadlineMs > v.endMs {
			continue
		}
		// If a fault may have delayed the recorder, only an older round in a later answer shows that the node was late.
		areClientsAffected, health := v.areClientsAffected(Interval{s.startMs, s.deadlineMs}), v.findRoundHealth(s, s.deadlineMs)
		for _, node := range v.nodes {
			if !health.mustServe(node, s.committee) || slices.Contains(v.timeline.Unrecorded, node.Name) {
				continue
			}
			hasServed := int(number) < len(servedMs[node.Name]) && servedMs[node.Name][number] <= limitMs
			if hasServed || !areClientsAffected || slices.ContainsFunc(answers[node.Name], func(item answer) bool {
				return item.Kind == record.Latest && item.SentMs > limitMs && item.body.Round < number &&
					!v.isAffected(node.Name, getInterval(item.Event), Wiped, Byzantine)
			}) {
				promise.expectInRound(number, hasServed, "%s did not serve round %d by its deadline", node.Name, number)
			}
		}
	}
}

// indexServedTimes returns, by node and round number, when the node first served that round or a later one.
// In a record with receipts each node has a subscriber that no fault delays, so only its stream counts.
func (v *verifier) indexServedTimes() map[string][]int64 {
	answers, servedMs := v.answers, map[string][]int64{}
	if len(v.receipts) > 0 {
		answers = v.receipts
	}
	lastRound := v.countScheduledRounds(v.endMs)
	for _, answer := range answers {
		if servedMs[answer.Node] == nil {
			servedMs[answer.Node] = slices.Repeat([]int64{never}, int(max(0, lastRound))+1)
		}
		first := &servedMs[answer.Node][max(0, min(answer.body.Round, lastRound))]
		*first = min(*first, answer.ReceivedMs)
	}
	for _, timesMs := range servedMs {
		for number := len(timesMs) - 2; number >= 0; number-- {
			timesMs[number] = min(timesMs[number], timesMs[number+1])
		}
	}
	return servedMs
}

// mayBeFenced reports whether the member's process is so new at atMs that it may not sign yet (docs/guides/recovery.md).
func (v *verifier) mayBeFenced(name string, atMs int64) bool {
	starts := Interval{atMs - v.genesis.PeriodMs - 2*v.genesis.MaxClockSkewMs, atMs}
	return !v.timeline.HasShortFences && slices.ContainsFunc(v.faults[name], func(fault *Fault) bool {
		return fault.restartsProcess() && fault.Possible.overlaps(starts)
	})
}

// checkMembersCountAgain requires that a member counts again once its own faults, or an outage, have ended.
func (v *verifier) checkMembersCountAgain(promise *Promise) {
	// uncountedCounts holds the number of due rounds since the last fault, for the members that have not counted since.
	uncountedCounts := map[string]int{}
	for number := int64(1); number <= v.getLastRequiredRound(); number++ {
		s, round, next := v.getSchedule(number), v.rounds[number], map[string]int{}
		for index, member := range s.committee.Members {
			count, isRecovering := uncountedCounts[member.Name]
			switch {
			case !s.isDue || !s.includes(member.Name) || v.mayBeFenced(member.Name, s.startMs):
				next[member.Name] = 0
			case !isRecovering:
			case round == nil:
				next[member.Name] = count
			case !round.Counted.HasBit(index) && count+1 < recoveryRoundCount:
				next[member.Name] = count + 1
			default:
				promise.expectInRound(number, round.Counted.HasBit(index), "round %d: %s has been healthy again for %d due rounds, "+
					"and counted in none", number, member.Name, count+1)
			}
		}
		uncountedCounts = next
	}
}

// checkHalt forbids a round that was both sampled and received while no quorum could form.
// A round is a case if no quorum could form at its sample time.
func (v *verifier) checkHalt(promise *Promise) {
	lastRound, toleranceMs := v.countScheduledRounds(v.endMs), v.timeline.ClockToleranceMs
	if len(v.chain) > 0 {
		lastRound = max(lastRound, v.chain[len(v.chain)-1].Round)
	}
	for number := int64(1); number <= lastRound; number++ {
		s := v.getSchedule(number)
		sampledMs := s.sampleMs - clockMarginMs
		if len(s.reports) > 0 {
			sampledMs = v.convertToMs(s.sampledAt)
		}
		var faults []*Fault
		if s.receivedMs != never {
			faults = v.findHalt(s.committee, Interval{min(sampledMs, s.receivedMs) - toleranceMs, s.receivedMs + toleranceMs})
		}
		if faults != nil {
			promise.expectInRound(number, false, "round %d was sampled and published during %s", number, faults[0].Name)
		} else if v.findHalt(s.committee, Interval{s.sampleMs + 1, s.sampleMs + 1}) != nil {
			promise.CaseCount++
		}
	}
}

func (v *verifier) getStalenessLimitMs() int64 {
	return 2*v.genesis.PeriodMs + v.genesis.MaxClockSkewMs
}

// listLatestAnswers returns the latest values from honest nodes with correct clocks.
func (v *verifier) listLatestAnswers() []answer {
	return slices.DeleteFunc(slices.Clone(v.answers), func(item answer) bool {
		return item.Kind != record.Latest || v.isAffected(item.Node, getInterval(item.Event), Clock, Byzantine)
	})
}

// checkStaleness requires the stale flag on an old latest value.
func (v *verifier) checkStaleness(promise *Promise) {
	for _, answer := range v.listLatestAnswers() {
		if ageMs := answer.SentMs - answer.body.TimestampMs; ageMs > v.getStalenessLimitMs()+clockMarginMs {
			promise.expect(answer.IsStale, "%s: a value of age %d ms is not marked stale", describe{answer.Event}, ageMs)
		}
	}
}

// checkFreshness forbids the stale flag on a fresh latest value at a healthy node. A node that has restarted since
// the value's timestamp cannot know that it served no later one, and may set it until it reports that it has caught up.
func (v *verifier) checkFreshness(promise *Promise) {
	recoveries, launchTimesMs := v.listRecoveries(), v.listLaunchTimes()
	for _, answer := range v.listLatestAnswers() {
		ageMs := answer.ReceivedMs - answer.body.TimestampMs
		if ageMs >= v.getStalenessLimitMs()-clockMarginMs || !v.isHealthy(answer.Node, getInterval(answer.Event)) {
			continue
		}

		// A gateway also waits for the rounds that faster clocks can have certified before its start.
		earliestStartMs, isGateway := answer.body.TimestampMs, slices.ContainsFunc(v.nodes, func(node record.Node) bool {
			return node.Name == answer.Node && node.IsGateway
		})
		if isGateway {
			earliestStartMs -= 2 * v.genesis.MaxClockSkewMs
		}
		mayBeLaunching := isGateway && earliestStartMs <= launchTimesMs[answer.Node] &&
			!slices.ContainsFunc(recoveries[answer.Node], Interval{0, answer.SentMs}.contains)
		mayBeSyncing := slices.ContainsFunc(v.listFaults(Interval{earliestStartMs, answer.ReceivedMs}), func(fault *Fault) bool {
			return fault.restartsProcess() && fault.Effect != Degraded && slices.Contains(fault.Nodes, answer.Node) &&
				!slices.ContainsFunc(recoveries[answer.Node], Interval{fault.Possible[1], answer.SentMs}.contains)
		})
		if !mayBeSyncing && !mayBeLaunching {
			promise.expect(!answer.IsStale, "%s: a value of age %d ms is marked stale", describe{answer.Event}, ageMs)
		}
	}
}

// listLaunchTimes returns, by node, the latest time at which it can have started: that of its first answer, or of round 1.
func (v *verifier) listLaunchTimes() map[string]int64 {
	timesMs := map[string]int64{}
	for _, node := range v.nodes {
		timesMs[node.Name] = v.genesis.SampleTimeMs(1)
	}
	for _, event := range slices.Concat(v.events[record.Status], v.events[record.Latest]) {
		if event.StatusCode != 0 {
			timesMs[event.Node] = min(timesMs[event.Node], event.ReceivedMs)
		}
	}
	return timesMs
}

// listRecoveries returns, by node, the requests for a status whose state was not syncing.
func (v *verifier) listRecoveries() map[string][]Interval {
	recoveries := map[string][]Interval{}
	for _, event := range v.events[record.Status] {
		var status struct{ State string }
		if isSuccess(event) && json.Unmarshal([]byte(event.Body), &status) == nil && status.State != "syncing" {
			recoveries[event.Node] = append(recoveries[event.Node], getInterval(event))
		}
	}
	return recoveries
}
