package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/faultproxy/testcase"
)

// errorCodes are in order of precedence.
var errorCodes = []struct {
	cause error
	code  string
}{
	{nil, "ok"}, {client.ErrFork, "fork"}, {client.ErrStale, "stale"}, {client.ErrNoPrice, "no_price"}, {client.ErrSkipped, "skipped"},
	{client.ErrIncomplete, "incomplete"}, {client.ErrBeforeFirstRound, "before_first_round"},
	{client.ErrTruncated, "truncated"}, {client.ErrUnknown, "unknown"},
	{client.ErrDelisted, "delisted"}, {client.ErrNotListed, "unknown_pair"},
}

// classifyError gives "error" for the failures of endpoints, which no case expects.
func classifyError(err error) string {
	for _, class := range errorCodes {
		if errors.Is(err, class.cause) {
			return class.code
		}
	}
	return "error"
}

// reader executes one read on a new client, which has not yet learned to avoid any endpoint.
type reader struct {
	testcase.Read
	options  client.Options
	start    time.Time
	duration time.Duration
}

// newReader puts the checkpoint in the temporary directory, which the test sets and removes.
func newReader(input *testcase.Case, read testcase.Read) (*reader, error) {
	genesis, err := chain.ParseGenesis([]byte(input.Genesis))
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "read")
	if err != nil {
		return nil, err
	}
	options := client.Options{
		Genesis: genesis, Endpoints: input.Endpoints, CheckpointFile: filepath.Join(directory, "checkpoint.json"),
		RequestTimeout: input.GetRequestTimeout(), Now: func() time.Time { return time.UnixMilli(input.NowMs) },
	}
	err = os.WriteFile(options.CheckpointFile, []byte(input.Checkpoint), 0o600)
	return &reader{Read: read, options: options, start: time.Now()}, err
}

// stopTimer keeps the duration of its first call.
func (r *reader) stopTimer() { r.duration = cmp.Or(r.duration, time.Since(r.start)) }

func (r *reader) execute(ctx context.Context) (string, error) {
	if r.Method == "gateway" {
		return r.runGateway(ctx)
	}
	oracle, err := client.New(r.options)
	if err != nil {
		return "", err
	}

	switch r.Method {
	case "getLatestRound":
		return r.formatSnapshot(oracle.GetLatestRound(ctx))
	case "getPrice":
		return formatPrice(oracle.GetPrice(ctx, r.Pair))
	case "getLastPrice":
		return formatPrice(oracle.GetLastPrice(ctx, r.Pair))
	case "getPriceAt":
		return formatPrice(oracle.GetPriceAt(ctx, r.Pair, r.Round))
	case "getPriceAtTime":
		return formatPrice(oracle.GetPriceAtTime(ctx, r.Pair, time.UnixMilli(r.TimeMs)))
	case "getRate":
		return formatRate(oracle.GetRate(ctx, r.Pair))
	case "getRounds":
		return r.formatSnapshot(r.readRounds(ctx, oracle))
	case "getAverage":
		return formatAverage(oracle.GetAverage(ctx, r.Pair, time.UnixMilli(r.FromMs), time.UnixMilli(r.ToMs)))
	case "getRecentAverage":
		return formatAverage(oracle.GetRecentAverage(ctx, r.Pair, time.Duration(r.WindowMs)*time.Millisecond))
	case "readCandles":
		return r.readClose(ctx, oracle)
	case "getPairs":
		return formatPairs(oracle.GetPairs(ctx))
	case "view":
		return r.formatSnapshot(waitForFreshRound(ctx, oracle.OpenView(ctx)))
	case "subscribe":
		return r.formatSnapshot(oracle.Subscribe(ctx, r.Round).Next(ctx))
	}
	return "", fmt.Errorf("method %q is unknown", r.Method)
}

// readRounds returns the last of r.Limit rounds. It times only the first call, because an endpoint may return fewer.
func (r *reader) readRounds(ctx context.Context, oracle *client.Client) (*client.Snapshot, error) {
	for from, remaining := r.Round, r.Limit; ; {
		snapshots, err := oracle.GetRounds(ctx, from, remaining)
		r.stopTimer()
		if err != nil {
			return nil, err
		}
		last := snapshots[len(snapshots)-1]
		remaining -= len(snapshots)
		if remaining == 0 {
			return last, nil
		}
		from = last.Header.Round + 1
	}
}

// readClose returns the close of the one candle from r.FromMs to r.ToMs, or "" if the endpoint claims none.
func (r *reader) readClose(ctx context.Context, oracle *client.Client) (string, error) {
	query := client.CandleQuery{Pair: r.Pair, From: time.UnixMilli(r.FromMs), To: time.UnixMilli(r.ToMs)}
	query.Interval = query.To.Sub(query.From)
	for candle, err := range oracle.ReadCandles(ctx, query) {
		if err != nil || candle.PricedCount > 0 {
			return formatPrice(&client.Price{Round: candle.Close.Round, Value: candle.Close.Price}, err)
		}
	}
	return "", nil
}

func waitForFreshRound(ctx context.Context, view *client.View) (*client.Snapshot, error) {
	for {
		snapshot, err := view.WaitForRound(ctx, 0)
		if !errors.Is(err, client.ErrStale) && !errors.Is(err, client.ErrUnavailable) {
			return snapshot, err
		}
	}
}

func (r *reader) formatSnapshot(snapshot *client.Snapshot, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return formatPrice(snapshot.GetHistoricalPrice(r.Pair))
}

func formatPrice(price *client.Price, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%d:%s", price.Round, price.Value), nil
}

func formatRate(rate *client.Rate, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%d:%s", rate.Round, rate.Value), nil
}

func formatAverage(average *chain.Average, err error) (string, error) {
	if incomplete, ok := errors.AsType[*client.GapError](err); ok {
		average = incomplete.Average
	}
	switch {
	case average == nil:
		return "", err
	case average.CoveredMs == 0:
		return "0:", err
	}
	return fmt.Sprintf("%d:%s", average.CoveredMs, average.Value), err
}

func formatPairs(list *client.PairList, err error) (string, error) {
	if err != nil {
		return "", err
	}
	var entries []string
	for _, listing := range list.Pairs {
		if listing.Status != schema.CodeDelisted {
			entries = append(entries, listing.Pair+"="+listing.Status)
		}
	}
	return strings.Join(entries, ","), nil
}
