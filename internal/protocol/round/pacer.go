// Package round decides when to sample and when to freeze a set of entries. It affects whose
// reports count and how soon, never whether members agree.
package round

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

const (
	// earlyPulseMargin is how long before their expected time the feed has usable quotes.
	earlyPulseMargin = time.Second
	// stalledUnitCount is longer than the slowest round under attack.
	stalledUnitCount = 20
)

// Pacer synchronizes sampling without trusting any one clock (Srikanth and Toueg). A member ticks a
// round by its own clock or once more than W/3 have, and a quorum of ticks is the round's pulse.
type Pacer struct {
	genesis *chain.Genesis
	members *peers.Members
	ownTick uint64
	// pulse is the highest round that has pulsed, at pulseAt.
	pulse   uint64
	pulseAt time.Duration
	// echoRound is the highest round that more than W/3 have ticked, first seen at echoAt. isEarly is
	// true if that was well under a period after the previous pulse.
	echoRound uint64
	echoAt    time.Duration
	isEarly   bool
}

// NewPacer returns a pacer that needs SetMembers before any other call.
func NewPacer(genesis *chain.Genesis) *Pacer { return &Pacer{genesis: genesis} }

// SetMembers selects the committee whose ticks count.
func (p *Pacer) SetMembers(members *peers.Members) { p.members = members }

// OwnTick returns the round that this node has ticked.
func (p *Pacer) OwnTick() uint64 { return p.ownTick }

// Pulse returns the highest round that has pulsed.
func (p *Pacer) Pulse() uint64 { return p.pulse }

// Progress is the state of the chain that ticks depend on.
type Progress struct {
	// ParentRound is the newest published round. IsSealed means that the next one has a final seal.
	ParentRound uint64
	IsSealed    bool
	// CommitRound has commits of more than W/3, or is 0. An honest member commits only after the
	// pulse, so they replace ticks that were lost.
	CommitRound uint64
}

// Advance ticks and pulses.
func (p *Pacer) Advance(wall time.Time, progress Progress) {
	// A clock that was wrong leaves no tick behind. Those of many members would add up to a pulse in the future.
	skew := time.Duration(p.genesis.MaxClockSkewMs) * time.Millisecond
	plausibleRound := p.genesis.RoundAt(wall.Add(p.genesis.Period() + 2*skew).UnixMilli())
	if p.ownTick > plausibleRound {
		p.ownTick, p.echoRound = 0, p.pulse
	}
	p.ownTick = max(p.ownTick, progress.ParentRound, p.pulse)
	p.ownTick = max(p.ownTick, p.readClock(wall, progress))

	echoRound, quorumRound := p.countTicks()
	if echoRound > p.ownTick && echoRound <= plausibleRound {
		p.ownTick = echoRound
		_, quorumRound = p.countTicks()
	}
	now, echoRound := p.members.Clock.Now, min(echoRound, p.ownTick)
	pulse := max(quorumRound, progress.CommitRound)
	// After an outage, faulty ticks could complete a quorum for any round in it. But they and one fast clock
	// can keep the echo ahead for good, so a round that the slowest honest clock may be at is never stale.
	isStale := pulse+1 < echoRound && pulse < p.genesis.RoundAt(wall.Add(-2*skew).UnixMilli()) && pulse != progress.CommitRound
	hasPulsed := pulse > max(p.pulse, progress.ParentRound) && !isStale
	if hasPulsed {
		echoRound = pulse
	}
	if echoRound > p.echoRound {
		p.echoRound, p.echoAt, p.isEarly = echoRound, now, p.pulse > 0 && now-p.pulseAt < p.genesis.Period()-earlyPulseMargin
	}
	if hasPulsed {
		p.pulse, p.pulseAt, p.ownTick = pulse, now, max(p.ownTick, pulse)
		// After a skipped round the first ticks of the next can complete a pulse for it. Waiting for the
		// rest keeps the commits from splitting between the two.
		if p.genesis.RoundAt(wall.Add(p.genesis.Period()/2).UnixMilli()) > pulse {
			p.isEarly, p.echoAt = true, max(p.echoAt, now-p.members.Timing.Unit/2)
		}
	}
}

// readClock returns the round to tick by the own clock, or 0. A member ticks only when it is ready
// to commit, so a slow round makes the members skip the next together instead of sampling it late.
func (p *Pacer) readClock(wall time.Time, progress Progress) uint64 {
	clock, timing := p.members.Clock, p.members.Timing
	// Members that missed the pulse move on to later rounds, and a stalled seal needs their commits.
	stalledAt := p.pulseAt + p.genesis.Period() + stalledUnitCount*timing.Unit
	if progress.IsSealed || p.pulse > progress.ParentRound && !clock.HasReached(stalledAt) {
		return 0
	}
	// A clock that is a period ahead of the slowest must not overtake the round that those are ticking.
	offset := timing.Lead
	if p.ownTick > progress.ParentRound {
		offset = -timing.Lead
	}
	round := min(p.genesis.RoundAt(wall.Add(offset).UnixMilli()), chain.MaxRound)
	clock.ScheduleAt(p.toMonotonic(max(round, p.ownTick)+1, wall) - offset)
	return round
}

// countTicks returns the highest rounds that more than W/3, and a quorum, have ticked; or 0 if neither is above the pulse.
func (p *Pacer) countTicks() (echoRound, quorumRound uint64) {
	committee := p.members.Committee
	getTick := func(member int) uint64 {
		if member == p.members.Self {
			return p.ownTick
		}
		return min(p.members.Peers[member].Status.GetTick(), chain.MaxRound)
	}
	var weight uint64
	for member := range committee.Members {
		if getTick(member) > p.pulse {
			weight += p.members.GetWeight(member)
		}
	}
	if !committee.ExceedsThird(weight) {
		return 0, 0
	}
	// Negated ticks sort from the highest.
	ticks := make([]chain.Weighted[int64], len(committee.Members))
	for member := range ticks {
		ticks[member] = chain.Weighted[int64]{Value: -int64(getTick(member)), Weight: p.members.GetWeight(member)}
	}
	echoTick, _ := chain.FindWeightedQuantile(ticks, committee.ExceedsThird)
	quorumTick, _ := chain.FindWeightedQuantile(ticks, committee.IsQuorum)
	return uint64(-echoTick), uint64(-quorumTick)
}

// GetCollectionStart returns a time that every timely member's sample follows by one delay at most.
func (p *Pacer) GetCollectionStart() time.Duration { return p.pulseAt + p.members.Timing.Lead }

// GetSampleTime returns when to sample, once the round has pulsed: on the own clock's schedule, but at
// most one lead after the echo. Echoes follow the first pulse within one delay, and pulses within two.
func (p *Pacer) GetSampleTime(wall time.Time) time.Duration {
	sampleAt := p.echoAt + p.members.Timing.Lead
	// The feed needs the lead to poll for a sample that it did not expect yet.
	if !p.isEarly {
		sampleAt = min(sampleAt, p.toMonotonic(p.echoRound, wall))
	}
	return max(sampleAt, p.pulseAt)
}

// toMonotonic converts round's sample time. It is capped at a day away, far beyond any timer.
func (p *Pacer) toMonotonic(round uint64, wall time.Time) time.Duration {
	const limit = 24 * time.Hour
	return p.members.Clock.Now + min(max(time.UnixMilli(p.genesis.SampleTimeMs(round)).Sub(wall), -limit), limit)
}
