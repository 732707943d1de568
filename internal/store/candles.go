package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/internal/store/archive"
)

// CandlePrice is a firm price, and the number of the round that certifies it.
type CandlePrice = archive.RoundPrice

// Candle describes one pair in the rounds whose timestamps are in one interval.
type Candle struct {
	StartMs int64
	// Summary has Open, High, Low, Close and PricedCount, from firm prices only. It is zero if there is none.
	archive.Summary
	// UnpricedCount and UnlistedCount are the numbers of the other certified rounds.
	UnpricedCount, UnlistedCount uint64
	// SkippedCount counts each skipped round at its sample time, clamped to the timestamps of the rounds around it.
	SkippedCount uint64
	// HasUnknownRounds is true if an unknown round was due in the interval, or has its timestamp there.
	HasUnknownRounds bool
	// IsComplete is false if the store may lack a round of the interval or its certificate, or a later round may still fall into it.
	IsComplete bool
}

// ScanCandles visits, in order and until visit returns false, the candle of a normalized pair for each intervalMs from fromMs on.
// The last candle ends at toMs, or holds the newest round. Its memory is constant. An archived UTC hour that lies within one candle
// costs no read of its rounds. The error is that of ScanPair, except that missing or damaged rounds give incomplete candles.
func (s *Store) ScanCandles(ctx context.Context, pair string, fromMs, toMs, intervalMs int64, visit func(Candle) bool) error {
	if intervalMs <= 0 {
		return fmt.Errorf("intervalMs is %d, expected a positive number", intervalMs)
	}
	scan, err := s.newPairScan(pair, fromMs, toMs, func(hour *archive.Hour, _ bool) bool {
		return (hour.FirstTimestampMs-fromMs)/intervalMs == (hour.LastTimestampMs-fromMs)/intervalMs
	})
	if err != nil {
		return err
	}
	b := candleBuilder{ctx: ctx, store: s, toMs: toMs, intervalMs: intervalMs, visit: visit,
		candle: Candle{StartMs: fromMs, IsComplete: true}}
	for entry := range scan.iterateEntries(ctx) {
		if entry.err != nil && (ignoreAbsence(entry.err) != nil || errors.Is(entry.err, ErrNotPublished)) {
			return entry.err
		}
		if b.addEntry(entry); b.isStopped {
			return ctx.Err()
		}
	}
	if scan.next != nil {
		b.addUnknownRounds(scan.next.PreviousRound, scan.next.Incarnation)
		b.addSkippedRounds(max(scan.next.PreviousRound+1, scan.next.Incarnation), scan.next.Round, scan.next.TimestampMs)
		b.advanceTo(toMs - 1)
		b.finishCandle()
	} else if !scan.run.isEmpty() {
		// No later round has a timestamp up to that of the newest.
		b.advanceTo(scan.current.header.TimestampMs)
		b.candle.IsComplete = b.candle.IsComplete && b.getLastMs() == scan.current.header.TimestampMs
		b.finishCandle()
	}
	return ctx.Err()
}

// candleBuilder folds the entries of a pairScan.
type candleBuilder struct {
	ctx              context.Context
	store            *Store
	toMs, intervalMs int64
	visit            func(Candle) bool
	candle           Candle
	// hasRounds is true once an entry precedes the next one.
	hasRounds bool
	// isInGap is true from a missing round to the next stored one.
	isInGap bool
	// The newest run of unknown rounds was due from unknownFromMs to unknownToMs-1.
	unknownFromMs, unknownToMs int64
	isStopped                  bool
}

func (b *candleBuilder) addEntry(entry pairEntry) {
	roundCount := uint64(1)
	switch sample := &entry.sample; {
	case entry.err != nil:
		b.isInGap, b.candle.IsComplete = true, false
		return
	case entry.hour != nil:
		b.addSkippedRounds(entry.hour.PreviousRound+1, entry.hour.FirstRound, entry.hour.FirstTimestampMs)
		b.advanceTo(entry.hour.FirstTimestampMs)
		roundCount = uint64(entry.hour.RoundCount)
		b.candle.SkippedCount += entry.hour.LastRound - entry.hour.FirstRound + 1 - roundCount
	default:
		b.addUnknownRounds(sample.PreviousRound, sample.Incarnation)
		b.addSkippedRounds(max(sample.PreviousRound+1, sample.Incarnation), sample.Round, sample.TimestampMs)
		b.advanceTo(sample.TimestampMs)
		if entry.summary = archive.NewSummary(sample.Result.Price, sample.Round); !sample.IsCertified {
			// The certificate may still arrive, and change the candle.
			b.candle.HasUnknownRounds, b.candle.IsComplete, roundCount = true, false, 0
		}
	}
	b.isInGap, b.hasRounds = false, true
	b.candle.Extend(entry.summary)
	if entry.isListed {
		b.candle.UnpricedCount += roundCount - entry.summary.PricedCount
	} else {
		b.candle.UnlistedCount += roundCount
	}
}

// addSkippedRounds counts the rounds from first on that precede the header of round, whose timestamp is timestampMs.
func (b *candleBuilder) addSkippedRounds(first, round uint64, timestampMs int64) {
	genesis := b.store.options.Genesis
	if !b.hasRounds {
		first = max(first, genesis.RoundAt(b.candle.StartMs-1)+1)
	}
	for first < round && !b.isStopped {
		timeMs, end := min(genesis.SampleTimeMs(first), timestampMs), round
		if timeMs >= b.toMs {
			return
		}
		if b.advanceTo(timeMs); b.getLastMs() < timestampMs {
			end = min(round, genesis.RoundAt(b.getLastMs())+1)
		}
		b.candle.SkippedCount, first = b.candle.SkippedCount+end-first, end
	}
}

// addUnknownRounds notes the unknown rounds before a header.
func (b *candleBuilder) addUnknownRounds(previousRound, incarnation uint64) {
	if genesis := b.store.options.Genesis; incarnation > previousRound+1 {
		b.unknownFromMs, b.unknownToMs = genesis.SampleTimeMs(previousRound+1), genesis.SampleTimeMs(incarnation-1)+1
		b.markUnknownRounds()
	}
}

func (b *candleBuilder) markUnknownRounds() {
	b.candle.HasUnknownRounds = b.candle.HasUnknownRounds || b.unknownFromMs <= b.getLastMs() && b.candle.StartMs < b.unknownToMs
}

// getLastMs returns the last millisecond of the current candle.
func (b *candleBuilder) getLastMs() int64 {
	return b.candle.StartMs + min(b.intervalMs, b.toMs-b.candle.StartMs) - 1
}

// advanceTo finishes the candles that end before timeMs, which must be below toMs.
func (b *candleBuilder) advanceTo(timeMs int64) {
	for !b.isStopped && b.getLastMs() < timeMs {
		b.finishCandle()
		b.candle = Candle{StartMs: b.getLastMs() + 1, IsComplete: !b.isInGap}
		b.markUnknownRounds()
	}
}

func (b *candleBuilder) finishCandle() {
	b.isStopped = b.isStopped || b.ctx.Err() != nil || !b.visit(b.candle)
}
