// Package policy decides when a member requests and enters a restart, and drives the views of that restart.
// It only asks package restart to sign, so a defect here costs time and never agreement.
package policy

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// maxTimeoutShift is how often the restart timeout doubles.
	maxTimeoutShift = 6
	// maxHoldShift is how often the time between two own requests doubles.
	maxHoldShift = 3
)

// Situation is what requests depend on.
type Situation struct {
	Members *peers.Members
	Tip     *chain.Tip
	// Stamp is that of the slot after Tip.
	Stamp uint64
	// Own is this member's status.
	Own *wire.SigningStatus
	Lag Lag
}

// getStatus returns the status of member if it is connected and has the same committee, or nil.
func (s Situation) getStatus(member int) *wire.SigningStatus {
	if member == s.Members.Self {
		return s.Own
	}
	p := s.Members.Peers[member]
	if status := p.Status.GetSigning(); p.IsConnected && status.GetCommitteeTag() == s.Own.GetCommitteeTag() {
		return status
	}
	return nil
}

// isAhead reports whether p claims a decision that this member lacks.
func (s Situation) isAhead(p *peers.Peer) bool {
	return p.IsConnected && (p.Incarnation > s.Tip.Incarnation || p.Height > s.Tip.SealHeight()+1)
}

// isFenced reports whether a member with status signs nothing in this member's open instance: its restart, or else its round.
func (s Situation) isFenced(member int, status *wire.SigningStatus) bool {
	p := s.Members.Peers[member]
	switch entered := s.Own.GetEnteredRestart(); {
	case s.isAhead(p):
		return false
	case entered != 0 && status.GetEnteredRestart() == entered:
		return !status.GetIsRestarting()
	case entered != 0:
		return status.GetMinRestart() == 0 || status.GetMinRestart() > entered
	case member == s.Members.Self || p.Incarnation == s.Tip.Incarnation && p.Status.GetTipRound() == s.Tip.Header.Round:
		return status.GetIsFenced()
	default:
		return status.GetFence() >= s.Stamp || status.GetEnteredRestart() > max(s.Tip.Incarnation, s.Tip.Header.Round)
	}
}

// mayNeedRestart is false only if no member is fenced, no peer requests a restart, and no member has entered one.
func (s Situation) mayNeedRestart() bool {
	claims := &s.Members.Claims
	return s.Own.GetIsFenced() || s.Own.GetEnteredRestart() != 0 || claims.IsAnyFenced || claims.MaxFence >= s.Stamp ||
		claims.MaxRestart != 0
}

// ClassifyMembers divides the connected members, with this one, by whether they may sign in the open instance.
// A status of another committee is only late after a handover, so its member counts as a signer.
func (s Situation) ClassifyMembers() (signers, fenced chain.Bitmap) {
	signers, fenced = s.Members.NewBitmap(), s.Members.NewBitmap()
	for member := range s.Members.Peers {
		switch status := s.getStatus(member); {
		case status == nil && !s.Members.Peers[member].IsConnected:
		case status != nil && s.isFenced(member, status):
			fenced.Set(member)
		default:
			signers.Set(member)
		}
	}
	return signers, fenced
}

// findReadyRestart returns the lowest restart that this member and a connected quorum can enter.
func (s Situation) findReadyRestart() (restart uint64, isReady bool) {
	var restarts []chain.Weighted[uint64]
	for member, p := range s.Members.Peers {
		if lowest := s.getStatus(member).GetMinRestart(); lowest != 0 && !s.isAhead(p) {
			restarts = append(restarts, chain.Weighted[uint64]{Value: lowest, Weight: s.Members.GetWeight(member)})
		}
	}
	restart, isReady = chain.FindWeightedQuantile(restarts, s.Members.Committee.IsQuorum)
	return max(restart, s.Own.GetMinRestart()), isReady && restart <= chain.MaxRound
}

