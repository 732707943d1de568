// Package exchange keeps the votes that a validator receives for its newest rounds, and sums the late ones on request.
// A validator that is no aggregator asks those that have forwarded the round's certificate. The protocol loop never waits for a sum.
package exchange

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	// futureRoundCount is the number of rounds after the newest stored one whose messages are kept.
	futureRoundCount = 4
	// A node asks its peers for requestRate rounds a second, which covers the shortest period. Its requests and answers
	// then take half of the frames that a peer reads from it, so they delay no vote.
	requestRate, requestBurst = 12, 24
)

// Options are all required.
type Options struct {
	Store *store.Store
	Self  chain.MemberKey
	// GetCommittee returns the committee of the round in progress, from memory.
	GetCommittee func() *chain.Committee
	// Send must not block.
	Send func(peers []chain.MemberKey, message *wire.Message)
}

// Exchange is safe for concurrent use.
type Exchange struct {
	options Options
	// ctx ends with Close.
	ctx          context.Context
	cancel       context.CancelFunc
	responders   sync.WaitGroup
	ownSums      *latevotes.Cache
	pairingMutex sync.Mutex
	// requestLimiter admits the rounds for which peers are asked.
	requestLimiter *rate.Limiter

	mutex sync.Mutex
	// Only the members of these committees are heard. The previous one signs a handover.
	committee, previousCommittee *chain.Committee
	// rounds is a ring buffer, indexed by half the height.
	rounds [latevotes.RoundCount + futureRoundCount]*round
	// ignoredBelow has the height from which the late votes of a member that has sent an invalid one count again.
	ignoredBelow map[chain.MemberKey]uint64
}

// round holds the messages of one price height, with a constant size per member.
type round struct {
	height uint64
	votes  map[voteKey]signedVote
	// forwarders have sent a certificate, as aggregators do. requesters wait for this node's answer.
	forwarders, requesters map[chain.MemberKey]bool
	// answers has a channel for each peer whose answer this node awaits.
	answers map[chain.MemberKey]chan *chain.Certificate
}

// New returns an exchange without votes.
func New(options Options) *Exchange {
	e := &Exchange{options: options, ignoredBelow: map[chain.MemberKey]uint64{}, requestLimiter: rate.NewLimiter(requestRate, requestBurst)}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.ownSums = latevotes.NewCache(e.addLateVotes)
	return e
}

// Close ends all waits. It must follow the last call of Receive, and may be repeated.
func (e *Exchange) Close() {
	e.cancel()
	e.responders.Wait()
}

