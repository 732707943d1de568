package check

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// warmUpRounds precede the steady state in which CPU and traffic are measured.
const warmUpRounds = 2

func (c *checker) measureRounds() {
	var ages []float64
	lastPublished := slices.IndexFunc(c.rounds, func(r *round) bool {
		return !slices.ContainsFunc(c.rounds[r.number:], (*round).isPublished)
	})
	for _, r := range c.listPlannedRounds() {
		row := RoundRow{Round: r.number, Published: r.isPublished(), Due: r.isDue}
		if r.isPublished() {
			c.report.RoundsPublished++
		} else if lastPublished < 0 || int(r.number) < lastPublished {
			c.report.RoundsSkipped++
		}
		if r.isConnected && r.isPublished() {
			roundAges := c.measureAges(r)
			ages, row.PriceAgeMs = append(ages, roundAges...), summarize(roundAges)
		}
		if r.audit != nil && slices.Contains(r.audit.Prices, chain.NoPrice) {
			c.report.NoPriceRounds++
		}
		if r.audit != nil && r.audit.Header.FormatVersion == chain.Format1 {
			c.report.Format1Rounds++
		}
		if r.link != nil && r.link.Header.FollowsRestart() {
			c.report.Restarts++
		}
		c.report.Rounds = append(c.report.Rounds, row)
	}
	c.report.PriceAgeMs = summarize(ages)
}

// measureParticipation reports how much of the healthy weight counted, and how closely it sampled.
func (c *checker) measureParticipation() {
	var fractions, spreads []float64
	regions := c.plan.ListRegions()
	countedByRegion, healthyByRegion := make([]uint64, len(regions)), make([]uint64, len(regions))
	for _, r := range c.listPlannedRounds() {
		if !r.isConnected || r.audit == nil {
			continue
		}
		var counted, healthy uint64
		var instants []time.Duration
		for index, node := range r.committee.Members {
			if !r.isHealthy[node] {
				continue
			}
			weight, region := r.committee.Weights[node], c.plan.GetRegion(node)
			healthy += weight
			healthyByRegion[region] += weight
			if r.audit.Header.Counted.Has(index) {
				counted += weight
				countedByRegion[region] += weight
			}
			if report := r.reports[node]; report != nil {
				instants = append(instants, report.At)
			}
		}
		if healthy > 0 {
			fraction := float64(counted) / float64(healthy)
			c.report.Rounds[r.number-1].CountedHonestWeightFraction = fraction
			fractions = append(fractions, fraction)
		}
		if len(instants) > 0 {
			spreads = append(spreads, toMs(slices.Max(instants)-slices.Min(instants)))
		}
	}

	c.report.CountedHonestWeightFraction = summarize(fractions)
	c.report.SamplingSpreadMs = summarize(spreads)
	for region, healthy := range healthyByRegion {
		if healthy > 0 {
			c.report.CountedWeightByRegion[regions[region]] = float64(countedByRegion[region]) / float64(healthy)
		}
	}
}

// measureAges returns the price age at each node that stayed healthy until it served r. A healthy
// node that never served it contributes the time until the end of the run.
func (c *checker) measureAges(r *round) (ages []float64) {
	origin := min(r.scheduled, r.sampled)
	faults := c.timeline.restrict(interval{r.firstServed, scenario.Forever})
	for node, isHealthy := range r.isHealthy {
		served, verification := c.end, time.Duration(0)
		if receipt := r.receipts[node]; receipt != nil {
			served, verification = receipt.At, receipt.Verification
		}
		wait := interval{r.firstServed, served + 1}
		isPartitioned := slices.ContainsFunc(faults.partitions, func(o *scenario.Occurrence) bool { return wait.contains(o.Start) })
		if !isHealthy || !c.isRecorded[node] || isPartitioned || faults.hasCondition(node, anyCondition, wait) {
			continue
		}
		ages = append(ages, toMs(served+verification-origin))
	}
	return ages
}

