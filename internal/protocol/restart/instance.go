package restart

import (
	"maps"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxRevealsSize bounds the reveals of one proof, beyond its first.
const maxRevealsSize = 192 << 10

// Effects receives what an instance signs and learns.
type Effects interface {
	// SendVote gets an own vote. The caller syncs the log before it sends that.
	SendVote(vote *wire.Vote)
	// ForwardCertificate gets each new, verified certificate.
	ForwardCertificate(certificate *wire.Certificate)
	// ReportConflict gets two conflicting votes, which are not verified.
	ReportConflict(evidence *chain.Evidence)
	ReportDrop(reason string)
}

// Config fixes one restart.
type Config struct {
	Chain
	Incarnation uint64
	// Entry is this member's highest ballot.
	Entry  *Ballot
	Signer chain.Signer
	// CanVote is false once this member has left the restart, or is fenced in it.
	CanVote func() bool
	// LogBallot gets the ballot of each own finalize vote, before Effects gets the vote.
	LogBallot func(*Ballot)
	Effects   Effects
}

// Instance is the agreement on the base of one restart. Only the process that has entered it votes there,
// so the log holds none of its votes.
type Instance struct {
	Agreement *consensus.Instance
	// Entries is indexed by member, and nil for one that has sent none. Callers do not modify it.
	Entries []*Claim

	config    Config
	committee *chain.Committee
	self      int
	// ballots holds the highest proven ballot of each block hash.
	ballots map[chain.Hash]*Ballot
	highest *Ballot
	// reveals are verified ones of the round after the tip of rank revealsRank.
	reveals     map[int]*chain.Reveal
	revealsRank Rank
}

// New returns the instance of a member that has logged its entering.
func New(config Config) *Instance {
	committee := config.Tip.Committee
	i := &Instance{
		Entries:   make([]*Claim, len(committee.Members)),
		config:    config,
		committee: committee,
		self:      committee.FindMember(config.Signer.PublicKey()),
		ballots:   map[chain.Hash]*Ballot{config.Entry.BlockHash: config.Entry},
		highest:   config.Entry,
		reveals:   map[int]*chain.Reveal{},
	}
	i.Entries[i.self] = &config.Entry.Claim

	scope := config.Tip.Scope()
	scope.Incarnation = config.Incarnation
	i.Agreement = consensus.New(consensus.Config{
		Scope:           scope,
		Height:          chain.RestartHeight,
		Committee:       committee,
		Self:            i.self,
		Signer:          config.Signer,
		Verifier:        config.Verifier,
		GetBlock:        i.getBlock,
		CanVote:         config.CanVote,
		Effects:         recorder{Effects: config.Effects, instance: i},
		ExcludedMembers: chain.NewBitmap(len(committee.Members)),
	})
	return i
}

// Incarnation returns the round number of the restart.
func (i *Instance) Incarnation() uint64 { return i.config.Incarnation }

// ReceiveEntry keeps the first entry that arrives over the authenticated connection of member.
func (i *Instance) ReceiveEntry(member int, entry Claim) {
	if i.Entries[member] == nil {
		i.Entries[member] = &entry
	}
}

// GetBallot returns the highest proven ballot of blockHash, or nil.
func (i *Instance) GetBallot(blockHash chain.Hash) *Ballot { return i.ballots[blockHash] }

// GetHighestBallot returns the highest proven ballot.
func (i *Instance) GetHighestBallot() *Ballot { return i.highest }

// AddBallot takes in a proven ballot whose header links to the stored chain.
func (i *Instance) AddBallot(ballot *Ballot) {
	// The rounds from the restart's number on belong to the new incarnation.
	if ballot.Base.Header.Round >= i.config.Incarnation {
		return
	}

	merged := *ballot
	if known := i.ballots[ballot.BlockHash]; known != nil {
		other := known
		if known.Exceeds(ballot.Rank) {
			merged, other = *known, ballot
		}
		if other.IsCertified {
			merged.Base, merged.IsCertified = other.Base, true
		}
		if other.Transcript != nil {
			merged.Transcript = other.Transcript
		}
	}
	i.ballots[ballot.BlockHash] = &merged
	if merged.Exceeds(i.highest.Rank) {
		i.highest = &merged
	}
}

// AddReveals takes in verified reveals of the round after the tip, which no proof then needs to carry.
func (i *Instance) AddReveals(entries []*pool.Entry) {
	reveals := i.getReveals()
	for _, entry := range entries {
		reveals[entry.Member] = entry.Reveal
	}
}

// getReveals forgets the reveals of another round than that after the tip.
func (i *Instance) getReveals() map[int]*chain.Reveal {
	if rank := (Rank{Incarnation: i.config.Tip.Incarnation, Height: i.config.Tip.Header.Height}); rank != i.revealsRank {
		i.revealsRank = rank
		clear(i.reveals)
	}
	return i.reveals
}

// ReceiveProof verifies proof, and adds its ballot.
func (i *Instance) ReceiveProof(proof *wire.BallotProof) error {
	ballot, err := i.config.VerifyProof(proof, i.getReveals())
	if err == nil {
		i.AddBallot(ballot)
	}
	return err
}

// NewRequest returns the request for the proof of blockHash.
func (i *Instance) NewRequest(blockHash chain.Hash) *wire.BallotRequest {
	held := chain.NewBitmap(len(i.Entries))
	for member := range maps.Keys(i.getReveals()) {
		held.Set(member)
	}
	return &wire.BallotRequest{BlockHash: blockHash[:], HeldReveals: held}
}

// AnswerRequest returns the requested proof, with as many of the missing reveals as fit one message, or nil.
func (i *Instance) AnswerRequest(request *wire.BallotRequest) *wire.BallotProof {
	var blockHash chain.Hash
	copy(blockHash[:], request.GetBlockHash())
	ballot := i.ballots[blockHash]
	if ballot == nil {
		return nil
	}
	if ballot.Level != LevelComplete {
		return ballot.Prove()
	}

	missing := slices.DeleteFunc(slices.Clone(ballot.Transcript.Reveals), func(reveal *chain.Reveal) bool {
		return chain.Bitmap(request.GetHeldReveals()).Has(reveal.Member)
	})
	count := min(len(missing), 1+maxRevealsSize/chain.ReportSize(len(i.committee.Pairs)))
	partial := *ballot
	partial.Transcript = &chain.Transcript{Seal: ballot.Transcript.Seal, Reveals: missing[:count]}
	return partial.Prove()
}

// FindCoveredMembers returns the members whose entries do not exceed rank.
func (i *Instance) FindCoveredMembers(rank Rank) chain.Bitmap {
	covered := chain.NewBitmap(len(i.Entries))
	for member, entry := range i.Entries {
		if entry != nil && !entry.Exceeds(rank) {
			covered.Set(member)
		}
	}
	return covered
}

// isJustified is the base rule: ballot covers the entries of a quorum, and the own one. That quorum shares an honest member
// with the signers of any certificate, so the header of ballot is or extends every certified one.
func (i *Instance) isJustified(ballot *Ballot) bool {
	covered := i.FindCoveredMembers(ballot.Rank)
	return covered.Has(i.self) && i.committee.IsQuorum(i.committee.SumWeights(covered))
}

// getBlock expresses the base rule as the inclusion rule of package consensus: only a justified block contains this member.
func (i *Instance) getBlock(blockHash chain.Hash) *pool.Block {
	ballot := i.ballots[blockHash]
	if ballot == nil {
		return nil
	}
	block := &pool.Block{Hash: blockHash, Members: chain.NewBitmap(len(i.Entries))}
	if i.isJustified(ballot) {
		block.Members.Set(i.self)
	}
	return block
}

// Freeze fixes the header of the highest ballot as this member's block of view 0, if it is justified.
func (i *Instance) Freeze() {
	if i.isJustified(i.highest) {
		i.Agreement.Freeze(i.getBlock(i.highest.BlockHash))
	}
}

// GetDecision returns the ballot of the decided restart, or nil if it is undecided or its base is not held yet.
func (i *Instance) GetDecision() *Ballot {
	decision := i.Agreement.Decision()
	if decision == nil || i.ballots[decision.BlockHash] == nil {
		return nil
	}
	return i.ballots[decision.BlockHash].inRestart(i.config.Incarnation, decision.Message)
}

// recorder implements consensus.Effects.
type recorder struct {
	Effects
	instance *Instance
}

func (r recorder) RecordVote(vote *wire.Vote, block *pool.Block) {
	if i := r.instance; chain.VoteKind(vote.GetKind()) == chain.Finalize {
		i.config.LogBallot(i.ballots[block.Hash].inRestart(i.config.Incarnation, i.Agreement.Notarization().Message))
	}
	r.SendVote(vote)
}

func (r recorder) RecordCertificate(certificate *wire.Certificate) { r.ForwardCertificate(certificate) }
