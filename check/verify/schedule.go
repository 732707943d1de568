package verify

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// never is the time of an event that did not happen. It leaves room for adding margins.
const never = math.MaxInt64 / 2

// schedule is what the faults, the clocks and the traces imply for one round number, whether or not it was published.
type schedule struct {
	number    int64
	committee *proof.Committee
	// sampleMs is the result of getSampleTimeMs, and receivedMs that of getFirstReceivedMs.
	sampleMs, receivedMs int64
	// startMs is the earliest time at which an honest member can sample.
	startMs, deadlineMs int64
	// exposure runs from a period before startMs until the round was received. A fault outside it cannot alter a member's entries.
	exposure Interval
	// health covers the time from startMs until the round was received or late.
	health
	// isDue requires a connected honest quorum whose clocks are within the tolerated skew, or within one period of each other.
	isDue bool
	// reports holds the traced reports of the members that were not Byzantine during exposure.
	reports map[string]*record.Report
	// sampledAt is the median instant of those reports, or the sample time without any. firstSampledAt is their first instant.
	// Both count from the genesis time.
	sampledAt, firstSampledAt time.Duration
}

// getDeadlineMs returns the time that a round has from its sample time.
func (v *verifier) getDeadlineMs() int64 {
	return cmp.Or(v.timeline.DeadlineMs, v.genesis.DeadlineMs())
}

// convertToMs returns the Unix time of at, which counts from the genesis time.
func (v *verifier) convertToMs(at time.Duration) int64 {
	return time.UnixMilli(v.genesis.GenesisTimeMs).Add(at).UnixMilli()
}

func convertToDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// getFirstReceivedMs returns when any client first had the round, or never.
func (v *verifier) getFirstReceivedMs(number int64) int64 {
	return cmp.Or(v.firstReceivedMs[number], never)
}

func (v *verifier) isDue(number int64) bool { return v.getSchedule(number).isDue }

// getSchedule needs the chain that checkAgreement builds. It is not safe for concurrent use.
func (v *verifier) getSchedule(number int64) *schedule {
	if s := v.schedules[number]; s != nil {
		return s
	}
	s := &schedule{number: number, committee: v.getCommittee(number), sampleMs: v.getSampleTimeMs(number),
		receivedMs: v.getFirstReceivedMs(number)}
	v.schedules[number] = s
	clocks, extremes := v.findClockRanges(s)
	s.startMs = min(s.sampleMs, s.sampleMs-extremes[1], s.receivedMs)
	s.exposure = Interval{s.startMs - v.genesis.PeriodMs, max(s.startMs, min(s.receivedMs, v.endMs))}
	v.collectReports(s)
	v.setDeadline(s, clocks, extremes)
	// A quorum's clocks may step past a whole round.
	s.isDue = s.isDue && min(s.deadlineMs, s.receivedMs) <= v.endMs && s.sampleMs != v.getSampleTimeMs(number+1)
	return s
}

func (v *verifier) collectReports(s *schedule) {
	s.reports, s.sampledAt = map[string]*record.Report{}, convertToDuration(s.sampleMs-v.genesis.GenesisTimeMs)
	var instants []time.Duration
	for _, report := range v.reports[s.number] {
		if name := v.nodes[report.Node].Name; !v.isAffected(name, s.exposure, Byzantine) {
			s.reports[name], instants = report, append(instants, report.At)
		}
	}
	if slices.Sort(instants); len(instants) > 0 {
		s.firstSampledAt, s.sampledAt = instants[0], instants[(len(instants)-1)/2]
	}
}

