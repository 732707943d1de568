// Package round decides when to sample and when to freeze a set of entries. It affects whose
// reports count and how soon, never whether members agree.
package round

import (
	"sort"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/timer"
)

// earlyTickQuorumMargin is how long before their expected time the feed has usable quotes.
const earlyTickQuorumMargin = time.Second

// slewRoundCount overlapping rounds lower Pacer.delay by one period. Faster ones would build a backlog under attack.
// idleSlewRoundCount replaces it for rounds whose tick quorum forms after their parent is published.
const slewRoundCount, idleSlewRoundCount = 16, 2

// minSampleWindow is how long after its sample time a round can still be sampled, if the period is shorter.
// It leaves 2 s of chain.MinDeadline for the round itself.
const minSampleWindow = 3 * time.Second

// Pacer synchronizes sampling without trusting any one clock (Srikanth and Toueg). A member ticks a round by its own
// clock, or amplifies the tick that more than W/3 have sent. A tick quorum starts the round.
type Pacer struct {
	genesis *chain.Genesis
	members *peers.Members
	ownTick uint64
	// tickQuorum is the highest round that has a tick quorum, at tickQuorumAt.
	tickQuorum   uint64
	tickQuorumAt time.Duration
	// amplifiedRound is the highest round that more than W/3 have ticked. The sample follows amplifiedAt by one lead at most.
	amplifiedRound uint64
	amplifiedAt    time.Duration
	// usesWholeLead is true if the sample must not be taken earlier than that.
	usesWholeLead bool
	// resumeRound is the lowest round to tick by the own clock after resumeParent was published, until resumeEndAt.
	resumeParent, resumeRound uint64
	resumeEndAt               time.Duration
	// expiredTickQuorum preceded the publication of a parent, and was below its resumeRound.
	expiredTickQuorum uint64
	// collectingSince is tickQuorumAt as of the own commit.
	collectingSince time.Duration
	// isTickQuorumSuperseded means that the own clock and tick are in a later round, and that no round has commits of more than W/3.
	isTickQuorumSuperseded bool
	clocks                 clocks
	// delay is subtracted from the own clock, so that it keeps the pace of the chain. It is zero if the members' clocks agree.
	delay time.Duration
}

// NewPacer returns a pacer that needs SetMembers before any other call.
func NewPacer(genesis *chain.Genesis) *Pacer { return &Pacer{genesis: genesis} }

// SetMembers selects the committee whose ticks count after parentRound.
func (p *Pacer) SetMembers(members *peers.Members, parentRound uint64) {
	p.members, p.clocks.members = members, members

	// The previous committee must not choose a later round: a node that catches up may have heard its leaked keys.
	p.tickQuorum = min(p.tickQuorum, parentRound)
	p.amplifiedRound = min(p.amplifiedRound, parentRound)
	// The fence requires that each tick quorum follows the clocks of its own committee, so an amplified tick of the previous one must
	// not count.
	p.ownTick = min(p.ownTick, parentRound)
}

// OwnTick returns the round that this node has ticked.
func (p *Pacer) OwnTick() uint64 { return p.ownTick }

// Delay returns how far behind its wall clock this node ticks.
func (p *Pacer) Delay() time.Duration { return p.delay }

// TickQuorum returns the highest round that has a tick quorum.
func (p *Pacer) TickQuorum() uint64 { return p.tickQuorum }

// Progress is the state of the chain that ticks depend on.
type Progress struct {
	// ParentRound is that of the slot before the newest open one, or the last before a restart.
	// IsSealed means that the newest slot has a final seal.
	ParentRound uint64
	IsSealed    bool
	// IsOverlapping means that an earlier slot is open too.
	IsOverlapping bool
	// FollowsGap means that rounds were skipped before ParentRound.
	FollowsGap bool
	// IsRecovering means that this member has started, and still awaits its peers' answers.
	IsRecovering bool
	// HasCommitted means that this member has committed for a round after ParentRound.
	HasCommitted bool
	// CommitRound has commits of more than W/3, or is 0. An honest member commits only after the
	// tick quorum, so they replace ticks that were lost.
	CommitRound uint64
}

