package timer

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// minRoundTrip is a usual one between continents. Nearby faulty members lower the
	// measured value, which would exclude distant honest members and fail honest leaders.
	minRoundTrip = 220 * time.Millisecond
	// longestRoundTrip is that between antipodes. Faulty members gain no more by inflating theirs.
	longestRoundTrip = 330 * time.Millisecond
	// maxRoundTrip bounds what faulty members can cause while a quorum needs them.
	maxRoundTrip = time.Second
	// The margin covers processing, which grows with the committee.
	baseMargin      = 20 * time.Millisecond
	marginPerMember = 250 * time.Microsecond
	// baseLead covers two one-way delays between continents: the ticks and their amplification.
	baseLead = 300 * time.Millisecond
	// leadPerMember is the cost of an all-to-all step. It keeps the ticks of a large committee from queueing in front of its commits.
	leadPerMember = time.Millisecond
	// priceTransferTime is one pair of a reveal, 57 bits, on the slowest supported link of 100 Mbit/s.
	priceTransferTime = 570 * time.Nanosecond
	byteTransferTime  = 80 * time.Nanosecond
	// transferFactor covers the sender's link, the receiver's, and TCP's slow start.
	transferFactor = 3
	// withheldTransferCount transfer times let three flooded members spread the reveals of 99 that only they have received.
	withheldTransferCount = 12
	// A round and a committee document together have about responseBytesPerPair and responseBytesPerMember.
	responseBytesPerPair   = 32
	responseBytesPerMember = 128
	// floodedByteTime, per member, is one byte at the least share of an uplink that the faulty members of two committees flood.
	floodedByteTime = 250 * time.Nanosecond
	// includedResponseTime is the part of CatchUp that covers a response.
	includedResponseTime = time.Second
	// votingUnitCount units cover the tick quorum of a round, and the votes of its price height on the slow path.
	votingUnitCount = 4
	// Under attack, priceUnitCount units cover a price height from its freeze, with three failed views.
	// sealUnitCount more cover the votes on the seal and the grace interval of the reveals.
	priceUnitCount, sealUnitCount = 10, 4
	// viewsPerBackoff exceeds the usual run of faulty leaders, which longer timeouts would only reward.
	viewsPerBackoff = 5
	maxBackoffShift = 4
)

// MaxJointRevealBytes bounds the copies of a reveal that the driver may write together with the small messages of their step.
// Above it, those messages must leave first.
const MaxJointRevealBytes = 1 << 20

// StalledUnitCount units are longer than the slowest round under attack.
const StalledUnitCount = 20

// Timing holds every interval of the protocol. None of them affects what may be signed.
type Timing struct {
	// Unit bounds a round trip between timely members, with processing.
	Unit time.Duration
	// Lead is how long before its sample time a round is ticked.
	Lead time.Duration
	// CatchUp is the least time from the previous round to the start of a seal height. A timely member may
	// need sync for that round: two timeouts, its round trips, and another peer's response of one second.
	CatchUp time.Duration
	// HandoverCatchUp replaces CatchUp after a handover, which every new member must fetch. CatchUp is
	// shorter at short periods, because it adds to each round of a backlog.
	HandoverCatchUp time.Duration
	// MaxCatchUp bounds CatchUp after a large round.
	MaxCatchUp time.Duration
	// LateRound is how long a round usually takes after an outage, from its first tick.
	LateRound time.Duration
	// Grace runs from the start of a height. Timely members start within one delay of each other,
	// and their entries take another.
	Grace time.Duration
	// MaxGrace replaces it for a member that is farther away than Unit covers: up to the antipodes.
	MaxGrace time.Duration
	// Margin covers processing.
	Margin time.Duration
	// MinGrace runs from enough entries, and stretches Grace on a loaded network.
	MinGrace time.Duration
	// FastPathMargin runs from the end of the grace interval to the slow path. It is zero unless sending
	// every vote to every member takes longer than a round trip.
	FastPathMargin time.Duration
	// Announcement runs from the median announcement until the announcements and votes of the timely members have usually arrived.
	Announcement time.Duration
	// Union runs from the latest possible freeze to the end of the union view. It lets the first leader collect the frozen
	// sets, and every attacked height waits for it. Usually the freeze is 110 ms earlier, which leaves time for both votes.
	Union time.Duration
	// Cutoff ends the wait for entries that most prices depend on. At a 30 s period it outlasts a pause of 12 s,
	// and leaves 2.5 s for the votes if the clocks are 15 s behind.
	Cutoff time.Duration
	// Budget runs from the start of a round, and covers all its waits and votes. It is the part of the deadline that a slow clock leaves.
	Budget time.Duration
	// Overdue is when a missing entry is probably lost: one delay after the start.
	Overdue time.Duration
	// Idle is a gap between entries which shows that the own link has delivered what it had queued.
	Idle time.Duration
	// Retransmission is how long a height may make no progress before its state is requested again.
	Retransmission time.Duration

	// deadline is the time that a round has: the period, and at least chain.MinDeadline.
	deadline time.Duration
}

// GetRoundTripFloor returns the least round trip that Timing.Unit covers. It is below minRoundTrip only in a local network
// with a short period. No two members are farther apart than twice farthestRoundTrip, which is that to the farthest member.
func GetRoundTripFloor(period, farthestRoundTrip time.Duration) time.Duration {
	return min(minRoundTrip, max(period/2, 2*farthestRoundTrip))
}