// setDeadline decides whether the round is due, and by when. clocks and extremes are the results of findClockRanges.
func (v *verifier) setDeadline(s *schedule, clocks map[string]Interval, extremes Interval) {
	slowestMs, fastestMs, periodMs := extremes[0], extremes[1], v.genesis.PeriodMs
	s.deadlineMs = s.sampleMs + v.getDeadlineMs() - slowestMs
	s.health = v.findRoundHealth(s, min(s.receivedMs, s.deadlineMs))
	hasQuorumWithin := func(offsets Interval) bool {
		return offsets.contains(extremes) || s.committee.IsQuorum(s.committee.SumWeight(func(index int) bool {
			name := s.committee.Members[index].Name
			return s.includes(name) && offsets.contains(clocks[name])
		}))
	}
	areClocksClose := slices.ContainsFunc(s.committee.Members, func(pivot proof.Member) bool {
		return hasQuorumWithin(Interval{clocks[pivot.Name][0], clocks[pivot.Name][0] + periodMs})
	})
	isSkewTolerated := hasQuorumWithin(Interval{-v.genesis.MaxClockSkewMs, v.genesis.MaxClockSkewMs})
	if isSkewTolerated && len(clocks) > 0 {
		originMs := s.sampleMs
		if periodMs < max(fastestMs, -slowestMs, fastestMs-slowestMs) {
			// The time counts from the common sampling instant, which a stalled network must not postpone.
			originMs = min(max(v.convertToMs(s.sampledAt), s.sampleMs), s.sampleMs-min(0, slowestMs))
		}
		// A quorum whose clocks are within a period keeps the deadline of the timeline, if that is the earlier one.
		if deadlineMs := originMs + v.genesis.DeadlineMs(); !areClocksClose || deadlineMs < s.deadlineMs {
			s.deadlineMs = deadlineMs
			s.health = v.findRoundHealth(s, min(s.receivedMs, s.deadlineMs))
		}
	}
	s.isDue = s.isConnected && (areClocksClose || isSkewTolerated)
}

// findRoundHealth returns the health from the start of the round until endMs.
func (v *verifier) findRoundHealth(s *schedule, endMs int64) health {
	window := Interval{s.startMs, max(s.startMs, endMs)}
	result := v.findHealth(s.committee, window)
	// Until its handover is received, the previous committee holds the round back.
	for _, handover := range v.handovers {
		if handover.number <= s.number && handover.from != s.committee && handover.receivedMs > window[0] {
			result.isConnected = result.isConnected &&
				v.hasHealthyQuorum(handover.from, Interval{window[0], min(window[1], handover.receivedMs)})
		}
	}
	return result
}

// findClockRanges returns the least and greatest offset that ClockSkew faults give each honest member around the round, and the
// extremes over all members. A step affects rounds as far away as it is large, so the window includes every step that can matter.
func (v *verifier) findClockRanges(s *schedule) (ranges map[string]Interval, extremes Interval) {
	var largestMs int64
	for _, fault := range v.skews {
		for _, offsetMs := range fault.ClockOffsetsMs {
			largestMs = max(largestMs, offsetMs, -offsetMs)
		}
	}
	if largestMs == 0 {
		return nil, Interval{}
	}
	window := Interval{s.sampleMs - largestMs - v.genesis.PeriodMs, s.sampleMs + largestMs + v.genesis.PeriodMs}
	instants := []int64{window[0]}
	for _, fault := range v.skews {
		if fault.Possible.overlaps(window) {
			instants = append(instants, max(fault.Possible[0], window[0]), min(fault.Possible[1]+1, window[1]))
		}
	}
	ranges = map[string]Interval{}
	for _, member := range s.committee.Members {
		if v.isAffected(member.Name, Interval{s.sampleMs, s.sampleMs + 1}, Byzantine) {
			continue
		}
		var offsetsMs []int64
		for _, atMs := range instants {
			offsetsMs = append(offsetsMs, v.sumSkewMs(member.Name, atMs))
		}
		own := Interval{slices.Min(offsetsMs), slices.Max(offsetsMs)}
		if len(ranges) == 0 {
			extremes = own
		}
		ranges[member.Name], extremes = own, Interval{min(extremes[0], own[0]), max(extremes[1], own[1])}
	}
	return ranges, extremes
}

// sumSkewMs returns how far the ClockSkew faults put the node's wall clock ahead at atMs.
func (v *verifier) sumSkewMs(name string, atMs int64) (offsetMs int64) {
	for _, fault := range v.skews {
		if fault.Possible.contains(Interval{atMs, atMs}) {
			offsetMs += fault.ClockOffsetsMs[name]
		}
	}
	return offsetMs
}
