package sim

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// Measurement holds the performance figures of one or more runs, by name.
type Measurement struct {
	// Samples has one value per round, per healthy node, or per round and healthy node.
	Samples map[string][]float64
	Counts  map[string]int
}

// Measure runs config and measures its rounds up to config.Rounds at the healthy nodes: those
// that are neither Byzantine nor named in a fault. A violation is an error.
func Measure(config Config) (*Measurement, error) {
	result, err := Run(config)
	if err != nil {
		return nil, err
	}
	if result.Violation != nil {
		return nil, result.Violation
	}
	m := &Measurement{Samples: map[string][]float64{}, Counts: result.listCounts()}
	addSample := func(name string, value float64) { m.Samples[name] = append(m.Samples[name], value) }
	healthy := slices.DeleteFunc(ListNodes(0, len(result.Nodes)), func(id int) bool {
		return slices.Contains(config.Byzantine, id) || slices.ContainsFunc(config.Faults, func(fault Fault) bool { return slices.Contains(fault.Nodes, id) })
	})
	for round := uint64(1); round <= config.Rounds; round++ {
		published := result.FindRound(round)
		if published == nil {
			m.Counts["rounds missing"]++
			continue
		}
		header := &published.Round.Header
		addSample("views of the seal", float64(published.SealView+1))
		addSample("views of the price block", float64(published.Round.Certificate.View+1))
		addSample("counted members", float64(header.Counted.Count()))
		if config.MaxClockOffset == 0 {
			for _, reveal := range published.Transcript.Reveals {
				if slices.Contains(healthy, reveal.Member) {
					addSample("sampling delay, ms", float64(reveal.SampledAtMs-genesisTime.Add(config.GetSampleTime(round)).UnixMilli()))
				}
			}
		}
		// Under clock skew the members may sample before the schedule.
		sampledAt := min(config.GetSampleTime(round), published.SampledAt)
		for _, id := range healthy {
			if storedAt, isStored := published.StoredAt[id]; isStored {
				addSample("price age, ms", float64(storedAt-sampledAt)/float64(time.Millisecond))
			} else {
				m.Counts["rounds missing at a healthy node"]++
			}
		}
	}
	for _, id := range healthy {
		addSample("sent per round, kB", float64(result.Nodes[id].SentBytes)/1000/float64(config.Rounds))
		addSample("sent per round, packets", float64(result.Nodes[id].SentPacketCount)/float64(config.Rounds))
		addSample("modeled CPU per round, ms", float64(result.Nodes[id].CPUTime)/float64(time.Millisecond)/float64(config.Rounds))
	}
	return m, nil
}

// Add merges other into m.
func (m *Measurement) Add(other *Measurement) {
	for name, samples := range other.Samples {
		m.Samples[name] = append(m.Samples[name], samples...)
	}
	for name, count := range other.Counts {
		m.Counts[name] += count
	}
}

// listCounts returns what the run exercised, by name.
func (r *Result) listCounts() map[string]int {
	counts := map[string]int{"simulator events": r.EventCount, "crashes": r.CrashCount,
		"crashes with a disk fault": r.DiskFaultCount, "evidence": r.EvidenceCount, "rounds": len(r.Rounds)}
	for _, published := range r.Rounds {
		header := &published.Round.Header
		counts["rounds skipped"] += int(header.Round - header.PreviousRound - 1)
		counts["rounds decided after view 0"] += int(min(1, published.SealView+published.Round.Certificate.View))
		if header.IsHandover() {
			counts["rounds with a handover"]++
		}
		if slices.Contains(published.Round.Results, chain.Result{}) {
			counts["rounds with a no_price"]++
		}
	}
	for behavior, count := range r.Firings {
		counts["behavior "+string(behavior)] = count
	}
	for name, count := range r.Events {
		counts["event "+name] = count
	}
	return counts
}
