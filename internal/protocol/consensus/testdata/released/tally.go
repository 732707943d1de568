package consensus

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// receivedVote is one member's first vote of one kind in one view.
type receivedVote struct {
	chain.Vote
	member  int
	message *wire.Vote
	// isVerifiedInAggregate votes are never discarded, so their sum stays valid even if single
	// shares only cancel each other.
	isVerifiedInAggregate bool
}

type tally struct {
	// votes is indexed by member, and nil until the first vote.
	votes        []*receivedVote
	blockWeights map[chain.Hash]uint64
	weight       uint64
	// leadingHash is the block with the most weight.
	leadingHash chain.Hash
}

func (t *tally) getVote(member int) *receivedVote {
	if t.votes == nil {
		return nil
	}
	return t.votes[member]
}

func (t *tally) listVotes(blockHash chain.Hash) []*receivedVote {
	return slices.DeleteFunc(slices.Clone(t.votes), func(v *receivedVote) bool { return v == nil || v.BlockHash != blockHash })
}

// Tally summarizes the unverified votes of the current view.
type Tally struct {
	// VotedWeight has cast notarize or nullify.
	VotedWeight, NotarizeWeight, NullifyWeight uint64
	// LeadingHash is the block with the most notarize votes, and LeadingWeight their weight.
	LeadingHash   chain.Hash
	LeadingWeight uint64
}

// GetTally returns the votes of the current view.
func (i *Instance) GetTally() Tally {
	state := i.getView(i.view)
	votes := &state.tallies[chain.Notarize]
	return Tally{state.votedWeight, votes.weight, state.tallies[chain.Nullify].weight, votes.leadingHash, votes.blockWeights[votes.leadingHash]}
}

// FindVoters returns the members that have cast notarize for the block in the current view.
func (i *Instance) FindVoters(blockHash chain.Hash) chain.Bitmap {
	return i.collectSigners(i.getView(i.view).tallies[chain.Notarize].listVotes(blockHash))
}

// FindVotes returns member's votes within the window, for its recovery.
func (i *Instance) FindVotes(member int) (votes []*wire.Vote) {
	for _, state := range i.listViews() {
		for kind := range state.tallies {
			if v := state.tallies[kind].getVote(member); v != nil {
				votes = append(votes, v.message)
			}
		}
	}
	return votes
}

// ProvesLostVote reports whether votes, which peer attributes to this member, include a valid one
// that the log lacks. It checks one signature at most: an honest peer's first unknown vote is valid.
func (i *Instance) ProvesLostVote(peer int, votes []*wire.Vote) bool {
	if i.config.Offenders.Has(peer) {
		return false
	}
	for _, message := range votes {
		// Below the window a logged vote is forgotten, and a replay of it would prove nothing.
		if vote, ok := message.Parse(); ok && vote.View >= i.getFirstView() && !i.isOwnVote(vote) {
			_, isValid := i.aggregate([]*receivedVote{{Vote: vote, member: i.config.Self, message: message}})
			if !isValid {
				i.markOffender(peer)
			}
			return isValid
		}
	}
	return false
}

func (i *Instance) isOwnVote(vote chain.Vote) bool {
	if !i.HasVoted(vote.View, vote.Kind) {
		return false
	}
	own, _ := i.views[vote.View].ownVotes[vote.Kind].Parse()
	return own == vote
}

// ReceiveVote counts a vote that arrived over member's authenticated connection.
func (i *Instance) ReceiveVote(member int, message *wire.Vote) {
	vote, ok := message.Parse()
	switch {
	case !ok:
		i.config.Effects.ReportDrop(wire.DropMalformed)
	case i.config.Offenders.Has(member):
		i.config.Effects.ReportDrop(wire.DropExcludedMember)
	case vote.View < i.getFirstView():
		i.config.Effects.ReportDrop(wire.DropOld)
	case vote.View > i.view+ViewWindow:
		i.config.Effects.ReportDrop(wire.DropFuture)
	default:
		i.addVote(&receivedVote{Vote: vote, member: member, message: message})
	}
}

