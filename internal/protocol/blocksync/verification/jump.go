package verification

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// MinJumpRounds is the lag from which a node takes the newest round first, and fetches the rounds before it afterwards.
	MinJumpRounds = 128
	// MinFallbackRounds replaces it if members of quorum weight lack the next round.
	MinFallbackRounds = 2
	// MinBranchJumpHeight is the lowest target of a jump from a branch that a restart may have dropped.
	MinBranchJumpHeight = 2 * MinFallbackRounds
)

// Jump leads from a tip to a much later round, without the rounds in between.
type Jump struct {
	// Handovers are all those between the tip and Round, in order.
	Handovers []chain.CertifiedHeader
	Round     *chain.Round
	// Proof shows the tip in the history of Round, unless IsUnproven.
	Proof      chain.HistoryProof
	IsUnproven bool
}

// GetFirstHeader returns the header that the committee of the tip has signed.
func (j *Jump) GetFirstHeader() *chain.Header {
	if len(j.Handovers) > 0 {
		return &j.Handovers[0].Header
	}
	return &j.Round.Header
}

// findPredecessor is FindPredecessor for a tip that may follow a restart itself.
func (c Chain) findPredecessor(first *chain.Header) *chain.Header {
	if first.Incarnation <= c.Tip.Incarnation {
		return c.Tip.Header
	}
	return FindPredecessor(c.Tip.Header, first)
}

// FindPredecessor returns the header that first must be able to descend from. That is tip, unless first follows a restart that
// may have dropped tip. Then only the committee after tip is known, and first can have any height.
func FindPredecessor(tip, first *chain.Header) *chain.Header {
	if !first.Supersedes(tip) {
		return tip
	}
	return &chain.Header{NetworkID: tip.NetworkID, NextCommitteeHash: tip.NextCommitteeHash}
}

// JumpRange holds the lowest and the highest height to which a node jumps. The zero value contains no round.
type JumpRange struct{ MinHeight, MaxHeight uint64 }

// NewJumpRange returns the targets that are at least minRoundCount rounds after tipHeight. No jump passes checkpointHeight,
// whose round the node must compare. None starts at genesis, since a store counts the rounds before its first as pruned.
func NewJumpRange(tipHeight, checkpointHeight, minRoundCount uint64) JumpRange {
	if tipHeight == 0 {
		return JumpRange{}
	}
	return newRange(tipHeight, checkpointHeight, minRoundCount)
}

// NewFallbackRange returns the targets of a node whose peers lack the round after tipHeight, which may be 0.
func NewFallbackRange(tipHeight, checkpointHeight uint64) JumpRange {
	return newRange(tipHeight, checkpointHeight, MinFallbackRounds)
}

func newRange(tipHeight, checkpointHeight, minRoundCount uint64) JumpRange {
	targets := JumpRange{tipHeight + 2*minRoundCount, math.MaxUint64}
	if checkpointHeight > tipHeight {
		targets.MaxHeight = checkpointHeight
	}
	if targets.MinHeight > targets.MaxHeight {
		return JumpRange{}
	}
	return targets
}

// Contains reports whether round is in the range, and has a history root and its own certificate.
func (r JumpRange) Contains(round *chain.Round) bool {
	header := &round.Header
	return header.Height >= max(r.MinHeight, 1) && header.Height <= r.MaxHeight &&
		header.FormatVersion != chain.Format1 && round.IsCertified()
}

// VerifyHandovers checks that handovers end consecutive terms, starting with the term that follows the trusted header last.
// It calls getCommittee only with hashes that a verified header names.
func VerifyHandovers(
	verifier chain.Verifier, last *chain.Header, handovers []chain.CertifiedHeader, getCommittee func(chain.Hash) (*chain.Committee, error),
) error {
	for index := range handovers {
		handover := &handovers[index]
		if err := handover.CheckHash(); err != nil {
			return err
		}
		if !handover.IsHandover() {
			return fmt.Errorf("round %d is no handover", handover.Round)
		}
		if _, err := verifyInNextTerm(verifier, last, &handover.Header, &handover.Certificate, getCommittee); err != nil {
			return err
		}
		last = &handover.Header
	}
	return nil
}

// VerifyRound checks that Round is certified, and that Proof leads to tip.
// Handovers must have passed VerifyHandovers after tip.
func (j *Jump) VerifyRound(verifier chain.Verifier, tip *chain.Header, getCommittee func(chain.Hash) (*chain.Committee, error)) error {
	last := tip
	if count := len(j.Handovers); count > 0 {
		last = &j.Handovers[count-1].Header
	}
	if !j.Round.IsCertified() {
		return chain.ErrUncertified
	}
	committee, err := verifyInNextTerm(verifier, last, &j.Round.Header, &j.Round.Certificate, getCommittee)
	if err != nil {
		return err
	}
	if !j.IsUnproven {
		_, err = j.Round.Header.VerifyAncestor(tip, j.Proof)
	}
	return errors.Join(err, j.Round.CheckResults(committee))
}

