package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// unknownRound is node.lostRound between the loss of a log and the next start.
const unknownRound = 1<<64 - 1

// getHorizon returns the highest round that n, or any node with a correct clock, may sign now.
func (s *simulation) getHorizon(n *node) uint64 {
	const maxLead = chain.MaxMembers * time.Millisecond
	spread := 2 * time.Duration(s.genesis.MaxClockSkewMs) * time.Millisecond
	return uint64(max(n.readElapsed(s.now)+n.wallOffset+spread+min(maxLead, s.config.Period/3), 0) / s.config.Period)
}

// checkRoundFollowsClocks requires the premise of the fence before n signs for round in state: without faulty members,
// round has been due, within the lead, on the clocks of more than a third of that committee.
func (s *simulation) checkRoundFollowsClocks(n *node, state *heightState, round uint64) {
	lead := min(max(300*time.Millisecond, time.Duration(len(state.committee.Members))*time.Millisecond), s.config.Period/3)
	var weight uint64
	for id, other := range s.nodes[:s.idCount] {
		if max(other.highestWall, other.readElapsed(s.now)+other.wallOffset)+lead >= s.config.GetSampleTime(round) {
			weight += state.weights[id]
		}
	}
	if 3*weight <= state.totalWeight && !s.hasByzantineNodes() {
		s.failf(InvariantOrder, "node %s signs for round %d, which is due on the clocks of weight %d of %d",
			n.name, round, weight, state.totalWeight)
	}
}

// applyDiskFault damages the disk of the stopped node n, unless that would break an assumption of the protocol.
func (s *simulation) applyDiskFault(n *node, fault DiskFault, snapshot disk) {
	switch fault {
	case DiskIntact:
		return
	case DiskRolledBack:
		canFenceFail := s.hasWrongClocks() && !s.config.AllowsLossWithWrongClocks || s.hasByzantineNodes()
		if !s.admitForgetting(n, snapshot.getLatestRound(), canFenceFail) {
			return
		}
		n.disk = snapshot
	case DiskWiped, DiskLogLost:
		n.disk.log, n.disk.isLogLost, n.lostRound = nil, true, unknownRound
		if fault == DiskWiped {
			n.disk = disk{isLogLost: true}
		}
	case DiskHistoryTruncated:
		n.lostRound = max(n.lostRound, max(n.disk.getLogStart().GetStamp(), 1)-1)
		n.disk.keepRounds(s.random.IntN(len(n.disk.rounds) + 1))
	}
	s.tracef(n, "has disk fault %d", fault)
	n.hasHadDiskFault = true
	s.result.DiskFaultCount++
}

func (s *simulation) hasByzantineNodes() bool { return len(s.config.Byzantine)+len(s.config.Twins) > 0 }

// hasWrongClocks reports whether a process may start with a clock behind that of an earlier one, which defeats its fence.
func (s *simulation) hasWrongClocks() bool {
	return slices.ContainsFunc(s.config.Faults, func(fault Fault) bool {
		_, isStep := fault.Effect.(ClockStep)
		return isStep
	})
}

// admitForgetting reports whether n may take part in restarts although it has forgotten all above keptRound.
// Any number of nodes may, except across a handover, or if their fences can fail. Then they count as faulty,
// and must stay below a third with the faulty members.
func (s *simulation) admitForgetting(n *node, keptRound uint64, canFenceFail bool) bool {
	hasLostState := func(other *node) bool {
		return other == n || other.isByzantine || other.forgottenRound != 0 && other.disk.getLatestRound() <= other.forgottenRound
	}
	crossesHandover := !s.config.AllowsLossAcrossHandovers && s.mayHaveHandoverAbove(keptRound)
	isFaulty := func(other *node) bool { return hasLostState(other) || s.isStoppedForever(other.id) }
	if (canFenceFail || crossesHandover) && !s.isWithinBudget(isFaulty) {
		return false
	}

	for _, other := range s.nodes {
		n.forgottenRound = max(n.forgottenRound, s.getHorizon(other), other.highestHorizon)
	}
	if !s.isWithinBudget(hasLostState) {
		s.droppableRound = max(s.droppableRound, n.forgottenRound)
	}
	if canFenceFail {
		n.faultyRound = n.forgottenRound
	}
	for _, state := range s.priceHeights {
		s.markForgotten(state.seal)
		s.markForgotten(state)
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.restarts),
		func(a, b restartKey) int { return cmp.Compare(a.incarnation, b.incarnation) }) {
		s.markForgotten(s.restarts[key])
	}
	return true
}

// markForgotten applies the admitted losses to state.
func (s *simulation) markForgotten(state *heightState) {
	stamp := state.stamp
	state.mayBeDropped = stamp <= s.droppableRound
	// Faulty members at a decided height change nothing, and different ones may be faulty at different times.
	if !state.finalHash.IsZero() && stamp+uint64(s.genesis.WindowSize()) < s.head.tip.Header.Round {
		return
	}
	for id := range state.isFaulty {
		state.isFaulty[id] = state.isFaulty[id] || stamp <= s.nodes[id].faultyRound
	}
	for _, vote := range slices.Concat(state.votes...) {
		s.checkFinality(state, vote)
	}
}

