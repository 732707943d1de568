package restart

import (
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

var (
	// ErrUnlinked comes with a proven ballot whose header is neither in the stored chain nor a usable child of one of its rounds.
	ErrUnlinked = errors.New("the ballot's header does not link to the stored chain")
	// ErrOtherCommittee means that the proof is of another committee than the tip's.
	ErrOtherCommittee = errors.New("the ballot belongs to another committee")
	// ErrIncomplete means that a proof has added reveals, and that the complete block needs more.
	ErrIncomplete = errors.New("the proof lacks sealed reveals")
)

// Chain is what proofs are verified against.
type Chain struct {
	// Tip points to the node's tip, which may move. Only its committee can prove a ballot.
	Tip      *chain.Tip
	Verifier chain.Verifier
	// GetRound returns the chain's round at an even height, or nil. At height 0 it has the genesis header.
	GetRound func(height uint64) *chain.Round
}

// VerifyProof returns the ballot that proof proves. reveals holds, by member, the verified reveals of the round
// after the tip, and receives those of proof.
func (c Chain) VerifyProof(proof *wire.BallotProof, reveals map[int]*chain.Reveal) (*Ballot, error) {
	if len(proof.GetTranscript()) > 0 {
		return c.verifyCompleteBlock(proof, reveals)
	}

	base, err := chain.DecodeRound(proof.GetBase())
	if err != nil {
		return nil, err
	}
	return c.verifyCertifiedBallot(base, proof)
}

// verifyCertifiedBallot needs no check of base but its link: honest members have built or verified what a quorum has signed.
func (c Chain) verifyCertifiedBallot(base *chain.Round, proof *wire.BallotProof) (ballot *Ballot, err error) {
	switch {
	case len(proof.GetSuccessor()) > 0:
		ballot, err = c.verifySuccessor(base, proof.GetSuccessor())
	case proof.GetBallot().GetHeight() == chain.RestartHeight:
		ballot, err = c.verifyRestartCertificate(base, proof)
	default:
		ballot, err = c.verifyRoundCertificate(base, proof.GetCertificate())
	}
	if err != nil {
		return nil, err
	}
	return ballot, c.linkBase(ballot)
}

// VerifyDecision is VerifyProof for a decided restart after which the tip's committee continues.
func (c Chain) VerifyDecision(proof *wire.BallotProof) (*Ballot, error) {
	base, err := chain.DecodeRound(proof.GetBase())
	if err != nil {
		return nil, err
	}
	if base.Header.NextCommitteeHash != c.Tip.Committee.Hash() {
		return nil, ErrOtherCommittee
	}
	ballot, err := c.verifyCertifiedBallot(base, proof)
	if ballot != nil && (ballot.Height != chain.RestartHeight || ballot.Level != LevelDecided) {
		return nil, fmt.Errorf("the ballot has height %d and level %d, and is no decided restart", ballot.Height, ballot.Level)
	}
	return ballot, err
}

// verifyCertificate returns message if it is a notarization or a finalization of blockHash by the tip's committee.
func (c Chain) verifyCertificate(message *wire.Certificate, scope chain.Scope, height uint64, blockHash chain.Hash,
) (*chain.Certificate, error) {
	certificate, _, ok := message.Parse()
	if !ok || certificate.Kind != chain.Notarize && certificate.Kind != chain.Finalize {
		return nil, errors.New("the proof has neither a notarization nor a finalization")
	}
	return certificate, c.verifyClaim(certificate.Claim(c.Tip.Committee, scope, height, blockHash))
}

func (c Chain) verifyClaim(claim chain.Claim, err error) error {
	if err == nil && !c.Verifier.VerifyClaims(claim) {
		return fmt.Errorf("certificate of a ballot: %w", chain.ErrInvalidSignature)
	}
	return err
}

func (c Chain) verifyRoundCertificate(base *chain.Round, message *wire.Certificate) (*Ballot, error) {
	certificate, err := c.verifyCertificate(message, base.Header.Scope(), base.Header.Height, base.Header.Hash())
	if err != nil {
		return nil, err
	}
	return NewRoundBallot(base, certificate), nil
}

func (c Chain) verifyRestartCertificate(base *chain.Round, proof *wire.BallotProof) (*Ballot, error) {
	scope := c.Tip.Scope()
	scope.Incarnation = proof.GetBallot().GetIncarnation()
	ballot := newBallot(Rank{}, base, nil)
	certificate, err := c.verifyCertificate(proof.GetCertificate(), scope, chain.RestartHeight, ballot.BlockHash)
	if err != nil {
		return nil, err
	}
	return ballot.inRestart(scope.Incarnation, wire.NewCertificate(certificate, ballot.BlockHash)), nil
}

// verifySuccessor infers the decision of a restart from the first header after it, for which honest members have voted.
func (c Chain) verifySuccessor(base *chain.Round, encoded []byte) (*Ballot, error) {
	successor, err := chain.DecodeRound(encoded)
	if err != nil {
		return nil, err
	}
	header := &successor.Header
	if !header.FollowsRestart() || header.PreviousHash != base.Header.Hash() {
		return nil, fmt.Errorf("round %d does not follow a restart on round %d", header.Round, base.Header.Round)
	}
	if err := c.verifyClaim(header.LinkClaim(c.Tip.Header.NetworkID, c.Tip.Committee, &successor.Certificate)); err != nil {
		return nil, err
	}
	return NewSuccessorBallot(base, successor), nil
}

// linkBase replaces the base of ballot by the stored round, or else verifies its parent, results and own certificate.
func (c Chain) linkBase(ballot *Ballot) error {
	base := ballot.Base
	header := &base.Header
	if stored := c.GetRound(header.Height); stored != nil && stored.Header.Hash() == header.Hash() {
		ballot.setVerifiedBase(stored)
		return nil
	}

	parent := c.GetRound(header.Height - 2)
	if parent == nil || header.CheckParent(&parent.Header) != nil || !c.VerifyBase(ballot, c.Tip.Committee) {
		return ErrUnlinked
	}
	return nil
}

// VerifyBase reports whether the base of the proven ballot is a round of committee with the results that its header names.
// If its own certificate is valid too, GetStorableBase keeps that.
func (c Chain) VerifyBase(ballot *Ballot, committee *chain.Committee) bool {
	base := ballot.Base
	if base.Header.CommitteeHash != committee.Hash() || base.CheckResults(committee) != nil {
		return false
	}
	if c.verifyClaim(base.Header.LinkClaim(c.Tip.Header.NetworkID, committee, &base.Certificate)) == nil {
		ballot.setVerifiedBase(base)
	}
	return true
}

func (b *Ballot) setVerifiedBase(base *chain.Round) {
	b.Base, b.IsCertified, b.hasLinkCertificate = base, base.IsCertified(), b.successor != nil
}

// verifyCompleteBlock rebuilds the block of every reveal that the final seal after the tip allows.
func (c Chain) verifyCompleteBlock(proof *wire.BallotProof, reveals map[int]*chain.Reveal) (*Ballot, error) {
	transcript, err := chain.DecodeTranscript(proof.GetTranscript())
	if err != nil {
		return nil, err
	}
	seal, tip := transcript.Seal, *c.Tip
	if seal.FormatVersion() == chain.Format1 && seal.ParentHash == tip.Header.Hash() {
		tip = *tip.ContinueFormat1()
	} else if !tip.HasHistory() {
		return nil, fmt.Errorf("the history before round %d is missing", tip.Header.Round)
	}

	finalization, err := c.verifyCertificate(proof.GetCertificate(), tip.Scope(), tip.SealHeight(), seal.Hash())
	if err != nil {
		return nil, err
	}
	if finalization.Kind != chain.Finalize {
		return nil, fmt.Errorf("the seal of round %d is not final", seal.Round)
	}

	previousCount := len(reveals)
	for _, reveal := range transcript.Reveals {
		if err := seal.VerifyReveal(tip.Scope(), tip.Committee, reveal); err != nil {
			return nil, err
		}
		reveals[reveal.Member] = reveal
	}

	complete := &chain.Transcript{Seal: seal}
	for member := range seal.SealedMembers(len(tip.Committee.Members)).All() {
		switch {
		case reveals[member] != nil:
			complete.Reveals = append(complete.Reveals, reveals[member])
		case len(reveals) > previousCount:
			return nil, ErrIncomplete
		default:
			return nil, fmt.Errorf("the proof of round %d adds none of the missing reveals", seal.Round)
		}
	}
	// No quorum has signed this header, and a final seal can have a round that the tip has passed.
	base := tip.BuildRound(seal, complete.Reveals)
	if err := base.Header.CheckParent(tip.Header); err != nil {
		return nil, err
	}
	return NewCompleteBallot(base, complete, wire.NewCertificate(finalization, seal.Hash())), nil
}
