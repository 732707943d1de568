// Package restart holds the rules that let a committee continue after its members may have forgotten their votes:
// the fence of a started process, the ballots that name a restart's base, and the agreement on that base.
// It sees no clock. docs/internals/protocol.md has the arguments, and package policy the timing.
package restart

import (
	"cmp"
	"math"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The levels of the ballots of one height. A notarization of view v has level v + 1.
const (
	// LevelComplete is that of the price block with every sealed reveal, which the notarize votes of view 0 can decide.
	LevelComplete uint32 = 0
	LevelDecided  uint32 = math.MaxUint32
)

// Rank orders the ballots of one committee. A restart has chain.RestartHeight, the lowest of its incarnation.
type Rank struct {
	Incarnation, Height uint64
	Level               uint32
}

// Exceeds reports whether r is higher than other.
func (r Rank) Exceeds(other Rank) bool {
	return cmp.Or(cmp.Compare(r.Incarnation, other.Incarnation), cmp.Compare(r.Height, other.Height), cmp.Compare(r.Level, other.Level)) > 0
}

// Claim names a ballot without proving it.
type Claim struct {
	Rank
	// BlockHash is what the members of a restart sign to choose the ballot's header as the base.
	BlockHash chain.Hash
}

// ParseClaim returns the claim of message. ok is false if message is malformed or nil.
func ParseClaim(message *wire.Ballot) (claim Claim, ok bool) {
	claim.Rank = Rank{Incarnation: message.GetIncarnation(), Height: message.GetHeight(), Level: message.GetLevel()}
	copy(claim.BlockHash[:], message.GetBlockHash())
	return claim, len(message.GetBlockHash()) == len(claim.BlockHash)
}

// Encode returns the message for c.
func (c Claim) Encode() *wire.Ballot {
	return &wire.Ballot{Incarnation: c.Incarnation, Height: c.Height, Level: c.Level, BlockHash: c.BlockHash[:]}
}

// Ballot is a header that the committee has decided, or may have, with the proof of that.
type Ballot struct {
	Claim
	// Base is the header's round. Its certificate is meaningful only if IsCertified.
	Base        *chain.Round
	IsCertified bool
	// Transcript is nil unless the inputs of Base are held.
	Transcript *chain.Transcript

	// certificate is that of the ballot's height, or of the seal at LevelComplete. It is nil if successor replaces it.
	certificate *wire.Certificate
	successor   []byte
	// hasLinkCertificate means that Base, beside successor, has the verified certificate of a restart.
	hasLinkCertificate bool
}

func newBallot(rank Rank, base *chain.Round, certificate *wire.Certificate) *Ballot {
	return &Ballot{Claim: Claim{Rank: rank, BlockHash: chain.HashRestart(base.Header.Hash())}, Base: base, certificate: certificate}
}

func getLevel(kind chain.VoteKind, view uint32) uint32 {
	if kind == chain.Notarize {
		return view + 1
	}
	return LevelDecided
}

// NewCompleteBallot returns the ballot of base, which counts every reveal that the seal of transcript allows.
func NewCompleteBallot(base *chain.Round, transcript *chain.Transcript, sealFinalization *wire.Certificate) *Ballot {
	ballot := newBallot(Rank{base.Header.Incarnation, base.Header.Height, LevelComplete}, base, sealFinalization)
	ballot.Transcript = transcript
	return ballot
}

// NewRoundBallot returns the ballot of base under certificate, a verified notarization or finalization of its header.
func NewRoundBallot(base *chain.Round, certificate *chain.Certificate) *Ballot {
	header := &base.Header
	level := getLevel(certificate.Kind, certificate.View)
	if certificate.View == 0 && header.CountsAllSealed() {
		level = LevelDecided
	}

	certified := *base
	certified.Certificate = *certificate
	ballot := newBallot(Rank{header.Incarnation, header.Height, level}, &certified, wire.NewCertificate(certificate, header.Hash()))
	ballot.IsCertified = level == LevelDecided
	return ballot
}

// NewTipBallot returns the ballot of round, the newest of the chain. decision proves the restart that follows it, or is nil.
func NewTipBallot(round *chain.Round, decision *wire.BallotProof) *Ballot {
	header := &round.Header
	ballot := newBallot(Rank{header.Incarnation, header.Height, LevelDecided}, round,
		wire.NewCertificate(&round.Certificate, header.Hash()))
	ballot.IsCertified = round.IsCertified()
	if claim, ok := ParseClaim(decision.GetBallot()); ok {
		ballot.Rank, ballot.certificate, ballot.successor = claim.Rank, decision.GetCertificate(), decision.GetSuccessor()
	}
	return ballot
}

// NewBaseBallot returns the ballot of the restart whose certificate base has.
func NewBaseBallot(base *chain.Round) *Ballot {
	finalization := base.Certificate
	finalization.Kind = chain.Finalize
	certificate := wire.NewCertificate(&finalization, chain.HashRestart(base.Header.Hash()))
	return newBallot(Rank{finalization.Incarnation, chain.RestartHeight, LevelDecided}, base, certificate)
}

// NewSuccessorBallot returns the ballot of the restart between the stored rounds base and successor.
func NewSuccessorBallot(base, successor *chain.Round) *Ballot {
	ballot := newBallot(Rank{successor.Header.Incarnation, chain.RestartHeight, LevelDecided}, base, nil)
	ballot.successor = encodeWithoutResults(successor)
	return ballot
}

// inRestart returns the ballot of b's header under certificate, a notarization or finalization of restart incarnation.
func (b *Ballot) inRestart(incarnation uint64, certificate *wire.Certificate) *Ballot {
	raised := *b
	raised.Rank = Rank{incarnation, chain.RestartHeight, getLevel(chain.VoteKind(certificate.GetKind()), certificate.GetView())}
	raised.certificate, raised.successor, raised.hasLinkCertificate = certificate, nil, false
	return &raised
}

// GetStorableBase returns the base of b, a decided restart, with its own certificate or else with the restart's.
// It returns nil if b has neither.
func (b *Ballot) GetStorableBase() *chain.Round {
	if b.IsCertified || b.hasLinkCertificate {
		return b.Base
	}
	finalization, _, ok := b.certificate.Parse()
	if !ok {
		return nil
	}
	base := *b.Base
	base.Certificate = *finalization
	base.Certificate.Kind, base.Certificate.Incarnation = chain.Restart, b.Incarnation
	return &base
}

// Prove returns the whole proof of b.
func (b *Ballot) Prove() *wire.BallotProof {
	proof := &wire.BallotProof{Ballot: b.Encode(), Certificate: b.certificate, Successor: b.successor}
	if b.Level == LevelComplete {
		proof.Transcript = b.Transcript.Encode()
	} else {
		proof.Base = b.Base.Encode()
	}
	return proof
}

// ProveHeader returns the proof of b without the results of its base. b must be above LevelComplete.
func (b *Ballot) ProveHeader() *wire.BallotProof {
	return &wire.BallotProof{Ballot: b.Encode(), Certificate: b.certificate, Successor: b.successor, Base: encodeWithoutResults(b.Base)}
}

func encodeWithoutResults(round *chain.Round) []byte {
	return (&chain.Round{Header: round.Header, Certificate: round.Certificate}).Encode()
}

// FindHighest returns the highest of ballots, or nil if there is none.
func FindHighest(ballots []*Ballot) (highest *Ballot) {
	for _, ballot := range ballots {
		if highest == nil || ballot.Exceeds(highest.Rank) {
			highest = ballot
		}
	}
	return highest
}
