package exchange

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// maxPairingCount bounds the work per round. It finds at least one invalid share among 1,024.
	maxPairingCount = 21
	// ignoredRoundCount is how long the late votes of a member are ignored after an invalid one.
	ignoredRoundCount = 4096
	votePollInterval  = 10 * time.Millisecond
)

type voteKey struct {
	member chain.MemberKey
	kind   chain.VoteKind
}

// signedVote is unverified.
type signedVote struct {
	chain.Vote
	share chain.Share
}

type lateVote struct {
	member int
	share  chain.Share
}

// addVote keeps the last vote of each kind that can be part of a round's certificate.
func (r *round) addVote(member chain.MemberKey, message *wire.Vote) {
	vote, ok := message.Parse()
	if ok && (vote.Kind == chain.Finalize || vote.Kind == chain.Notarize && vote.View == 0) {
		r.votes[voteKey{member, vote.Kind}] = signedVote{vote, chain.Share(message.GetShare())}
	}
}

// listLateVotes returns the held votes that the certificate lacks. isAwaiting means that a member whose reveal has counted may still vote.
func (e *Exchange) listLateVotes(request latevotes.Request) (votes []lateVote, isAwaiting bool) {
	header, certificate := request.Header, &request.Certificate
	statement := chain.Vote{Kind: certificate.Kind, View: certificate.View, BlockHash: header.Hash()}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	r := e.openRound(header.Height)
	if r == nil {
		return nil, false
	}
	for index := range request.Committee.Members {
		key := request.Committee.Members[index].PublicKey
		if certificate.Signers.Has(index) || e.ignoredBelow[key] > header.Height {
			continue
		}
		if vote := r.votes[voteKey{key, statement.Kind}]; vote.Vote == statement {
			votes = append(votes, lateVote{index, vote.share})
		} else if header.Counted.Has(index) {
			isAwaiting = true
		}
	}
	return votes, isAwaiting
}

// addLateVotes returns the certificate of request with the valid late votes that this node holds.
func (e *Exchange) addLateVotes(request latevotes.Request) chain.Certificate {
	// The time since the newest round's arrival is at most that since this one's.
	deadline := time.Now().Add(latevotes.VoteTimeout - max(0, e.options.Store.GetTimeSinceArrival()))
	votes, isAwaiting := e.listLateVotes(request)
	for isAwaiting && time.Now().Before(deadline) && ctxtime.Sleep(e.ctx, votePollInterval) {
		votes, isAwaiting = e.listLateVotes(request)
	}
	if len(votes) == 0 {
		return request.Certificate
	}

	// Requests for many rounds occupy one core at most.
	e.pairingMutex.Lock()
	defer e.pairingMutex.Unlock()
	groups := [][]lateVote{votes}
	for pairingCount := 0; len(groups) > 0 && pairingCount < maxPairingCount; pairingCount++ {
		group := groups[0]
		groups = groups[1:]
		switch candidate, ok := sumVotes(request.Certificate, group); {
		case ok && request.Improve(&candidate):
		case len(group) > 1:
			groups = slices.Insert(groups, 0, group[:len(group)/2], group[len(group)/2:])
		default:
			e.ignoreMember(request.Committee.Members[group[0].member].PublicKey, request.Header.Height)
		}
	}
	return request.Certificate
}

// sumVotes adds votes to certificate without verifying them. It fails on a malformed share.
func sumVotes(certificate chain.Certificate, votes []lateVote) (_ chain.Certificate, ok bool) {
	shares := []chain.Share{certificate.Signature.Uncompress()}
	certificate.Signers = slices.Clone(certificate.Signers)
	for _, vote := range votes {
		shares = append(shares, vote.share)
		certificate.Signers.Set(vote.member)
	}
	certificate.Signature, ok = chain.StandardVerifier{}.Aggregate(shares...)
	return certificate, ok
}

// ignoreMember records that member has sent an invalid share at height, so that later rounds need no search for it.
func (e *Exchange) ignoreMember(member chain.MemberKey, height uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for key, endHeight := range e.ignoredBelow {
		if endHeight <= height {
			delete(e.ignoredBelow, key)
		}
	}
	e.ignoredBelow[member] = height + 2*ignoredRoundCount
}
