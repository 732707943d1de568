// Package round decides when to sample and when to freeze a set of entries. It affects whose
// reports count and how soon, never whether members agree.
package round

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/timer"
)

// earlyPulseMargin is how long before their expected time the feed has usable quotes.
const earlyPulseMargin = time.Second

// clockDecayRounds is the number of own commits that lower a member's highest clock reading by one period.
const clockDecayRounds = 100

// minSampleWindow is how long after its sample time a round can still be sampled, if the period is shorter.
// It leaves 2 s of chain.MinDeadline for the round itself.
const minSampleWindow = 3 * time.Second

// Pacer synchronizes sampling without trusting any one clock (Srikanth and Toueg). A member ticks a round by its own
// clock, or echoes the round that more than W/3 have ticked. A quorum of ticks is the round's pulse.
type Pacer struct {
	genesis *chain.Genesis
	members *peers.Members
	ownTick uint64
	// pulse is the highest round that has pulsed, at pulseAt.
	pulse   uint64
	pulseAt time.Duration
	// echoRound is the highest round that more than W/3 have ticked. The sample follows echoAt by one lead at most.
	echoRound uint64
	echoAt    time.Duration
	// usesWholeLead is true if the sample must not be taken earlier than that.
	usesWholeLead bool
	// resumeRound is the lowest round to tick by the own clock after resumeParent was published, until resumeEndAt.
	resumeParent, resumeRound uint64
	resumeEndAt               time.Duration
	// expiredPulse preceded the publication of a parent, and was below its resumeRound.
	expiredPulse uint64
	// collectingSince is pulseAt as of the own commit.
	collectingSince time.Duration
	// isPulseSuperseded means that the own clock and tick are in a later round, and that no round has commits of more than W/3.
	isPulseSuperseded bool
	// commitWallOrigin is the own WallOrigin as of the own last commit, or of the start.
	commitWallOrigin time.Time
}

// NewPacer returns a pacer that needs SetMembers before any other call.
func NewPacer(genesis *chain.Genesis) *Pacer { return &Pacer{genesis: genesis} }

// SetMembers selects the committee whose ticks count after parentRound.
func (p *Pacer) SetMembers(members *peers.Members, parentRound uint64) {
	p.members = members

	// The previous committee must not choose a later round: a node that catches up may have heard its leaked keys.
	p.pulse = min(p.pulse, parentRound)
	p.echoRound = min(p.echoRound, parentRound)
}

// OwnTick returns the round that this node has ticked.
func (p *Pacer) OwnTick() uint64 { return p.ownTick }

// Pulse returns the highest round that has pulsed.
func (p *Pacer) Pulse() uint64 { return p.pulse }

// Progress is the state of the chain that ticks depend on.
type Progress struct {
	// ParentRound is that of the slot before the newest open one, or the last before a restart.
	// IsSealed means that the newest slot has a final seal.
	ParentRound uint64
	IsSealed    bool
	// FollowsGap means that rounds were skipped before ParentRound.
	FollowsGap bool
	// IsRecovering means that this member has started, and still awaits its peers' answers.
	IsRecovering bool
	// HasCommitted means that this member has committed for a round after ParentRound.
	HasCommitted bool
	// CommitRound has commits of more than W/3, or is 0. An honest member commits only after the
	// pulse, so they replace ticks that were lost.
	CommitRound uint64
}

// Advance ticks and pulses.
func (p *Pacer) Advance(wall time.Time, progress Progress) {
	if p.commitWallOrigin.IsZero() {
		p.commitWallOrigin = p.members.Clock.WallOrigin
	}
	if progress.ParentRound != p.resumeParent {
		p.planResume(wall, progress)
	}

	horizon := p.GetHorizon(wall)
	// The ticks that wrong clocks have left behind at many members would add up to a pulse in the future.
	if p.ownTick > horizon {
		p.ownTick = 0
		p.echoRound = p.pulse
	}
	p.ownTick = max(p.ownTick, progress.ParentRound, p.pulse)
	p.ownTick = max(p.ownTick, p.readClock(wall, progress))

	echoRound, quorumRound := p.countTicks()
	if echoRound > p.ownTick && echoRound <= horizon {
		p.ownTick = echoRound
		_, quorumRound = p.countTicks()
	}
	echoRound = min(echoRound, p.ownTick)

	pulse := progress.CommitRound
	if quorumRound > pulse && !p.isStale(quorumRound, echoRound, wall) {
		pulse = quorumRound
	}
	if pulse > max(p.pulse, progress.ParentRound) {
		p.recordEcho(pulse)
		p.recordPulse(pulse, wall)
	} else {
		p.recordEcho(echoRound)
	}
	if !progress.HasCommitted {
		p.collectingSince = p.pulseAt
	}
	p.isPulseSuperseded = p.pulse < min(p.ownTick, p.getRoundAt(wall.Add(-p.getSlack()))) && progress.CommitRound == 0
}

