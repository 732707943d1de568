package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// deadlineRoundCount is the least number of rounds whose deadline is checked after the last fault.
	deadlineRoundCount = 3
	// maxAwaitedRounds is how far wrong clocks beyond the budget may have taken the chain ahead, for a run to await it.
	maxAwaitedRounds = 100
	// defaultTimelyDelay is half the longest round trip of the budget.
	defaultTimelyDelay = 165 * time.Millisecond
	// OrdinaryBandwidthMbit is the lowest cap at which every healthy member's report must count.
	OrdinaryBandwidthMbit = 100
	// Faulty members may leave maxCrowdedOutCount of any crowdedOutWindow rounds without a price, by excluding a slow honest member.
	maxCrowdedOutCount, crowdedOutWindow = 2, 120
	// maxRestartDelay covers three stall timeouts: before the request, before entering, and for a claimed ballot.
	maxRestartDelay = 17 * time.Second
	// maxStableWait adds the horizon of a lost log.
	maxStableWait = 90 * time.Second
	// progressTimeout bounds the wait for one new round under LivenessProgress.
	progressTimeout = 10 * time.Minute
)

// waitForStability starts the last liveness check once the temporary faults have ended.
func (s *simulation) waitForStability() {
	if s.activeFaultCount > 0 || s.now <= s.lastDisturbance {
		s.schedule(s.now+s.config.Period/4, s.waitForStability)
		return
	}
	s.tracef(nil, "the network has been stable since %v", s.lastDisturbance)
	s.result.StableAt = s.lastDisturbance
	fastestClock := min(s.fastestClock, s.findLatestTickQuorumTime())
	for _, n := range s.nodes {
		fastestClock = max(fastestClock, n.readElapsed(s.lastDisturbance)+n.wallOffset)
	}
	firstRound := s.findRoundAfterDeadline(fastestClock)
	if len(s.config.Faults) == 0 {
		firstRound = 1
	}
	firstRound = max(firstRound, s.getFirstCommonRound())
	if s.resumeRound != 0 {
		firstRound = max(firstRound, s.resumeRound+uint64(s.genesis.WindowSize()))
	}
	lastRound := max(s.config.Rounds, firstRound+deadlineRoundCount-1)
	mayWait := !s.isDataLossAccepted && s.needsLostMembers()
	switch {
	case s.config.Liveness == LivenessNone:
		s.schedule(s.config.GetSampleTime(s.config.Rounds)+s.config.getDeadline(), func() { s.isOver = true })
	case mayWait && s.config.CallsOperators && !s.hasCalledOperators:
		s.resumeByOperators()
		s.waitForStability()
	case mayWait || fastestClock > s.now+maxAwaitedRounds*s.config.Period:
		s.schedule(s.now+(deadlineRoundCount+1)*s.config.Period, func() { s.isOver = true })
	case s.config.Liveness == LivenessDeadlines:
		s.scheduleDeadline(firstRound, lastRound)
	default:
		round := max(s.config.Rounds, firstRound)
		s.waitForRound(round, s.config.GetSampleTime(round)+progressTimeout)
	}
}

// needsLostMembers reports whether a quorum needs members that have lost votes. They must not help out, so it may wait for operators.
func (s *simulation) needsLostMembers() bool {
	return slices.ContainsFunc(s.nodes, s.isStillFenced) &&
		!s.isWithinBudget(func(n *node) bool { return n.isByzantine || s.isStoppedForever(n.id) || s.isStillFenced(n) })
}

// findRoundAfterDeadline returns the first round that is sampled a whole deadline after at.
func (s *simulation) findRoundAfterDeadline(at time.Duration) uint64 {
	return uint64((at+s.config.getDeadline())/s.config.Period) + 1
}

// mayAwaitRestart reports whether round overlaps others, and faulty members may still be delaying a restart that the launch
// or a time beyond the budget has made necessary. At longer periods those waits fit in the period that recovery has.
func (s *simulation) mayAwaitRestart(round uint64) bool {
	firstRound := max(s.beyondBudgetRound, s.resumeRound+uint64(s.genesis.WindowSize()), s.getFirstCommonRound())
	// A paused member stays connected, and counts as a signer like a faulty one.
	hasPause := slices.ContainsFunc(s.config.Faults, func(fault Fault) bool {
		_, isPause := fault.Effect.(Pause)
		return isPause
	})
	// Among clocks over a period apart, the rounds that catch up afterwards can lose their prices (KP16).
	isAffected := !s.isUndelayed(round) || s.config.MaxClockOffset > s.config.Period
	return s.config.Deadline != 0 && (s.hasByzantineNodes() || hasPause) && s.wasDueRoundFenced &&
		round <= firstRound+uint64(maxRestartDelay/s.config.Period) && isAffected
}

// isUndelayed reports whether round is served everywhere, and no restart was decided from one deadline before its sample on.
func (s *simulation) isUndelayed(round uint64) bool {
	published := s.result.FindRound(round)
	return published != nil &&
		!slices.ContainsFunc(s.listHealthyNodes(isAnyNode), func(n *node) bool { return n.disk.getLatestRound() < round }) &&
		!slices.ContainsFunc(s.result.Restarts, func(restart RestartResult) bool {
			return restart.DecidedAt+s.config.Deadline > published.SampledAt
		})
}

