// Package candles computes the candles of one pair from consecutive rounds. A node and the Go SDK share it.
package candles

import "github.com/pico-markets/oracle/chain"

// Candle describes one pair in the rounds whose timestamps are in one interval.
type Candle struct {
	StartMs int64
	// Summary has Open, High, Low, Close and PricedCount, from firm prices only. It is zero if there is none.
	Summary
	// UnpricedCount and UnlistedCount are the numbers of the other certified rounds.
	UnpricedCount, UnlistedCount uint64
	// SkippedCount counts each skipped round at its sample time, clamped to the timestamps of the rounds around it.
	SkippedCount uint64
	// HasUnknownRounds is true if an unknown round was due in the interval, or has its timestamp there.
	HasUnknownRounds bool
	// IsComplete is false if a round of the interval or its certificate may be missing, or a later round may still fall into it.
	IsComplete bool
}

// Round is the result of the pair in one round. Price is chain.NoPrice unless the round is certified and has a firm price.
type Round struct {
	Round, PreviousRound, Incarnation uint64
	TimestampMs                       int64
	Price                             chain.Price
	IsCertified, IsListed             bool
}

// Run summarizes RoundCount consecutive certified rounds that lie in one candle, none of which follows a restart.
type Run struct {
	PreviousRound, FirstRound, LastRound, RoundCount uint64
	FirstTimestampMs                                 int64
	Summary                                          Summary
	IsListed                                         bool
}

// Builder takes the rounds of a time range in order, and visits each candle once a later round has ended it. Its memory is constant.
type Builder struct {
	genesis          *chain.Genesis
	toMs, intervalMs int64
	visit            func(Candle) bool
	candle           Candle
	// hasRounds is true once a round precedes the next one.
	hasRounds bool
	// isInGap is true from a missing round to the next added one.
	isInGap bool
	// The newest run of unknown rounds was due from unknownFromMs to unknownToMs-1.
	unknownFromMs, unknownToMs int64
	isStopped                  bool
}

// NewBuilder returns a builder of one candle for each intervalMs of [fromMs, toMs). It calls visit until that returns false.
func NewBuilder(genesis *chain.Genesis, fromMs, toMs, intervalMs int64, visit func(Candle) bool) *Builder {
	return &Builder{genesis: genesis, toMs: toMs, intervalMs: intervalMs, visit: visit, candle: Candle{StartMs: fromMs, IsComplete: true}}
}

// IsStopped reports whether visit has returned false.
func (b *Builder) IsStopped() bool { return b.isStopped }

// AddGap marks the candles up to that of the next round as incomplete.
func (b *Builder) AddGap() { b.isInGap, b.candle.IsComplete = true, false }

// AddRound takes a round whose timestamp is in the range.
func (b *Builder) AddRound(round Round) {
	b.addUnknownRounds(round.PreviousRound, round.Incarnation)
	b.addSkippedRounds(max(round.PreviousRound+1, round.Incarnation), round.Round, round.TimestampMs)
	b.advanceTo(round.TimestampMs)
	roundCount := uint64(1)
	if !round.IsCertified {
		// The certificate may still arrive, and change the candle.
		b.candle.HasUnknownRounds, b.candle.IsComplete, roundCount = true, false, 0
	}
	b.addSummary(NewSummary(round.Price, round.Round), roundCount, round.IsListed)
}

// AddRun is AddRound for each round of run.
func (b *Builder) AddRun(run Run) {
	b.addSkippedRounds(run.PreviousRound+1, run.FirstRound, run.FirstTimestampMs)
	b.advanceTo(run.FirstTimestampMs)
	b.candle.SkippedCount += run.LastRound - run.FirstRound + 1 - run.RoundCount
	b.addSummary(run.Summary, run.RoundCount, run.IsListed)
}

// FinishBefore visits the remaining candles. next is the first header after the range.
func (b *Builder) FinishBefore(next *chain.Header) {
	b.addUnknownRounds(next.PreviousRound, next.Incarnation)
	b.addSkippedRounds(max(next.PreviousRound+1, next.Incarnation), next.Round, next.TimestampMs)
	b.advanceTo(b.toMs - 1)
	b.finishCandle()
}

// FinishAtNewest visits the candles up to that of the newest round, whose timestamp newestMs is in the range.
func (b *Builder) FinishAtNewest(newestMs int64) {
	b.advanceTo(newestMs)
	// No later round has a timestamp up to that of the newest.
	b.candle.IsComplete = b.candle.IsComplete && b.getLastMs() == newestMs
	b.finishCandle()
}

func (b *Builder) addSummary(summary Summary, roundCount uint64, isListed bool) {
	b.isInGap, b.hasRounds = false, true
	b.candle.Extend(summary)
	if isListed {
		b.candle.UnpricedCount += roundCount - summary.PricedCount
	} else {
		b.candle.UnlistedCount += roundCount
	}
}

// addSkippedRounds counts the rounds from first on that precede the header of round, whose timestamp is timestampMs.
func (b *Builder) addSkippedRounds(first, round uint64, timestampMs int64) {
	genesis := b.genesis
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
func (b *Builder) addUnknownRounds(previousRound, incarnation uint64) {
	if genesis := b.genesis; incarnation > previousRound+1 {
		b.unknownFromMs, b.unknownToMs = genesis.SampleTimeMs(previousRound+1), genesis.SampleTimeMs(incarnation-1)+1
		b.markUnknownRounds()
	}
}

func (b *Builder) markUnknownRounds() {
	b.candle.HasUnknownRounds = b.candle.HasUnknownRounds || b.unknownFromMs <= b.getLastMs() && b.candle.StartMs < b.unknownToMs
}

// getLastMs returns the last millisecond of the current candle.
func (b *Builder) getLastMs() int64 {
	return b.candle.StartMs + min(b.intervalMs, b.toMs-b.candle.StartMs) - 1
}

// advanceTo finishes the candles that end before timeMs, which must be below toMs.
func (b *Builder) advanceTo(timeMs int64) {
	for !b.isStopped && b.getLastMs() < timeMs {
		b.finishCandle()
		b.candle = Candle{StartMs: b.getLastMs() + 1, IsComplete: !b.isInGap}
		b.markUnknownRounds()
	}
}

func (b *Builder) finishCandle() {
	b.isStopped = b.isStopped || !b.visit(b.candle)
}
