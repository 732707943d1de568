package consensus

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// ballot is one member's first vote of one kind in one view.
type ballot struct {
	member  int
	vote    chain.Vote
	message *wire.Vote
	// isCleared means that its share was part of a valid sum. Such ballots are never discarded, so
	// their total stays valid even if single shares only cancel each other.
	isCleared bool
}

func (b *ballot) share() chain.Share { return chain.Share(b.message.GetShare()) }

type tally struct {
	// ballots is indexed by member, and nil until the first vote.
	ballots      []*ballot
	blockWeights map[chain.Hash]uint64
	weight       uint64
	// leadingWeight is the highest weight that any block has had.
	leadingWeight uint64
}

func (t *tally) getBallot(member int) *ballot {
	if t.ballots == nil {
		return nil
	}
	return t.ballots[member]
}

// ReceiveVote counts a vote that arrived over member's authenticated connection.
func (i *Instance) ReceiveVote(member int, message *wire.Vote) {
	vote, ok := message.Parse()
	switch {
	case !ok:
		i.config.Host.ReportDrop(wire.DropMalformed)
	case i.config.Offenders.Has(member):
		i.config.Host.ReportDrop(wire.DropOffender)
	case vote.View > i.view+viewWindow:
		i.config.Host.ReportDrop(wire.DropFuture)
	default:
		i.addBallot(&ballot{member: member, vote: vote, message: message})
	}
}

// RestoreVote records a vote that this member cast before a restart. It reports whether the vote was unknown.
func (i *Instance) RestoreVote(message *wire.Vote) bool {
	vote, ok := message.Parse()
	if !ok {
		return false
	}
	state := i.getView(vote.View)
	if known := state.ownVotes[vote.Kind]; known != nil {
		knownVote, _ := known.Parse()
		return knownVote != vote
	}
	state.ownVotes[vote.Kind] = message
	i.addBallot(&ballot{member: i.config.Self, vote: vote, message: message})
	return true
}

// AdoptVote restores a vote that a peer attributes to this member, if the signature proves it.
// It reports whether the log lacked the vote.
func (i *Instance) AdoptVote(message *wire.Vote) bool {
	vote, ok := message.Parse()
	if !ok {
		return false
	}
	if state := i.views[vote.View]; state != nil {
		if known, _ := state.ownVotes[vote.Kind].Parse(); known == vote {
			return false
		}
	}
	if _, isValid := i.aggregate([]*ballot{{member: i.config.Self, vote: vote, message: message}}); !isValid {
		return false
	}
	// The share does not cover the ticket, so the peer's copy of it is not trusted.
	return i.RestoreVote(&wire.Vote{Kind: message.GetKind(), View: vote.View, BlockHash: message.GetBlockHash(), Share: message.GetShare()})
}

// FindVotes returns member's votes in the newest views, for its recovery.
func (i *Instance) FindVotes(member int) []*wire.Vote {
	var votes []*wire.Vote
	for view := i.view - min(i.view, viewWindow); view <= i.view+viewWindow; view++ {
		for kind := chain.Notarize; kind <= chain.Finalize && i.views[view] != nil; kind++ {
			if ballot := i.views[view].tallies[kind].getBallot(member); ballot != nil {
				votes = append(votes, ballot.message)
			}
		}
	}
	return votes
}

func (i *Instance) addBallot(b *ballot) {
	state := i.getView(b.vote.View)
	for kind := chain.Notarize; kind <= chain.Finalize; kind++ {
		if earlier := state.tallies[kind].getBallot(b.member); earlier != nil && earlier.vote.ConflictsWith(b.vote) {
			i.reportConflict(earlier, b)
			return
		}
	}
	t := &state.tallies[b.vote.Kind]
	if t.getBallot(b.member) != nil {
		i.config.Host.ReportDrop(wire.DropDuplicate)
		return
	}
	if t.ballots == nil {
		t.ballots, t.blockWeights = make([]*ballot, len(i.config.Committee.Members)), map[chain.Hash]uint64{}
	}
	weight := i.config.Committee.Members[b.member].Weight
	blockWeight := t.blockWeights[b.vote.BlockHash] + weight
	t.ballots[b.member], t.blockWeights[b.vote.BlockHash] = b, blockWeight
	t.weight, t.leadingWeight = t.weight+weight, max(t.leadingWeight, blockWeight)
	if i.config.Committee.IsQuorum(blockWeight) && !i.config.Committee.IsQuorum(blockWeight-weight) {
		i.quorumVotes = append(i.quorumVotes, b.vote)
	}
	if carriesNomination(b.vote) {
		i.countNomination(b)
	}
	i.getView(b.vote.View+1).lottery.addTicket(b.member, b.message.GetTicket())
}