// Advance updates the own tick from wall and the peers' ticks, and records a new tick quorum. SetMembers must have been called.
func (p *Pacer) Advance(wall time.Time, progress Progress) {
	p.clocks.requestProofs(wall)
	horizon := p.GetHorizon(wall)
	p.limitDelay(wall, progress.ParentRound)
	if progress.ParentRound != p.resumeParent {
		p.planResume(wall, progress)
	}

	// The ticks that wrong clocks have left behind at many members would add up to a tick quorum in the future.
	if p.ownTick > horizon {
		p.ownTick = 0
		p.amplifiedRound = p.tickQuorum
	}
	p.ownTick = max(p.ownTick, progress.ParentRound, p.tickQuorum)
	p.ownTick = max(p.ownTick, p.readClock(wall, progress))

	amplifiedRound, quorumRound := p.countTicks()
	if amplifiedRound > p.ownTick && amplifiedRound <= horizon {
		p.ownTick = amplifiedRound
		_, quorumRound = p.countTicks()
	}
	amplifiedRound = min(amplifiedRound, p.ownTick)

	tickQuorum := progress.CommitRound
	if quorumRound > tickQuorum && !p.isStale(quorumRound, amplifiedRound, wall) {
		tickQuorum = quorumRound
	}
	if tickQuorum > max(p.tickQuorum, progress.ParentRound) {
		p.recordTickAmplification(tickQuorum)
		p.recordTickQuorum(tickQuorum, progress, wall)
	} else {
		p.recordTickAmplification(amplifiedRound)
	}
	if !progress.HasCommitted {
		p.collectingSince = p.tickQuorumAt
	}
	p.isTickQuorumSuperseded = p.tickQuorum < min(p.ownTick, p.getRoundAt(wall.Add(-p.delay-p.getSlack()))) && progress.CommitRound == 0
}

// HasTickQuorum reports whether there is a round to commit for. A tick quorum expires if this member could not commit for a whole
// period and the slack, usually because the parent had stalled. Its round would delay the current one.
func (p *Pacer) HasTickQuorum(progress Progress) bool {
	isInUse := progress.HasCommitted || progress.CommitRound != 0
	isExpired := p.tickQuorum == p.expiredTickQuorum || p.members.Clock.HasReached(p.tickQuorumAt+p.genesis.Period()+p.getSlack())
	return p.tickQuorum > progress.ParentRound && (isInUse || !isExpired)
}

// isStale refuses a quorum for an old round, which faulty ticks can complete after an outage. Faulty ticks and one fast
// clock can keep amplifiedRound ahead of every tick quorum, so a round that the slowest honest clock may be at is never stale.
func (p *Pacer) isStale(tickQuorum, amplifiedRound uint64, wall time.Time) bool {
	return tickQuorum+1 < max(amplifiedRound, p.ownTick) && tickQuorum < p.getRoundAt(wall.Add(-p.GetClockSpread()))
}

func (p *Pacer) recordTickAmplification(round uint64) {
	if round <= p.amplifiedRound {
		return
	}
	p.amplifiedRound = round
	p.amplifiedAt = p.members.Clock.Now
	// The feed needs the lead to poll for a sample that it did not expect yet.
	p.usesWholeLead = p.tickQuorum > 0 && p.amplifiedAt-p.tickQuorumAt < p.genesis.Period()-earlyTickQuorumMargin
}