// HasPulsed reports whether there is a round to commit for. A pulse expires if this member could not commit for a whole
// period and the slack, usually because the parent had stalled. Its round would delay the current one.
func (p *Pacer) HasPulsed(progress Progress) bool {
	isInUse := progress.HasCommitted || progress.CommitRound != 0
	isExpired := p.pulse == p.expiredPulse || p.members.Clock.HasReached(p.pulseAt+p.genesis.Period()+p.getSlack())
	return p.pulse > progress.ParentRound && (isInUse || !isExpired)
}

// isStale refuses a quorum for an old round, which faulty ticks can complete after an outage. Faulty ticks and one fast
// clock can keep echoRound ahead of every pulse, so a round that the slowest honest clock may be at is never stale.
func (p *Pacer) isStale(pulse, echoRound uint64, wall time.Time) bool {
	return pulse+1 < max(echoRound, p.ownTick) && pulse < p.getRoundAt(wall.Add(-p.GetClockSpread()))
}

func (p *Pacer) recordEcho(round uint64) {
	if round <= p.echoRound {
		return
	}
	p.echoRound = round
	p.echoAt = p.members.Clock.Now
	// The feed needs the lead to poll for a sample that it did not expect yet.
	p.usesWholeLead = p.pulse > 0 && p.echoAt-p.pulseAt < p.genesis.Period()-earlyPulseMargin
}

func (p *Pacer) recordPulse(round uint64, wall time.Time) {
	p.pulse = round
	p.pulseAt = p.members.Clock.Now
	p.ownTick = max(p.ownTick, round)

	// The first ticks of the next round can complete the pulse of an old one. Waiting for the other ticks keeps the commits
	// from splitting between the two. Faulty ticks can make echoAt seconds old, and honest ones at most one delay.
	isOld := p.getRoundAt(wall.Add((p.genesis.Period()-p.getSlack())/2)) > round
	if isOld {
		p.usesWholeLead = true
		p.echoAt = max(p.echoAt, p.pulseAt-p.members.Timing.Unit/2)
	}
}

// readClock returns the round to tick by the own clock, or 0. A member ticks only when it is ready to commit, and then
// the round that its clock is in, so a slow round leaves no backlog.
func (p *Pacer) readClock(wall time.Time, progress Progress) uint64 {
	clock := p.members.Clock
	timing := p.members.Timing

	// Members that missed the pulse move on to later rounds, and a stalled seal needs their commits. A later
	// pulse does not restart this wait, because it may expire at the member whose commit is needed.
	stalledAt := p.collectingSince + p.genesis.Period() + timer.StalledUnitCount*timing.Unit
	isCollectingCommits := p.HasPulsed(progress) && !clock.HasReached(stalledAt)
	if progress.IsSealed || isCollectingCommits {
		return 0
	}

	// A tick is never lowered, so the first one waits for the statuses that limit it. A pulse needs them too.
	if progress.IsRecovering && !p.hasQuorumOfStatuses() {
		return 0
	}

	// A clock that is a period ahead of the slowest must not overtake the round that those are ticking.
	offset := timing.Lead
	if p.ownTick > max(progress.ParentRound, p.pulse) || p.HasPulsed(progress) {
		offset = -timing.Lead
	}
	wall = p.limitToQuorum(wall.Add(offset), progress.ParentRound+1).Add(-offset)
	round := min(p.getRoundAt(wall.Add(offset)), chain.MaxRound)
	clock.ScheduleAt(p.toMonotonic(max(round, p.ownTick)+1, wall) - offset)
	// A late round is not skipped while it can be sampled. The unit is for its pulse.
	if p.getRoundAt(wall.Add(offset+timing.Unit-p.getSlack())) <= progress.ParentRound+1 {
		round = min(round, progress.ParentRound+1)
	}
	if round < p.resumeRound && !clock.HasReached(p.resumeEndAt) {
		clock.ScheduleAt(p.resumeEndAt)
		return 0
	}
	return round
}

// getSlack returns how long after the next sample time a round can still be sampled.
func (p *Pacer) getSlack() time.Duration { return max(minSampleWindow-p.genesis.Period(), 0) }

// limitToQuorum returns wall, but in a round after nextRound only as far as the clocks of a quorum have come. Otherwise faulty
// members could echo one fast clock's tick to skip rounds, or echo it to some members only and split the commits.
func (p *Pacer) limitToQuorum(wall time.Time, nextRound uint64) time.Time {
	if p.getRoundAt(wall) <= nextRound {
		return wall
	}
	quorumWall := wall.Add(-p.findQuorumLag(getLatestOrigin))
	return time.UnixMilli(max(quorumWall.UnixMilli(), p.genesis.SampleTimeMs(nextRound)))
}