// measureRecovery finds the longest time from an honest quorum's return until a round is served
// that was then the newest scheduled one, or a later one.
func (c *checker) measureRecovery() {
	exact := *c.timeline
	exact.healDelay = 0
	hadQuorum := true
	for _, at := range exact.listChanges(interval{0, c.end}) {
		hasQuorum := exact.findQuorum(c.getCommitteeAt(at), down|byzantine, at) != nil
		if hasQuorum && !hadQuorum {
			served := c.end
			for _, r := range c.rounds[max(1, at/c.period):] {
				served = min(served, r.firstServed)
			}
			c.report.RecoveryMs = max(c.report.RecoveryMs, toMs(served-at))
		}
		hadQuorum = hasQuorum
	}
}

// measurePhases reports when healthy members took each step, counted like price age.
func (c *checker) measurePhases() {
	rounds, offsets := c.indexByHeight(), map[string][]float64{}
	for _, step := range c.Steps {
		r := rounds[step.Height]
		if r == nil || int(r.number) > c.plan.Rounds || !r.isHealthy[step.Node] || !isProtocolStep(step) {
			continue
		}
		name := "price_" + step.Kind
		if wire.IsSealHeight(step.Height) {
			name = "seal_" + step.Kind
		}
		offsets[name] = append(offsets[name], toMs(step.At-min(r.scheduled, r.sampled)))
		if step.Kind == string(replica.EventFreeze) {
			c.report.FreezeCounts[name+"_"+step.Detail]++
		}
	}
	for name, values := range offsets {
		c.report.PhaseMs[name] = summarize(values)
	}
	var verifications []float64
	for _, receipt := range c.Receipts {
		if receipt.Subscriber == 0 && receipt.Error == "" {
			verifications = append(verifications, toMs(receipt.Verification))
		}
	}
	c.report.VerificationMs = summarize(verifications)
}

// measureUsage averages each honest member's use over the steady-state periods in which it ran.
func (c *checker) measureUsage() {
	usages := make([][]*history.Usage, c.plan.NodeCount())
	for _, usage := range c.Usages {
		usages[usage.Node] = append(usages[usage.Node], usage)
	}
	steadyState := interval{c.plan.GetSampleTime(min(warmUpRounds, c.plan.Rounds-1)), c.end}
	var cpuMs, sentBytes, peakMB []float64
	roundTrips := map[string][]float64{}
	for node, samples := range usages {
		if len(samples) == 0 || c.isEverByzantine(node, c.end) {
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
				c.getCommitteeAt(span.start).Weights[node] > 0 {
				total.At += sample.At - previous.At
				total.CPUMicros += sample.CPUMicros - previous.CPUMicros
				total.SentBytes += sample.SentBytes - previous.SentBytes
			}
		}
		peakMB = append(peakMB, float64(total.PeakRSSBytes)/1e6)
		if roundCount := float64(total.At) / float64(c.period); roundCount > 0 {
			cpuMs, sentBytes = append(cpuMs, float64(total.CPUMicros)/1000/roundCount),
				append(sentBytes, float64(total.SentBytes)/roundCount)
		}
		for region, roundTrip := range lastRoundTrips {
			if own := c.plan.GetRegion(node); roundTrip > 0 {
				name := c.plan.ListRegions()[min(own, region)] + "/" + c.plan.ListRegions()[max(own, region)]
				roundTrips[name] = append(roundTrips[name], roundTrip)
			}
		}
	}
	c.report.CPUMsPerRound, c.report.SentBytesPerRound, c.report.PeakRSSMB = summarize(cpuMs), summarize(sentBytes), summarize(peakMB)
	c.measureCPUWait(steadyState)
	for name, values := range roundTrips {
		c.report.RoundTripMs[name] = summarize(values).P50
	}
}

func (c *checker) measureCPUWait(steadyState interval) {
	var waitMs []float64
	for _, wait := range c.CPUWaits {
		if steadyState.contains(wait.At - c.period) {
			waitMs = append(waitMs, float64(wait.Ms))
		}
	}
	c.report.CPUWaitMsPerRound = summarize(waitMs)
	if c.report.CPUWaitMsPerRound.P99 > toMs(c.period)/2 {
		c.addWarning("the machine was overloaded: in some periods validators waited %.0f ms for a core", c.report.CPUWaitMsPerRound.P99)
	}
}
