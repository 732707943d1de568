package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// checkPublication checks a round that a node is about to store and serve. It returns an equal
// value that shares memory with the first publisher's, which keeps long runs small.
func (s *simulation) checkPublication(n *node, published replica.Published) replica.Published {
	round, header := published.Round, &published.Round.Header
	hash, state := header.Hash(), s.getHeaderState(header)
	parent, err := n.disk.RoundAtHeight(n.disk.LatestHeight())
	isSuccessor := header.Height == n.disk.LatestHeight()+2 && (err != nil || parent.Header.Hash() == header.PreviousHash)
	// Such a jump hides the stored rounds.
	leavesIncarnation := published.Jump != nil && published.Jump.IsUnproven && err == nil && parent.Header.Incarnation < header.Incarnation
	leavesGenesis := published.Jump != nil && n.disk.LatestHeight() == 0
	if !isSuccessor && !leavesIncarnation && !leavesGenesis &&
		(published.Jump == nil || err != nil || !s.isAncestor(&parent.Header, header)) {
		s.failf(InvariantOrder, "node %s stores height %d, which does not extend its height %d", n.name, header.Height,
			n.disk.LatestHeight())
	}
	s.checkCertificate(n, state, round)
	if s.published[hash] == nil {
		s.checkFirstPublication(n, state, published)
	}

	first := s.published[hash]
	if !slices.Equal(round.Results, first.Round.Results) {
		s.failf(InvariantAgreement, "node %s stores other results for round %d than its first publisher", n.name, header.Round)
	}
	tip := first.tip
	if round.IsCertified() {
		s.noteCertifiedRound(n, round)
	} else {
		s.checkRestart(n, restartKey{header.CommitteeHash, round.Certificate.Incarnation}, header)
		if !header.IsHandover() {
			tip.Incarnation = round.Certificate.Incarnation
		}
		s.openRound(tip)
	}
	s.tracef(n, "publishes round %d at height %d: sealed %x, counted %x", header.Round, header.Height,
		[]byte(header.Sealed), []byte(header.Counted))
	if published.Transcript != nil && first.Transcript == nil {
		s.checkTranscript(state, first, published.Transcript)
	}
	if published.Transcript != nil {
		if !bytes.Equal(published.Transcript.Encode(), first.encodedTranscript) {
			s.failf(InvariantAgreement, "node %s stores other commits or reveals for round %d than its first publisher",
				n.name, header.Round)
		}
		published.Transcript = first.Transcript
	}
	shared := *first.Round
	shared.Certificate = round.Certificate
	published.Round = &shared
	return published
}

// publishedRound is a round of any branch, with the tip after it in the header's own incarnation.
type publishedRound struct {
	RoundResult
	tip chain.Tip
}

func (s *simulation) checkFirstPublication(n *node, state *heightState, published replica.Published) {
	round, header := published.Round, &published.Round.Header
	s.checkHeader(state, header)
	first := &publishedRound{
		RoundResult: RoundResult{Round: round, SampledAt: state.seal.firstCommitAt, SealView: state.seal.finalView,
			StoredAt: map[int]time.Duration{}},
		tip: state.tip.Extend(round, s.committees[s.findCommittee(header.NextCommitteeHash)]),
	}
	first.tip.Incarnation = header.Incarnation
	s.published[header.Hash()] = first
	state.header = header

	switch {
	case published.Transcript != nil:
		s.checkTranscript(state, first, published.Transcript)
		s.checkPartitions(state, header)
	// The proof of a notarized base has no transcript.
	case len(s.restarts) == 0:
		s.failf(InvariantDurability, "node %s is the first to publish round %d, and has no transcript", n.name, header.Round)
	}
}

// checkTranscript recomputes first from transcript, and keeps that.
func (s *simulation) checkTranscript(state *heightState, first *publishedRound, transcript *chain.Transcript) {
	header := &first.Round.Header
	s.checkEligibility(state, header, transcript)
	s.checkResults(state, first.Round, transcript.Reveals)
	s.checkHandover(state, header, transcript.Reveals)
	s.checkFreshness(first.Round, transcript.Reveals)
	first.Transcript, first.encodedTranscript, first.SampledAt = transcript, transcript.Encode(), s.findSampleTime(transcript.Reveals)
}