func (p *Pacer) recordTickQuorum(round uint64, progress Progress, wall time.Time) {
	p.tickQuorum = round
	p.tickQuorumAt = p.members.Clock.Now
	p.ownTick = max(p.ownTick, round)
	p.adjustDelay(wall, round, progress.IsOverlapping)

	// The first ticks of the next round can complete the tick quorum of an old one. Waiting for the other ticks keeps the commits
	// from splitting between the two. Faulty ticks can make amplifiedAt seconds old, and honest ones at most one delay.
	// The parent's successor has the slack, in which no later round is ticked.
	remainingTime := p.genesis.Period() / 2
	if round == progress.ParentRound+1 {
		remainingTime -= p.getSlack() / 2
	}
	if p.getRoundAt(wall.Add(remainingTime-p.delay)) > round {
		p.usesWholeLead = true
		p.amplifiedAt = max(p.amplifiedAt, p.tickQuorumAt-p.members.Timing.Unit/2)
	}
}

// adjustDelay follows the tick quorum of round. It takes the tick quorum's lateness for a difference of clocks, as far as slower clocks
// are proven. Those need not stay in the committee, or keep their claims: the following rounds catch up gradually, and none is skipped.
func (p *Pacer) adjustDelay(wall time.Time, round uint64, isOverlapping bool) {
	period := p.genesis.Period()
	slew := period / idleSlewRoundCount
	if isOverlapping {
		slew = period / slewRoundCount
	}
	lateness := p.getLateness(wall, round) - p.members.Timing.Unit
	// Clocks that are up to a period apart skip no round. The stated delays precede this tick quorum, and would otherwise sustain each
	// other.
	p.delay = max(p.delay-slew, min(lateness, p.clocks.findProvenLag(slew), p.GetClockSpread()-period), 0)
	p.limitDelay(wall, round)
}

// limitDelay keeps the own clock, less the delay, from falling behind the tick of a round that has started.
func (p *Pacer) limitDelay(wall time.Time, round uint64) {
	p.delay = min(p.delay, max(p.getLateness(wall, round)+p.members.Timing.Lead, 0))
}

func (p *Pacer) getLateness(wall time.Time, round uint64) time.Duration {
	return p.members.Clock.Now - p.toMonotonic(round, wall)
}

// readClock returns the round to tick by the own clock, or 0. A member ticks only when it is ready to commit, and then
// the round that its clock is in, so a slow round leaves no backlog.
func (p *Pacer) readClock(wall time.Time, progress Progress) uint64 {
	clock := p.members.Clock
	timing := p.members.Timing

	// Members that missed the tick quorum move on to later rounds, and a stalled seal needs their commits. A later
	// tick quorum does not restart this wait, because it may expire at the member whose commit is needed.
	stalledAt := p.collectingSince + p.genesis.Period() + timer.StalledUnitCount*timing.Unit
	isCollectingCommits := p.HasTickQuorum(progress) && !clock.HasReached(stalledAt)
	if progress.IsSealed || isCollectingCommits {
		return 0
	}

	// A tick is never lowered, so the first one waits for the statuses that limit it. A tick quorum needs them too.
	if progress.IsRecovering {
		if _, hasQuorum := p.clocks.findClaimedLag(); !hasQuorum {
			return 0
		}
	}

	// A clock that is a period ahead of the slowest must not overtake the round that those are ticking.
	offset := timing.Lead
	if p.ownTick > max(progress.ParentRound, p.tickQuorum) || p.HasTickQuorum(progress) {
		offset = -timing.Lead
	}
	wall = p.limitToQuorum(wall.Add(offset), p.delay, progress.ParentRound+1).Add(-offset)
	round := min(p.getRoundAt(wall.Add(offset)), chain.MaxRound)
	clock.ScheduleAt(p.toMonotonic(max(round, p.ownTick)+1, wall) - offset)
	// A late round is not skipped while it can be sampled. The unit is for its tick quorum.
	if p.getRoundAt(wall.Add(offset+timing.Unit-p.getSlack())) <= progress.ParentRound+1 {
		round = min(round, progress.ParentRound+1)
	}
	if round < p.resumeRound && !clock.HasReached(p.resumeEndAt) {
		clock.ScheduleAt(p.resumeEndAt)
		return 0
	}
	return round
}