// Requester holds a member's request for a restart. Requests are amplified like ticks.
type Requester struct {
	// Requested is the restart that this member requests, or 0.
	Requested uint64

	// requestedAt is when Requested last rose, or this member entered a restart.
	requestedAt time.Duration
	// connectedSince is the start of the current interval with a connected quorum, and aheadSince the first lag proof for the tip, or 0.
	connectedSince, aheadSince time.Duration
	// The tip has had tipHeight and tipIncarnation since tipChangedAt.
	tipHeight, tipIncarnation uint64
	tipChangedAt              time.Duration
	// stalledSince is when the open instance was first due beside a quorum that could restart, or 0.
	stalledSince time.Duration
	// quorumAt is when a quorum first requested the restart to enter, or 0. enteredQuorumAt is that time for the entered one.
	quorumAt, enteredQuorumAt time.Duration
	// restartCount restarts were entered since the last certified round.
	restartCount int
	// timeoutCounts has, by member, the timeouts since the last certified round in which it was fenced.
	// hasTimeoutFired means that the present stall is counted there.
	timeoutCounts   map[int]int
	hasTimeoutFired bool
	tally           requestTally
}

// Clock gives a Requester the round numbers of the wall clock.
type Clock struct {
	// Horizon is the highest round that may be requested.
	Horizon uint64
	// GetDueRound returns the newest due round, and schedules a step for the next. Beyond minRound it follows a quorum's clocks.
	GetDueRound func(minRound uint64) uint64
}

// Advance updates Requested, and returns the restart to enter now, or 0.
func (r *Requester) Advance(s Situation, clock Clock) uint64 {
	r.observeTip(s)
	r.observeConnections(s)
	r.observeLag(s)
	minRestart := s.Own.GetMinRestart()
	if minRestart == 0 || r.Requested < minRestart || r.Requested > clock.Horizon {
		r.Requested = 0
	}
	if minRestart == 0 {
		return 0
	}

	if r.Requested == 0 && !s.mayNeedRestart() {
		r.stalledSince, r.quorumAt = 0, 0
		return 0
	}

	r.requestIfStalled(s, clock)
	if amplified := r.tally.update(s, r.Requested).amplified; minRestart <= amplified && amplified <= clock.Horizon {
		r.raiseRequest(s, amplified)
	}

	restart := r.tally.update(s, r.Requested).quorum
	if restart < minRestart || restart > clock.Horizon || s.Lag.IsHandoverProven {
		r.quorumAt = 0
		return 0
	}
	// A member that moves on to a higher restart has already waited for its peers' rounds.
	if r.quorumAt == 0 && s.Own.GetIsRestarting() {
		r.quorumAt = r.enteredQuorumAt
	}
	s.Members.Clock.SetOnce(&r.quorumAt)
	// The rounds of every reachable node come first, so that the entry protects them.
	enterAt := r.findDiscoveryEnd(s, restart, r.quorumAt)
	s.Members.Clock.ScheduleAt(enterAt)
	if !s.Members.Clock.HasReached(enterAt) {
		return 0
	}

	r.enteredQuorumAt, r.quorumAt, r.stalledSince = r.quorumAt, 0, 0
	r.requestedAt = s.Members.Clock.Now
	r.restartCount++
	return restart
}

func (r *Requester) observeTip(s Situation) {
	if r.tipHeight == s.Tip.Header.Height && r.tipIncarnation == s.Tip.Incarnation {
		return
	}
	// A successful restart does not restore the timeout, or restarts could abort one slow round after another.
	if s.Tip.Incarnation == s.Tip.Header.Incarnation {
		r.restartCount, r.timeoutCounts = 0, nil
	}
	r.tipHeight, r.tipIncarnation = s.Tip.Header.Height, s.Tip.Incarnation
	r.tipChangedAt, r.stalledSince, r.aheadSince = s.Members.Clock.Now, 0, 0
}