func (i *Instance) addVote(v *receivedVote) {
	committee, state := i.config.Committee, i.getView(v.View)
	for kind := range state.tallies {
		if earlier := state.tallies[kind].getVote(v.member); earlier != nil && earlier.ConflictsWith(v.Vote) {
			i.reportConflict(earlier, v)
			return
		}
	}
	t := &state.tallies[v.Kind]
	// A repeated vote must not add its weight again.
	if t.getVote(v.member) != nil {
		i.config.Effects.ReportDrop(wire.DropDuplicate)
		return
	}
	if t.votes == nil {
		t.votes, t.blockWeights = make([]*receivedVote, len(committee.Members)), map[chain.Hash]uint64{}
	}
	weight := committee.Members[v.member].Weight
	hadQuorum := committee.IsQuorum(t.blockWeights[v.BlockHash])
	t.votes[v.member] = v
	t.weight += weight
	t.blockWeights[v.BlockHash] += weight
	if t.blockWeights[v.BlockHash] > t.blockWeights[t.leadingHash] {
		t.leadingHash = v.BlockHash
	}
	if !hadQuorum && committee.IsQuorum(t.blockWeights[v.BlockHash]) {
		i.quorumVotes = append(i.quorumVotes, v.Vote)
	}
	if v.Kind != chain.Finalize && !state.voters.Has(v.member) {
		state.voters.Set(v.member)
		state.votedWeight += weight
	}
}

func (i *Instance) reportConflict(votes ...*receivedVote) {
	i.markOffender(votes[0].member)
	evidence := &chain.Evidence{FormatVersion: i.config.Scope.FormatVersion, Incarnation: i.config.Scope.Incarnation,
		CommitteeHash: i.config.Committee.Hash(), Height: i.config.Height, Member: votes[0].member}
	for _, v := range votes {
		certificate, isValid := i.aggregate([]*receivedVote{v})
		if !isValid {
			return
		}
		evidence.Votes = append(evidence.Votes, chain.SignedVote{Vote: v.Vote, Signature: certificate.Signature})
	}
	i.config.Effects.ReportEvidence(evidence)
}

func (i *Instance) markOffender(member int) {
	i.config.Offenders.Set(member)
	i.config.Effects.ReportDrop(wire.DropInvalid)
}

// certifyQuorums verifies one aggregate per quorum of votes, and single shares only if that fails.
func (i *Instance) certifyQuorums() {
	for _, vote := range i.quorumVotes {
		state := i.views[vote.View]
		if state == nil {
			continue
		}
		t := &state.tallies[vote.Kind]
		for i.needsCertificate(vote.Kind, vote.View) && i.config.Committee.IsQuorum(t.blockWeights[vote.BlockHash]) {
			votes := t.listVotes(vote.BlockHash)
			if certificate, isValid := i.aggregate(votes); isValid {
				i.acceptCertificate(wire.NewCertificate(certificate, vote.BlockHash))
			} else {
				i.discardInvalid(t, slices.DeleteFunc(votes, func(v *receivedVote) bool { return v.isVerifiedInAggregate }))
			}
		}
	}
	i.quorumVotes = nil
}

// discardInvalid bisects votes whose aggregate is invalid, and removes at least one.
func (i *Instance) discardInvalid(t *tally, votes []*receivedVote) {
	if len(votes) == 1 {
		v := votes[0]
		weight := i.config.Committee.Members[v.member].Weight
		t.votes[v.member] = nil
		t.blockWeights[v.BlockHash] -= weight
		t.weight -= weight
		i.markOffender(v.member)
		return
	}
	lower, upper := votes[:len(votes)/2], votes[len(votes)/2:]
	if !i.verifyAggregate(lower) {
		i.discardInvalid(t, lower)
		if i.verifyAggregate(upper) {
			return
		}
	}
	i.discardInvalid(t, upper)
}

// verifyAggregate reports whether the sum of votes is valid, and records that.
func (i *Instance) verifyAggregate(votes []*receivedVote) bool {
	_, isValid := i.aggregate(votes)
	for _, v := range votes {
		v.isVerifiedInAggregate = isValid
	}
	return isValid
}

// aggregate sums the shares of one vote, and verifies the sum.
func (i *Instance) aggregate(votes []*receivedVote) (*chain.Certificate, bool) {
	shares := make([]chain.Share, len(votes))
	for index, v := range votes {
		shares[index] = chain.Share(v.message.GetShare())
	}
	vote, signers := votes[0].Vote, i.collectSigners(votes)
	signature, ok := i.config.Verifier.Aggregate(shares...)
	check := chain.Claim{Committee: i.config.Committee, Signers: signers, Message: vote.Message(i.config.Scope, i.config.Height), Signature: signature}
	return &chain.Certificate{Kind: vote.Kind, View: vote.View, Signature: signature, Signers: signers}, ok && i.config.Verifier.VerifyClaims(check)
}

func (i *Instance) collectSigners(votes []*receivedVote) chain.Bitmap {
	signers := chain.NewBitmap(len(i.config.Committee.Members))
	for _, v := range votes {
		signers.Set(v.member)
	}
	return signers
}