// getFirstCommonRound treats the launch like the end of a fault, if rounds overlap: it takes about a period to connect.
func (s *simulation) getFirstCommonRound() uint64 {
	if s.config.Deadline == 0 {
		return 1
	}
	return s.findRoundAfterDeadline(s.config.MaxClockOffset)
}

// findLatestTickQuorumTime bounds the sample time of any round that stepped clocks can have started. A tick quorum needs the ticks of
// a quorum, and an honest member ticks at most a period and twice max_clock_skew ahead of its own clock.
func (s *simulation) findLatestTickQuorumTime() time.Duration {
	leads := make([]time.Duration, s.idCount)
	for _, fault := range s.config.Faults {
		step, _ := fault.Effect.(ClockStep)
		for _, id := range fault.Nodes {
			leads[id] += max(step.Max, 0)
		}
	}

	var quorumLead time.Duration
	for _, committee := range s.committees {
		quorumLead = max(quorumLead, s.findQuorumLead(committee, leads))
	}
	clockSpread := 2 * time.Duration(s.genesis.MaxClockSkewMs) * time.Millisecond
	return s.lastDisturbance + s.config.MaxClockOffset + quorumLead + s.config.Period + clockSpread
}

// findQuorumLead returns the highest of leads, which is indexed by node, that a quorum of committee reaches with the faulty members.
func (s *simulation) findQuorumLead(committee *chain.Committee, leads []time.Duration) (quorumLead time.Duration) {
	for _, lead := range leads {
		var weight uint64
		for _, n := range s.nodes[:s.idCount] {
			member := committee.FindMember(n.keys.key)
			if member >= 0 && (n.isByzantine || leads[n.id] >= lead) {
				weight += committee.Members[member].Weight
			}
		}
		if committee.IsQuorum(weight) {
			quorumLead = max(quorumLead, lead)
		}
	}
	return quorumLead
}

func (n *node) isHealthy() bool { return !n.isByzantine && n.machine != nil && n.pauseCount == 0 }

// listHealthyNodes returns those that isEligible accepts. It leaves out a non-member that is
// connected to no such member: it has nobody to learn the rounds and handovers from.
func (s *simulation) listHealthyNodes(isEligible func(n *node) bool) []*node {
	weights := s.head.weights
	healthy := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.isHealthy() || !isEligible(n) })
	return slices.DeleteFunc(slices.Clone(healthy), func(n *node) bool {
		return weights[n.id] == 0 && !slices.ContainsFunc(healthy, func(peer *node) bool {
			return weights[peer.id] > 0 && s.canConnect(n, peer)
		})
	})
}

func isAnyNode(*node) bool { return true }

func (s *simulation) waitForRound(round uint64, deadline time.Duration) {
	nodes := s.listHealthyNodes(isAnyNode)
	index := slices.IndexFunc(nodes, func(n *node) bool { return n.disk.getLatestRound() < round })
	switch {
	case index < 0:
		s.isOver = true
	case s.now >= deadline:
		s.failf(InvariantRecovery, "node %s is at round %d, expected round %d; the faults ended at %v",
			nodes[index].name, nodes[index].disk.getLatestRound(), round, s.result.StableAt)
	default:
		s.schedule(s.now+s.config.Period, func() { s.waitForRound(round, deadline) })
	}
}

// findDeadline returns when round is required. A clock that lags by over half a period defers that by the excess.
// If rounds overlap, so does that of a retired node, less the 1/16 of a period that each round since the handover has caught up.
func (s *simulation) findDeadline(round uint64, nodes []*node) time.Duration {
	dueAt := s.config.GetSampleTime(round) + s.config.getDeadline()
	deadline := dueAt
	for _, n := range s.nodes {
		switch clockDeadline := n.findTime(dueAt - s.config.Period/2 - n.wallOffset); {
		case slices.Contains(nodes, n):
			deadline = max(deadline, clockDeadline)
		case n.isRetired && s.config.Deadline != 0:
			deadline = max(deadline, clockDeadline-time.Duration(round-min(round, n.disk.getLatestRound()))*s.config.Period/16)
		}
	}
	return deadline
}

// scheduleDeadline checks the rounds from round to lastRound, and then ends the run.
func (s *simulation) scheduleDeadline(round, lastRound uint64) {
	s.schedule(s.findDeadline(round, s.listHealthyNodes(isAnyNode)), func() {
		switch {
		// Overlapping rounds can reach a handover before they pass a loss, whose acceptance names the earlier committee.
		case s.config.Deadline != 0 && len(s.committees) > 1 && s.needsLostMembers():
		// A lasting fault can keep beyondBudgetRound rising.
		case s.mayAwaitRestart(round) && s.config.GetSampleTime(round) < s.result.StableAt+maxStableWait:
			lastRound++
		default:
			s.checkDeadline(round, s.listHealthyNodes(isAnyNode))
		}
		s.isOver = round == lastRound
		if !s.isOver {
			s.scheduleDeadline(round+1, lastRound)
		}
	})
}

