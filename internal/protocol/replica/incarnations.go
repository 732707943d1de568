package replica

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/restart/policy"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// proofForgeryDelay keeps a peer from causing a pairing with each false claim of an incarnation.
	proofForgeryDelay    = time.Minute
	maxFoundRestartCount = 16
)

// incarnations is the state of following decided restarts, whether or not this node took part in them.
type incarnations struct {
	// proven is the highest restart of the tip's committee that is known to be decided, or nil. It keeps this node off dropped branches.
	proven *restart.Ballot
	// decision is the restart to apply next, or nil. isLinked means that its base links to the stored chain.
	decision *restart.Ballot
	isLinked bool
	retry    peers.Retry
	// nextNonMemberAt is the earliest time of the next request to a peer outside the committee.
	nextNonMemberAt time.Duration

	// found holds the restarts that searches of the stored rounds have found.
	found    []*restart.Ballot
	searches policy.SearchLimiter
}

func (i *incarnations) noteDecision(decision *restart.Ballot, isLinked bool) {
	if i.isSuperseded(decision.Incarnation, &decision.Base.Header) {
		return
	}
	if i.proven == nil || decision.Incarnation > i.proven.Incarnation {
		i.proven = decision
	}
	if i.decision == nil || isLinked && !i.isLinked || isLinked == i.isLinked && decision.Incarnation >= i.decision.Incarnation {
		i.decision, i.isLinked = decision, isLinked
	}
}

// isSuperseded reports whether the proven restart has dropped the restart of incarnation from base.
// Restarts up to the incarnation of the proven base can lead to that base.
func (i *incarnations) isSuperseded(incarnation uint64, base *chain.Header) bool {
	return i.proven != nil && incarnation < i.proven.Incarnation && incarnation > i.proven.Base.Header.Incarnation &&
		base.Hash() != i.proven.Base.Header.Hash()
}

// expireProvenRestart forgets a restart that no connected peer follows, because every disk that held its base may be lost.
func (r *Replica) expireProvenRestart() {
	proven := r.incarnations.proven
	if proven == nil {
		return
	}
	isFollower := func(p *peers.Peer) bool { return p.IsConnected && p.Incarnation >= proven.Incarnation }
	if proven.Incarnation <= r.tip.Incarnation || !slices.ContainsFunc(r.peers.List, isFollower) {
		r.incarnations.proven = nil
	}
}

// observePosition takes in the height that message names. limitHeight applies to it.
func (r *Replica) observePosition(p *peers.Peer, message *wire.Message) {
	named := getNamedPosition(message)
	if isForAnySlot(message) {
		named.height -= min(named.height, r.getWindowHeightCount()-heightsPerRound)
	}
	if named.exceeds(position{p.Incarnation, p.Height}) {
		p.Incarnation, p.Height = named.incarnation, named.height
		r.peers.Claims.ObservePosition(p)
	}
	r.limitHeight(p)
}

// limitHeight keeps sync from fetching the rounds that a restart has dropped. Up to the base of the proven restart,
// any peer is a source: only a faulty member may hold its decision.
func (r *Replica) limitHeight(p *peers.Peer) {
	switch proven := r.incarnations.proven; {
	case p.Incarnation < r.tip.Incarnation:
		p.Height = min(p.Height, r.tip.SealHeight())
	case proven != nil && p.Incarnation < proven.Incarnation:
		p.Height = min(p.Height, max(r.tip.Header.Height, proven.Base.Header.Height)+1)
	}
}

// requestIncarnationProof asks the peers that claim a higher incarnation for the restart that leads there.
func (r *Replica) requestIncarnationProof() {
	state := &r.incarnations
	isHolder := func(p *peers.Peer) bool {
		return p.IsConnected && p.Incarnation > r.tip.Incarnation && r.clock.HasReached(p.ProofAllowedAt)
	}
	if r.peers.Claims.MaxIncarnation <= r.tip.Incarnation || !slices.ContainsFunc(r.peers.List, isHolder) {
		return
	}

	var chosen []*peers.Peer
	for member := range state.retry.ChooseHolders(r.members, r.members.Select(isHolder), r.members.Timing.Unit).All() {
		chosen = append(chosen, r.members.Peers[member])
	}
	// Other peers matter only to a node whose committee is gone.
	nonMembers := slices.DeleteFunc(slices.Clone(r.peers.List), func(p *peers.Peer) bool {
		return !isHolder(p) || r.members.Committee.FindMember(p.Key) >= 0
	})
	if len(nonMembers) > 0 && r.clock.HasReached(state.nextNonMemberAt) {
		state.nextNonMemberAt = r.clock.Now + r.members.Timing.Retransmission
		chosen = append(chosen, nonMembers[r.drawRandom()%uint64(len(nonMembers))])
	}

	for _, p := range chosen {
		tipHash := r.tip.Header.Hash()
		p.IsProofRequested = true
		r.peers.Send(p, &wire.Message{Height: r.tip.SealHeight(), Body: &wire.Message_IncarnationRequest{IncarnationRequest: tipHash[:]}})
	}
}

