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
	// isVerifiedInGroup votes are never discarded, so their sum stays valid even if single
	// shares only cancel each other.
	isVerifiedInGroup bool
	// isContradicted is true once a conflict with this vote was reported.
	isContradicted bool
}

// tally holds the votes of one kind in one view.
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

func (t *tally) addVote(v *receivedVote, committee *chain.Committee) {
	if t.votes == nil {
		t.votes = make([]*receivedVote, len(committee.Members))
		t.blockWeights = map[chain.Hash]uint64{}
	}

	weight := committee.Members[v.member].Weight
	t.votes[v.member] = v
	t.weight += weight
	t.blockWeights[v.BlockHash] += weight
	if t.blockWeights[v.BlockHash] > t.blockWeights[t.leadingHash] {
		t.leadingHash = v.BlockHash
	}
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
	notarize := &state.tallies[chain.Notarize]
	return Tally{
		VotedWeight:    state.votedWeight,
		NotarizeWeight: notarize.weight,
		NullifyWeight:  state.tallies[chain.Nullify].weight,
		LeadingHash:    notarize.leadingHash,
		LeadingWeight:  notarize.blockWeights[notarize.leadingHash],
	}
}

// FindVoters returns the members that have cast notarize for the block in the current view.
func (i *Instance) FindVoters(blockHash chain.Hash) chain.Bitmap {
	return i.collectSigners(i.getView(i.view).tallies[chain.Notarize].listVotes(blockHash))
}

// ReceiveVote counts a vote that arrived over member's authenticated connection.
func (i *Instance) ReceiveVote(member int, message *wire.Vote) {
	vote, ok := message.Parse()
	switch {
	case !ok:
		i.config.Effects.ReportDrop(wire.DropMalformed)
	case i.config.ExcludedMembers.Has(member):
		i.config.Effects.ReportDrop(wire.DropExcludedMember)
	case vote.View < i.getFirstView():
		i.config.Effects.ReportDrop(wire.DropOld)
	case vote.View > i.view+ViewWindow:
		i.config.Effects.ReportDrop(wire.DropFuture)
	default:
		i.addVote(&receivedVote{Vote: vote, member: member, message: message})
	}
}

// findConflict returns a vote of member that conflicts with vote, or nil.
func (s *viewState) findConflict(member int, vote chain.Vote) *receivedVote {
	for kind := range s.tallies {
		if earlier := s.tallies[kind].getVote(member); earlier != nil && earlier.ConflictsWith(vote) {
			return earlier
		}
	}
	return nil
}

func (i *Instance) addVote(v *receivedVote) {
	state := i.getView(v.View)
	if earlier := state.findConflict(v.member, v.Vote); earlier != nil {
		// Every state answer repeats the vote. A stalled height that needs the member must be able to clear its exclusion.
		if !earlier.isContradicted {
			earlier.isContradicted = true
			i.reportConflict(earlier, v)
		}
		return
	}

	// A repeated vote must not add its weight again.
	t := &state.tallies[v.Kind]
	if t.getVote(v.member) != nil {
		i.config.Effects.ReportDrop(wire.DropDuplicate)
		return
	}

	committee := i.config.Committee
	t.addVote(v, committee)
	if committee.IsQuorum(t.blockWeights[v.BlockHash]) {
		i.addQuorum(v.Vote)
	}
	if (v.Kind == chain.Notarize || v.Kind == chain.Nullify) && !state.voters.Has(v.member) {
		state.voters.Set(v.member)
		state.votedWeight += committee.Members[v.member].Weight
	}
}

// getTally returns the tally that counts vote.
func (i *Instance) getTally(vote chain.Vote) *tally { return &i.getView(vote.View).tallies[vote.Kind] }

func (i *Instance) discardVote(v *receivedVote) {
	t := i.getTally(v.Vote)
	weight := i.config.Committee.Members[v.member].Weight
	t.votes[v.member] = nil
	t.blockWeights[v.BlockHash] -= weight
	t.weight -= weight
}

// reportConflict needs no pairing: the connection proves to this member who sent votes.
func (i *Instance) reportConflict(votes ...*receivedVote) {
	member := votes[0].member
	i.excludeMember(member)

	evidence := &chain.Evidence{FormatVersion: i.config.Scope.FormatVersion, Incarnation: i.config.Scope.Incarnation,
		CommitteeHash: i.config.Committee.Hash(), Height: i.config.Height, Member: member}
	for _, v := range votes {
		// A malformed share gives the zero signature, which Evidence.Verify rejects.
		signature, _ := i.config.Verifier.Aggregate(chain.Share(v.message.GetShare()))
		evidence.Votes = append(evidence.Votes, chain.SignedVote{Vote: v.Vote, Signature: signature})
	}
	i.config.Effects.ReportConflict(evidence)
}

func (i *Instance) excludeMember(member int) {
	i.config.ExcludedMembers.Set(member)
	i.config.Effects.ReportDrop(wire.DropInvalid)
}
