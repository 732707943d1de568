package report

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

const (
	// minClockSampleCount lets the median of a host's samples outweigh a stall.
	minClockSampleCount = 3
	clockIterationCount = 30
	// maxClockRoundTrip excludes the exchanges that waited in a queue. Half of that wait would count as an offset.
	maxClockRoundTrip = 500 * time.Millisecond
)

// clockSample is one measurement of how far a host's clock is ahead of that of otherHost.
type clockSample struct {
	otherHost int
	lead      time.Duration
}

// correctClocks moves the stamps of every host to the clock of the median host.
func (b *builder) correctClocks() {
	hostOf := map[int]int{}
	for _, run := range b.Runs {
		for _, node := range run.Nodes {
			hostOf[node] = run.HostIndex
		}
	}
	hostOffsets := solveClockOffsets(b.listClockSamples(hostOf))

	var offsetsMs []float64
	for _, offset := range hostOffsets {
		offsetsMs = append(offsetsMs, toMs(offset))
	}
	b.report.HostClockOffsetMs = summarize(offsetsMs)
	if len(b.Runs) > 1 && len(hostOffsets) == 0 {
		b.addWarning("the history has too few exchanges to estimate the hosts' clock offsets, so its times are uncorrected")
	}

	b.clockOffsets = map[int]time.Duration{}
	for node, host := range hostOf {
		b.clockOffsets[node] = hostOffsets[host]
	}
	b.SubtractOffsets(hostOffsets)
}

// findVendorClockOffset returns how far the vendors' clocks are ahead of the corrected time. A published price is a
// weighted median, so the time that it encodes is that of the weighted median of those clocks.
func (b *builder) findVendorClockOffset() time.Duration {
	var offsets []chain.Weighted[time.Duration]
	for _, run := range b.Runs {
		for _, node := range run.Nodes {
			offset := b.clockOffsets[node] + run.VendorClockLeads[node]
			offsets = append(offsets, chain.Weighted[time.Duration]{Value: offset, Weight: b.plan.Committees[0].Weights[node]})
		}
	}
	return chain.FindWeightedMedian(offsets)
}

// listClockSamples returns each host's samples. As in NTP, two nodes that trace the arrival of each other's commits
// measure the offset of their clocks as half the difference of the two apparent delays.
func (b *builder) listClockSamples(hostOf map[int]int) map[int][]clockSample {
	type commit struct {
		height uint64
		sender int
	}
	type delivery struct {
		commit
		receiver int
	}
	sentAt, arrivedAt := map[commit]time.Duration{}, map[delivery]time.Duration{}
	for _, step := range b.Steps {
		if step.Kind == string(replica.EventEntry) {
			sentAt[commit{step.Height, step.Node}] = step.At
		} else if sender, err := strconv.Atoi(step.Detail); step.Kind == history.StepArrival && err == nil {
			arrivedAt[delivery{commit{step.Height, sender}, step.Node}] = step.At
		}
	}

	getDelay := func(d delivery) (delay time.Duration, isKnown bool) {
		sent, isSent := sentAt[d.commit]
		arrived, hasArrived := arrivedAt[d]
		return arrived - sent, isSent && hasArrived
	}
	samples := map[int][]clockSample{}
	for d := range arrivedAt {
		inbound, hasInbound := getDelay(d)
		outbound, hasOutbound := getDelay(delivery{commit{d.height, d.receiver}, d.sender})
		isUsable := hasInbound && hasOutbound && inbound+outbound <= maxClockRoundTrip
		if host, otherHost := hostOf[d.receiver], hostOf[d.sender]; isUsable && host != otherHost {
			samples[host] = append(samples[host], clockSample{otherHost, (inbound - outbound) / 2})
		}
	}
	maps.DeleteFunc(samples, func(_ int, hostSamples []clockSample) bool { return len(hostSamples) < minClockSampleCount })
	return samples
}

// solveClockOffsets repeatedly sets each host's offset to the median of what its samples imply.
func solveClockOffsets(samples map[int][]clockSample) map[int]time.Duration {
	offsets := map[int]time.Duration{}
	hosts := slices.Sorted(maps.Keys(samples))
	for range clockIterationCount {
		for _, host := range hosts {
			var estimates []time.Duration
			for _, sample := range samples[host] {
				estimates = append(estimates, offsets[sample.otherHost]+sample.lead)
			}
			offsets[host] = findMedian(estimates)
		}
	}

	reference := findMedian(slices.Collect(maps.Values(offsets)))
	for host := range offsets {
		offsets[host] -= reference
	}
	return offsets
}

// findMedian sorts values, and returns 0 if there are none.
func findMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}