func (r *Replica) answerIncarnationRequest(p *peers.Peer, request *wire.Message) {
	if request.GetIncarnation() >= r.tip.Incarnation || !r.peers.Admit(p, peers.ReplyProof) {
		return
	}
	decision, isAbsent := r.findRestartAfter(p, request.GetIncarnation())
	if isAbsent {
		empty := &wire.Message_IncarnationProof{IncarnationProof: &wire.BallotProof{}}
		r.peers.Send(p, &wire.Message{Height: r.current.number, Body: empty})
	}
	if decision == nil {
		return
	}

	proof := decision.ProveHeader()
	base := &decision.Base.Header
	// A peer that is further behind in the base's incarnation gets the base by sync.
	isBehind := base.Height > request.GetHeight()+1 && base.Incarnation >= request.GetIncarnation()
	if hash := base.Hash(); !isBehind && !bytes.Equal(hash[:], request.GetIncarnationRequest()) {
		proof = decision.Prove()
	}
	message := &wire.Message{Height: r.current.number, Body: &wire.Message_IncarnationProof{IncarnationProof: proof}}
	r.peers.ScheduleMessage(p, peers.Transfer{Kind: peers.TransferIncarnationProof}, message)
}

// findRestartAfter returns the decision of the chain's first restart above incarnation, or nil if it cannot be read for p now.
// isAbsent means that the store lacks one of the two rounds around it.
func (r *Replica) findRestartAfter(p *peers.Peer, incarnation uint64) (_ *restart.Ballot, isAbsent bool) {
	state := &r.incarnations
	if r.tip.Header.Incarnation <= incarnation {
		return r.signing.GetTipBallot(), false
	}
	for _, found := range state.found {
		if found.Base.Header.Incarnation <= incarnation && incarnation < found.Incarnation {
			return found, false
		}
	}
	if !state.searches.Admit(r.members, p) {
		return nil, false
	}

	height := heightsPerRound * uint64(sort.Search(int(r.tip.Header.Height/heightsPerRound), func(index int) bool {
		stored := r.readRoundOrEarlier(heightsPerRound * uint64(index))
		return stored != nil && stored.Header.Incarnation > incarnation
	}))
	base, successor := r.readRound(height-heightsPerRound), r.readRound(height)
	if base == nil || successor == nil {
		return nil, true
	}
	found := restart.NewSuccessorBallot(base, successor)
	state.found = append(state.found[max(len(state.found)-maxFoundRestartCount+1, 0):], found)
	return found, false
}

func (r *Replica) receiveIncarnationProof(p *peers.Peer, proof *wire.BallotProof) {
	claim, _ := restart.ParseClaim(proof.GetBallot())
	isRequested := p.IsProofRequested
	p.IsProofRequested = false
	if isRequested && proof.GetBallot() == nil && p.Incarnation > r.tip.Incarnation {
		r.syncClient.ObserveMissingRestart(r.members, p)
		return
	}
	if !isRequested || claim.Incarnation <= r.tip.Incarnation {
		r.reportDrop(wire.DropUnsolicited)
		return
	}

	decision, err := r.signing.GetChain().VerifyDecision(proof)
	switch {
	case decision != nil && decision.Claim == claim && r.mayContinueFromBase(decision):
		r.incarnations.noteDecision(decision, err == nil)
	// A node that has yet to fetch a handover cannot verify the restarts of the next committee.
	case !errors.Is(err, restart.ErrOtherCommittee):
		p.ProofAllowedAt = r.clock.Now + proofForgeryDelay
		r.reportDrop(wire.DropInvalid)
	}
}

// mayContinueFromBase compares the base of decision with the checkpoint, unless that restart can have dropped the checkpoint's round.
func (r *Replica) mayContinueFromBase(decision *restart.Ballot) bool {
	isSupersededBy := r.config.Checkpoint.IsSupersededBy
	return isSupersededBy != nil && isSupersededBy(decision.Incarnation, r.tip.Committee.Hash()) ||
		r.config.CheckRetiredKeys == nil || r.config.CheckRetiredKeys(&decision.Base.Header) == nil
}