// requestIfStalled requests the newest due round if the open instance has no quorum of signers. Faulty members can
// claim to be signers, so a timeout has the same effect. Without a fenced member, a restart would gain nothing.
func (r *Requester) requestIfStalled(s Situation, clock Clock) {
	m := s.Members
	signers, fenced := s.ClassifyMembers()
	if fenced.Count() == 0 && s.Own.GetEnteredRestart() == 0 {
		r.stalledSince = 0
		return
	}
	readyRestart, isReady := s.findReadyRestart()
	if stamp := s.Tip.MinRound(); !isReady || clock.GetDueRound(stamp) < stamp {
		r.stalledSince = 0
		return
	}

	if m.Committee.IsQuorum(m.Committee.SumWeights(signers)) && !r.hasTimedOut(s, clock, signers, fenced) {
		return
	}
	// At short periods, requests that rose with each round would make every member enter another restart. So would
	// a request that follows the own entering, because members reach the highest restart at different times.
	holdEndAt := r.requestedAt + m.Timing.Retransmission<<min(r.restartCount, maxHoldShift)
	if (r.Requested >= readyRestart || s.Own.GetIsRestarting()) && !m.Clock.HasReached(holdEndAt) {
		m.Clock.ScheduleAt(holdEndAt)
		return
	}
	if due := clock.GetDueRound(readyRestart); due >= readyRestart && r.quorumAt == 0 {
		r.raiseRequest(s, due)
	}
}

func (r *Requester) raiseRequest(s Situation, restart uint64) {
	if restart > r.Requested {
		r.Requested, r.requestedAt = restart, s.Members.Clock.Now
	}
}

// hasTimedOut counts from when the open instance is due on the clocks of a quorum, so that one fast clock requests nothing.
// Each fenced member has its own backoff. A common one would grow during an outage, and delay the member that ends it.
func (r *Requester) hasTimedOut(s Situation, clock Clock, signers, fenced chain.Bitmap) bool {
	m := s.Members
	if clock.GetDueRound(0) < s.Tip.MinRound() {
		return false
	}
	if r.stalledSince == 0 {
		r.stalledSince, r.hasTimeoutFired = m.Clock.Now, false
	}
	if r.hasTimeoutFired {
		return true
	}

	// A restart helps only the members that can enter it. In a restart the own member is one, in case the others have left.
	waiting, dueRound := m.NewBitmap(), clock.GetDueRound(0)
	for member := range fenced.All() {
		if lowest := s.getStatus(member).GetMinRestart(); lowest != 0 && lowest <= dueRound {
			waiting.Set(member)
		}
	}
	if waiting.Count() == 0 {
		if s.Own.GetEnteredRestart() == 0 {
			return false
		}
		waiting.Set(m.Self)
	}
	shift := maxTimeoutShift
	for member := range waiting.All() {
		shift = min(shift, r.timeoutCounts[member])
	}
	timeoutAt := s.findTimeout(r.stalledSince, m.GetStallTimeout()<<shift, signers)
	m.Clock.ScheduleAt(timeoutAt)
	if !m.Clock.HasReached(timeoutAt) {
		return false
	}

	if r.timeoutCounts == nil {
		r.timeoutCounts = map[int]int{}
	}
	for member := range waiting.All() {
		r.timeoutCounts[member]++
	}
	r.hasTimeoutFired = true
	return true
}

// findTimeout returns when a stall that began at stalledSince has lasted too long. That is earlier if the quorum of signers needs
// members that send nothing: a host that has lost power stays connected, and a running member repeats its requests during a stall.
func (s Situation) findTimeout(stalledSince, stallTimeout time.Duration, signers chain.Bitmap) time.Duration {
	m, deadline := s.Members, s.Tip.Genesis.Deadline()
	// A seal can wait a quarter of the deadline for the commits of slow members.
	timeout, silenceTimeout := stallTimeout+deadline/4, max(stallTimeout, deadline)/2
	m.Clock.ScheduleAt(stalledSince + silenceTimeout)
	silent := m.Select(func(p *peers.Peer) bool { return m.Clock.HasReached(max(p.ReceivedAt, p.ConnectedAt) + silenceTimeout) })
	if !m.Committee.IsQuorum(m.Committee.SumWeights(signers.Subtract(silent))) {
		timeout = min(timeout, silenceTimeout)
	}
	return stalledSince + timeout
}

// GetFetchDeadline returns until when the entered restart waits for the proof of a higher entry. Each fetched round extends it.
func (r *Requester) GetFetchDeadline(members *peers.Members) time.Duration {
	return max(r.enteredQuorumAt, r.tipChangedAt) + members.GetStallTimeout()
}