// monitorRound checks round and all later ones while faults last, if they leave a quorum
// undisturbed for the length of the deadline, both before and after the sample time.
func (s *simulation) monitorRound(round uint64) {
	start := s.config.GetSampleTime(round) - s.config.getDeadline() - s.config.MaxClockOffset
	isTimely := func(n *node) bool { return !s.isDisturbed(n, start) }
	s.schedule(s.findDeadline(round, s.listHealthyNodes(isTimely)), func() {
		for _, n := range s.nodes {
			// The round is the newest one, or in progress.
			if s.isStillFenced(n) || n.lostRound != 0 && n.isFenced(s.head.tip.Header.PreviousRound+1) {
				n.satOutAt = s.now
			}
		}
		isWithinBudget := s.isWithinBudget(func(n *node) bool {
			// With slow clocks, a loss can pass before the first deadline of overlapping rounds.
			isLossRecent := s.config.Deadline != 0 && n.lostRound != 0 && n.isFenced(round-min(round, uint64(s.genesis.WindowSize())))
			return n.isByzantine || !isTimely(n) || isLossRecent || n.satOutAt > max(0, start-s.config.Period)
		})
		if !isWithinBudget || s.fastestClock > 0 && round < s.findRoundAfterDeadline(s.fastestClock) {
			s.beyondBudgetRound = round
		} else if !s.mayAwaitRestart(round) {
			s.checkDeadline(round, s.listHealthyNodes(isTimely))
		}
		s.monitorRound(round + 1)
	})
}

func (s *simulation) checkDeadline(round uint64, nodes []*node) {
	invariant := InvariantDeadline
	if s.beyondBudgetRound > 0 {
		invariant = InvariantRecovery
	}
	published := s.result.FindRound(round)
	if published == nil {
		s.failf(invariant, "round %d is late or skipped", round)
	}
	for _, n := range nodes {
		if n.disk.getLatestRound() < round {
			s.failf(invariant, "node %s is at round %d at the deadline of round %d", n.name, n.disk.getLatestRound(), round)
		}
		s.notePeak(PeakPriceAge, int((published.StoredAt[n.id] - published.SampledAt).Milliseconds()))
	}
	s.result.CheckedRoundCount++
	header := &published.Round.Header
	voters := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return s.mayBeFenced(n, header) })
	areLinksTimely := s.areLinksTimely(voters)
	s.checkPricesArePresent(published.Round, voters, areLinksTimely)
	if areLinksTimely {
		s.checkHonestLeaders(header, voters)
	}
	for _, n := range voters {
		if member := s.getHeaderState(header).committee.FindMember(n.keys.key); areLinksTimely && member >= 0 &&
			!header.Counted.Has(member) {
			s.failf(InvariantInclusion, "round %d does not count the timely honest node %s", header.Round, n.name)
		}
	}
}

// areLinksTimely reports whether the links among nodes have ordinary delays, so that all their reports must count.
func (s *simulation) areLinksTimely(nodes []*node) bool {
	for _, from := range nodes {
		for _, to := range nodes {
			if s.getDelay(from, to)+s.config.Jitter+s.config.Costs.Sync > cmp.Or(s.config.TimelyDelay, defaultTimelyDelay) ||
				from.links[to.index].isIntercepted || from.bandwidth.mbit != 0 && from.bandwidth.mbit < OrdinaryBandwidthMbit {
				return false
			}
		}
	}
	return s.config.LossProbability == 0
}

// checkPricesArePresent requires a price for each pair that a quorum among nodes could have priced.
func (s *simulation) checkPricesArePresent(round *chain.Round, nodes []*node, areLinksTimely bool) {
	header := &round.Header
	state := s.getHeaderState(header)
	for pair, result := range round.Results {
		var weight uint64
		for _, n := range nodes {
			if n.abstentionCounts[pair] == 0 {
				weight += state.weights[n.id]
			}
		}
		if !state.isQuorum(weight) || result.IsPriced() {
			continue
		}

		// Faulty members can crowd out a slow honest one and then abstain, which the header records.
		if areLinksTimely || header.Suspected.Count() == 0 {
			s.failf(InvariantInclusion, "round %d has no price for pair %d, although healthy members of weight %d of %d have one",
				header.Round, pair, weight, state.totalWeight)
		}
		s.countCrowdedOutRound(header.Round)
		return
	}
}

// countCrowdedOutRound counts a round once, although it can be checked twice.
func (s *simulation) countCrowdedOutRound(round uint64) {
	isDropped := func(earlier uint64) bool { return earlier == round || earlier+crowdedOutWindow <= round }
	s.crowdedOutRounds = append(slices.DeleteFunc(s.crowdedOutRounds, isDropped), round)
	if len(s.crowdedOutRounds) > maxCrowdedOutCount {
		s.failf(InvariantInclusion, "rounds %v have no price although a healthy quorum has one, expected at most %d of %d rounds",
			s.crowdedOutRounds, maxCrowdedOutCount, crowdedOutWindow)
	}
}