// NewTiming derives the intervals from the round trip within which a quorum answers.
func NewTiming(period, roundTrip time.Duration, memberCount int) Timing {
	members, deadline := time.Duration(memberCount), max(period, chain.MinDeadline)
	margin := baseMargin + marginPerMember*members
	unit := min(max(roundTrip, GetRoundTripFloor(period, 0)), maxRoundTrip) + margin
	// The round after a handover starts late if rounds overlap, so it has less than its deadline.
	maxCatchUp := max(period/2, deadline/4)
	return Timing{
		Unit:            unit,
		Lead:            GetLead(period, memberCount),
		CatchUp:         min(12*unit, deadline/8),
		HandoverCatchUp: min(12*unit, maxCatchUp),
		MaxCatchUp:      maxCatchUp,
		LateRound:       min(8*unit, deadline/2),
		Grace:           unit,
		MaxGrace:        max(unit, longestRoundTrip+margin),
		Margin:          margin,
		MinGrace:        unit / 2,
		FastPathMargin:  max(leadPerMember*members-unit, 0),
		Announcement:    13 * unit / 16,
		Union:           19 * unit / 16,
		Cutoff:          max(5*deadline/12, 4*unit),
		Budget:          max(deadline/2, chain.MinDeadline),
		Overdue:         unit / 2,
		Idle:            unit / 8,
		Retransmission:  max(time.Second, 4*unit),
		deadline:        deadline,
	}
}

// GetCutoff returns Cutoff, shortened so that the seal, the wait for reveals and the votes fit in Budget.
// A seal that took over a quarter period was stalled, and leaves the returning members the rest.
func (t Timing) GetCutoff(sealDuration time.Duration) time.Duration {
	remainingTime := t.Budget - min(sealDuration, t.deadline/4) - votingUnitCount*t.Unit
	return min(t.Cutoff, max(remainingTime, votingUnitCount*t.Unit))
}

// GetRevealTransferTime returns how much longer than Margin every member needs to exchange its reveal with every other.
// It is 32 ms for 120 members and 400 pairs.
func (t Timing) GetRevealTransferTime(memberCount, pairCount int) time.Duration {
	return max(transferFactor*GetRevealUplinkTime(memberCount, pairCount)-t.Margin, 0)
}

// GetRevealUplinkTime returns how long an uplink needs for one uncoded reveal to every member.
func GetRevealUplinkTime(memberCount, pairCount int) time.Duration {
	return priceTransferTime * time.Duration(memberCount*pairCount)
}

// GetCertificateTransferTime is GetRevealTransferTime for the certificate that precedes each reveal.
func (t Timing) GetCertificateTransferTime() time.Duration {
	return max(transferFactor*byteTransferTime*MaxJointRevealBytes-t.Margin, 0)
}

// GetWithheldTransferTime returns how long the voters may need to fetch the reveals that faulty members sent to one member each.
func (t Timing) GetWithheldTransferTime(memberCount, pairCount int) time.Duration {
	return min(withheldTransferCount*t.GetRevealTransferTime(memberCount, pairCount), t.deadline/4)
}

// GetPairWaitLimit returns how long after the start of its round a height stops waiting for entries that a minority of the pairs
// needs. That can happen within the fault budget, so the rest of Budget covers the remaining steps under attack.
func (t Timing) GetPairWaitLimit(isSeal bool, memberCount, pairCount int) time.Duration {
	limit := t.GetExclusionWaitLimit() - withheldTransferCount*t.GetRevealTransferTime(memberCount, pairCount)
	if isSeal {
		limit -= sealUnitCount * t.Unit
	}
	return limit
}

// GetExclusionWaitLimit is GetPairWaitLimit for the commits that most pairs have needed. A round without them is of no use,
// so it reserves less.
func (t Timing) GetExclusionWaitLimit() time.Duration { return t.Budget - priceUnitCount*t.Unit }

// GetSlowestRound returns a time that is longer than any round under attack.
func (t Timing) GetSlowestRound(memberCount, pairCount int) time.Duration {
	return StalledUnitCount*t.Unit + 2*withheldTransferCount*t.GetRevealTransferTime(memberCount, pairCount)
}

// GetLead returns how long before its sample time a committee of memberCount ticks a round.
func GetLead(period time.Duration, memberCount int) time.Duration {
	return min(max(baseLead, leadPerMember*time.Duration(memberCount)), period/3)
}

// GetCatchUpTime returns CatchUp, plus the time that a flooded peer needs to serve a large round of pairCount pairs.
func (t Timing) GetCatchUpTime(memberCount, pairCount int) time.Duration {
	responseSize := responseBytesPerPair*pairCount + responseBytesPerMember*memberCount
	responseTime := floodedByteTime * time.Duration(responseSize) * time.Duration(memberCount)
	return min(t.CatchUp+max(responseTime-includedResponseTime, 0), t.MaxCatchUp)
}

// ViewTiming holds the intervals of one view.
type ViewTiming struct {
	// Collection runs from the latest possible freeze: a leader's announcement and the answers to it.
	Collection time.Duration
	// Proposal runs from the start of the view: the leader starts one delay later at most, and its proposal takes another.
	Proposal time.Duration
	// PostQuorum runs from votes of quorum weight, of which the faulty ones can all come early.
	PostQuorum time.Duration
	// Length is how long an honest leader's view takes at most: three delays, and the spread of the starts.
	Length time.Duration
}

// ForView doubles the intervals every viewsPerBackoff views. It depends on the view alone, or a
// restarted member would nullify before the others vote.
func (t Timing) ForView(view uint32) ViewTiming {
	unit := t.Unit << min(view/viewsPerBackoff, maxBackoffShift)
	return ViewTiming{Collection: unit, Proposal: unit, PostQuorum: 3 * unit / 4, Length: 7 * unit / 4}
}
