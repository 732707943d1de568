package verify

import (
	"encoding/json"
	"fmt"
	"slices"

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
