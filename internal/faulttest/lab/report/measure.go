package report

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// warmUpRounds precede the steady state in which CPU and traffic are measured.
const warmUpRounds = 2

func (b *builder) measureRounds() {
	var ages []float64
	lastPublished := uint64(b.analysis.GetLastReceivedRound())
	for _, r := range b.listPlannedRounds() {
		row := RoundRow{Round: r.number, Published: r.isPublished(), Due: r.IsDue}
		if r.isPublished() {
			b.report.RoundsPublished++
		} else if r.number < lastPublished {
			b.report.RoundsSkipped++
		}
		if r.IsConnected && r.isPublished() {
			roundAges := b.measureAges(r)
			ages, row.PriceAgeMs = append(ages, roundAges...), summarize(roundAges)
		}
		if r.isFetched() && slices.Contains(r.prices, chain.NoPrice) {
			b.report.NoPriceRounds++
		}
		if r.isFetched() && r.Header.FormatVersion == proof.Format1 {
			b.report.Format1Rounds++
		}
		if r.IsDue {
			b.report.RoundsDue++
		}
		if b.seenViolations[Violation{Invariant: verify.Deadline, Round: r.number}] {
			b.report.DeadlineMisses++
		}
		if r.Header != nil && r.Header.FollowsRestart() {
			b.report.Restarts++
		}
		b.report.Rounds = append(b.report.Rounds, row)
	}
	b.report.PriceAgeMs, b.report.RecoveryMs = summarize(ages), float64(b.analysis.MeasureRecoveryMs())
	b.report.DueFraction = float64(b.report.RoundsDue) / float64(b.plan.Rounds)
}

// measureParticipation reports how much of the healthy weight counted, and how closely it sampled.
func (b *builder) measureParticipation() {
	var fractions, spreads []float64
	regions := b.plan.ListRegions()
	countedByRegion, healthyByRegion := make([]uint64, len(regions)), make([]uint64, len(regions))
	for _, r := range b.listPlannedRounds() {
		if !r.IsConnected || !r.isFetched() {
			continue
		}
		var counted, healthy uint64
		var instants []time.Duration
		for index, node := range r.committee.Members {
			if !r.IsHealthy[node] {
				continue
			}
			weight, region := r.committee.Weights[node], b.plan.GetRegion(node)
			healthy += weight
			healthyByRegion[region] += weight
			if r.Header.Counted.HasBit(index) {
				counted += weight
				countedByRegion[region] += weight
			}
			if report := r.Reports[b.nodes[node].Name]; report != nil {
				instants = append(instants, report.At)
			}
		}
		if healthy > 0 {
			fraction := float64(counted) / float64(healthy)
			b.report.Rounds[r.number-1].CountedHonestWeightFraction = fraction
			fractions = append(fractions, fraction)
		}
		if len(instants) > 0 {
			spreads = append(spreads, toMs(slices.Max(instants)-slices.Min(instants)))
		}
	}

	b.report.CountedHonestWeightFraction = summarize(fractions)
	b.report.SamplingSpreadMs = summarize(spreads)
	for region, healthy := range healthyByRegion {
		if healthy > 0 {
			b.report.CountedWeightByRegion[regions[region]] = float64(countedByRegion[region]) / float64(healthy)
		}
	}
}

// measureAges returns the price age at each node that stayed healthy until it served r. A healthy
// node that never served it contributes the time until the end of the run.
func (b *builder) measureAges(r *round) (ages []float64) {
	partitions := b.plan.FilterOccurrences(scenario.Partition)
	for node, isHealthy := range r.IsHealthy {
		served, isServed := r.receipts[node]
		if !isServed {
			served.at = b.end
		}
		wait := verify.Interval{r.FirstReceivedMs, max(r.FirstReceivedMs, b.convertToMs(served.at))}
		isPartitioned := slices.ContainsFunc(partitions, func(o *scenario.Occurrence) bool {
			return wait[0] <= b.convertToMs(o.Start) && b.convertToMs(o.Start) <= wait[1]
		})
		if isHealthy && b.isRecorded[node] && !isPartitioned && b.analysis.IsHealthy(b.nodes[node].Name, wait) {
			ages = append(ages, toMs(served.at+served.verification-r.getOrigin()))
		}
	}
	return ages
}