// GetExpiryTime returns how long after the sample time of round the later round laterRound can still be sampled.
func (p *Pacer) GetExpiryTime(round, laterRound uint64) time.Duration {
	return time.Duration(laterRound-round+1)*p.genesis.Period() + p.getSlack()
}

// getSlack returns how long after the next sample time a round can still be sampled.
func (p *Pacer) getSlack() time.Duration { return max(minSampleWindow-p.genesis.Period(), 0) }

// limitToQuorum returns wall less delay, but in a round after nextRound only as far as the clocks of a quorum have come. Otherwise
// faulty members could amplify one fast clock's tick to skip rounds, or send it to some members only and split the commits.
func (p *Pacer) limitToQuorum(wall time.Time, delay time.Duration, nextRound uint64) time.Time {
	if p.getRoundAt(wall.Add(-delay)) <= nextRound {
		return wall.Add(-delay)
	}
	quorumWall := wall.Add(-max(delay, p.findQuorumLag()))
	return time.UnixMilli(max(quorumWall.UnixMilli(), p.genesis.SampleTimeMs(nextRound)))
}

// planResume runs once per parent, so a clock step skips nothing. If the chain is leaving an outage, it chooses the first
// round that can still meet its deadline. A later start would make the following rounds late too.
func (p *Pacer) planResume(wall time.Time, progress Progress) {
	timing := p.members.Timing
	// The rules below count a round as late from the next sample time on.
	wall = wall.Add(p.genesis.Period() - p.genesis.Deadline())
	wall = p.limitToQuorum(wall, p.delay, progress.ParentRound+1)
	p.resumeParent = progress.ParentRound
	p.resumeRound = 0
	// A clock that was ahead at this moment must not withhold the ticks after its correction.
	p.resumeEndAt = p.members.Clock.Now + timing.LateRound + timing.Lead
	if progress.FollowsGap || p.getRoundAt(wall) > progress.ParentRound+1 {
		p.resumeRound = p.getRoundAt(wall.Add(timing.LateRound))
	}

	// Members that restarted during the outage saw its tick quorum later than the others, so its age would split the commits.
	if p.tickQuorum < p.resumeRound {
		p.expiredTickQuorum = p.tickQuorum
	}
}

// findQuorumLag returns how far the own clock is ahead of a quorum's. Faulty claims can raise that only to the slowest honest clock.
func (p *Pacer) findQuorumLag() time.Duration {
	lag, _ := p.clocks.findClaimedLag()
	return min(lag, p.GetClockSpread())
}

// IsPastDeadline reports whether the time to sample round has passed on the own clock, and no slower honest clock is proven to
// allow it. A delayed status proves nothing, so an outage cannot hide a late sample.
func (p *Pacer) IsPastDeadline(round uint64, wall time.Time) bool {
	wall = wall.Add(-p.getSlack())
	return p.getRoundAt(wall.Add(-p.delay)) > round && p.getRoundAt(wall.Add(-p.clocks.findProvenLag(0))) > round
}

