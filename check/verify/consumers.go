package verify

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// checkConsumers checks what the programs built on the SDK printed.
func (v *verifier) checkConsumers(promise *Promise) {
	for _, current := range v.records {
		lastRounds := map[record.Kind]int64{}
		for _, event := range current.Events {
			if event.Kind != record.Watch && event.Kind != record.Liquidator {
				continue
			}
			var err error
			var number int64
			if event.Kind == record.Watch {
				number, err = v.verifyWatchLine(event, lastRounds[event.Kind])
			} else {
				number, err = v.verifyLiquidatorLine(event, lastRounds[event.Kind])
			}
			promise.expect(err == nil && event.Error == "", "%s: %s %v", describe{event}, event.Error, err)
			lastRounds[event.Kind] = number
		}
		for kind, number := range lastRounds {
			next := v.findNextRound(number + 1)
			promise.expect(next == nil || next.firstReceivedMs > v.endMs-v.timeline.SettleMs, "%s stalled after round %d", kind, number)
		}
	}
}

// verifyWatchLine requires the certified values of the round after lastRound, and returns its number.
func (v *verifier) verifyWatchLine(event *record.Event, lastRound int64) (int64, error) {
	var line roundBody
	if err := json.Unmarshal([]byte(event.Body), &line); err != nil {
		return lastRound, err
	}
	round := v.rounds[line.Round]
	// The SDK caps the timestamp at the sample time. Its first release did not.
	hasTimestamp := round != nil &&
		(line.TimestampMs == round.TimestampMs || line.TimestampMs == min(round.TimestampMs, v.genesis.SampleTimeMs(line.Round)))
	if !hasTimestamp || round.Hash != line.Hash || !slices.Equal(round.Prices, line.Prices) {
		return line.Round, fmt.Errorf("round %d differs from the certified one", line.Round)
	}
	if lastRound != 0 && round.PreviousRound != lastRound {
		return line.Round, fmt.Errorf("round %d follows round %d", line.Round, lastRound)
	}
	return line.Round, nil
}

// verifyLiquidatorLine requires that a liquidation uses a newer round that is published, fresh, and has a price or a bound.
func (v *verifier) verifyLiquidatorLine(event *record.Event, lastRound int64) (int64, error) {
	var number, liquidatedCount int64
	fieldCount, _ := fmt.Sscanf(event.Body, "round %d: %d liquidated", &number, &liquidatedCount)
	round := v.rounds[number]
	if fieldCount == 0 || round == nil || number <= lastRound {
		return lastRound, fmt.Errorf("%q names no published round after %d", event.Body, lastRound)
	}
	isStale := event.ReceivedMs-round.TimestampMs > v.getStalenessLimitMs()+clockMarginMs
	hasPrice := slices.ContainsFunc(round.Prices, func(result pairResult) bool {
		return max(result.Price, result.LowerBound, result.UpperBound) != 0
	})
	if liquidatedCount > 0 && (isStale || !hasPrice) {
		return number, fmt.Errorf("%q uses a stale or unpriced round", event.Body)
	}
	return number, nil
}

// sdkRead is an output line of `oracle-lab load`. Round is 0 after an error.
type sdkRead struct {
	LatencyMs int64       `json:"latency_ms"`
	Pair      string      `json:"pair"`
	Round     int64       `json:"round"`
	Price     proof.Price `json:"price"`
	Error     string      `json:"error"`
}

// checkSDKReads requires the certified price, no regression, and no error while a gateway must answer.
func (v *verifier) checkSDKReads(promise *Promise) {
	var latencies []float64
	for _, current := range v.records {
		// servedMs holds the time at which the client first returned each round.
		servedMs := map[int64]int64{}
		for _, event := range current.Events {
			var read sdkRead
			if event.Kind != record.SDKRead ||
				!promise.expect(json.Unmarshal([]byte(event.Body), &read) == nil, "%s: %s%s", describe{event}, event.Error, event.Body) {
				continue
			}
			interval := Interval{event.ReceivedMs - read.LatencyMs, event.ReceivedMs}
			if read.Error != "" {
				isDue := slices.ContainsFunc(v.nodes, func(node record.Node) bool { return node.IsGateway && v.isReadDue(node, interval) })
				promise.expect(!isDue, "%s: %s", describe{event}, read.Error)
				continue
			}
			round := v.rounds[read.Round]
			isRead := func(result pairResult) bool { return result.Pair == read.Pair && result.Price == read.Price }
			promise.expect(round != nil && slices.ContainsFunc(round.Prices, isRead),
				"%s: %s is not a certified result", describe{event}, event.Body)
			if next := v.findNextRound(read.Round + 1); next != nil && servedMs[next.Round] != 0 {
				promise.expect(servedMs[next.Round]+clockMarginMs > interval[0],
					"%s: round %d after round %d", describe{event}, read.Round, next.Round)
			}
			// A round that the client never returned counts from the first later one.
			for number := read.Round; number > 0 && servedMs[number] == 0; number-- {
				servedMs[number] = event.ReceivedMs
			}
			latencies = append(latencies, float64(read.LatencyMs))
		}
	}
	v.addFigure("ms per read through the SDK", formatDistribution(latencies))
}

// maxIsolatedReadMs allows for the SDK's hedge delay of 500 ms and a round trip, and is far below its timeout of 5 s.
const maxIsolatedReadMs = 2000

// checkIsolation requires that a lying endpoint neither stalls a read nor holds it at a stale round, while every gateway must answer.
// checkSDKReads covers wrong prices and errors.
func (v *verifier) checkIsolation(promise *Promise) {
	for _, current := range v.records {
		if !slices.ContainsFunc(current.Events, func(event *record.Event) bool { return event.Kind == record.Lie }) {
			continue
		}
		for _, event := range current.Events {
			var read sdkRead
			if event.Kind == record.SDKRead && json.Unmarshal([]byte(event.Body), &read) == nil {
				v.checkIsolatedRead(promise, event, &read)
			}
		}
	}
	v.addFigure("requests to the lying endpoint", len(v.events[record.Lie]))
}

func (v *verifier) checkIsolatedRead(promise *Promise, event *record.Event, read *sdkRead) {
	interval := Interval{event.ReceivedMs - read.LatencyMs, event.ReceivedMs}
	if slices.ContainsFunc(v.nodes, func(node record.Node) bool { return node.IsGateway && !v.isReadDue(node, interval) }) {
		return
	}
	promise.expect(read.LatencyMs <= maxIsolatedReadMs, "%s: the read took %d ms", describe{event}, read.LatencyMs)

	round, next := v.rounds[read.Round], v.findNextRound(read.Round+1)
	if round != nil && next != nil && next.firstReceivedMs+v.genesis.PeriodMs < interval[0] {
		promise.expect(interval[0]-round.TimestampMs <= v.getStalenessLimitMs()+clockMarginMs,
			"%s: the stale round %d, although round %d was published", describe{event}, read.Round, next.Round)
	}
}
