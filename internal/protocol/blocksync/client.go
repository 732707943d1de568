// Package blocksync fetches and serves published rounds, for catch-up, repair and bootstrap.
package blocksync

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	maxTimeoutShift = 4
	// requestLifetime is how long a peer that does not answer is not asked again.
	requestLifetime = 8 * time.Second
	// forgeryDelay keeps a peer from causing a pairing with each false claim.
	forgeryDelay = time.Minute
	// transcriptHeights is how far behind a node still fetches reveals, which are 25 times the size of the rounds.
	transcriptHeights = 2 * 64
	// fastRoundsPerUnit is the rate at which a peer is asked again. It exceeds that of probing, which faulty members can force anyway.
	fastRoundsPerUnit = 16
	// minJumpResultCount results are about one ResponseSize: verification.MinJumpRounds rounds of 400 pairs.
	minJumpResultCount = 400 * verification.MinJumpRounds
	// minLargeJumpRounds keeps a member that has missed only the rounds in progress from leaving a gap.
	minLargeJumpRounds = 4
)

// GetMinJumpRounds returns the lag from which a member takes the newest round first. A round of 4,000 pairs fills a response
// while a round is in progress, so each missed one costs a round trip, or after a miss a copy from a third of the members.
func GetMinJumpRounds(pairCount int) uint64 {
	return uint64(min(max(minJumpResultCount/max(pairCount, 1), minLargeJumpRounds), verification.MinJumpRounds))
}

// Client requests the rounds after the tip: many from one random peer that claims them, again from the same
// while it is fast, and after one miss a single round from members of more than W/3 at once.
type Client struct {
	// JumpRange holds the rounds that the replica accepts as a jump from its tip.
	// FallbackRange replaces it if members of quorum weight lack the next round.
	// Both end at the checkpoint. UncappedRange is FallbackRange without that limit, for a peer that lacks the checkpoint's round too.
	JumpRange, FallbackRange, UncappedRange verification.JumpRange

	// tip and tipIncarnation are those of the last ObserveTip. lacksRestart holds the peers that cannot prove the restart after them.
	tip            *chain.Header
	tipIncarnation uint64
	lacksRestart   map[*peers.Peer]bool
	jumpPolicy     JumpPolicy
	// succession holds the handovers of a jump that takes several responses.
	succession verification.Succession

	key        chain.MemberKey
	drawRandom func() uint64
	sources    map[*peers.Peer]*source
	// attemptCount attempts were made for height, and the next is due at dueAt.
	height       uint64
	attemptCount int
	dueAt        time.Duration
	// isOverdue is true from dueAt until the next attempt, which needs a peer that may be asked.
	isOverdue bool
	// missCount lengthens the timeout while large responses are late, as on a slow link.
	missCount int
	// probesUntil ends the interval after a miss in which each further round is probed at once. Faulty members
	// can ignore or delay every bulk request, and each round would otherwise wait for a timeout.
	probesUntil time.Duration
	// lastPeer sent the response that last extended the tip, or is nil. isLastPeerFast compares that response with fastRoundsPerUnit.
	lastPeer       *peers.Peer
	isLastPeerFast bool
	// nextTrialAt is the earliest time of the next trial: a bulk request beside the probes, to the peer that answered first.
	nextTrialAt time.Duration
}

type requestKind int

const (
	requestBulk requestKind = iota
	requestProbe
	// requestTrial is a bulk request that no timeout waits for.
	requestTrial
)

// source is a peer's newest request.
type source struct {
	height      uint64
	requestedAt time.Duration
	isOpen      bool
	kind        requestKind
	// allowedAt is the earliest time of the next request.
	allowedAt time.Duration
	// lacksRound means that the peer has answered a request for height without a round.
	lacksRound bool
	// succession is what a fallback request continues. lacksSuccessor means that the peer had nothing after it.
	succession     verification.Succession
	lacksSuccessor bool
	// isUncapped means that the peer has answered a fallback request for height without a round, so UncappedRange applies.
	isUncapped bool
	// namesTip means that the request has a tip_hash.
	namesTip bool
	// isJumpRefused means that the answer was a valid jump, which isJumpAllowed has refused.
	isJumpRefused bool
}

// NewClient returns a client without requests for the node with key. drawRandom returns unpredictable values.
func NewClient(key chain.MemberKey, drawRandom func() uint64) *Client {
	return &Client{key: key, drawRandom: drawRandom, sources: map[*peers.Peer]*source{}, lacksRestart: map[*peers.Peer]bool{}}
}

// IsFetching reports whether the first request for a round is open, and has not timed out.
func (c *Client) IsFetching() bool { return c.attemptCount == 1 && !c.isOverdue }