// countTicks returns the highest rounds that more than W/3, and a quorum, have ticked; or 0 if neither is above the tick quorum.
func (p *Pacer) countTicks() (amplifiedRound, quorumRound uint64) {
	if max(p.ownTick, p.members.Claims.MaxTick) <= p.tickQuorum {
		return 0, 0
	}
	committee := p.members.Committee
	var weight uint64
	for member := range committee.Members {
		if p.getTick(member) > p.tickQuorum {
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
	amplifiedTick, _ := chain.FindWeightedQuantile(ticks, committee.ExceedsThird)
	quorumTick, _ := chain.FindWeightedQuantile(ticks, committee.IsQuorum)
	return uint64(-amplifiedTick), uint64(-quorumTick)
}

func (p *Pacer) getTick(member int) uint64 {
	if member == p.members.Self {
		return p.ownTick
	}
	// The ticks that faulty members left before a partition would complete a tick quorum on a side without a quorum.
	peer := p.members.Peers[member]
	if !peer.IsConnected {
		return 0
	}
	// A tick under another committee can be an amplified tick of that one's clocks. Only a faulty member names none.
	if tag := peer.Status.GetSigning().GetCommitteeTag(); tag != 0 && tag != p.members.CommitteeTag {
		return 0
	}
	return min(peer.Status.GetTick(), chain.MaxRound)
}

// GetNextTickTime returns when the pacing clock reaches the tick of the round after the own tick.
func (p *Pacer) GetNextTickTime(wall time.Time) time.Duration {
	return p.toMonotonic(p.ownTick+1, wall.Add(-p.delay)) - p.members.Timing.Lead
}

// GetCollectionStart returns a time that every timely member's sample follows by one delay at most.
func (p *Pacer) GetCollectionStart() time.Duration { return p.tickQuorumAt + p.members.Timing.Lead }

// GetDueTime returns when round was due on the pacing clock, or on a slower honest clock that is proven.
func (p *Pacer) GetDueTime(round uint64, wall time.Time) time.Duration {
	return p.toMonotonic(round, wall) + max(p.delay, p.clocks.findProvenLag(0))
}

// GetScheduledStart returns when the own clock reaches the sample time of round, or 0 if that is over a period away.
// Such a slow clock must not hold back every round.
func (p *Pacer) GetScheduledStart(round uint64, wall time.Time) time.Duration {
	startAt := p.toMonotonic(round, wall)
	if startAt > p.members.Clock.Now+p.genesis.Period() {
		return 0
	}
	return startAt
}

// GetSampleTime returns when to sample, once the round has a tick quorum: on the own clock's schedule, but at
// most one lead after the tick amplification. Amplifications follow the first tick quorum within one delay, and tick quorums within two.
func (p *Pacer) GetSampleTime(wall time.Time) time.Duration {
	sampleAt := p.amplifiedAt + p.members.Timing.Lead
	if !p.usesWholeLead {
		sampleAt = min(sampleAt, p.toMonotonic(p.amplifiedRound, wall))
	}
	// After an outage, faulty ticks can complete the old tick quorum here and the later one elsewhere. A member commits once per height.
	if p.isTickQuorumSuperseded {
		sampleAt = max(sampleAt, p.tickQuorumAt+p.members.Timing.LateRound)
	}
	// A step of the own clock looks like a suspension of this host, until the others have answered.
	if dueAt := p.clocks.getProofsDueTime(); dueAt > sampleAt && p.IsPastDeadline(p.tickQuorum, wall) {
		sampleAt = dueAt
	}
	return max(sampleAt, p.tickQuorumAt)
}

// GetHorizon returns the newest round that a member of any committee can have ticked, if all clocks are within the allowed skew.
func (p *Pacer) GetHorizon(wall time.Time) uint64 {
	return p.getRoundAt(wall.Add(p.GetClockSpread() + timer.GetLead(p.genesis.Period(), chain.MaxMembers)))
}

// GetClockRound returns the highest round that the own clock allows to tick under any committee, and the least size of such a committee.
// All leads are below one period, so a smaller committee allows the round before it.
func (p *Pacer) GetClockRound(wall time.Time) (round uint64, minMemberCount uint32) {
	getRound := func(memberCount int) uint64 {
		return p.getRoundAt(wall.Add(timer.GetLead(p.genesis.Period(), memberCount)))
	}
	round = getRound(chain.MaxMembers)
	return round, uint32(sort.Search(chain.MaxMembers, func(memberCount int) bool { return getRound(memberCount) == round }))
}

// GetDueRound returns the newest round that is due within the lead, and schedules a step for the next one.
// Beyond minRound it goes only as far as the clocks of a quorum have come.
func (p *Pacer) GetDueRound(wall time.Time, minRound uint64) uint64 {
	limited := p.limitToQuorum(wall.Add(p.members.Timing.Lead), 0, minRound)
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
