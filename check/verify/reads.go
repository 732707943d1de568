package verify

import (
	"cmp"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/pico-markets/oracle/check/record"
)

// observer is one recorder's view of a node, or one of its SDK clients. The times of its events are on one clock.
type observer struct {
	recorderIndex, client int
	node                  string
}

func getObserver(event *record.Event, recorderIndex int) observer {
	return observer{recorderIndex, event.Client, event.Node}
}

// servedRound is a round that an observer had at a given time.
type servedRound struct {
	number int64
	at     time.Time
}

// servedRounds holds, in order of time, each answer whose round was at least that of all earlier ones.
type servedRounds []servedRound

// keepNewest turns arbitrary answers into servedRounds.
func (s *servedRounds) keepNewest() {
	slices.SortFunc(*s, func(a, b servedRound) int { return a.at.Compare(b.at) })
	var newest int64
	*s = slices.DeleteFunc(*s, func(item servedRound) bool {
		newest = max(newest, item.number)
		return item.number < newest
	})
}

// findNewestBefore returns the newest round that was served before at, with the last such time. Its number is 0 if there is none.
func (s *servedRounds) findNewestBefore(at time.Time) servedRound {
	if s == nil {
		return servedRound{}
	}
	if count := sort.Search(len(*s), func(index int) bool { return !(*s)[index].at.Before(at) }); count > 0 {
		return (*s)[count-1]
	}
	return servedRound{}
}

// indexServedRounds fills v.served from the answers of honest nodes, and from the reads through the SDK.
func (v *verifier) indexServedRounds() {
	v.served = map[observer]*servedRounds{}
	addRound := func(event *record.Event, recorderIndex int, number int64) {
		key := getObserver(event, recorderIndex)
		v.served[key] = cmp.Or(v.served[key], new(servedRounds))
		*v.served[key] = append(*v.served[key], servedRound{number, event.GetReceivedTime()})
	}
	for _, answer := range slices.Concat(v.answers, v.receipts) {
		if answer.Node != "" && !v.isFromByzantine(answer.Event) {
			addRound(answer.Event, answer.recorderIndex, answer.body.Round)
		}
	}
	for _, read := range v.sdkReads {
		if read.isAnswer() {
			addRound(read.Event, read.recorderIndex, read.body.Round)
		}
	}
	for _, rounds := range v.served {
		rounds.keepNewest()
	}
}

// findNewestServed returns the newest round that the node or client of event had given the same recorder before event was sent.
func (v *verifier) findNewestServed(event *record.Event, recorderIndex int) servedRound {
	return v.served[getObserver(event, recorderIndex)].findNewestBefore(event.GetSentTime())
}

// checkNoRegression requires that a running node never denies a round that it has served.
func (v *verifier) checkNoRegression(promise *Promise) { v.checkServedRoundsStay(promise, false) }

// checkNoRegressionAfterRestart requires the same of a node that was down since it served the round.
func (v *verifier) checkNoRegressionAfterRestart(promise *Promise) {
	v.checkServedRoundsStay(promise, true)
}

func (v *verifier) checkServedRoundsStay(promise *Promise, wasDown bool) {
	checkEvent := func(event *record.Event, recorderIndex int, holds func(newest int64) bool) {
		newest := v.findNewestServed(event, recorderIndex)
		since := Interval{newest.at.UnixMilli(), event.ReceivedMs}
		if newest.number == 0 || v.isFromByzantine(event) || v.isAffected(event.Node, since, Down, Wiped) != wasDown {
			return
		}
		if isKept := holds(newest.number); isKept || !v.mayLackServedRound(event, since) {
			promise.expectInRound(newest.number, isKept, "%s: the node had served round %d, and answers %.100s",
				describe{event}, newest.number, event.Body)
		}
	}
	for _, answer := range v.answers {
		if answer.Kind == record.Latest {
			checkEvent(answer.Event, answer.recorderIndex, func(newest int64) bool { return answer.body.Round >= newest })
		}
	}
	for recorderIndex, current := range v.records {
		for _, event := range current.Events {
			if event.Kind == record.Numbered && event.StatusCode == http.StatusNotFound {
				checkEvent(event, recorderIndex, func(newest int64) bool { return event.Round > newest })
			}
		}
	}
}

// mayLackServedRound reports whether a loss of data during since explains that event denies a served round. A wiped node may
// do so until it is healthy and connected to a quorum, and must mark an older round as stale.
func (v *verifier) mayLackServedRound(event *record.Event, since Interval) bool {
	return (event.IsStale || !isSuccess(event)) && v.isAffected(event.Node, since, Wiped) &&
		!v.findHealth(v.getCommitteeAt(event.SentMs), getInterval(event)).includes(event.Node)
}

