// Package consensus agrees on one block with single-shot, weighted Simplex. View 0 has no leader;
// later views draw leaders by lottery. It knows blocks only by hash, and performs no I/O.
package consensus

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/timer"
)

// viewWindow bounds the views ahead for which votes are kept. A certificate skips any distance.
const viewWindow = 2

// Verdict is the host's result for a new proposal.
type Verdict int

// The verdicts. Pending means that the host is fetching entries.
const (
	Pending Verdict = iota
	Accepted
	Rejected
)

// Host supplies the blocks and carries out the effects.
type Host interface {
	// FrozenHash returns the block of this member's frozen set, which is already logged.
	FrozenHash() (chain.Hash, bool)
	// FindUnreliableMembers returns the members whose votes and proposals are not worth waiting for, offenders included.
	FindUnreliableMembers() chain.Bitmap
	// RequireBlock reports whether a certified block is held, and otherwise fetches it from holders.
	RequireBlock(hash chain.Hash, holders chain.Bitmap) bool
	// IsFastFinal reports whether a view-0 notarization decides the held block.
	IsFastFinal(hash chain.Hash) bool
	// CheckProposal applies the inclusion rule and recomputes the block.
	CheckProposal(proposer int, block *wire.Block) Verdict
	// BuildProposal returns a new block. Unless isDue, it returns nil while more entries are expected.
	BuildProposal(isDue bool) *wire.Block
	// DescribeBlock returns a held block for a repeated proposal.
	DescribeBlock(hash chain.Hash) *wire.Block

	// LogVote syncs vote and its block before any later message is sent.
	LogVote(vote *wire.Vote)
	// LogCertificate syncs certificate no later than the next vote.
	LogCertificate(certificate *wire.Certificate)
	// Broadcast makes message reach every member that needs it.
	Broadcast(message *wire.Message)
	ReportEvidence(evidence *chain.Evidence)
	ReportDrop(reason string)
}

// Config fixes one instance.
type Config struct {
	NetworkID chain.Hash
	// ParentHash is the block of the previous height.
	ParentHash chain.Hash
	Height     uint64
	Committee  *chain.Committee
	// Self is this node's member index, or -1.
	Self     int
	Signer   chain.Signer
	Verifier chain.Verifier
	Clock    *timer.Clock
	Host     Host
	// Offenders have sent an invalid or conflicting signature, and are ignored: the honest members
	// are a quorum without them. Instances share the bitmap, so each offender is searched for once.
	Offenders chain.Bitmap
	// Nominee is that of the previous height, or -1.
	Nominee int
}

// Conditions are the inputs that change between steps.
type Conditions struct {
	// CanVote is false for an observer, and for a member that is recovering or sitting out.
	CanVote bool
	// RoundTrip is the unit of all timeouts.
	RoundTrip time.Duration
	// IsOverdue is true once the round's deadline has passed.
	IsOverdue bool
}

// byKind holds one value per chain.VoteKind.
type byKind[T any] [chain.Finalize + 1]T

type viewState struct {
	tallies      byKind[tally]
	certificates byKind[*wire.Certificate]
	ownVotes     byKind[*wire.Vote]
	lottery      lottery
	ownProposal  *wire.Proposal
	// startedAt is when this member was first both in the view and frozen.
	startedAt     time.Duration
	quorumVotedAt time.Duration
}

// Instance is the agreement at one height.
type Instance struct {
	config Config
	view   uint32
	views  map[uint32]*viewState
	// quorumVotes have unverified shares of quorum weight.
	quorumVotes []chain.Vote
	// unfinalized are the notarizations that this member may still have to finalize.
	unfinalized []*wire.Certificate
	// unforwarded certificates wait for the next vote or proposal, and share its packets.
	unforwarded []*wire.Certificate
	// decision is final, but its block may still be missing.
	decision *wire.Certificate
	// nominations is the weight behind each nominee, and incumbent the winner or -1.
	nominations        map[int]uint64
	nominators         chain.Bitmap
	incumbent, nominee int
	// isIncumbentLate means that its proposal was not acceptable at the fallback time.
	isIncumbentLate bool
	// publicScores is indexed by member, and nil until the public lottery is needed.
	publicScores []float64
}

// New returns an instance in view 0.
func New(config Config) *Instance {
	return &Instance{config: config, views: map[uint32]*viewState{}, nominations: map[int]uint64{},
		nominators: chain.NewBitmap(len(config.Committee.Members)), incumbent: -1, nominee: config.Nominee}
}

// View returns the view in progress.
func (i *Instance) View() uint32 { return i.view }

// Advance applies every rule that is enabled. It returns the certificate that decides the height
// once the host holds its block, and must not be called again after that.
func (i *Instance) Advance(conditions Conditions) *wire.Certificate {
	for {
		i.certifyQuorums()
		i.checkFastFinality()
		if i.decision != nil || !conditions.CanVote || !i.finalizeNotarized() && !i.voteInView(conditions) {
			break
		}
	}
	if conditions.CanVote && i.decision != nil {
		i.forwardCertificates()
	}
	if i.decision == nil || !i.requireBlock(i.decision) {
		return nil
	}
	return i.decision
}

// DescribeState returns what a peer that has missed this member's broadcasts needs.
func (i *Instance) DescribeState() []*wire.Message {
	if i.decision != nil {
		return []*wire.Message{i.wrapCertificate(i.decision)}
	}
	var certificates, votes []*wire.Message
	for view := range i.view + 1 {
		state := i.views[view]
		if state == nil {
			continue
		}
		// No proposal needs a certificate from before the newest notarization.
		if state.certificates[chain.Notarize] != nil {
			certificates = nil
		}
		for kind := chain.Notarize; kind <= chain.Finalize; kind++ {
			if certificate := state.certificates[kind]; certificate != nil {
				certificates = append(certificates, i.wrapCertificate(certificate))
			}
			if vote := state.ownVotes[kind]; vote != nil && view+viewWindow >= i.view {
				votes = append(votes, i.wrapVote(vote))
			}
		}
		if view == i.view && state.ownProposal != nil {
			votes = append(votes, i.wrapProposal(state.ownProposal))
		}
	}
	return append(certificates, votes...)
}

func (i *Instance) getView(view uint32) *viewState {
	state := i.views[view]
	if state == nil {
		state = new(viewState)
		i.views[view] = state
	}
	return state
}

func (i *Instance) requireBlock(certificate *wire.Certificate) bool {
	return i.config.Host.RequireBlock(chain.Hash(certificate.GetBlockHash()), certificate.GetSigners())
}

func (i *Instance) wrapVote(vote *wire.Vote) *wire.Message {
	return &wire.Message{Height: i.config.Height, Body: &wire.Message_Vote{Vote: vote}}
}

func (i *Instance) wrapCertificate(certificate *wire.Certificate) *wire.Message {
	return &wire.Message{Height: i.config.Height, Body: &wire.Message_Certificate{Certificate: certificate}}
}

func (i *Instance) wrapProposal(proposal *wire.Proposal) *wire.Message {
	return &wire.Message{Height: i.config.Height, Body: &wire.Message_Proposal{Proposal: proposal}}
}