// measureReads counts the reads of the load, and times those that succeeded from their scheduled start.
func (b *builder) measureReads() {
	var latencies []float64
	hasSucceeded := map[string]bool{}
	for _, event := range b.listEvents(record.SDKRead) {
		if _, isKnown := hasSucceeded[event.Body]; !isKnown {
			var body record.ReadBody
			hasSucceeded[event.Body] = json.Unmarshal([]byte(event.Body), &body) == nil && body.Error == ""
		}
		if b.report.Reads++; hasSucceeded[event.Body] {
			latencies = append(latencies, toMs(event.GetReceivedTime().Sub(event.GetSentTime())))
		}
	}
	b.report.ReadErrors, b.report.ReadLatencyMs = b.report.Reads-len(latencies), summarize(latencies)
}

// measurePhases reports when healthy members took each step, counted like price age.
func (b *builder) measurePhases() {
	rounds, offsets := b.indexByHeight(), map[string][]float64{}
	for _, step := range b.Steps {
		r := rounds[step.Height]
		if r == nil || int(r.number) > b.plan.Rounds || !r.IsHealthy[step.Node] || !isProtocolStep(step) {
			continue
		}
		name := "price_" + step.Kind
		if wire.IsSealHeight(step.Height) {
			name = "seal_" + step.Kind
		}
		offsets[name] = append(offsets[name], toMs(step.At-r.getOrigin()))
		if step.Kind == string(replica.EventFreeze) {
			b.report.FreezeCounts[name+"_"+step.Detail]++
		}
	}
	for name, values := range offsets {
		b.report.PhaseMs[name] = summarize(values)
	}
	var verifications []float64
	for _, receipt := range b.receipts {
		if receipt.subscriber == 0 {
			verifications = append(verifications, toMs(receipt.verification))
		}
	}
	b.report.VerificationMs = summarize(verifications)
}

// measureUsage averages each honest member's use over the steady-state periods in which it ran.
func (b *builder) measureUsage() {
	usages := make([][]*history.Usage, b.plan.NodeCount())
	for _, usage := range b.Usages {
		usages[usage.Node] = append(usages[usage.Node], usage)
	}
	steadyState := interval{b.plan.GetSampleTime(min(warmUpRounds, b.plan.Rounds-1)), b.end}
	var cpuMs, sentBytes, peakMB []float64
	roundTrips, isByzantine := map[string][]float64{}, b.findByzantineNodes()
	for node, samples := range usages {
		if len(samples) == 0 || isByzantine[node] {
			continue
		}
		var total history.Usage
		var lastRoundTrips []float64
		for index, sample := range samples {
			total.PeakRSSBytes = max(total.PeakRSSBytes, sample.PeakRSSBytes)
			if sample.RoundTripsMs != nil {
				lastRoundTrips = sample.RoundTripsMs
			}
			previous := samples[max(0, index-1)]
			if span := (interval{previous.At, sample.At}); previous.PID == sample.PID && steadyState.covers(span) &&
				b.getCommittee(b.analysis.GetCommitteeHashAt(b.convertToMs(span.start))).Weights[node] > 0 {
				total.At += sample.At - previous.At
				total.CPUMicros += sample.CPUMicros - previous.CPUMicros
				total.SentBytes += sample.SentBytes - previous.SentBytes
			}
		}
		peakMB = append(peakMB, float64(total.PeakRSSBytes)/1e6)
		if roundCount := float64(total.At) / float64(b.period); roundCount > 0 {
			cpuMs, sentBytes = append(cpuMs, float64(total.CPUMicros)/1000/roundCount),
				append(sentBytes, float64(total.SentBytes)/roundCount)
		}
		for region, roundTrip := range lastRoundTrips {
			if own := b.plan.GetRegion(node); roundTrip > 0 {
				name := b.plan.ListRegions()[min(own, region)] + "/" + b.plan.ListRegions()[max(own, region)]
				roundTrips[name] = append(roundTrips[name], roundTrip)
			}
		}
	}
	b.report.CPUMsPerRound, b.report.SentBytesPerRound, b.report.PeakRSSMB = summarize(cpuMs), summarize(sentBytes), summarize(peakMB)
	b.measureCPUWait(steadyState)
	for name, values := range roundTrips {
		b.report.RoundTripMs[name] = summarize(values).P50
	}
}

func (b *builder) measureCPUWait(steadyState interval) {
	var waitMs []float64
	for _, wait := range b.CPUWaits {
		if steadyState.contains(wait.At - b.period) {
			waitMs = append(waitMs, float64(wait.Ms))
		}
	}
	b.report.CPUWaitMsPerRound = summarize(waitMs)
	if b.report.CPUWaitMsPerRound.P99 > toMs(b.period)/2 {
		b.addWarning("the machine was overloaded: in some periods validators waited %.0f ms for a core", b.report.CPUWaitMsPerRound.P99)
	}
}