// Receive takes any message of an authenticated peer, or an own vote. It reports whether the protocol has no use for the message.
func (e *Exchange) Receive(sender chain.MemberKey, message *wire.Message) (isConsumed bool) {
	switch message.GetBody().(type) {
	case *wire.Message_LateVotesRequest, *wire.Message_LateVotesAnswer:
		isConsumed = true
	case *wire.Message_Vote, *wire.Message_Certificate:
	default:
		return false
	}
	if wire.IsSealHeight(message.GetHeight()) {
		return isConsumed
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	r := e.openRound(message.GetHeight())
	if r == nil || !e.isMember(sender) {
		return isConsumed
	}
	switch body := message.GetBody().(type) {
	case *wire.Message_Vote:
		r.addVote(sender, body.Vote)
	case *wire.Message_Certificate:
		if sender != e.options.Self {
			r.forwarders[sender] = true
		}
	case *wire.Message_LateVotesRequest:
		if len(r.requesters) == 0 {
			e.responders.Go(func() { e.answerRequests(r) })
		}
		r.requesters[sender] = true
	case *wire.Message_LateVotesAnswer:
		if answer := r.answers[sender]; answer != nil {
			delete(r.answers, sender)
			certificate, _, _ := body.LateVotesAnswer.Parse()
			answer <- certificate
		}
	}
	return isConsumed
}

// isMember requires mutex.
func (e *Exchange) isMember(key chain.MemberKey) bool {
	if committee := e.options.GetCommittee(); e.committee == nil || committee.Hash() != e.committee.Hash() {
		e.committee, e.previousCommittee = committee, e.committee
	}
	return e.committee.FindMember(key) >= 0 || e.previousCommittee != nil && e.previousCommittee.FindMember(key) >= 0
}

// openRound returns nil unless height is near the store's. It requires mutex.
func (e *Exchange) openRound(height uint64) *round {
	latestHeight := e.options.Store.LatestHeight()
	if height > latestHeight+2*futureRoundCount || !latevotes.IsRecent(height, latestHeight) {
		return nil
	}
	slot := &e.rounds[height/2%uint64(len(e.rounds))]
	if *slot == nil || (*slot).height != height {
		*slot = &round{
			height: height, votes: map[voteKey]signedVote{}, forwarders: map[chain.MemberKey]bool{}, requesters: map[chain.MemberKey]bool{},
			answers: map[chain.MemberKey]chan *chain.Certificate{},
		}
	}
	return *slot
}

// answerRequests sends one answer to all requesters of r. It asks no further peer.
func (e *Exchange) answerRequests(r *round) {
	answer := new(wire.Certificate)
	if request, err := e.loadRequest(r.height); err == nil {
		answer = wire.NewCertificate(new(e.ownSums.GetCertificate(request, e.options.Store.LatestHeight())), request.Header.Hash())
	}
	e.mutex.Lock()
	requesters := slices.Collect(maps.Keys(r.requesters))
	clear(r.requesters)
	e.mutex.Unlock()
	e.options.Send(requesters, &wire.Message{Height: r.height, Body: &wire.Message_LateVotesAnswer{LateVotesAnswer: answer}})
}

// loadRequest waits briefly for the round at height, which the requester may have stored first.
func (e *Exchange) loadRequest(height uint64) (request latevotes.Request, _ error) {
	ctx, cancel := context.WithTimeout(e.ctx, latevotes.VoteTimeout)
	defer cancel()
	if err := e.options.Store.WaitForHeight(ctx, height); err != nil {
		return request, err
	}
	stored, err := e.options.Store.HeaderAtHeight(height)
	if err != nil {
		return request, err
	}
	// The copy of the header keeps the round's results out of the cache.
	request.Header, request.Certificate = new(stored.Header), stored.Certificate
	request.Committee, err = e.options.Store.GetCommitteeOfRound(request.Header)
	return request, err
}

// FetchCertificate returns the certificate with the most signers that this node or its aggregators can form. Call it once per round.
func (e *Exchange) FetchCertificate(request latevotes.Request) chain.Certificate {
	return latevotes.Fetch(e.ctx, request, latevotes.ValidatorTimeout, e.drawSources(request),
		func(ctx context.Context, source chain.MemberKey) (*chain.Certificate, error) {
			if source == e.options.Self {
				return e.sumOwnVotes(ctx, request)
			}
			return e.askPeer(ctx, source, request.Header.Height)
		})
}

// sumOwnVotes returns when ctx ends, as once a peer has answered. The sum is shared with the peers' requests, and so continues.
func (e *Exchange) sumOwnVotes(ctx context.Context, request latevotes.Request) (*chain.Certificate, error) {
	sum := make(chan *chain.Certificate, 1)
	go func() { sum <- new(e.ownSums.GetCertificate(request, e.options.Store.LatestHeight())) }()
	return receiveAnswer(ctx, sum)
}

// drawSources draws forwarders at random, because any member can send a certificate first. It adds this node if it gets the votes.
func (e *Exchange) drawSources(request latevotes.Request) (sources []chain.MemberKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	r := e.openRound(request.Header.Height)
	if r == nil {
		return nil
	}
	if e.requestLimiter.Allow() {
		sources = slices.Collect(maps.Keys(r.forwarders))
	}
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	sources = sources[:min(len(sources), latevotes.SourceCount)]
	if isAggregator := len(r.votes) > len(request.Committee.Members)/2; isAggregator || len(sources) == 0 {
		sources = append(sources, e.options.Self)
	}
	return sources
}

func (e *Exchange) askPeer(ctx context.Context, peer chain.MemberKey, height uint64) (*chain.Certificate, error) {
	answer := make(chan *chain.Certificate, 1)
	e.mutex.Lock()
	if r := e.openRound(height); r != nil {
		r.answers[peer] = answer
	}
	e.mutex.Unlock()
	e.options.Send([]chain.MemberKey{peer}, &wire.Message{Height: height, Body: &wire.Message_LateVotesRequest{LateVotesRequest: true}})
	return receiveAnswer(ctx, answer)
}

func receiveAnswer(ctx context.Context, answer <-chan *chain.Certificate) (*chain.Certificate, error) {
	select {
	case certificate := <-answer:
		return certificate, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