// noteCertifiedRound follows the check of the own certificate of round, which n stores.
func (s *simulation) noteCertifiedRound(n *node, round *chain.Round) {
	header := &round.Header
	hash, state := header.Hash(), s.getHeaderState(header)
	if !state.finalHash.IsZero() && state.finalHash != hash {
		s.failf(InvariantAgreement, "round %d is published as %.8s, and %.8s can be certified as final", header.Round, hash,
			state.finalHash)
	}
	state.finalHash = hash
	s.checkSurvival(state)
	s.checkRoundNumber(header)

	first := s.published[hash]
	if !first.Round.IsCertified() {
		first.Round = round
		if index := int(header.Height/2 - 1); index < len(s.result.Rounds) && s.result.Rounds[index].Round.Header.Hash() == hash {
			s.result.Rounds[index] = first.RoundResult
		}
	}
	if _, isStored := first.StoredAt[n.id]; !isStored && !n.isByzantine {
		first.StoredAt[n.id] = n.busyUntil
	}
	s.openRound(first.tip)
}

// findSampleTime returns the median time at which the honest ones among reveals were sampled.
func (s *simulation) findSampleTime(reveals []*chain.Reveal) time.Duration {
	var times []time.Duration
	for _, reveal := range reveals {
		if committed, isHonest := s.reports[reveal.Salt]; isHonest {
			times = append(times, committed.sampledAt)
		}
	}
	slices.Sort(times)
	if len(times) == 0 {
		return s.now
	}
	return times[len(times)/2]
}

func (s *simulation) checkCertificate(n *node, state *heightState, round *chain.Round) {
	header, certificate := &round.Header, &round.Certificate
	var weight uint64
	for signer := range certificate.Signers.All() {
		weight += state.weights[state.getMemberNode(signer)]
	}
	vote := chain.Vote{Kind: certificate.Kind, View: certificate.View, BlockHash: header.Hash()}
	claim := chain.Claim{Committee: state.committee, Signers: certificate.Signers, Signature: certificate.Signature,
		Message: vote.Message(header.Scope(), header.Height)}
	if !round.IsCertified() {
		scope := header.Scope()
		scope.Incarnation = certificate.Incarnation
		vote.Kind, vote.BlockHash = chain.Finalize, chain.HashRestart(vote.BlockHash)
		claim.Message = vote.Message(scope, chain.RestartHeight)
	}
	isFinal := vote.Kind == chain.Finalize || vote.Kind == chain.Notarize && vote.View == 0 && slices.Equal(header.Sealed, header.Counted)
	if !isFinal || !state.isQuorum(weight) || !(&fakeKeys{}).VerifyClaims(claim) {
		s.failf(InvariantDurability, "node %s publishes round %d without a final certificate: %s by weight %d of %d",
			n.name, header.Round, formatVote(vote), weight, state.totalWeight)
	}
}

func (s *simulation) checkHeader(state *heightState, header *chain.Header) {
	parent := state.tip.Header
	switch sealHash := state.seal.finalHash; {
	case state.isEarly || header.PreviousHash != parent.Hash() || header.PreviousRound != parent.Round ||
		header.Round < state.tip.MinRound() || header.TimestampMs <= parent.TimestampMs:
		s.failf(InvariantOrder, "round %d with timestamp %d does not follow round %d with timestamp %d",
			header.Round, header.TimestampMs, parent.Round, parent.TimestampMs)
	case header.SealHash != sealHash:
		s.failf(InvariantAgreement, "round %d has seal %.8s, the final seal is %.8s", header.Round, header.SealHash, sealHash)
	case header.CommitteeHash != state.committee.Hash():
		s.failf(InvariantEligibility, "round %d has committee %.8s, its parent names %.8s", header.Round,
			header.CommitteeHash, state.committee.Hash())
	}
}

