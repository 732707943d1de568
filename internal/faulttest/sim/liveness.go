package sim

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// deadlineRoundCount is the least number of rounds whose deadline is checked.
	deadlineRoundCount = 2
	// maxTimelyDelay is a third of the replica's shortest grace interval.
	maxTimelyDelay = 35 * time.Millisecond
	// progressTimeout bounds the wait for one new round under LivenessProgress.
	progressTimeout = 10 * time.Minute
)

// waitForStability starts the liveness check once the temporary faults have ended.
func (s *simulation) waitForStability() {
	if s.activeFaultCount > 0 || s.now <= s.lastDisturbance {
		s.schedule(s.now+s.config.Period/4, s.waitForStability)
		return
	}
	s.tracef(nil, "the network has been stable since %v", s.lastDisturbance)
	s.result.StableAt = s.lastDisturbance
	// Ticks are never withdrawn, so a clock that was ahead has already ticked the rounds up to its reading.
	fastestClock := s.fastestClock
	for _, n := range s.nodes {
		fastestClock = max(fastestClock, n.readElapsed(s.lastDisturbance)+n.wallOffset)
	}
	// The first round that is sampled a whole period after the last fault.
	firstRound := uint64(fastestClock/s.config.Period) + 2
	if len(s.config.Faults) == 0 {
		firstRound = 1
	}
	switch s.config.Liveness {
	case LivenessDeadlines:
		s.scheduleDeadline(firstRound, max(s.config.Rounds, firstRound+deadlineRoundCount-1))
	case LivenessProgress:
		round := max(s.config.Rounds, firstRound)
		s.waitForRound(round, s.config.GetSampleTime(round)+progressTimeout)
	case LivenessNone:
		s.schedule(s.config.GetSampleTime(s.config.Rounds+1), func() { s.isOver = true })
	}
}

func (n *node) isHealthy() bool { return !n.isByzantine && n.machine != nil && n.pauseCount == 0 }

// listHealthyNodes leaves out a non-member that knows only committees whose honest members have
// all retired and stopped: it has nobody to learn the handovers from.
func (s *simulation) listHealthyNodes() []*node {
	weights := s.heights[len(s.heights)-1].weights
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		isReachable := weights[n.id] > 0 ||
			slices.ContainsFunc(s.nodes, func(peer *node) bool { return weights[peer.id] > 0 && peer.isHealthy() && s.canConnect(n, peer) })
		return !n.isHealthy() || !isReachable
	})
}

func (s *simulation) waitForRound(round uint64, deadline time.Duration) {
	nodes := s.listHealthyNodes()
	index := slices.IndexFunc(nodes, func(n *node) bool { return n.disk.getLatestRound() < round })
	switch {
	case index < 0:
		s.isOver = true
	case s.now >= deadline:
		s.failf(InvariantProgress, "node %s is at round %d, expected round %d; the faults ended at %v",
			nodes[index].name, nodes[index].disk.getLatestRound(), round, s.result.StableAt)
	default:
		s.schedule(s.now+s.config.Period, func() { s.waitForRound(round, deadline) })
	}
}

// scheduleDeadline checks round when the slowest honest clock reaches the next sample time.
func (s *simulation) scheduleDeadline(round, lastRound uint64) {
	var deadline time.Duration
	for _, n := range s.listHealthyNodes() {
		deadline = max(deadline, n.findTime(s.config.GetSampleTime(round+1)-n.wallOffset))
	}
	s.schedule(deadline, func() {
		s.checkDeadline(round)
		if s.isOver = round == lastRound; !s.isOver {
			s.scheduleDeadline(round+1, lastRound)
		}
	})
}

func (s *simulation) checkDeadline(round uint64) {
	published := s.result.FindRound(round)
	if published == nil {
		s.failf(InvariantDeadline, "round %d is late or skipped; the faults ended at %v", round, s.result.StableAt)
	}
	nodes := s.listHealthyNodes()
	for _, n := range nodes {
		if n.disk.getLatestRound() < round {
			s.failf(InvariantDeadline, "node %s is at round %d at the deadline of round %d; the faults ended at %v",
				n.name, n.disk.getLatestRound(), round, s.result.StableAt)
		}
	}
	s.checkPricesArePresent(published.Round, nodes)
	s.checkTimelyMembersAreCounted(&published.Round.Header, nodes)
}

// checkTimelyMembersAreCounted requires every healthy honest member's report, provided that all
// links are so fast that its tick, commit and reveal arrive within the shortest grace interval.
func (s *simulation) checkTimelyMembersAreCounted(header *chain.Header, nodes []*node) {
	for _, from := range nodes {
		for _, to := range nodes {
			if s.getDelay(from, to)+s.config.Jitter+s.config.Costs.Sync > maxTimelyDelay || from.bandwidthMbit != 0 || s.config.Intercept != nil {
				return
			}
		}
	}
	for _, n := range nodes {
		// A member that has lost votes sits out for a while.
		if member := s.heights[header.Height].committee.FindMember(n.keys.key); member >= 0 && n.lostVotesHeight == 0 && !header.Counted.Has(member) {
			s.failf(InvariantInclusion, "round %d does not count the timely honest node %s", header.Round, n.name)
		}
	}
}

// checkPricesArePresent requires a price for each pair that a healthy honest quorum could have
// priced. Faulty members may crowd out a slow honest one and then abstain, but only by becoming suspects.
func (s *simulation) checkPricesArePresent(round *chain.Round, nodes []*node) {
	state := s.heights[round.Header.Height]
	newSuspects := round.Header.Suspected
	for _, earlier := range s.result.Rounds[:round.Header.Height/2-1] {
		if header := &earlier.Round.Header; header.CommitteeHash == round.Header.CommitteeHash {
			newSuspects = newSuspects.Subtract(header.Suspected)
		}
	}
	for pair, result := range round.Results {
		var weight uint64
		for _, n := range nodes {
			if n.abstentionCounts[pair] == 0 {
				weight += state.weights[n.id]
			}
		}
		if state.isQuorum(weight) && !result.IsPriced() && newSuspects.Count() == 0 {
			s.failf(InvariantInclusion, "round %d has no price for pair %d, although healthy members of weight %d of %d have one",
				round.Header.Round, pair, weight, state.totalWeight)
		}
	}
}
