package historysync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// PeerTimeout bounds one request to a peer.
	PeerTimeout = 5 * time.Second
	// peerRequestInterval keeps a long backfill within the rate at which a peer admits requests.
	peerRequestInterval = 50 * time.Millisecond
)

var (
	errPeerLacksData   = fmt.Errorf("%w: the peer does not have it", trust.ErrUnavailable)
	errConnectionEnded = fmt.Errorf("%w: the connection to the peer has ended", trust.ErrUnavailable)
)

// PeerSource is a Source over one connection of a validator to a peer. It has one open request at most, as the peer requires.
type PeerSource struct {
	name string
	// connectionEnded is closed when the connection ends, after which every request fails at once.
	connectionEnded <-chan struct{}
	send            func(*wire.Message) error
	limiter         *rate.Limiter
	// slot is full during a request.
	slot chan struct{}

	mutex sync.Mutex
	// response is nil unless the request with requestID is open.
	response  chan *wire.SyncResponse
	requestID uint64
}

// NewPeerSource returns a source whose requests go to send, until connectionEnded is closed.
// The caller passes the peer's responses to OfferResponse.
func NewPeerSource(peer chain.MemberKey, connectionEnded <-chan struct{}, send func(*wire.Message) error) *PeerSource {
	return &PeerSource{name: "peer " + peer.String(), connectionEnded: connectionEnded, send: send,
		limiter: rate.NewLimiter(rate.Every(peerRequestInterval), 1), slot: make(chan struct{}, 1)}
}

// OfferResponse reports whether response answers the open request.
func (p *PeerSource) OfferResponse(response *wire.SyncResponse) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.response == nil || response.GetRequestId() != p.requestID {
		return false
	}
	p.response <- response
	p.response = nil
	return true
}

func (p *PeerSource) setReceiver(requestID uint64, response chan *wire.SyncResponse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestID, p.response = requestID, response
}

func (p *PeerSource) sendRequest(ctx context.Context, height uint64, request *wire.SyncRequest) (*wire.SyncResponse, error) {
	select {
	case p.slot <- struct{}{}:
		defer func() { <-p.slot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := p.limiter.Wait(ctx); err != nil {
		return nil, err
	}
	// A request of an obsolete source would travel on the next connection, and displace that source's request at the peer.
	select {
	case <-p.connectionEnded:
		return nil, errConnectionEnded
	default:
	}

	// The ID is random, because the peer can answer a request of an earlier connection or process.
	request.IsRepair, request.RequestId = true, rand.Uint64()
	response := make(chan *wire.SyncResponse, 1)
	p.setReceiver(request.GetRequestId(), response)
	defer p.setReceiver(0, nil)
	if err := p.send(&wire.Message{Height: height, Body: &wire.Message_SyncRequest{SyncRequest: request}}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, PeerTimeout)
	defer cancel()
	select {
	case <-ctx.Done():
		return nil, apiclient.MarkUnavailable(ctx.Err())
	case <-p.connectionEnded:
		return nil, errConnectionEnded
	case received := <-response:
		return received, nil
	}
}

// Name implements Source.
func (p *PeerSource) Name() string { return p.name }

// FetchRounds implements Source.
func (p *PeerSource) FetchRounds(ctx context.Context, first Position, limit int) ([]*chain.Round, error) {
	response, err := p.sendRequest(ctx, first.Height, &wire.SyncRequest{IsProbe: limit == 1})
	if err != nil {
		return nil, err
	}
	rounds, err := decodeRounds(response, first.Height)
	return rounds[:min(limit, len(rounds))], err
}

// FetchRoundsUpTo implements Source.
func (p *PeerSource) FetchRoundsUpTo(ctx context.Context, last Position, limit int) ([]*chain.Round, error) {
	query := &wire.SyncRequest_LastRoundCount{LastRoundCount: uint32(limit)}
	response, err := p.sendRequest(ctx, last.Height, &wire.SyncRequest{Query: query})
	if err != nil {
		return nil, err
	}
	return decodeRounds(response, last.Height+2-2*uint64(len(response.GetRounds())))
}

// FetchOldestRound implements Source.
func (p *PeerSource) FetchOldestRound(ctx context.Context) (*chain.Round, error) {
	query := &wire.SyncRequest_OldestRound{OldestRound: true}
	response, err := p.sendRequest(ctx, firstHeight, &wire.SyncRequest{IsProbe: true, Query: query})
	if err != nil {
		return nil, err
	}
	if len(response.GetRounds()) == 0 {
		return nil, errPeerLacksData
	}
	round, err := chain.DecodeRound(response.GetRounds()[0].GetRound())
	return round, trust.MarkUnverifiable(err)
}

func decodeRounds(response *wire.SyncResponse, firstHeight uint64) ([]*chain.Round, error) {
	if len(response.GetRounds()) == 0 {
		return nil, errPeerLacksData
	}
	decoded, err := verification.DecodeResponse(response, firstHeight)
	if err != nil {
		return nil, trust.MarkUnverifiable(err)
	}
	return decoded.Rounds, nil
}

// FetchCommittee implements Source.
func (p *PeerSource) FetchCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	response, err := p.sendRequest(ctx, 0, &wire.SyncRequest{Query: &wire.SyncRequest_CommitteeHash{CommitteeHash: hash[:]}})
	if err != nil {
		return nil, err
	}
	if len(response.GetCommittees()) == 0 {
		return nil, errPeerLacksData
	}
	committee, err := chain.DecodeCommittee(response.GetCommittees()[0])
	if err == nil && committee.Hash() != hash {
		return nil, trust.NewUnverifiableError("the peer has sent committee %s, expected %s", committee.Hash(), hash)
	}
	return committee, trust.MarkUnverifiable(err)
}

// FetchHandovers implements Source, with one request for each.
func (p *PeerSource) FetchHandovers(ctx context.Context, committeeHash chain.Hash, limit int) (handovers []chain.CertifiedHeader, _ error) {
	for len(handovers) < limit {
		headers, err := p.fetchHeaders(ctx, &wire.SyncRequest{Query: &wire.SyncRequest_HandoverOf{HandoverOf: committeeHash[:]}})
		if len(headers) == 0 {
			return handovers, err
		}
		handovers, committeeHash = append(handovers, headers[0]), headers[0].NextCommitteeHash
	}
	return handovers, nil
}

// FetchRestarts implements Source.
func (p *PeerSource) FetchRestarts(ctx context.Context, afterRound uint64) ([]chain.CertifiedHeader, error) {
	return p.fetchHeaders(ctx, &wire.SyncRequest{Query: &wire.SyncRequest_RestartsAfter{RestartsAfter: afterRound}})
}

func (p *PeerSource) fetchHeaders(ctx context.Context, request *wire.SyncRequest) ([]chain.CertifiedHeader, error) {
	response, err := p.sendRequest(ctx, 0, request)
	if err != nil {
		return nil, err
	}
	headers, err := verification.DecodeHeaders(response)
	return headers, trust.MarkUnverifiable(err)
}

// FetchLeaves implements Source.
func (p *PeerSource) FetchLeaves(ctx context.Context, end uint64, limit int) (*chain.HistoryWindow, error) {
	response, err := p.sendRequest(ctx, 2*(end+1), &wire.SyncRequest{Query: &wire.SyncRequest_LeafCount{LeafCount: uint32(limit)}})
	if err != nil {
		return nil, err
	}
	if len(response.GetHistoryWindow()) == 0 {
		return nil, errPeerLacksData
	}
	window, err := chain.DecodeHistoryWindow(response.GetHistoryWindow())
	return window, trust.MarkUnverifiable(err)
}
