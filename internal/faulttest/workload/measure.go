package workload

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// The names of the main figures.
const (
	PriceAge          = "price age, ms"
	PropagationBound  = "propagation bound, ms"
	MassPauseRecovery = "after a mass pause's end, ms"
	SkippedRounds     = "rounds skipped"
	UnpricedRounds    = "rounds with a no_price"
	MissedDeadlines   = "deadlines missed at a healthy node"
	ExcludedReports   = "timely reports not counted"
)

// Measurement holds the performance figures of one or more runs, by name.
type Measurement struct {
	// Samples has one value per round, per honest node, or per round and healthy node.
	Samples map[string][]float64
	Counts  map[string]int
	// SlowestRound names the seed, round and node with the highest price age.
	SlowestRound string
	slowestAge   time.Duration
}

// Measure runs the scenario and measures its rounds up to Config.Rounds. A violation is an error.
func (s *Scenario) Measure() (*Measurement, error) {
	config := &s.Config
	result, err := sim.Run(*config)
	if err != nil {
		return nil, err
	}
	if result.Violation != nil {
		return nil, result.Violation
	}
	m := &Measurement{Samples: map[string][]float64{},
		Counts: map[string]int{"rounds due": int(config.Rounds), SkippedRounds: 0, UnpricedRounds: 0, MissedDeadlines: 0,
			ExcludedReports: 0}}
	for name, count := range result.Events {
		m.Counts["event "+name] = count
	}
	for behavior, count := range result.Firings {
		m.Counts["behavior "+string(behavior)] = count
	}
	for round := uint64(1); round <= config.Rounds; round++ {
		if published := result.FindRound(round); published != nil && len(published.StoredAt) > 0 {
			s.measureRound(m, result, published)
		} else {
			m.Counts[SkippedRounds]++
		}
	}
	var present []int
	for id, node := range result.Nodes {
		if slices.Contains(config.Byzantine, id) || node.Status.Committee == nil {
			continue
		}
		present = append(present, id)
		m.addSample("sent per round, kB", float64(node.SentBytes)/1000/float64(config.Rounds))
		m.addSample("sent per round, packets", float64(node.SentPacketCount)/float64(config.Rounds))
		m.addDuration("modeled CPU per round, ms", node.CPUTime/time.Duration(config.Rounds))
	}
	for _, bound := range computePropagationBounds(present, config.Committees[0].Weights, result.Committees[0].TotalWeight(),
		config.GetDelay) {
		m.addDuration(PropagationBound, bound)
	}
	return m, nil
}

func (s *Scenario) measureRound(m *Measurement, result *sim.Result, published *sim.RoundResult) {
	config, header := &s.Config, &published.Round.Header
	m.addSample("views of the seal", float64(published.SealView+1))
	m.addSample("views of the price block", float64(published.Round.Certificate.View+1))
	m.addSample("counted members", float64(header.Counted.Count()))
	if published.HasNoPrice() {
		m.Counts[UnpricedRounds]++
	}
	// Under clock skew the members sample together, before or after the schedule.
	startedAt := published.SampledAt
	m.addDuration("sampling delay, ms", startedAt-config.GetSampleTime(header.Round))
	if config.MaxClockOffset == 0 {
		startedAt = min(startedAt, config.GetSampleTime(header.Round))
	}
	name, origin := PriceAge, startedAt
	if endsAt, hasMassPause := s.massPauseEnds[header.Round]; hasMassPause {
		name, origin = MassPauseRecovery, endsAt
	}
	// A fault that starts this late does not exempt a node that lags.
	latestExemptingFault := slices.Min(slices.Collect(maps.Values(published.StoredAt))) + recoveryTime
	faultStarts := s.findFaultStarts(startedAt - activeTime)
	var timelyWeight uint64
	for id, weight := range config.Committees[0].Weights {
		storedAt, isStored := published.StoredAt[id]
		if !isStored {
			storedAt = config.GetSampleTime(config.Rounds+1) + result.Genesis.Deadline()
		}
		if faultStart, hasFault := faultStarts[id]; hasFault && faultStart <= min(storedAt, latestExemptingFault) {
			continue
		}
		timelyWeight += weight
		m.addDuration(name, storedAt-origin)
		if name == PriceAge && storedAt-origin > m.slowestAge {
			m.slowestAge, m.SlowestRound = storedAt-origin, fmt.Sprintf("seed %d, round %d, node %d", config.Seed, header.Round, id)
		}
		if storedAt > config.GetSampleTime(header.Round)+result.Genesis.Deadline() {
			m.Counts[MissedDeadlines]++
		}
		m.Counts["timely reports"]++
		if !header.Counted.Has(id) {
			m.Counts[ExcludedReports]++
		}
	}
	m.addSample("faulty weight, %", 100-100*float64(timelyWeight)/float64(result.Committees[0].TotalWeight()))
}

// findFaultStarts returns, by node, the start of the first fault from which it has not recovered at the given time.
func (s *Scenario) findFaultStarts(at time.Duration) map[int]time.Duration {
	starts := map[int]time.Duration{}
	for _, fault := range s.Config.Faults {
		for _, id := range fault.Nodes {
			start, isKnown := starts[id]
			isActive := fault.Duration == 0 || fault.At+fault.Duration+recoveryTime > at
			if isActive && (!isKnown || fault.At < start) {
				starts[id] = fault.At
			}
		}
	}
	for _, id := range s.Config.Byzantine {
		starts[id] = 0
	}
	return starts
}

func (m *Measurement) addSample(name string, value float64) {
	m.Samples[name] = append(m.Samples[name], value)
}

func (m *Measurement) addDuration(name string, value time.Duration) {
	m.addSample(name, float64(value)/float64(time.Millisecond))
}

// Add merges other into m.
func (m *Measurement) Add(other *Measurement) {
	if other.slowestAge > m.slowestAge {
		m.slowestAge, m.SlowestRound = other.slowestAge, other.SlowestRound
	}
	for name, samples := range other.Samples {
		m.Samples[name] = append(m.Samples[name], samples...)
	}
	for name, count := range other.Counts {
		m.Counts[name] += count
	}
}

// GetPercentile returns a percentile, from 0 to 100, of the samples with the given name, or 0 if there are none.
func (m *Measurement) GetPercentile(name string, percent int) float64 {
	samples := slices.Sorted(slices.Values(m.Samples[name]))
	if len(samples) == 0 {
		return 0
	}
	return samples[min(len(samples)*percent/100, len(samples)-1)]
}

// Summarize returns the main figures in one line.
func (m *Measurement) Summarize() string {
	return fmt.Sprintf("price age p50 %.0f ms, max %.0f ms, %d rounds skipped, %d with a no_price, %d timely reports not counted",
		m.GetPercentile(PriceAge, 50), m.GetPercentile(PriceAge, 100),
		m.Counts[SkippedRounds], m.Counts[UnpricedRounds], m.Counts[ExcludedReports])
}