// Advance requests the round of height once a peer has claimed it for delay. Anyone can connect
// from outside the mesh and serve large forgeries, so non-members are asked only if acceptsNonMembers.
func (c *Client) Advance(m *peers.Members, height uint64, delay time.Duration, acceptsNonMembers func() bool) {
	isCandidate := func(p *peers.Peer) bool {
		return (p.Height > height || c.lacksRestart[p]) && p.IsConnected && (p.IsInMesh || acceptsNonMembers())
	}
	isClaimed := (m.Claims.MaxHeight > height || len(c.lacksRestart) > 0) && slices.ContainsFunc(m.List, isCandidate)
	if c.height != height || !isClaimed {
		c.height = height
		c.attemptCount = 0
		c.dueAt = 0
	}
	if !isClaimed {
		c.lastPeer = nil
		return
	}

	if c.dueAt == 0 {
		c.dueAt = m.Clock.Now + delay
	}
	m.Clock.ScheduleAt(c.dueAt)
	if c.isOverdue = m.Clock.HasReached(c.dueAt); !c.isOverdue {
		return
	}

	var candidatePeers []*peers.Peer
	for _, p := range m.List {
		if isCandidate(p) && c.canAsk(m, p) {
			candidatePeers = append(candidatePeers, p)
		}
	}
	if len(candidatePeers) == 0 {
		return
	}
	c.sendAttempt(m, candidatePeers)
	c.startTimeout(m)
}

// sendAttempt asks one candidate for many rounds, and after a miss probes candidates of more than W/3.
func (c *Client) sendAttempt(m *peers.Members, candidatePeers []*peers.Peer) {
	first := int(c.drawRandom() % uint64(len(candidatePeers)))
	candidatePeers = slices.Concat(candidatePeers[first:], candidatePeers[:first])
	lastIndex := slices.Index(candidatePeers, c.lastPeer)
	isProbing := !m.Clock.HasReached(c.probesUntil) && m.IsHonestMemberAbove(c.height+2)

	switch {
	case c.attemptCount > 0:
		c.sendProbes(m, candidatePeers)
	case lastIndex >= 0 && c.isLastPeerFast:
		c.sendRequest(m, c.lastPeer, c.height, requestBulk)
	case !isProbing:
		c.sendRequest(m, candidatePeers[0], c.height, requestBulk)
	case lastIndex >= 0 && m.Clock.HasReached(c.nextTrialAt):
		c.nextTrialAt = m.Clock.Now + c.getBulkTimeout(m)
		c.sendRequest(m, c.lastPeer, c.height, requestTrial)
		c.sendProbes(m, slices.Delete(candidatePeers, lastIndex, lastIndex+1))
	default:
		c.sendProbes(m, candidatePeers)
	}
}

// sendProbes asks the first candidatePeers of more than W/3 for one round.
func (c *Client) sendProbes(m *peers.Members, candidatePeers []*peers.Peer) {
	var weight uint64
	for _, p := range candidatePeers {
		c.sendRequest(m, p, c.height, requestProbe)
		if member := m.Committee.FindMember(p.Key); member >= 0 {
			weight += m.GetWeight(member)
		}
		if m.Committee.ExceedsThird(weight) {
			return
		}
	}
}

// startTimeout backs off only while an honest member is more than a round ahead, so that responses are large.
// False claims of a height must not lengthen the timeout that a real round then waits behind.
func (c *Client) startTimeout(m *peers.Members) {
	timeout := m.Timing.Unit
	if m.IsHonestMemberAbove(c.height + 2) {
		if c.attemptCount > 0 {
			c.missCount++
			c.probesUntil = m.Clock.Now + requestLifetime
		}
		timeout = c.getBulkTimeout(m)
	}

	c.attemptCount++
	c.isOverdue = false
	c.dueAt = m.Clock.Now + timeout
	m.Clock.ScheduleAt(c.dueAt)
}

func (c *Client) getBulkTimeout(m *peers.Members) time.Duration {
	return min(m.Timing.Unit<<(1+min(c.missCount, maxTimeoutShift)), requestLifetime)
}

// ForgetMisses must follow a truncation of the chain. An honest peer has no valid answer for a tip on a dropped branch.
func (c *Client) ForgetMisses() {
	maps.DeleteFunc(c.sources, func(_ *peers.Peer, s *source) bool { return !s.isOpen && s.allowedAt <= s.requestedAt+requestLifetime })
}

// ProbeFork requests the newest round of a member whose status cannot be on the chain of tip.
func (c *Client) ProbeFork(m *peers.Members, p *peers.Peer, status *wire.Message, tip *chain.Header) {
	height := (max(status.GetHeight(), 1) - 1) &^ 1
	round := status.GetStatus().GetTipRound()
	isContradictory := height == tip.Height && round != tip.Round || height < tip.Height && round >= tip.Round
	if isContradictory && height > 0 && p.IsInMesh && c.canAsk(m, p) {
		c.sendRequest(m, p, height, requestProbe)
		c.sources[p].allowedAt = m.Clock.Now + forgeryDelay
	}
}

