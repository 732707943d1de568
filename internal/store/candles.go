package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/internal/candles"
	"github.com/pico-markets/oracle/internal/store/archive"
)

// CandlePrice is a firm price, and the number of the round that certifies it.
type CandlePrice = candles.RoundPrice

// Candle describes one pair in the rounds whose timestamps are in one interval.
type Candle = candles.Candle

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
	builder := candles.NewBuilder(s.options.Genesis, fromMs, toMs, intervalMs, func(candle Candle) bool {
		return ctx.Err() == nil && visit(candle)
	})
	for entry := range scan.iterateEntries(ctx) {
		if entry.err != nil && (ignoreAbsence(entry.err) != nil || errors.Is(entry.err, ErrNotPublished)) {
			return entry.err
		}
		if addCandleEntry(builder, entry); builder.IsStopped() {
			return ctx.Err()
		}
	}
	if scan.next != nil {
		builder.FinishBefore(scan.next)
	} else if !scan.run.isEmpty() {
		builder.FinishAtNewest(scan.current.header.TimestampMs)
	}
	return ctx.Err()
}

func addCandleEntry(builder *candles.Builder, entry pairEntry) {
	switch sample, hour := &entry.sample, entry.hour; {
	case entry.err != nil:
		builder.AddGap()
	case hour != nil:
		builder.AddRun(candles.Run{PreviousRound: hour.PreviousRound, FirstRound: hour.FirstRound, LastRound: hour.LastRound,
			RoundCount: uint64(hour.RoundCount), FirstTimestampMs: hour.FirstTimestampMs, Summary: entry.summary, IsListed: entry.isListed})
	default:
		builder.AddRound(candles.Round{Round: sample.Round, PreviousRound: sample.PreviousRound, Incarnation: sample.Incarnation,
			TimestampMs: sample.TimestampMs, Price: sample.Result.Price, IsCertified: sample.IsCertified, IsListed: entry.isListed})
	}
}
