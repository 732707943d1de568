package verify

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// checkInjection guards against a vacuous pass: the record must show the faults that the timeline claims.
func (v *verifier) checkInjection(promise *Promise) {
	v.checkProbes(promise)
	for _, fault := range v.timeline.Faults {
		if fault.Certain == (Interval{}) {
			continue
		}
		switch fault.Effect {
		case Down, Wiped:
			responses := v.listResponses(record.Latest, &fault)
			promise.expect(len(responses) == 0,
				"%d reads succeeded during %s, such as %s", len(responses), fault.Name, responses[:min(1, len(responses))])
		case Clock:
			promise.expect(slices.ContainsFunc(v.listResponses(record.Status, &fault), hasWrongClock),
				"no status shows a wrong clock during %s", fault.Name)
		case Byzantine:
			hasDeviation := slices.ContainsFunc(v.chain, func(round *publishedRound) bool {
				return fault.Certain.contains(v.getLifetime(round)) && hasDeviatingMember(round, fault.Nodes)
			})
			// If the fault halts the chain, only the members' answers show it.
			hasForgery := slices.ContainsFunc(v.forgeries, func(event *record.Event) bool {
				return fault.Certain.contains(getInterval(event)) && slices.Contains(fault.Nodes, event.Node)
			})
			promise.expect(hasDeviation || hasForgery,
				"no member was uncounted, was far from the median or forged an answer during %s", fault.Name)
		}
	}
}

// listResponses returns the successful requests to the fault's nodes while it was certainly in force.
func (v *verifier) listResponses(kind record.Kind, fault *Fault) (responses []describe) {
	for _, event := range v.events[kind] {
		if isSuccess(event) && fault.Certain.contains(getInterval(event)) && slices.Contains(fault.Nodes, event.Node) {
			responses = append(responses, describe{event})
		}
	}
	return responses
}

func hasWrongClock(event describe) bool {
	var status struct {
		TimeMs int64 `json:"time_ms"`
	}
	correct := Interval{event.SentMs - clockMarginMs, event.ReceivedMs + clockMarginMs}
	return json.Unmarshal([]byte(event.Body), &status) == nil && !correct.contains(Interval{status.TimeMs, status.TimeMs})
}

func hasDeviatingMember(round *publishedRound, names []string) bool {
	isNamed := func(index int) bool { return slices.Contains(names, round.committee.Members[index].Name) }
	if round.committee.SumWeight(func(index int) bool { return isNamed(index) && !round.Counted.HasBit(index) }) > 0 {
		return true
	}
	return round.transcript != nil && round.Prices != nil && slices.ContainsFunc(round.transcript.Reveals, func(reveal proof.Reveal) bool {
		median := max(round.Prices[0].Price, round.Prices[0].Estimate)
		return isNamed(reveal.MemberIndex) && median != 0 && 1e4*math.Abs(reveal.Prices[0].Float64()/median.Float64()-1) > toleranceBps
	})
}