// planResume runs once per parent, so a clock step skips nothing. If the chain is leaving an outage, it chooses the first
// round that can still meet its deadline. A later start would make the following rounds late too.
func (p *Pacer) planResume(wall time.Time, progress Progress) {
	timing := p.members.Timing
	// The rules below count a round as late from the next sample time on.
	wall = wall.Add(p.genesis.Period() - p.genesis.Deadline())
	wall = p.limitToQuorum(wall, progress.ParentRound+1)
	p.resumeParent = progress.ParentRound
	p.resumeRound = 0
	// A clock that was ahead at this moment must not withhold the ticks after its correction.
	p.resumeEndAt = p.members.Clock.Now + timing.LateRound + timing.Lead
	if progress.FollowsGap || p.getRoundAt(wall) > progress.ParentRound+1 {
		p.resumeRound = p.getRoundAt(wall.Add(timing.LateRound))
	}

	// Members that restarted during the outage saw its pulse later than the others, so its age would split the commits.
	if p.pulse < p.resumeRound {
		p.expiredPulse = p.pulse
	}
}

// findQuorumLag returns how far the own clock is ahead of the latest time that the clocks of a quorum have reached. Honest
// clocks of more than W/3 have reached that time, and faulty claims can lower it only to the slowest honest clock.
// It returns 0 without the statuses of a quorum.
func (p *Pacer) findQuorumLag(getOrigin func(*peers.Peer) time.Time) time.Duration {
	lag, hasQuorum := chain.FindWeightedQuantile(p.listClockLags(getOrigin), p.members.Committee.IsQuorum)
	if !hasQuorum {
		return 0
	}

	// One unit covers the error of a status's estimated delay.
	unit := p.members.Timing.Unit
	return min(max(lag, unit)-unit, p.GetClockSpread())
}

// IsPastDeadline reports whether the own clock and those of a quorum have passed the time to sample round. A status that an outage
// has delayed looks like a slow clock, so each member's highest reading counts.
func (p *Pacer) IsPastDeadline(round uint64, wall time.Time) bool {
	lag := p.findQuorumLag(getMaxOrigin)
	wall = wall.Add(-p.getSlack())
	return p.getRoundAt(wall.Add(-lag)) > round && !p.isHonestClockBeforeDeadline(round, wall)
}

// isHonestClockBeforeDeadline reports whether the clocks of members of more than W/3 are not past round, even by their MaxWallOrigin.
// It covers an own clock that is farther ahead than the spread, to which the quorum's lag is limited against faulty claims.
func (p *Pacer) isHonestClockBeforeDeadline(round uint64, wall time.Time) bool {
	// A recent step of the own clock may be a suspension of this host, during which the other clocks have advanced.
	margin := p.members.Timing.Unit + max(p.members.Clock.WallOrigin.Sub(p.commitWallOrigin), 0)
	var weight uint64
	for _, lag := range p.listClockLags(getMaxOrigin) {
		if p.getRoundAt(wall.Add(margin-lag.Value)) <= round {
			weight += lag.Weight
		}
	}
	return p.members.Committee.ExceedsThird(weight)
}

// RestartClockReadings follows the own commit, and lowers each member's highest reading, because a clock can step back.
// Below the own clock it does so slowly, because delayed statuses give low readings too, also in consecutive rounds.
func (p *Pacer) RestartClockReadings() {
	p.commitWallOrigin = p.members.Clock.WallOrigin
	for _, peer := range p.members.Peers {
		peer.LimitMaxWallOrigin(p.commitWallOrigin, p.genesis.Period()/clockDecayRounds)
	}
}

func getMaxOrigin(peer *peers.Peer) time.Time { return peer.MaxWallOrigin }

func getLatestOrigin(peer *peers.Peer) time.Time { return peer.WallOrigin }

func (p *Pacer) hasQuorumOfStatuses() bool {
	_, hasQuorum := chain.FindWeightedQuantile(p.listClockLags(getLatestOrigin), p.members.Committee.IsQuorum)
	return hasQuorum
}

// listClockLags returns how far the own clock is ahead of each member's with a status. The monotonic clock extrapolates
// the statuses, so a step of the own wall clock is not taken for a step of all.
func (p *Pacer) listClockLags(getOrigin func(*peers.Peer) time.Time) []chain.Weighted[time.Duration] {
	lags := make([]chain.Weighted[time.Duration], 0, len(p.members.Peers))
	for member, peer := range p.members.Peers {
		lag := chain.Weighted[time.Duration]{Weight: p.members.GetWeight(member)}
		switch {
		case member == p.members.Self:
		case peer.Status == nil:
			continue
		default:
			lag.Value = p.members.Clock.WallOrigin.Sub(getOrigin(peer))
		}
		lags = append(lags, lag)
	}
	return lags
}