// verifyJump checks a jump that answers a request for height. The result is empty if the tip has moved since that request.
func (c Chain) verifyJump(response *wire.SyncResponse, decoded *Response, height uint64) (_ Result, err error) {
	tip, jump := c.Tip.Header, &Jump{Round: decoded.Rounds[0], IsUnproven: response.GetIsUnprovenJump()}
	if height != tip.Height+2 {
		return Result{}, nil
	}
	if !jump.IsUnproven {
		jump.Proof, err = decodeJumpProof(response.GetJumpProof())
	} else if !c.AcceptsUnprovenJump {
		err = errors.New("the jump has no proof, and its request required one")
	}
	if err != nil {
		return Result{}, err
	}
	handovers, err := DecodeHeaders(response)
	if err != nil {
		return Result{}, err
	}

	jump.Handovers = slices.Concat(c.Succession.Handovers, handovers)
	targets, first := c.JumpRange, jump.GetFirstHeader()
	if predecessor := c.findPredecessor(first); jump.IsUnproven && predecessor != tip {
		tip, targets.MinHeight = predecessor, MinBranchJumpHeight
	}
	if !targets.Contains(jump.Round) || c.isDropped(jump.Round) || first.Height <= tip.Height {
		return Result{}, fmt.Errorf("round %d is no target of a jump from height %d", jump.Round.Header.Round, c.Tip.Header.Height)
	}

	getCommittee := func(hash chain.Hash) (*chain.Committee, error) { return c.findCommittee(decoded, hash) }
	if err := VerifyHandovers(c.Verifier, c.Succession.GetLastHeader(tip), handovers, getCommittee); err != nil {
		return Result{}, err
	}
	succession := c.Succession.extend(handovers, getCommittee)
	if err := jump.VerifyRound(c.Verifier, tip, getCommittee); err != nil {
		return Result{}, err
	}
	next, err := getCommittee(jump.Round.Header.NextCommitteeHash)
	if err != nil {
		return Result{}, err
	}
	pending, _ := getCommittee(jump.Round.Header.PendingCommitteeHash) // A missing one is fetched later.
	return Result{Rounds: []Round{{Round: jump.Round, Next: next, Pending: pending}}, Jump: jump, Succession: succession}, nil
}

func decodeJumpProof(encoded []byte) (proof chain.HistoryProof, _ error) {
	const hashSize = len(chain.Hash{})
	if len(encoded)%hashSize != 0 || len(encoded) > hashSize*(chain.MaxFrontierLength+1) {
		return proof, fmt.Errorf("the proof of a jump has %d bytes", len(encoded))
	}
	proof.Leaf = chain.Hash(encoded)
	for hash := range slices.Chunk(encoded[hashSize:], hashSize) {
		proof.Path = append(proof.Path, chain.Hash(hash))
	}
	return proof, nil
}

func isJump(response *wire.SyncResponse) bool {
	return len(response.GetJumpProof()) > 0 || response.GetIsUnprovenJump()
}

// verifyInNextTerm checks that header can descend from last, and that the committee which last names has signed it.
// It returns that committee.
func verifyInNextTerm(
	verifier chain.Verifier, last, header *chain.Header, certificate *chain.Certificate,
	getCommittee func(chain.Hash) (*chain.Committee, error),
) (*chain.Committee, error) {
	if header.Height <= last.Height || header.Incarnation < last.Incarnation || chain.CheckSameChain(last, header) != nil {
		return nil, fmt.Errorf("round %d at height %d cannot follow round %d at height %d",
			header.Round, header.Height, last.Round, last.Height)
	}
	committee, err := getCommittee(last.NextCommitteeHash)
	if err != nil {
		return nil, err
	}
	return committee, verifyLink(verifier, last.NetworkID, committee, header, certificate)
}

func verifyLink(
	verifier chain.Verifier, networkID chain.Hash, committee *chain.Committee, header *chain.Header, certificate *chain.Certificate,
) error {
	claim, err := header.LinkClaim(networkID, committee, certificate)
	if err == nil && !verifier.VerifyClaims(claim) {
		err = fmt.Errorf("certificate of round %d: %w", header.Round, chain.ErrInvalidSignature)
	}
	return err
}
