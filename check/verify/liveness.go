package verify

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/pico-markets/oracle/check/record"
)

// clockMarginMs covers the offset between correct clocks, and the lead of a tick before its sample time.
const clockMarginMs = 500

// isDue reports whether an honest quorum was connected from the round's sample time until it was
// published or its deadline passed.
func (v *verifier) isDue(number int64) bool {
	if _, isKnown := v.dueRounds[number]; !isKnown {
		v.dueRounds[number] = v.computeIsDue(number)
	}
	return v.dueRounds[number]
}

func (v *verifier) computeIsDue(number int64) bool {
	sampleMs := v.getSampleTimeMs(number)
	if sampleMs == v.getSampleTimeMs(number+1) {
		return false // A quorum's clocks stepped past the whole round.
	}
	interval := Interval{sampleMs, sampleMs + v.genesis.PeriodMs}
	if round := v.rounds[number]; round != nil {
		interval[1] = max(interval[0], min(interval[1], round.firstReceivedMs))
	}
	return interval[1] <= v.endMs && v.hasHealthyQuorum(v.getCommittee(number), interval)
}

// checkDeadlines requires that every healthy node serves each due round r by the sample time of round r+1.
func (v *verifier) checkDeadlines(promise *Promise) {
	answers := map[string][]answer{}
	for _, answer := range v.answers {
		answers[answer.Node] = append(answers[answer.Node], answer)
	}
	for number := int64(1); number <= v.countScheduledRounds(v.endMs); number++ {
		round, sampleMs := v.rounds[number], v.getSampleTimeMs(number)
		if !v.isDue(number) || !promise.expect(round != nil, "round %d was due and was not published", number) {
			continue
		}
		window := Interval{sampleMs, sampleMs + v.genesis.PeriodMs}
		isOnTime := promise.expect(round.firstReceivedMs <= window[1],
			"round %d was first received %d ms after its sample time", number, round.firstReceivedMs-sampleMs)
		if !isOnTime || window[1] > v.endMs || !v.hasHealthyQuorum(round.committee, window) {
			continue
		}
		// If a fault may have delayed the recorder, only an older round in a later answer shows that the node was late.
		areClientsAffected := v.areClientsAffected(window)
		for _, node := range v.nodes {
			hasServed := slices.ContainsFunc(answers[node.Name], func(item answer) bool {
				return item.ReceivedMs <= window[1] && item.body.Round >= number
			})
			isExcused := !hasServed && areClientsAffected && !slices.ContainsFunc(answers[node.Name], func(item answer) bool {
				return item.Kind == record.Latest && item.SentMs > window[1] && item.body.Round < number &&
					!v.isAffected(node.Name, getInterval(item.Event), Wiped, Byzantine)
			})
			if !isExcused && v.mustServe(node, round.committee, window) {
				promise.expect(hasServed, "%s did not serve round %d by its deadline", node.Name, number)
			}
		}
	}
}

// checkAvailability requires that a node answers reads of the latest value while it and a quorum are healthy.
func (v *verifier) checkAvailability(promise *Promise) {
	for _, event := range v.events[record.Latest] {
		index := slices.IndexFunc(v.nodes, func(node record.Node) bool { return node.Name == event.Node })
		if isSuccess(event) || index >= 0 && v.isReadDue(v.nodes[index], getInterval(event)) {
			promise.expect(isSuccess(event), "%s: status %d %s%.200s", describe{event}, event.StatusCode, event.Error, event.Body)
		}
	}
}

// isReadDue reports whether no fault explains a failed read. A restarted node refuses reads until a quorum has answered it.
func (v *verifier) isReadDue(node record.Node, interval Interval) bool {
	interval[0] -= v.timeline.SettleMs
	committee := v.getCommittee(v.getRoundAt(interval[1]) + 1)
	hasRound := len(v.chain) > 0 && v.chain[0].firstReceivedMs < interval[0]
	return hasRound && !v.areClientsAffected(interval) && v.mustServe(node, committee, interval) && v.hasHealthyQuorum(committee, interval)
}

// listHalts returns the faults during which certainly no quorum was connected.
func (v *verifier) listHalts() []Fault {
	return slices.DeleteFunc(slices.Clone(v.timeline.Faults), func(fault Fault) bool {
		return fault.Certain == Interval{} || !fault.preventsQuorum(v.getCommittee(v.getRoundAt(fault.Certain[0])+1))
	})
}

// checkHalt requires that no round that is sampled without a quorum appears before the quorum returns.
func (v *verifier) checkHalt(promise *Promise) {
	for _, fault := range v.listHalts() {
		for number := v.getRoundAt(fault.Certain[0]+clockMarginMs) + 1; number <= v.getRoundAt(fault.Certain[1]); number++ {
			round := v.rounds[number]
			promise.expect(round == nil || round.firstReceivedMs > fault.Certain[1], "round %d was published during %s", number, fault.Name)
		}
	}
}

// checkLastValue requires that the running nodes keep serving their last round during a halt.
// A client that a partition cuts off from a node gets no response, which is not the node's answer.
func (v *verifier) checkLastValue(promise *Promise) {
	for _, fault := range v.listHalts() {
		hasAnswered := map[string]bool{}
		for _, event := range v.events[record.Latest] {
			interval := getInterval(event)
			if fault.Certain.contains(interval) && !v.isAffected(event.Node, interval, Down, Wiped, Degraded, Byzantine) {
				hasAnswered[event.Node] = hasAnswered[event.Node] || isSuccess(event)
				if event.StatusCode != 0 {
					promise.expect(event.StatusCode == http.StatusOK, "%s: %s during %s", describe{event}, event.Body, fault.Name)
				}
			}
		}
		for name, isAnswered := range hasAnswered {
			promise.expect(isAnswered, "%s answered no read during %s", name, fault.Name)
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