// countTicks returns the highest rounds that more than W/3, and a quorum, have ticked; or 0 if neither is above the pulse.
func (p *Pacer) countTicks() (echoRound, quorumRound uint64) {
	committee := p.members.Committee
	var weight uint64
	for member := range committee.Members {
		if p.getTick(member) > p.pulse {
			weight += p.members.GetWeight(member)
		}
	}
	if !committee.ExceedsThird(weight) {
		return 0, 0
	}

	// Negated ticks sort from the highest.
	ticks := make([]chain.Weighted[int64], len(committee.Members))
	for member := range ticks {
		ticks[member] = chain.Weighted[int64]{Value: -int64(p.getTick(member)), Weight: p.members.GetWeight(member)}
	}
	echoTick, _ := chain.FindWeightedQuantile(ticks, committee.ExceedsThird)
	quorumTick, _ := chain.FindWeightedQuantile(ticks, committee.IsQuorum)
	return uint64(-echoTick), uint64(-quorumTick)
}

func (p *Pacer) getTick(member int) uint64 {
	if member == p.members.Self {
		return p.ownTick
	}
	// The ticks that faulty members left before a partition would complete a pulse on a side without a quorum.
	peer := p.members.Peers[member]
	if !peer.IsConnected {
		return 0
	}
	return min(peer.Status.GetTick(), chain.MaxRound)
}

// GetCollectionStart returns a time that every timely member's sample follows by one delay at most.
func (p *Pacer) GetCollectionStart() time.Duration { return p.pulseAt + p.members.Timing.Lead }

// GetScheduledStart returns when the own clock reaches the sample time of round, or 0 if that is over a period away.
// Such a slow clock must not hold back every round.
func (p *Pacer) GetScheduledStart(round uint64, wall time.Time) time.Duration {
	startAt := p.toMonotonic(round, wall)
	if startAt > p.members.Clock.Now+p.genesis.Period() {
		return 0
	}
	return startAt
}

// GetQuorumSampleTime returns when the own clock and those of a quorum have reached the sample time of round.
func (p *Pacer) GetQuorumSampleTime(round uint64, wall time.Time) time.Duration {
	return p.toMonotonic(round, wall) + p.findQuorumLag(getLatestOrigin)
}

// GetSampleTime returns when to sample, once the round has pulsed: on the own clock's schedule, but at
// most one lead after the echo. Echoes follow the first pulse within one delay, and pulses within two.
func (p *Pacer) GetSampleTime(wall time.Time) time.Duration {
	sampleAt := p.echoAt + p.members.Timing.Lead
	if !p.usesWholeLead {
		sampleAt = min(sampleAt, p.toMonotonic(p.echoRound, wall))
	}
	// After an outage, faulty ticks can complete the old pulse here and the later one elsewhere. A member commits once per height.
	if p.isPulseSuperseded {
		sampleAt = max(sampleAt, p.pulseAt+p.members.Timing.LateRound)
	}
	return max(sampleAt, p.pulseAt)
}

// GetHorizon returns the newest round that a member of any committee can have ticked, if all clocks are within the allowed skew.
func (p *Pacer) GetHorizon(wall time.Time) uint64 {
	return p.getRoundAt(wall.Add(p.GetClockSpread() + timer.GetLead(p.genesis.Period(), chain.MaxMembers)))
}

// GetClockRound returns the highest round that the own clock allows to tick.
func (p *Pacer) GetClockRound(wall time.Time) uint64 {
	return p.getRoundAt(wall.Add(p.members.Timing.Lead))
}

// GetDueRound returns the newest round that is due within the lead, and schedules a step for the next one.
// Beyond minRound it goes only as far as the clocks of a quorum have come.
func (p *Pacer) GetDueRound(wall time.Time, minRound uint64) uint64 {
	limited := p.limitToQuorum(wall.Add(p.members.Timing.Lead), minRound)
	round := min(p.getRoundAt(limited), chain.MaxRound)
	p.members.Clock.ScheduleAt(p.toMonotonic(round+1, limited))
	return round
}

func (p *Pacer) getRoundAt(wall time.Time) uint64 { return p.genesis.RoundAt(wall.UnixMilli()) }

// GetClockSpread returns how far apart two honest clocks can be.
func (p *Pacer) GetClockSpread() time.Duration {
	return 2 * time.Duration(p.genesis.MaxClockSkewMs) * time.Millisecond
}

// toMonotonic converts round's sample time. It is capped at a day away, far beyond any timer.
func (p *Pacer) toMonotonic(round uint64, wall time.Time) time.Duration {
	const limit = 24 * time.Hour
	return p.members.Clock.Now + min(max(time.UnixMilli(p.genesis.SampleTimeMs(round)).Sub(wall), -limit), limit)
}
