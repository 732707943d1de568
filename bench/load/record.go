package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/load"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const socketSampleInterval = 250 * time.Millisecond

// record holds the outcome of every operation.
type record struct {
	start time.Time

	mutex   sync.Mutex
	buckets map[bucketKey]*bucket
	// prices holds each distinct answer.
	prices     map[client.Price]struct{}
	firstError error
	// newestRounds holds the newest round that each client has returned.
	newestRounds map[int]uint64
	// failovers counts the failures of each endpoint by the end of their message.
	failovers  map[string]int
	maxSockets int
}

// bucketKey groups the operations of one kind by the second of their scheduled start.
type bucketKey struct {
	kind   string
	second int
}

type bucket struct {
	latencies  []time.Duration
	errorCount int
}

func newRecord() *record {
	return &record{
		start: time.Now(), buckets: map[bucketKey]*bucket{}, prices: map[client.Price]struct{}{},
		newestRounds: map[int]uint64{}, failovers: map[string]int{},
	}
}

// raiseNewestRound returns the newest round that a client has returned, including round.
func (r *record) raiseNewestRound(clientIndex int, round uint64) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.newestRounds[clientIndex] = max(r.newestRounds[clientIndex], round)
	return r.newestRounds[clientIndex]
}

func (r *record) add(kind string, scheduledAt time.Time, err error, prices ...*client.Price) {
	latency, key := time.Since(scheduledAt), bucketKey{kind, int(scheduledAt.Sub(r.start).Seconds())}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.buckets[key] == nil {
		r.buckets[key] = new(bucket)
	}
	r.buckets[key].latencies = append(r.buckets[key].latencies, latency)
	if err != nil {
		r.buckets[key].errorCount++
		r.firstError = cmp.Or(r.firstError, err)
	}
	for _, price := range prices {
		if price != nil {
			r.prices[*price] = struct{}{}
		}
	}
}

func (r *record) countFailover(endpoint string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	message := err.Error()
	r.failovers[endpoint+message[max(0, strings.LastIndex(message, ":")):]]++
}

func (r *record) sampleSockets(ctx context.Context) error {
	process, err := procfs.Self()
	for err == nil && ctxtime.Sleep(ctx, socketSampleInterval) {
		var targets []string
		targets, err = process.FileDescriptorTargets()
		r.maxSockets = max(r.maxSockets, len(slices.DeleteFunc(targets, func(target string) bool {
			return !strings.HasPrefix(target, "socket:")
		})))
	}
	return err
}

// printSummary returns the first error of any operation.
func (r *record) printSummary(output io.Writer) error {
	totals := map[string]*bucket{}
	for _, key := range slices.SortedFunc(maps.Keys(r.buckets), func(a, b bucketKey) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), a.second-b.second)
	}) {
		current, total := r.buckets[key], cmp.Or(totals[key.kind], new(bucket))
		totals[key.kind] = &bucket{append(total.latencies, current.latencies...), total.errorCount + current.errorCount}
		fmt.Fprintf(output, "%s second %d: %s\n", key.kind, key.second, current.summarize())
	}
	for kind, total := range totals {
		fmt.Fprintf(output, "%s total: %s\n", kind, total.summarize())
	}
	for cause, count := range r.failovers {
		fmt.Fprintf(output, "%d failovers from %s\n", count, cause)
	}
	fmt.Fprintf(output, "most open sockets: %d\n", r.maxSockets)
	return r.firstError
}

func (b *bucket) summarize() string {
	slices.Sort(b.latencies)
	getQuantile := func(quantile float64) float64 {
		return b.latencies[int(quantile*float64(len(b.latencies)-1))].Seconds() * 1000
	}
	return fmt.Sprintf("%d, %d errors, p50 %.1f ms, p99 %.1f ms, max %.1f ms",
		len(b.latencies), b.errorCount, getQuantile(0.5), getQuantile(0.99), getQuantile(1))
}

// checkAnswers compares every distinct answer with the whole round that a new client reads from the
// endpoints in reverse order, and reports whether the load cost a round or a member's report.
func (r *record) checkAnswers(ctx context.Context, options client.Options, output io.Writer) error {
	options.Endpoints = slices.Clone(options.Endpoints)
	slices.Reverse(options.Endpoints)
	oracle, err := client.New(options)
	if err != nil {
		return err
	}
	defer oracle.Close()
	firstRound, lastRound := uint64(math.MaxUint64), uint64(0)
	for _, price := range slices.SortedFunc(maps.Keys(r.prices), func(a, b client.Price) int { return cmp.Compare(a.Round, b.Round) }) {
		if expected, err := load.AcceptNoPrice(oracle.GetPriceAt(ctx, price.Pair, price.Round)); err != nil {
			return err
		} else if price != *expected {
			return fmt.Errorf("an answer was %+v, expected %+v", price, *expected)
		}
		firstRound, lastRound = min(firstRound, price.Round), price.Round
	}
	firstRound = max(firstRound, options.Genesis.RoundAt(r.start.UnixMilli()))
	var roundCount, fullCount int
	for round := firstRound; round <= lastRound; round++ {
		roundCount++
		if snapshot, err := oracle.GetRound(ctx, round); err == nil && snapshot.Header.Counted.Count() == len(snapshot.Committee.Members) {
			fullCount++
		}
	}
	fmt.Fprintf(output, "%d distinct answers are correct; %d of %d rounds were published with every member counted\n",
		len(r.prices), fullCount, roundCount)
	return nil
}