func (i *Instance) reportConflict(ballots ...*ballot) {
	i.markOffender(ballots[0].member)
	evidence := &chain.Evidence{CommitteeHash: i.config.Committee.Hash(), Height: i.config.Height, Member: ballots[0].member}
	for _, b := range ballots {
		certificate, isValid := i.aggregate([]*ballot{b})
		if !isValid {
			return
		}
		evidence.Votes = append(evidence.Votes, chain.SignedVote{Vote: b.vote, Signature: certificate.Signature})
	}
	i.config.Host.ReportEvidence(evidence)
}

func (i *Instance) markOffender(member int) {
	i.config.Offenders.Set(member)
	i.config.Host.ReportDrop(wire.DropInvalid)
}

// certifyQuorums verifies one aggregate per quorum of votes, and single shares only if that fails.
func (i *Instance) certifyQuorums() {
	for _, vote := range i.quorumVotes {
		state := i.getView(vote.View)
		t := &state.tallies[vote.Kind]
		for i.decision == nil && state.certificates[vote.Kind] == nil && i.config.Committee.IsQuorum(t.blockWeights[vote.BlockHash]) {
			ballots := make([]*ballot, 0, len(t.ballots))
			for _, b := range t.ballots {
				if b != nil && b.vote == vote {
					ballots = append(ballots, b)
				}
			}
			if certificate, isValid := i.aggregate(ballots); isValid {
				i.acceptCertificate(wire.NewCertificate(certificate, vote.BlockHash))
			} else {
				i.discardInvalid(t, slices.DeleteFunc(ballots, func(b *ballot) bool { return b.isCleared }))
			}
		}
	}
	i.quorumVotes = nil
}

// discardInvalid bisects ballots whose aggregate is invalid, and removes at least one.
func (i *Instance) discardInvalid(t *tally, ballots []*ballot) {
	if len(ballots) == 1 {
		b := ballots[0]
		weight := i.config.Committee.Members[b.member].Weight
		t.ballots[b.member] = nil
		t.blockWeights[b.vote.BlockHash] -= weight
		t.weight -= weight
		i.markOffender(b.member)
		return
	}
	lower, upper := ballots[:len(ballots)/2], ballots[len(ballots)/2:]
	if !i.clearBallots(lower) {
		i.discardInvalid(t, lower)
		if i.clearBallots(upper) {
			return
		}
	}
	i.discardInvalid(t, upper)
}

// clearBallots reports whether the sum of ballots is valid, and records that.
func (i *Instance) clearBallots(ballots []*ballot) bool {
	_, isValid := i.aggregate(ballots)
	for _, b := range ballots {
		b.isCleared = isValid
	}
	return isValid
}

// aggregate sums ballots for one vote, and verifies the sum.
func (i *Instance) aggregate(ballots []*ballot) (*chain.Certificate, bool) {
	vote := ballots[0].vote
	signers, shares := chain.NewBitmap(len(i.config.Committee.Members)), make([]chain.Share, len(ballots))
	for index, b := range ballots {
		signers.Set(b.member)
		shares[index] = b.share()
	}
	signature, ok := i.config.Verifier.Aggregate(shares...)
	claim := chain.Claim{Committee: i.config.Committee, Signers: signers, Message: vote.Message(i.config.NetworkID, i.config.Height), Signature: signature}
	return &chain.Certificate{Kind: vote.Kind, View: vote.View, Signature: signature, Signers: signers}, ok && i.config.Verifier.VerifyClaims(claim)
}
