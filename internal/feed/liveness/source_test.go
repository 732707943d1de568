package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A clock without NTP gains 100 ppm, and is 15 s ahead after 42 hours.
func TestDriftOfTheLocalClockIsNoLag(t *testing.T) {
	var source Source
	var q Quote
	startedAt := time.Unix(1_800_000_000, 0)
	for elapsed := time.Duration(0); elapsed < 42*time.Hour; elapsed += 10 * time.Second {
		drifted := elapsed + elapsed/10_000
		at := testNow.Add(drifted)
		source.RecordObservation(&q, &Observation{
			Book:  Book{Bid: 99.99, Ask: 100.01, Sizes: [2]float64{elapsed.Seconds()}},
			After: at, At: at, Timestamp: startedAt.Add(elapsed), WallTime: startedAt.Add(drifted),
		})
	}

	var reading Reading
	reader := source.NewReader(Timing{Now: q.ObservedAt, Window: time.Minute, IsStream: true})
	reader.ReadQuote(&reading, &q, &QuoteLimits{MaxHalfSpread: 100e-4}, StateNone)
	require.Equal(t, StateLive.String(), reading.State.String())
}

// Polls are 20 s apart, so no timestamp precedes the previous poll, even by a clock that has stepped 15 s forward.
func TestStepOfTheLocalClockDatesNoMoveEarlier(t *testing.T) {
	const pollInterval, clockStep = 20 * time.Second, 15 * time.Second
	var source Source
	var q Quote
	startedAt := time.Unix(1_800_000_000, 0)
	recordPoll := func(elapsed, clockLead time.Duration, price float64) {
		source.RecordObservation(&q, &Observation{
			Book:  Book{Bid: price, Ask: price, Sizes: [2]float64{elapsed.Seconds()}},
			After: testNow.Add(elapsed - pollInterval), At: testNow.Add(elapsed),
			Timestamp: startedAt.Add(elapsed), WallTime: startedAt.Add(elapsed + clockLead),
		})
	}
	for elapsed := time.Duration(0); elapsed <= time.Minute; elapsed += pollInterval {
		recordPoll(elapsed, 0, 100)
	}

	q.hasEventTimes = true
	recordPoll(time.Minute+pollInterval, clockStep, 80)
	require.Equal(t, q.ObservedAt.Add(-maxPollSkew), q.moves.movedAt)
	require.Equal(t, sideHistory{newSpan(100, 100, q.ObservedAt)}, q.sides)
}

// The update has waited 11 s in a backlog, during which the local clock has stepped.
func TestStepOfTheLocalClockDoesNotRedateABacklog(t *testing.T) {
	var source Source
	var q Quote
	startedAt := time.Unix(1_800_000_000, 0)
	for elapsed := time.Duration(0); elapsed <= time.Second; elapsed += time.Second {
		source.RecordObservation(&q, &Observation{
			Book:  Book{Bid: 100, Ask: 100, Sizes: [2]float64{elapsed.Seconds()}},
			After: testNow.Add(elapsed), At: testNow.Add(elapsed), Timestamp: startedAt.Add(elapsed), WallTime: startedAt.Add(elapsed),
		})
	}

	for _, clockStep := range []time.Duration{-15 * time.Second, 0, 15 * time.Second} {
		delayed := Observation{
			At: testNow.Add(13 * time.Second), Timestamp: startedAt.Add(2 * time.Second),
			WallTime: startedAt.Add(13*time.Second + clockStep),
		}
		require.Equal(t, testNow.Add(2*time.Second), source.EstimateArrival(delayed), "clockStep %s", clockStep)
	}
}