// applyRestartDecision moves the tip to the base of a decided restart, or toward it, and reports whether it has.
func (r *Replica) applyRestartDecision() bool {
	r.expireProvenRestart()
	state := &r.incarnations
	decision := state.decision
	switch {
	case decision == nil || decision.Incarnation <= r.tip.Incarnation:
		state.decision = nil
		return false
	// The driver truncates before it stores this step's rounds, which must become orphans too.
	case len(r.output.Rounds) > 0:
		r.clock.WakeAt = r.clock.Now
		return false
	// A sync response may have stored the base since the proof arrived.
	case state.isLinked || r.hasHeader(&decision.Base.Header):
		return r.adoptBase(decision)
	default:
		state.decision = nil
		return r.leaveDroppedBranch(decision)
	}
}

func (r *Replica) hasHeader(header *chain.Header) bool {
	stored := r.readRound(header.Height)
	return stored != nil && stored.Header.Hash() == header.Hash()
}

// hasParent reports whether header extends a stored round, as the store requires of it.
func (r *Replica) hasParent(header *chain.Header) bool {
	parent := r.readRound(header.Height - heightsPerRound)
	return parent != nil && header.CheckParent(&parent.Header) == nil
}

// adoptBase makes the base of decision the tip. The base is a stored round, or the child of one.
func (r *Replica) adoptBase(decision *restart.Ballot) bool {
	base, header := decision.GetStorableBase(), &decision.Base.Header
	if r.requireDocument(header.NextCommitteeHash) == nil {
		return false
	}
	r.incarnations.decision = nil

	isHandover := header.NextCommitteeHash != r.tip.Committee.Hash()
	switch {
	case r.rewindTip(header.Height, header.Hash()):
	case base != nil && r.hasParent(header) && r.rewindTip(header.Height-heightsPerRound, header.PreviousHash):
		transcript := decision.Transcript
		if transcript == nil {
			transcript = r.findTranscript(header)
		}
		r.publish(Published{Round: base, Transcript: transcript})
	// The adoption of an earlier restart has truncated the chain that the base was linked to.
	default:
		return r.leaveDroppedBranch(decision)
	}
	r.enterIncarnation(decision, isHandover)
	return true
}

// enterIncarnation follows the move of the tip to the base of decision. isHandover means that the base ends the term that has restarted.
func (r *Replica) enterIncarnation(decision *restart.Ballot, isHandover bool) {
	// The next committee may already continue from the handover's own certificate, in the header's incarnation.
	if isHandover {
		r.enterInstance(nil)
	} else {
		r.tip.Incarnation = decision.Incarnation
		r.enterInstance(decision)
	}
	r.output.Events = append(r.output.Events, Event{Kind: EventIncarnation, Height: r.current.number, Round: decision.Incarnation})
}

// rewindTip makes the stored round of height the tip if it has hash, and reports that. It never undoes a handover.
func (r *Replica) rewindTip(height uint64, hash chain.Hash) bool {
	stored := r.readRound(height)
	return stored != nil && stored.Header.Hash() == hash && stored.Header.NextCommitteeHash == r.tip.Committee.Hash() &&
		r.truncateChain(stored)
}

// truncateChain makes stored the tip, unless one of its committees is unreadable.
func (r *Replica) truncateChain(stored *chain.Round) bool {
	height := stored.Header.Height
	switch height {
	case r.tip.Header.Height:
		return true
	case 0:
		r.keepDocument(r.config.Genesis.Committee)
		r.tip, r.tipRound = r.config.Genesis.Tip(), nil
	default:
		committee, committeeErr := r.loadDocument(stored.Header.CommitteeHash)
		next, nextErr := r.loadDocument(stored.Header.NextCommitteeHash)
		if errors.Join(committeeErr, nextErr) != nil {
			return false
		}
		r.tip, r.tipRound = chain.NewTip(r.config.Genesis, stored, committee, next), stored
	}
	r.storedHeight = height
	r.output.Truncation = &Truncation{Height: height}
	r.incarnations.found = nil
	r.syncClient.ForgetMisses()
	r.bases.dropAbove(height)
	r.output.Certificates = slices.DeleteFunc(r.output.Certificates, func(base chain.CertifiedHeader) bool { return base.Height > height })
	return true
}

// readRound returns the round of height on the chain that ends at the tip, or nil. That of height 0 has the genesis header.
func (r *Replica) readRound(height uint64) *chain.Round {
	switch {
	case height == 0:
		return &chain.Round{Header: *r.config.Genesis.Header()}
	case height == r.tip.Header.Height:
		return r.tipRound
	case height > r.tip.Header.Height:
		return nil
	}
	for _, published := range r.output.Rounds {
		if published.Round.Header.Height == height {
			return published.Round
		}
	}
	stored, _ := r.config.History.RoundAtHeight(height) // A pruned or damaged round gives nil.
	return stored
}
