// Package verification decides which rounds of a sync response may be stored. It sees no clock and no peer.
package verification

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// MaxRoundCount is the largest number of rounds in a response.
const MaxRoundCount = 256

// Response is decoded and unverified.
type Response struct {
	Rounds []*chain.Round
	// GetCommittees decodes on its first call. That can take long, so callers verify a certificate first.
	GetCommittees func() []*chain.Committee
}

// DecodeResponse decodes the answer to a request for height.
func DecodeResponse(response *wire.SyncResponse, height uint64) (*Response, error) {
	count := len(response.GetRounds())
	if count == 0 || count > MaxRoundCount || len(response.GetCommittees()) > 3*count+min(len(response.GetHeaders()), MaxRoundCount) {
		return nil, fmt.Errorf("sync response has %d rounds and %d committees", count, len(response.GetCommittees()))
	}

	rounds := make([]*chain.Round, count)
	for index, synced := range response.GetRounds() {
		round, err := chain.DecodeRound(synced.GetRound())
		if err != nil {
			return nil, err
		}
		rounds[index] = round
	}
	if rounds[0].Header.Height != height && (!isJump(response) || response.GetIsRepair()) {
		return nil, fmt.Errorf("sync response starts at height %d, expected %d", rounds[0].Header.Height, height)
	}

	return wrapResponse(response, rounds), nil
}

func wrapResponse(response *wire.SyncResponse, rounds []*chain.Round) *Response {
	getCommittees := sync.OnceValue(func() []*chain.Committee { return decodeCommittees(response.GetCommittees()) })
	return &Response{Rounds: rounds, GetCommittees: getCommittees}
}

// DecodeHeaders decodes the handovers or restarts of response.
func DecodeHeaders(response *wire.SyncResponse) (headers []chain.CertifiedHeader, _ error) {
	if count := len(response.GetHeaders()); count > MaxRoundCount {
		return nil, fmt.Errorf("sync response has %d headers, expected at most %d", count, MaxRoundCount)
	}
	for _, encoded := range response.GetHeaders() {
		round, err := chain.DecodeRound(encoded)
		if err != nil {
			return nil, err
		}
		headers = append(headers, chain.NewCertifiedHeader(round))
	}
	return headers, nil
}

// decodeCommittees leaves out malformed documents.
func decodeCommittees(documents [][]byte) (committees []*chain.Committee) {
	for _, encoded := range documents {
		if committee, err := chain.DecodeCommittee(encoded); err == nil {
			committees = append(committees, committee)
		}
	}
	return committees
}

// FindCommittee returns the offered document with hash, or nil.
func (r *Response) FindCommittee(hash chain.Hash) *chain.Committee {
	for _, committee := range r.GetCommittees() {
		if committee.Hash() == hash {
			return committee
		}
	}
	return nil
}

// Chain is what a response is verified against.
type Chain struct {
	Tip      chain.Tip
	Verifier chain.Verifier
	// GetCommittee returns a document that is already held, or nil.
	GetCommittee func(chain.Hash) *chain.Committee
	JumpRange    JumpRange
	// AcceptsUnprovenJump lets a Result have a Jump with IsUnproven.
	AcceptsUnprovenJump bool
	// Succession follows Tip. The handovers of a jump continue it.
	Succession Succession
	// CheckHeader, if not nil, must accept each round and handover of a Result.
	CheckHeader func(*chain.Header) error
}

// Round is a verified successor. Transcript and Pending are nil if the response lacks them.
type Round struct {
	Round         *chain.Round
	Transcript    *chain.Transcript
	Next, Pending *chain.Committee
}

// Result is the verified content of a response.
type Result struct {
	// Rounds extend the tip, or are the one round of Jump.
	Rounds []Round
	Jump   *Jump
	// Succession has the handovers of Jump. Without Rounds, it is the part of a jump that fits into one response.
	Succession Succession
	// Fork has a valid certificate, and contradicts the tip.
	Fork *chain.Round
}

// VerifyResponse checks the answer to a request for height. A Result with a Fork comes with the contradiction as its error.
func (c Chain) VerifyResponse(response *wire.SyncResponse, height uint64) (Result, error) {
	result, err := c.verifyCertifiedContent(response, height)
	if c.CheckHeader == nil {
		return result, err
	}
	var refusal error
	for _, synced := range result.Rounds {
		refusal = cmp.Or(refusal, c.CheckHeader(&synced.Round.Header))
	}
	for _, handover := range result.Succession.Handovers {
		refusal = cmp.Or(refusal, c.CheckHeader(&handover.Header))
	}
	if refusal != nil {
		return Result{}, refusal
	}
	return result, err
}

