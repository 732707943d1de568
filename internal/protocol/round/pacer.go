// Package round holds the commit-reveal side of the protocol as pure state machines: the pacer that
// starts rounds, the pool of entries, and the collector that decides when to freeze them.
package round

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/timer"
)

const (
	// baseLead covers two one-way delays between continents: the ticks and their echoes.
	baseLead = 300 * time.Millisecond
	// leadPerMember keeps the ticks of a large committee from queueing in front of its commits.
	leadPerMember = time.Millisecond
	maxPulseCount = 16
	// earlyPulseMargin is how long before their expected time the feed has usable quotes.
	earlyPulseMargin = time.Second
)

type pulse struct {
	round uint64
	at    time.Duration
	// isEarly is true if the pulse came well under a period after the previous one.
	isEarly bool
}

// Pacer synchronizes sampling without trusting any one clock (Srikanth and Toueg). A member ticks a
// round by its own clock or once more than W/3 have, and a quorum of ticks is the round's pulse.
type Pacer struct {
	genesis   *chain.Genesis
	clock     *timer.Clock
	committee *chain.Committee
	self      int
	// ticks holds each member's highest tick.
	ticks []uint64
	// aboveOwnWeight and abovePulseWeight avoid a sort for each tick that crosses no threshold.
	aboveOwnWeight, abovePulseWeight uint64
	ownTick                          uint64
	// provenRound is known to have pulsed at an honest member.
	provenRound uint64
	// pulses ends with the newest pulse, and holds those of unpublished rounds.
	pulses []pulse
}

// NewPacer returns a pacer that needs SetCommittee before any other call.
func NewPacer(genesis *chain.Genesis, clock *timer.Clock) *Pacer {
	return &Pacer{genesis: genesis, clock: clock, pulses: []pulse{{}}}
}

// SetCommittee recounts at a handover. ticks holds each member's highest tick; self is -1 for an observer.
func (p *Pacer) SetCommittee(committee *chain.Committee, self int, ticks []uint64) {
	p.committee, p.self, p.ticks = committee, self, ticks
	p.recount()
}

// Lead is how long before its sample time a round is ticked.
func (p *Pacer) Lead() time.Duration {
	return min(max(baseLead, leadPerMember*time.Duration(len(p.ticks))), p.genesis.Period()/3)
}

// OwnTick returns the highest round that this node has ticked.
func (p *Pacer) OwnTick() uint64 { return p.ownTick }

// Pulse returns the highest round that has pulsed.
func (p *Pacer) Pulse() uint64 { return p.pulses[len(p.pulses)-1].round }

// ReceiveTick records another member's tick.
func (p *Pacer) ReceiveTick(member int, round uint64) {
	previous, weight := p.ticks[member], p.committee.Members[member].Weight
	if previous <= p.ownTick && round > p.ownTick {
		p.aboveOwnWeight += weight
	}
	if previous <= p.Pulse() && round > p.Pulse() {
		p.abovePulseWeight += weight
	}
	p.ticks[member] = max(previous, round)
}

// ProvePulse makes round pulse without its ticks, which may be lost or withheld.
func (p *Pacer) ProvePulse(round uint64) { p.provenRound = max(p.provenRound, round) }

// ForgetTick drops a member's tick. Otherwise the far-future ticks of clocks that were once wrong
// would add up over the years, and at more than W/3 take the chain to that future.
func (p *Pacer) ForgetTick(member int) {
	p.ticks[member] = 0
	p.recount()
}

// Advance ticks and pulses.
func (p *Pacer) Advance(wall time.Time) {
	tick := min(max(p.genesis.RoundAt(wall.Add(p.Lead()).UnixMilli()), p.provenRound), chain.MaxRound)
	if p.committee.ExceedsThird(p.aboveOwnWeight) {
		tick = max(tick, p.findHighestTick(p.committee.ExceedsThird))
	}
	if tick > p.ownTick {
		p.ownTick = tick
		p.recount()
	}
	pulseRound := p.provenRound
	if p.committee.IsQuorum(p.abovePulseWeight) {
		pulseRound = max(pulseRound, p.findHighestTick(p.committee.IsQuorum))
	}
	if pulseRound > p.Pulse() {
		if len(p.pulses) == maxPulseCount {
			p.pulses = slices.Delete(p.pulses, 1, 2)
		}
		previous := p.pulses[len(p.pulses)-1]
		isEarly := previous.round > 0 && p.clock.Now-previous.at < p.genesis.Period()-earlyPulseMargin
		p.pulses = append(p.pulses, pulse{pulseRound, p.clock.Now, isEarly})
		p.recount()
	}
	p.clock.HasReached(p.toMonotonic(p.ownTick+1, wall) - p.Lead())
}

// FindPulseTime returns when an unpublished round pulsed, or 0.
func (p *Pacer) FindPulseTime(round uint64) time.Duration {
	if index := slices.IndexFunc(p.pulses, func(entry pulse) bool { return entry.round >= round }); index >= 0 {
		return p.pulses[index].at
	}
	return 0
}

// ForgetPulses drops the pulse times of rounds up to publishedRound.
func (p *Pacer) ForgetPulses(publishedRound uint64) {
	for len(p.pulses) > 1 && p.pulses[0].round <= publishedRound {
		p.pulses = p.pulses[1:]
	}
}

// CommitRound returns the round to commit for after parentRound. The round before the pulse is
// allowed, because faulty ticks can bring the pulse one round early.
func (p *Pacer) CommitRound(parentRound uint64) uint64 {
	return max(parentRound+2, p.Pulse()) - 1
}

// FindSampleTime returns when to sample for round: on the own clock's schedule, clamped to
// [pulse, pulse + lead]. It returns 0 before the pulse.
func (p *Pacer) FindSampleTime(round uint64, wall time.Time) time.Duration {
	pulseAt := p.FindPulseTime(round)
	if pulseAt == 0 || round < p.Pulse() {
		return pulseAt
	}
	// The feed needs the lead to poll for a sample that it did not expect yet.
	if p.pulses[len(p.pulses)-1].isEarly {
		return pulseAt + p.Lead()
	}
	return min(max(p.toMonotonic(round, wall), pulseAt), pulseAt+p.Lead())
}

// toMonotonic converts round's sample time. It is capped at a day away, far beyond any timer.
func (p *Pacer) toMonotonic(round uint64, wall time.Time) time.Duration {
	const limit = 24 * time.Hour
	return p.clock.Now + min(max(time.UnixMilli(p.genesis.SampleTimeMs(round)).Sub(wall), -limit), limit)
}

// findHighestTick returns the highest round such that the members at or above it satisfy isReached.
func (p *Pacer) findHighestTick(isReached func(weight uint64) bool) uint64 {
	negatedTicks := make([]chain.Weighted[int64], len(p.ticks))
	for member, tick := range p.ticks {
		negatedTicks[member] = chain.Weighted[int64]{Value: -int64(tick), Weight: p.committee.Members[member].Weight}
	}
	negatedTick, _ := chain.FindWeightedQuantile(negatedTicks, isReached)
	return uint64(-negatedTick)
}

func (p *Pacer) recount() {
	if p.self >= 0 {
		p.ticks[p.self] = p.ownTick
	}
	p.aboveOwnWeight, p.abovePulseWeight = 0, 0
	pulseRound := p.Pulse()
	for member, tick := range p.ticks {
		if tick > p.ownTick {
			p.aboveOwnWeight += p.committee.Members[member].Weight
		}
		if tick > pulseRound {
			p.abovePulseWeight += p.committee.Members[member].Weight
		}
	}
}