// holdsRound reports whether the node has served a round since it last lost data, and runs normally from graceMs before interval on.
// Such a node needs no other to answer.
func (v *verifier) holdsRound(name string, recorderIndex int, interval Interval, graceMs int64) bool {
	newest := v.served[observer{recorderIndex: recorderIndex, node: name}].findNewestBefore(time.UnixMilli(interval[0]))
	return newest.number > 0 && !v.isAffected(name, Interval{newest.at.UnixMilli(), interval[1]}, Wiped) &&
		v.isRunning(name, interval, graceMs)
}

// isRunning reports whether the node had no fault of its own during interval, and no restart in the graceMs before it.
// A restarted node refuses reads until a quorum has answered it.
func (v *verifier) isRunning(name string, interval Interval, graceMs int64) bool {
	return !v.isAffected(name, interval, Down, Wiped, Degraded, Byzantine) && !slices.ContainsFunc(v.faults[name], func(fault *Fault) bool {
		return fault.restartsProcess() && v.getSpan(fault).overlaps(Interval{interval[0] - graceMs, interval[1]})
	})
}

// getReadWindow extends the interval of a request by the time in which an earlier fault can still make it fail.
func (v *verifier) getReadWindow(request Interval) Interval {
	return Interval{request[0] - v.timeline.SettleMs - v.timeline.RestartMs, request[1]}
}

// isReadDue reports whether node must answer request because it was healthy and connected to a quorum.
func (v *verifier) isReadDue(node record.Node, request Interval) bool {
	window, committee := v.getReadWindow(request), v.getCommittee(v.getRoundAt(request[1])+1)
	hasRound := len(v.chain) > 0 && v.chain[0].firstReceivedMs < window[0]
	return hasRound && !v.areClientsAffected(window) && v.findHealth(committee, window).mustServe(node, committee)
}

// checkAvailability requires an answer to each read of the latest value, from a node that is healthy or holds a round.
// checkLastValue covers the reads during a halt.
func (v *verifier) checkAvailability(promise *Promise) {
	mustAnswer := func(event *record.Event, recorderIndex int) bool {
		request := getInterval(event)
		window, index := v.getReadWindow(request), slices.IndexFunc(v.nodes, func(node record.Node) bool { return node.Name == event.Node })
		return index >= 0 && v.isReadDue(v.nodes[index], request) || !v.areClientsAffected(window) && !v.isFromByzantine(event) &&
			v.holdsRound(event.Node, recorderIndex, request, request[0]-window[0]) &&
			v.findHalt(v.getCommitteeAt(request[0]), request) == nil
	}
	for recorderIndex, current := range v.records {
		for _, event := range current.Events {
			if event.Kind == record.Latest && (isSuccess(event) || mustAnswer(event, recorderIndex)) {
				promise.expect(isSuccess(event), "%s: status %d %s%.200s", describe{event}, event.StatusCode, event.Error, event.Body)
			}
		}
	}
}

// checkLastValue requires that the running nodes keep serving their last round during a halt.
// A client that a fault cuts off from a node gets no response, which is not the node's answer. Some client must get one.
func (v *verifier) checkLastValue(promise *Promise) {
	type key struct{ node, fault string }
	hasAnswered := map[key]bool{}
	for recorderIndex, current := range v.records {
		for _, event := range current.Events {
			if event.Kind != record.Latest {
				continue
			}
			request := getInterval(event)
			faults := v.findHalt(v.getCommitteeAt(request[0]), request)
			if faults == nil || v.isFromByzantine(event) || !v.isRunning(event.Node, request, v.timeline.RestartMs) {
				continue
			}
			// A node that started without a round cannot get one during a halt.
			if !isSuccess(event) && !v.holdsRoundForAnyRecorder(event.Node, request) {
				continue
			}
			halt := key{event.Node, faults[0].Name}
			hasAnswered[halt] = hasAnswered[halt] || isSuccess(event)
			if event.StatusCode != 0 || !v.areClientsAffected(v.getReadWindow(request)) {
				promise.expectInRound(v.findNewestServed(event, recorderIndex).number, isSuccess(event), "%s: %s%s during %s",
					describe{event}, event.Error, event.Body, halt.fault)
			}
		}
	}
	for halt, isAnswered := range hasAnswered {
		promise.expect(isAnswered, "%s answered no read during %s", halt.node, halt.fault)
	}
}

// holdsRoundForAnyRecorder is like holdsRound, by the answers to all recorders.
func (v *verifier) holdsRoundForAnyRecorder(name string, request Interval) bool {
	for recorderIndex := range v.records {
		if v.holdsRound(name, recorderIndex, request, v.timeline.RestartMs) {
			return true
		}
	}
	return false
}
