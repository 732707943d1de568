package verify

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// Analysis is the result of RunInvariants. Its methods give a caller that measures the run the same view of rounds and
// faults as the checks had. They are not safe for concurrent use.
type Analysis struct {
	// Checks holds the result of each check.
	Checks []*Promise
	v      *verifier
}

// Round describes one round number, whether or not it was published.
type Round struct {
	// Header is nil unless the round is on the chain, at least as the uncertified base of a restart.
	Header *proof.Header
	// Body is the JSON of the certified round with all its results, or empty.
	Body          string
	CommitteeHash proof.Hash
	// FirstReceivedMs is when any client first had the round, or 0.
	FirstReceivedMs int64
	// SampledAt is the median instant of Reports, or the sample time without any. It counts from the genesis time.
	SampledAt time.Duration
	// Reports holds, by name, the traced reports of the members that were honest in the round.
	Reports map[string]*record.Report
	// IsConnected means that an honest quorum was connected until the round was received or late. IsDue also requires tolerable clocks.
	IsConnected, IsDue bool
	// IsHealthy marks, by node index, the members and gateways that were free of faults and connected to that quorum.
	IsHealthy []bool
}

// ListRounds returns rounds 1 to lastNumber, or to the end of the chain if that is later.
func (a *Analysis) ListRounds(lastNumber int64) []Round {
	if len(a.v.chain) > 0 {
		lastNumber = max(lastNumber, a.v.chain[len(a.v.chain)-1].Round)
	}
	rounds := make([]Round, lastNumber)
	for index := range rounds {
		s := a.v.getSchedule(int64(index + 1))
		rounds[index] = Round{CommitteeHash: s.committee.ComputeHash(), FirstReceivedMs: a.v.firstReceivedMs[s.number],
			SampledAt: s.sampledAt, Reports: s.reports, IsConnected: s.isConnected, IsDue: s.isDue}
		for _, node := range a.v.nodes {
			rounds[index].IsHealthy = append(rounds[index].IsHealthy, s.mustServe(node, s.committee))
		}
		if round := a.v.rounds[s.number]; round != nil {
			rounds[index].Body = round.text
		}
	}
	for _, link := range a.v.links {
		if link.Round >= 1 && link.Round <= lastNumber {
			rounds[link.Round-1].Header = link.Header
		}
	}
	return rounds
}

// GetLastReceivedRound returns the newest round that any client had, or 0.
func (a *Analysis) GetLastReceivedRound() (last int64) {
	for number := range a.v.firstReceivedMs {
		last = max(last, number)
	}
	return last
}

// GetCommitteeHashAt identifies the committee that follows the newest round that a client had received by timeMs.
func (a *Analysis) GetCommitteeHashAt(timeMs int64) proof.Hash {
	return a.v.getCommitteeAt(timeMs).ComputeHash()
}

// CountAccusedMembers returns the number of members against which a node served a valid proof of equivocation.
func (a *Analysis) CountAccusedMembers() int { return len(a.v.accused) }

// IsHealthy reports whether the node had no fault of its own during interval.
func (a *Analysis) IsHealthy(name string, interval Interval) bool {
	return a.v.isHealthy(name, interval)
}

// MeasureRecoveryMs returns the longest time from an honest quorum's return until a client received a round that was then
// the newest scheduled one, or a later one. Unlike the checks, it gives no node time to reconnect.
func (a *Analysis) MeasureRecoveryMs() (longestMs int64) {
	v := a.v
	faults := slices.DeleteFunc(slices.Clone(v.faults[""]), func(fault *Fault) bool {
		return fault.Certain == Interval{} || fault.Effect != Byzantine && !slices.Contains(haltingEffects, fault.Effect)
	})
	var instants []int64
	for _, fault := range faults {
		instants = append(instants, fault.Certain[0], fault.Certain[1]+1)
	}
	slices.Sort(instants)
	hadQuorum := true
	for _, atMs := range slices.Compact(instants) {
		if atMs >= v.endMs {
			break
		}
		var active []*Fault
		for _, fault := range faults {
			if fault.Certain.contains(Interval{atMs, atMs}) {
				active = append(active, fault)
			}
		}
		_, hasQuorum := v.findQuorum(v.getCommitteeAt(atMs), active)
		if hasQuorum && !hadQuorum {
			receivedMs := v.endMs
			for number, firstMs := range v.firstReceivedMs {
				if number >= v.getRoundAt(atMs) {
					receivedMs = min(receivedMs, firstMs)
				}
			}
			longestMs = max(longestMs, receivedMs-atMs)
		}
		hadQuorum = hasQuorum
	}
	return longestMs
}