func (c Chain) verifyCertifiedContent(response *wire.SyncResponse, height uint64) (Result, error) {
	if IsSuccession(response) && c.AcceptsUnprovenJump {
		succession, err := c.verifySuccession(response)
		if err != nil {
			return Result{}, err
		}
		return Result{Succession: succession}, nil
	}
	decoded, err := DecodeResponse(response, height)
	if err != nil {
		return Result{}, err
	}

	if isJump(response) {
		return c.verifyJump(response, decoded, height)
	}

	// The tip may have passed the first rounds since the request.
	knownCount := 0
	for _, round := range decoded.Rounds {
		if err := chain.CheckSameChain(c.Tip.Header, &round.Header); err != nil {
			return c.verifyFork(round, err)
		}
		if round.Header.Height > c.Tip.Header.Height {
			break
		}
		knownCount++
	}
	successors := decoded.Rounds[knownCount:]
	if len(successors) > 0 && c.isDropped(successors[0]) {
		return Result{}, fmt.Errorf("restart %d has dropped round %d", c.Tip.Incarnation, successors[0].Header.Round)
	}

	getCommittee := func(hash chain.Hash) (*chain.Committee, error) { return c.findCommittee(decoded, hash) }
	if err := chain.VerifyChain(c.Verifier, c.Tip.Header, successors, getCommittee); err != nil {
		return Result{}, err
	}

	var result Result
	committee := c.Tip.Committee
	for index, round := range successors {
		next, err := getCommittee(round.Header.NextCommitteeHash)
		if err != nil {
			return result, err
		}
		pending, _ := getCommittee(round.Header.PendingCommitteeHash) // A missing one is fetched later.
		transcript := verifyTranscript(response.GetRounds()[knownCount+index].GetTranscript(), &round.Header, committee)

		result.Rounds = append(result.Rounds, Round{Round: round, Transcript: transcript, Next: next, Pending: pending})
		committee = next
	}
	return result, nil
}

// isDropped reports whether successor belongs to an incarnation that a restart on the tip has ended.
func (c Chain) isDropped(successor *chain.Round) bool {
	return max(successor.Header.Incarnation, successor.Certificate.Incarnation) < c.Tip.Incarnation
}

// findCommittee prefers a held document, so that response is decoded only for a new one.
func (c Chain) findCommittee(response *Response, hash chain.Hash) (*chain.Committee, error) {
	committee := c.GetCommittee(hash)
	if held := c.Succession.Committees; len(held) > 0 && held[len(held)-1].Hash() == hash {
		committee = held[len(held)-1]
	}
	if committee == nil && !hash.IsZero() {
		committee = response.FindCommittee(hash)
	}
	if committee == nil {
		return nil, fmt.Errorf("sync response lacks committee %s", hash)
	}
	return committee, nil
}

// verifyTranscript returns nil unless encoded belongs to header. A certificate does not cover the reveals that come with it.
func verifyTranscript(encoded []byte, header *chain.Header, committee *chain.Committee) *chain.Transcript {
	transcript, err := chain.DecodeTranscript(encoded)
	if err != nil || transcript.Verify(header, committee) != nil {
		return nil
	}
	return transcript
}

// verifyFork checks a contradicting round under the committee that this chain has at its height.
// The keys of a retired committee prove nothing.
func (c Chain) verifyFork(round *chain.Round, contradiction error) (Result, error) {
	tip := c.Tip.Header
	// A restart after a loss of disks can drop rounds, but must not drop a handover.
	isOfOtherIncarnation := round.Header.Incarnation != c.Tip.Incarnation && !tip.IsHandover()
	isOrphan := tip.Supersedes(&round.Header) && !round.Header.IsHandover()
	if isOfOtherIncarnation || isOrphan || !round.IsCertified() {
		return Result{}, contradiction
	}

	committee := c.Tip.Committee
	if round.Header.Height <= tip.Height {
		committee = cmp.Or(c.GetCommittee(tip.CommitteeHash), committee)
	}

	claim, err := round.Header.FinalityClaim(tip.NetworkID, committee, &round.Certificate)
	if err != nil || tip.Height == 0 || !c.Verifier.VerifyClaims(claim) {
		return Result{}, errors.Join(contradiction, chain.ErrInvalidSignature)
	}
	return Result{Fork: round}, contradiction
}
