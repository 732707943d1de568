package sim

import (
	"bytes"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// restartKey names one restart. Two committees can use the same number around their handover.
type restartKey struct {
	committeeHash chain.Hash
	incarnation   uint64
}

// decidedRestart is a restart whose decision a node has acted on.
type decidedRestart struct {
	restartKey
	base *chain.Header
}

// getRestartState returns the votes of a restart.
func (s *simulation) getRestartState(key restartKey) *heightState {
	if s.restarts[key] == nil {
		s.restarts[key] = s.newHeightState(key.committeeHash, heightKey{key.incarnation, chain.RestartHeight}, nil, key.incarnation)
	}
	return s.restarts[key]
}

// checkRestartMessage checks a message that an honest node is about to send.
func (s *simulation) checkRestartMessage(n *node, message *wire.RestartMessage) {
	incarnation := message.Incarnation
	state := s.getRestartState(restartKey{chain.Hash(message.CommitteeHash), incarnation})
	s.checkRoundFollowsClocks(n, state, incarnation)
	start := n.disk.getLogStart()
	// A handover in the same step ends the promises to the restart's committee.
	isOpen := bytes.Equal(start.GetRestartCommitteeHash(), message.CommitteeHash) && start.GetIncarnation() < incarnation
	if isOpen && start.GetEnteredRestart() < incarnation {
		s.failf(InvariantDurability, "node %s sends in restart %d before its entering is synced", n.name, incarnation)
	}

	vote, isVote := message.GetVote().Parse()
	if !isVote || !s.addVote(n, state, vote) {
		return
	}
	isLogged := slices.ContainsFunc(n.disk.log, func(record *wire.Record) bool {
		return record.GetBallot().GetBallot().GetIncarnation() == incarnation
	})
	if vote.Kind == chain.Finalize && isOpen && !isLogged {
		s.failf(InvariantDurability, "node %s sends finalize in restart %d before its ballot is synced", n.name, incarnation)
	}
	s.checkFinality(state, vote)
}

// noteRestartVotes counts the finalize votes of output before its writes are checked, because a stored decision may hold them.
func (s *simulation) noteRestartVotes(n *node, output *replica.Output) {
	if n.isByzantine || !slices.ContainsFunc(output.Events,
		func(event replica.Event) bool { return event.Kind == replica.EventIncarnation }) {
		return
	}
	for _, envelope := range output.Messages {
		message := envelope.Message.GetRestart()
		if vote, isVote := message.GetVote().Parse(); isVote {
			state := s.getRestartState(restartKey{chain.Hash(message.CommitteeHash), message.Incarnation})
			if s.addVote(n, state, vote) {
				s.checkFinality(state, vote)
			}
		}
	}
}

// noteLogStart opens the instance in which a node's log starts, if a restart has begun it.
func (s *simulation) noteLogStart(n *node, record *wire.Record) {
	start := record.GetStart()
	if start.GetIncarnation() == 0 || s.heights[heightKey{start.Incarnation, record.Height}] != nil {
		return
	}
	tip := s.published[chain.Hash(start.ParentHash)].tip
	s.checkRestart(n, restartKey{tip.Committee.Hash(), start.Incarnation}, tip.Header)
	tip.Incarnation = start.Incarnation
	s.openRound(tip)
}

// checkRestart requires that the honest votes allow the decision for base, and that it drops no round that can be certified.
func (s *simulation) checkRestart(n *node, key restartKey, base *chain.Header) {
	if s.getRestartState(key).finalHash != chain.HashRestart(base.Hash()) || base.Round >= key.incarnation {
		s.failf(InvariantAgreement, "node %s continues from round %d, which restart %d has not decided", n.name, base.Round,
			key.incarnation)
	}
	if slices.ContainsFunc(s.decidedRestarts, func(known decidedRestart) bool { return known.restartKey == key }) {
		return
	}

	s.tracef(n, "restarts in round %d from round %d", key.incarnation, base.Round)
	s.decidedRestarts = append(s.decidedRestarts, decidedRestart{key, base})
	s.result.Restarts = append(s.result.Restarts, RestartResult{Incarnation: key.incarnation, BaseRound: base.Round, DecidedAt: s.now})
	for _, state := range s.priceHeights {
		s.checkSurvival(state)
	}
}

// checkSurvival requires that every later restart keeps the final block of a price height, unless a third has forgotten it.
func (s *simulation) checkSurvival(state *heightState) {
	if state.finalHash.IsZero() || state.mayBeDropped {
		return
	}
	for _, decided := range s.decidedRestarts {
		if decided.committeeHash != state.committee.Hash() || decided.incarnation <= state.incarnation {
			continue
		}
		ancestor := decided.base
		for ancestor.Height > state.height {
			ancestor = s.published[ancestor.PreviousHash].tip.Header
		}
		if ancestor.Hash() != state.finalHash {
			s.failf(InvariantDurability, "restart %d on round %d drops block %.8s of height %d, which can be certified",
				decided.incarnation, decided.base.Round, state.finalHash, state.height)
		}
	}
}

// checkRoundNumber requires one certified value per round on all branches, and no certified round that a header calls skipped.
func (s *simulation) checkRoundNumber(header *chain.Header) {
	hash := header.Hash()
	// The zero hash stands for a skipped round.
	claim := func(round uint64, value chain.Hash) {
		if earlier, isClaimed := s.roundValues[round]; isClaimed && earlier != value {
			s.failf(InvariantAgreement, "round %d is certified as %.8s and as %.8s, where zeros mean skipped", round, earlier, value)
		}
		s.roundValues[round] = value
	}
	if s.roundValues[header.Round] == hash {
		return
	}
	claim(header.Round, hash)
	// Wrong clocks can skip a year, and no other branch gets that far.
	const maxCheckedCount = 10_000
	first := max(header.PreviousRound+1, header.Incarnation)
	for round := first; round < min(header.Round, first+maxCheckedCount); round++ {
		claim(round, chain.Hash{})
	}
}

// truncateDisk requires that a node drops a certified round only where the faults allow that.
func (s *simulation) truncateDisk(n *node, height uint64) {
	s.tracef(n, "truncates its chain to height %d", height)
	for _, dropped := range n.disk.rounds[height/2:] {
		if round := dropped.Round; round != nil && round.IsCertified() && !s.getHeaderState(&round.Header).mayBeDropped {
			s.failf(InvariantDurability, "node %s drops the certified round %d", n.name, round.Header.Round)
		}
	}
	n.disk.keepRounds(int(height / 2))
	s.result.TruncationCount++
}

// storeCertificate gives a stored base its own certificate.
func (s *simulation) storeCertificate(n *node, certified *chain.CertifiedHeader) {
	// The driver ignores the certificate of a base that the retention has removed.
	if certified.Height/2 <= uint64(n.disk.prunedCount) {
		return
	}
	stored, err := n.disk.RoundAtHeight(certified.Height)
	if err != nil || stored.Header.Hash() != certified.HeaderHash || certified.Certificate.Kind == chain.Restart {
		s.failf(InvariantOrder, "node %s stores a certificate for round %d, which it does not hold", n.name, certified.Round)
	}
	round := *stored
	round.Certificate = certified.Certificate
	s.checkCertificate(n, s.getHeaderState(&round.Header), &round)
	s.noteCertifiedRound(n, &round)
	n.disk.rounds[certified.Height/2-1].Round = &round
}

// checkBasesAreCertified requires that a healthy node holds the certificate of each base that may have been served,
// if the healthy members with intact disks are a quorum, and have stored that base and a later round.
func (s *simulation) checkBasesAreCertified() {
	for _, published := range s.result.Rounds[:max(len(s.result.Rounds)-2*s.genesis.WindowSize(), 0)] {
		header := &published.Round.Header
		state, isCertified := s.getHeaderState(header), false
		var weight uint64
		for _, n := range s.listHealthyNodes(isAnyNode) {
			stored, err := n.disk.RoundAtHeight(header.Height)
			if err != nil || stored.Header.Hash() != header.Hash() {
				continue
			}
			isCertified = isCertified || stored.IsCertified()
			if !n.hasHadDiskFault && !state.isFaulty[n.id] {
				weight += state.weights[n.id]
			}
		}
		if !isCertified && state.finalHash == header.Hash() && state.isQuorum(weight) {
			s.failf(InvariantDurability, "round %d can have been served, and no healthy node holds its certificate", header.Round)
		}
	}
}

// selectChain makes the chain that ends at tip that of the result.
func (s *simulation) selectChain(tip *chain.Header) {
	rounds := s.result.Rounds
	var suffix []RoundResult
	for tip.Height > 0 && (tip.Height/2 > uint64(len(rounds)) || rounds[tip.Height/2-1].Round.Header.Hash() != tip.Hash()) {
		suffix = append(suffix, s.published[tip.Hash()].RoundResult)
		tip = s.published[tip.PreviousHash].tip.Header
	}
	for _, dropped := range rounds[tip.Height/2:] {
		if dropped.Round.IsCertified() {
			s.result.Orphans = append(s.result.Orphans, dropped)
		}
	}
	slices.Reverse(suffix)
	s.result.Rounds = append(s.result.Rounds[:tip.Height/2], suffix...)
}
