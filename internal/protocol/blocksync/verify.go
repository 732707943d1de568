package blocksync

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Response is decoded and unverified.
type Response struct {
	Rounds []*chain.Round
	// GetCommittees decodes on its first call. That can take long, so callers verify a certificate first.
	GetCommittees func() []*chain.Committee
}

// DecodeResponse decodes the answer to a request for height.
func DecodeResponse(response *wire.SyncResponse, height uint64) (_ *Response, err error) {
	count := len(response.GetRounds())
	if count == 0 || count > maxRoundCount || len(response.GetCommittees()) > 3*count {
		return nil, fmt.Errorf("sync response has %d rounds and %d committees", count, len(response.GetCommittees()))
	}
	rounds := make([]*chain.Round, count)
	for index, synced := range response.GetRounds() {
		if rounds[index], err = chain.DecodeRound(synced.GetRound()); err != nil {
			return nil, err
		}
	}
	if rounds[0].Header.Height != height {
		return nil, fmt.Errorf("sync response starts at height %d, expected %d", rounds[0].Header.Height, height)
	}
	return &Response{rounds, sync.OnceValue(func() (committees []*chain.Committee) {
		for _, encoded := range response.GetCommittees() {
			if committee, err := chain.DecodeCommittee(encoded); err == nil {
				committees = append(committees, committee)
			}
		}
		return committees
	})}, nil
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
}

// Round is a verified successor. Transcript and Pending are nil if the response lacks them.
type Round struct {
	Round         *chain.Round
	Transcript    *chain.Transcript
	Next, Pending *chain.Committee
}

// Result is the verified content of a response.
type Result struct {
	// Rounds extend the tip.
	Rounds []Round
	// Fork has a valid certificate, and contradicts the tip.
	Fork *chain.Round
}

func (c Chain) verifyResponse(response *wire.SyncResponse, height uint64) (result Result, err error) {
	decoded, err := DecodeResponse(response, height)
	if err != nil {
		return result, err
	}
	first := 0
	for index, round := range decoded.Rounds {
		if err := chain.CheckSameChain(c.Tip.Header, &round.Header); err != nil {
			return c.verifyFork(round, err)
		}
		if round.Header.Height > c.Tip.Header.Height {
			break
		}
		first = index + 1
	}
	getCommittee := func(hash chain.Hash) (*chain.Committee, error) {
		committee := c.GetCommittee(hash)
		if committee == nil && !hash.IsZero() {
			committee = decoded.FindCommittee(hash)
		}
		if committee == nil {
			return nil, fmt.Errorf("sync response lacks committee %s", hash)
		}
		return committee, nil
	}
	if err := chain.VerifyChain(c.Verifier, c.Tip.Header, decoded.Rounds[first:], getCommittee); err != nil {
		return result, err
	}
	committee := c.Tip.Committee
	for index, round := range decoded.Rounds[first:] {
		synced := Round{Round: round}
		if synced.Next, err = getCommittee(round.Header.NextCommitteeHash); err != nil {
			return result, err
		}
		synced.Pending, _ = getCommittee(round.Header.PendingCommitteeHash) // A missing one is fetched later.
		// A certificate does not cover the reveals that come with it.
		if transcript, err := chain.DecodeTranscript(response.GetRounds()[first+index].GetTranscript()); err == nil && transcript.Verify(&round.Header, committee) == nil {
			synced.Transcript = transcript
		}
		result.Rounds, committee = append(result.Rounds, synced), synced.Next
	}
	return result, nil
}

// verifyFork checks a contradicting round under the committee that this chain has at its height.
// The keys of a retired committee prove nothing.
func (c Chain) verifyFork(round *chain.Round, contradiction error) (Result, error) {
	header, tip := &round.Header, c.Tip.Header
	committee := c.Tip.Committee
	if header.Height <= tip.Height {
		committee = cmp.Or(c.GetCommittee(tip.CommitteeHash), committee)
	}
	check, err := header.FinalityClaim(tip.NetworkID, committee, &round.Certificate)
	if err != nil || tip.Height == 0 || !c.Verifier.VerifyClaims(check) {
		return Result{}, errors.Join(contradiction, chain.ErrInvalidSignature)
	}
	return Result{Fork: round}, contradiction
}