func (c *Client) canAsk(m *peers.Members, p *peers.Peer) bool {
	s := c.sources[p]
	return s == nil || m.Clock.HasReached(s.allowedAt) || s.isOpen && p.ConnectedAt > s.requestedAt
}

func (c *Client) sendRequest(m *peers.Members, p *peers.Peer, height uint64, kind requestKind) {
	if c.sources[p] == nil {
		maps.DeleteFunc(c.sources, func(p *peers.Peer, _ *source) bool { return m.Get(p.Key) != p })
	}
	now, isFallback := m.Clock.Now, c.hasReportedLack(p, height)
	s := &source{height: height, requestedAt: now, isOpen: true, kind: kind, allowedAt: now + requestLifetime, lacksRound: isFallback}
	if previous := c.sources[p]; previous != nil {
		s.isUncapped = previous.isUncapped && previous.height == height
	}
	committeeHash := m.Committee.Hash()
	if count := len(c.succession.Committees); isFallback && count > 0 && (c.sources[p] == nil || !c.sources[p].lacksSuccessor) {
		s.succession, committeeHash = c.succession, c.succession.Committees[count-1].Hash()
	}
	c.sources[p] = s

	// The response to a probe has no room for the handovers of a jump.
	isProbe := kind == requestProbe && !isFallback
	request := &wire.SyncRequest{IsProbe: isProbe, WithTranscripts: !isProbe && p.Height <= height+transcriptHeights}
	targets := c.JumpRange
	if isFallback {
		request.IsFallback, targets = true, c.getFallbackRange(s)
	}
	if isFallback && c.lacksRestart[p] {
		tipHash := c.tip.Hash()
		request.TipHash, targets.MinHeight, s.namesTip = tipHash[:], verification.MinBranchJumpHeight, true
	}
	if height == c.height && targets.MaxHeight != 0 && (p.Height > targets.MinHeight || s.namesTip) {
		request.MinJumpHeight, request.MaxJumpHeight, request.NextCommitteeHash = targets.MinHeight, targets.MaxHeight, committeeHash[:]
	}
	m.Send(p, &wire.Message{Height: height, Body: &wire.Message_SyncRequest{SyncRequest: request}})
}

// Receive verifies p's answer against the chain, also one that arrives after its timeout.
func (c *Client) Receive(m *peers.Members, p *peers.Peer, response *wire.SyncResponse, known verification.Chain) verification.Result {
	s := c.sources[p]
	if s == nil || !s.isOpen || response.GetIsRepair() {
		m.ReportDrop(wire.DropUnsolicited)
		return verification.Result{}
	}
	s.isOpen = false

	if s.lacksRound {
		known.JumpRange, known.AcceptsUnprovenJump = c.getFallbackRange(s), true
		known.Succession = s.succession.TrimToTip(known.Tip.Header)
	}
	if len(response.GetRounds())+len(response.GetHeaders()) == 0 && c.observeLack(s) {
		return verification.Result{}
	}
	result, err := known.VerifyResponse(response, s.height)
	if verification.IsSuccession(response) && err == nil {
		// A peer that only repeats known handovers is not asked again within requestLifetime.
		if c.keepSuccession(result.Succession, known.Tip.Header) {
			s.allowedAt, c.dueAt = 0, m.Clock.Now
		}
		return verification.Result{}
	}
	if result.Jump != nil && !c.isJumpAllowed(m, result, s.height) {
		s.isJumpRefused = true
		return verification.Result{}
	}
	s.lacksRound = len(response.GetRounds()) == 0
	if err != nil {
		// The claim is forgotten, so the peer is not asked again until it repeats it.
		p.Height = 0
		delete(c.lacksRestart, p)
		if errors.Is(err, chain.ErrInvalidSignature) || result.Fork != nil {
			s.allowedAt = m.Clock.Now + forgeryDelay
		}
		m.ReportDrop(wire.DropInvalid)
		return result
	}

	// A valid answer to ProbeFork does not shorten forgeryDelay.
	isForkProbe := s.allowedAt > s.requestedAt+requestLifetime
	if !isForkProbe {
		s.allowedAt = 0
	}
	c.observeResponse(m, p, len(result.Rounds))
	return result
}

// observeResponse adapts the next attempt to p's valid response, which extends the tip by roundCount rounds.
func (c *Client) observeResponse(m *peers.Members, p *peers.Peer, roundCount int) {
	s := c.sources[p]
	isFast := roundCount > 1 && (m.Clock.Now-s.requestedAt)*fastRoundsPerUnit <= time.Duration(roundCount)*m.Timing.Unit
	if roundCount > 0 {
		c.lastPeer = p
		c.isLastPeerFast = isFast
	}

	if roundCount > 1 && s.kind == requestBulk {
		c.probesUntil = 0
	}
	isAnsweredInTime := s.kind == requestBulk && c.height == s.height && c.attemptCount == 1
	if isAnsweredInTime || isFast {
		c.missCount = 0
	}
}