// mayHaveHandoverAbove reports whether a handover after round is published on any branch, or may be from the votes that are cast.
func (s *simulation) mayHaveHandoverAbove(round uint64) bool {
	return slices.ContainsFunc(s.priceHeights, func(state *heightState) bool {
		if state.header != nil {
			return state.header.IsHandover() && state.header.Round > round
		}
		return state.tip.MinRound() > round && !state.seal.finalHash.IsZero() && !state.tip.Header.PendingCommitteeHash.IsZero()
	})
}

// AcceptDataLoss makes the operators of the running nodes accept the loss of data under the current committee.
type AcceptDataLoss struct{}

func (AcceptDataLoss) apply(s *simulation, nodes []*node, _ time.Duration) {
	for _, n := range nodes {
		s.acceptDataLoss(n)
	}
}

// acceptDataLoss reports whether n needs no acceptance any more. Operators accept nothing while a handover may be unpublished.
func (s *simulation) acceptDataLoss(n *node) bool {
	if n.machine == nil || !s.isStillFenced(n) {
		return true
	}
	if !s.admitForgetting(n, s.head.tip.Header.Round, false) {
		return false
	}
	s.tracef(n, "accepts the loss of data")
	n.machine.AcceptDataLoss(s.head.committee.Hash())
	s.wakeNode(n, s.now)
	return true
}

// Restore gives the nodes the published chain and every committee document, as from a gateway, and restarts the running ones.
// Like `oracle restore`, it truncates the rounds that a restart has dropped. It skips a node that is on any other branch.
type Restore struct{}

func (Restore) apply(s *simulation, nodes []*node, _ time.Duration) {
	for _, n := range nodes {
		stored, rounds := n.disk.rounds, s.result.Rounds
		count := min(len(stored), len(rounds))
		for count > 0 && (isInGap(stored[count-1]) || stored[count-1].Round.Header.Hash() != rounds[count-1].Round.Header.Hash()) {
			count--
		}
		if count == len(rounds) ||
			count < len(stored) && stored[len(stored)-1].Round.Header.Incarnation >= s.head.tip.Header.Incarnation {
			continue
		}
		s.stopNode(n, false)
		if count < len(stored) {
			s.truncateDisk(n, 2*uint64(count))
			count = len(n.disk.rounds)
		}
		for _, published := range rounds[count:] {
			n.disk.rounds = append(n.disk.rounds, replica.Published{Round: published.Round, Transcript: published.Transcript})
		}
		n.disk.committees = slices.Clone(s.committees)
		s.undoAfter(restartDelay, func() { s.startNode(n) })
	}
}

// resumeByOperators follows the manual for a network whose quorum needs members that have lost their logs.
func (s *simulation) resumeByOperators() {
	s.hasCalledOperators = true
	// Without a handover the committee is known, and the network resumes also if no gateway has the rounds.
	if len(s.committees) > 1 || s.random.IntN(2) == 0 {
		Restore{}.apply(s, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !s.isStillFenced(n) }), 0)
	}
	s.undoAfter(2*restartDelay, func() {
		s.isDataLossAccepted = true
		for _, n := range s.nodes {
			s.isDataLossAccepted = s.acceptDataLoss(n) && s.isDataLossAccepted
			if n.machine != nil && s.isStillFenced(n) {
				s.resumeRound = max(s.resumeRound, n.lostRound+1)
			}
		}
	})
}

// noteStart bounds the rounds in which the new process of n, or one whose clock has stepped, may refuse to sign.
func (s *simulation) noteStart(n *node) {
	n.startCount++
	n.highestWall = max(n.highestWall, n.readElapsed(s.now)+n.wallOffset)
	n.highestHorizon = max(n.highestHorizon, s.getHorizon(n))
	if n.disk.isLogLost || n.lostRound != 0 && s.hasWrongClocks() {
		n.lostRound = n.highestHorizon
	}
}

// isFenced reports whether n may refuse to sign, also in a restart, while the instance with stamp is open.
func (n *node) isFenced(stamp uint64) bool { return stamp <= n.lostRound }

// isStillFenced uses the node's own rounds, because faulty members may have published a round among themselves.
func (s *simulation) isStillFenced(n *node) bool {
	return n.lostRound != 0 && n.isFenced(s.getNodeStamp(n))
}

// mayBeFenced reports whether n need not have signed the round of header. A start fences the instance that is
// open then, which can outlast the start only by skipping rounds.
func (s *simulation) mayBeFenced(n *node, header *chain.Header) bool {
	stamp := s.getHeaderState(header).stamp
	return n.isFenced(stamp) || n.startCount > 1 && stamp < header.Round && stamp <= n.highestHorizon
}

// getNodeStamp returns the stamp of the slot after the newest round of n, without a restart.
func (s *simulation) getNodeStamp(n *node) uint64 {
	latest, err := n.disk.RoundAtHeight(n.disk.LatestHeight())
	if err != nil {
		return 1
	}
	return s.computeStamp(&latest.Header, latest.Header.Incarnation, 0)
}