func (s *simulation) checkEligibility(state *heightState, header *chain.Header, transcript *chain.Transcript) {
	if err := transcript.Verify(header, state.committee); err != nil {
		s.failf(InvariantEligibility, "transcript of round %d: %v", header.Round, err)
	}
	for _, commit := range transcript.Seal.Commits {
		if state.seal.closing.isLate(&commit) {
			s.failf(InvariantSecrecy, "round %d seals a commit of member %d that the closure before the first reveal lacks",
				header.Round, commit.Member)
		}
		if err := commit.Verify(&fakeKeys{}, header.Scope(), state.committee, header.Height-1); err != nil {
			s.failf(InvariantEligibility, "seal of round %d: %v", header.Round, err)
		}
	}
	for _, reveal := range transcript.Reveals {
		id := state.getMemberNode(reveal.Member)
		committed, isHonestSalt := s.reports[reveal.Salt]
		switch {
		case isHonestSalt && committed.node != id:
			s.failf(InvariantEligibility, "round %d counts for node %d a copy of the reveal of node %d", header.Round, id, committed.node)
		case !s.nodes[id].isByzantine && !slices.Equal(reveal.Prices, committed.prices):
			s.failf(InvariantEligibility, "round %d counts for node %d a report that it did not commit to", header.Round, id)
		}
	}
}

// checkHandover checks the header's committee fields against the approvals and the epoch boundaries.
func (s *simulation) checkHandover(state *heightState, header *chain.Header, reveals []*chain.Reveal) {
	parent := state.tip.Header
	next := parent.NextCommitteeHash
	pending := parent.PendingCommitteeHash
	activationRound := parent.ActivationRound
	if pending.IsZero() {
		for _, document := range s.committees {
			if state.isApproved(reveals, document.Hash()) && document.PreviousHash == next &&
				(pending.IsZero() || document.Hash().String() < pending.String()) {
				pending = document.Hash()
				activationRound = header.Round + 3
				for (activationRound-1)%s.config.EpochRounds != 0 {
					activationRound++
				}
			}
		}
	} else if header.Round >= activationRound-1 {
		if state.isApproved(reveals, pending) {
			next = pending
		}
		pending = chain.Hash{}
		activationRound = 0
	}
	if header.NextCommitteeHash != next || header.PendingCommitteeHash != pending || header.ActivationRound != activationRound {
		s.failf(InvariantEligibility,
			"round %d has next committee %.8s and pending committee %.8s from round %d, expected %.8s and %.8s from round %d",
			header.Round, header.NextCommitteeHash, header.PendingCommitteeHash, header.ActivationRound, next, pending, activationRound)
	}
}

func (h *heightState) isApproved(reveals []*chain.Reveal, hash chain.Hash) bool {
	var weight uint64
	for _, reveal := range reveals {
		if slices.Contains(reveal.Approvals, hash) {
			weight += h.weights[h.getMemberNode(reveal.Member)]
		}
	}
	return h.isQuorum(weight)
}

// checkFreshness allows the timestamp to lead an honest sample by the clock errors and one period.
func (s *simulation) checkFreshness(round *chain.Round, reveals []*chain.Reveal) {
	timestamp := time.UnixMilli(round.Header.TimestampMs).Sub(genesisTime)
	tolerance := s.config.Period + time.Duration(s.genesis.MaxClockSkewMs)*time.Millisecond + max(s.config.MaxClockOffset, s.maxClockLead)
	for _, reveal := range reveals {
		if committed, isHonest := s.reports[reveal.Salt]; isHonest && timestamp > committed.sampledAt+tolerance &&
			slices.ContainsFunc(round.Results, chain.Result.IsPriced) {
			s.failf(InvariantFreshness, "round %d has a timestamp %v after the counted sample of node %d",
				round.Header.Round, timestamp-committed.sampledAt, committed.node)
		}
	}
}

// checkPartitions requires a side with a quorum in each partition that is older than the round's commits.
func (s *simulation) checkPartitions(state *heightState, header *chain.Header) {
	for _, p := range s.partitions {
		hasQuorum := func(isInside bool) bool {
			return state.couldCertify(func(id int) bool { return slices.Contains(p.nodes, s.nodes[id]) == isInside })
		}
		if p.startedAt < state.seal.firstCommitAt && !hasQuorum(true) && !hasQuorum(false) {
			s.failf(InvariantPartition, "round %d is published during a partition without a quorum on either side", header.Round)
		}
	}
}

// checkCommittees requires that a node stores only documents that operators made.
func (s *simulation) checkCommittees(n *node, committees []*chain.Committee) {
	for _, committee := range committees {
		if !n.isByzantine && !slices.ContainsFunc(s.committees, func(known *chain.Committee) bool {
			return known.Hash() == committee.Hash()
		}) {
			s.failf(InvariantBoundedWork, "node %s stores the committee %.8s, which no operator has approved", n.name, committee.Hash())
		}
	}
}
