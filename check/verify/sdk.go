package verify

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/pico-markets/oracle/check/record"
)

// maxIsolatedReadMs allows for the SDK's hedge delay of 500 ms and a round trip, and is far below its timeout of 5 s.
const maxIsolatedReadMs = 2000

// sdkRead is an event of kind SDKRead or GenesisRead. body is nil if the event has no valid one.
type sdkRead struct {
	*record.Event
	body          *record.ReadBody
	recorderIndex int
}

func (r sdkRead) isAnswer() bool {
	return r.Kind == record.SDKRead && r.body != nil && r.body.Error == ""
}

func (r sdkRead) getInterval() Interval {
	if r.Client > 0 {
		return Interval{r.SentMs, r.ReceivedMs}
	}
	return Interval{r.ReceivedMs - r.body.LatencyMs, r.ReceivedMs}
}

// findNewestBefore returns the newest round that the client of read had certainly returned when read began.
func (v *verifier) findNewestBefore(read sdkRead) servedRound {
	start := read.GetSentTime()
	if read.Client == 0 {
		// The recorder stamped the output of another process, which may have been late.
		start = time.UnixMilli(read.getInterval()[0] - clockMarginMs + 1)
	}
	return v.served[getObserver(read.Event, read.recorderIndex)].findNewestBefore(start)
}

// indexSDKReads fills v.sdkReads. The answer to a client that stamps its own events shows when a round was received.
func (v *verifier) indexSDKReads() {
	bodies := map[string]*record.ReadBody{}
	for recorderIndex, current := range v.records {
		for _, event := range current.Events {
			if event.Kind != record.SDKRead && event.Kind != record.GenesisRead {
				continue
			}
			body, isKnown := bodies[event.Body]
			if !isKnown && json.Unmarshal([]byte(event.Body), &body) != nil {
				body = nil
			}
			read := sdkRead{event, body, recorderIndex}
			if bodies[event.Body], v.sdkReads = body, append(v.sdkReads, read); read.isAnswer() && read.Client > 0 {
				v.markReceived(body.Round, event.ReceivedMs)
			}
		}
	}
}

// checkSDKPrices requires that each read through the SDK returns the certified price.
func (v *verifier) checkSDKPrices(promise *Promise) {
	var latencies []float64
	isCertified := map[*record.ReadBody]bool{}
	for _, read := range v.sdkReads {
		body := read.body
		if !promise.expect(body != nil, "%s: %s%s", describe{read.Event}, read.Error, read.Body) || body.Error != "" {
			continue
		}
		round := v.rounds[body.Round]
		// checkRoundsKept covers a round that a client has stamped and no node has served.
		if round == nil && read.Client > 0 {
			continue
		}
		isCertified[body] = isCertified[body] || round != nil && slices.ContainsFunc(round.Prices, func(result pairResult) bool {
			return result.Pair == body.Pair && result.Price == body.Price
		})
		promise.expectInRound(body.Round, isCertified[body], "%s: %s is not a certified result", describe{read.Event}, read.Body)
		latencies = append(latencies, float64(body.LatencyMs))
	}
	v.addFigure("ms per read through the SDK", formatDistribution(latencies))
}

// checkSDKOrder requires that a client never returns an older round, and that a new one can follow the chain from the genesis.
func (v *verifier) checkSDKOrder(promise *Promise) {
	for _, read := range v.sdkReads {
		if read.isAnswer() {
			newest := v.findNewestBefore(read).number
			promise.expectInRound(newest, read.body.Round >= newest, "%s: round %d after round %d", describe{read.Event}, read.body.Round,
				newest)
		} else if read.Kind == record.GenesisRead && read.body != nil {
			promise.expect(read.body.Error == "", "a client that starts from the genesis file cannot verify the newest round: %s",
				read.body.Error)
		}
	}
}

// checkSDKErrors forbids a failed read while a gateway must answer, or while one of the client's endpoints and a quorum run.
func (v *verifier) checkSDKErrors(promise *Promise) {
	for _, read := range v.sdkReads {
		if read.Kind == record.SDKRead && read.body != nil && read.body.Error != "" {
			isDue := v.hasRunningEndpoint(read) ||
				slices.ContainsFunc(v.nodes, func(node record.Node) bool { return node.IsGateway && v.isReadDue(node, read.getInterval()) })
			promise.expect(!isDue, "%s: %s", describe{read.Event}, read.body.Error)
		}
	}
}

// hasRunningEndpoint reports whether the client of read has had an answer, and one of its Timeline.ClientEndpoints runs normally.
// Without a quorum it is false, because the SDK refuses a node's last round if another node has served a newer one.
func (v *verifier) hasRunningEndpoint(read sdkRead) bool {
	if read.Client < 1 || read.Client > len(v.timeline.ClientEndpoints) || v.findNewestBefore(read).number == 0 {
		return false
	}
	request := read.getInterval()
	stops := slices.DeleteFunc(v.listFaults(Interval{request[0], request[0]}), func(fault *Fault) bool {
		return !slices.Contains(haltingEffects, fault.Effect) || fault.Effect != PeerPartition && fault.Possible[1] < request[0]
	})
	_, hasQuorum := v.findQuorum(v.getCommitteeAt(request[0]), stops)
	return hasQuorum && slices.ContainsFunc(v.timeline.ClientEndpoints[read.Client-1], func(name string) bool {
		return v.isRunning(name, request, v.timeline.RestartMs)
	})
}

// checkIsolation requires that a faulty endpoint neither stalls a read nor holds it at a stale round, while every gateway must answer.
// The other checks of the SDK cover wrong prices and errors.
func (v *verifier) checkIsolation(promise *Promise) {
	hasFaultyEndpoint := make([]bool, len(v.records))
	for index, current := range v.records {
		hasFaultyEndpoint[index] = slices.ContainsFunc(current.Events,
			func(event *record.Event) bool { return event.Kind == record.ProxyRequest })
	}
	for _, read := range v.sdkReads {
		if hasFaultyEndpoint[read.recorderIndex] && read.body != nil {
			v.checkIsolatedRead(promise, read)
		}
	}
	v.addFigure("requests to the lying endpoint", len(v.events[record.ProxyRequest]))
}

func (v *verifier) checkIsolatedRead(promise *Promise, read sdkRead) {
	interval, body := read.getInterval(), read.body
	if slices.ContainsFunc(v.nodes, func(node record.Node) bool { return node.IsGateway && !v.isReadDue(node, interval) }) {
		return
	}
	promise.expect(body.LatencyMs <= maxIsolatedReadMs, "%s: the read took %d ms", describe{read.Event}, body.LatencyMs)

	round, next := v.rounds[body.Round], v.findNextRound(body.Round+1)
	if round != nil && next != nil && next.firstReceivedMs+v.genesis.PeriodMs < interval[0] {
		promise.expect(interval[0]-round.TimestampMs <= v.getStalenessLimitMs()+clockMarginMs,
			"%s: the stale round %d, although round %d was published", describe{read.Event}, body.Round, next.Round)
	}
}
