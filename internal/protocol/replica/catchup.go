package replica

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	minSyncTimeout      = 500 * time.Millisecond
	maxSyncTimeoutShift = 4
	// transcriptSyncHeights is how far behind a node still fetches reveals, which are 25 times the size of the rounds.
	transcriptSyncHeights = 2 * 64
	// forgerySyncDelay keeps a peer from causing a pairing with each false claim of a later height.
	forgerySyncDelay = time.Minute
)

// catchUp fetches published rounds from one peer at a time.
type catchUp struct {
	// highestClaim is at least every peer's height, and avoids the scan while none is ahead.
	highestClaim uint64
	// behindSince is when a peer first claimed the round that follows behindHeight.
	behindSince  time.Duration
	behindHeight uint64
	source       *peer
	timeoutCount int
}

func (r *Replica) noteHeight(p *peer, height uint64) {
	p.height = max(p.height, height)
	r.catchUp.highestClaim = max(r.catchUp.highestClaim, height)
}

// isBehind reports whether an honest member is more than a round ahead.
func (r *Replica) isBehind() bool {
	return r.isHonestPeerAbove(r.current.number + maxBufferedHeights)
}

func (r *Replica) isHonestPeerAbove(limit uint64) bool {
	if r.catchUp.highestClaim <= limit {
		return false
	}
	ahead := r.roster.selectMembers(func(p *peer) bool { return p.isConnected && p.height > limit })
	return r.roster.committee.ReachesThird(r.roster.committee.SumWeights(ahead))
}

func (r *Replica) isFetching() bool {
	return r.catchUp.source != nil && r.catchUp.source.syncFailureCount == 0
}

func (r *Replica) advanceCatchUp() {
	c, nextHeight := &r.catchUp, r.tip.Header.Height+2
	if p := c.source; p != nil {
		timeout := minSyncTimeout<<min(c.timeoutCount, maxSyncTimeoutShift) + 4*r.roster.roundTrip
		if p.isConnected && p.isSyncRequested && !r.clock.HasReached(p.syncRequestedAt+timeout) {
			return
		}
		// False claims in idle time must not lengthen the timeout that a real round then waits behind.
		if r.isHonestPeerAbove(nextHeight) {
			c.timeoutCount++
		}
		r.failSync(p)
	}
	source := r.chooseSyncSource(nextHeight)
	if source == nil {
		c.behindSince = 0
		return
	}
	if c.behindHeight != nextHeight {
		c.behindHeight, c.behindSince = nextHeight, 0
	}
	// A voting member usually decides by itself moments after its fastest peers.
	if r.roster.self >= 0 && !r.isPassive() && !r.clock.HasReached(r.clock.Mark(&c.behindSince)+r.roster.roundTrip) {
		return
	}
	c.source, source.isSyncRequested, source.syncRequestedAt, source.syncHeight = source, true, r.clock.Now, nextHeight
	request := &wire.SyncRequest{WithTranscripts: source.height-nextHeight <= transcriptSyncHeights && c.timeoutCount == 0}
	r.send(source, &wire.Message{Height: nextHeight, Body: &wire.Message_SyncRequest{SyncRequest: request}})
	r.advanceCatchUp()
}

// chooseSyncSource takes turns among the peers that claim nextHeight, so that one which serves
// slowly cannot hold the node back. Those that have failed come last.
func (r *Replica) chooseSyncSource(nextHeight uint64) *peer {
	if r.catchUp.highestClaim <= nextHeight {
		return nil
	}
	// Outsiders matter only to a node whose committee is gone, and can make it verify large forgeries.
	isMeshEnough := r.recovery.isDone && r.roster.committee.IsQuorum(r.roster.committee.SumWeights(r.findLiveMembers()))
	var best *peer
	r.catchUp.highestClaim = 0
	for _, p := range r.peers.list {
		r.catchUp.highestClaim = max(r.catchUp.highestClaim, p.height)
		isEligible := p.isConnected && (p.isInMesh || !isMeshEnough) && r.clock.Now >= p.syncAllowedAt
		if isEligible && p.height > nextHeight && (best == nil || compareSyncSources(p, best) < 0) {
			best = p
		}
	}
	return best
}

func compareSyncSources(a, b *peer) int {
	// Anyone can connect from outside the mesh under a new key, without a record of failures.
	penalty := func(p *peer) int {
		if p.isInMesh {
			return p.syncFailureCount
		}
		return p.syncFailureCount + 2
	}
	return cmp.Or(cmp.Compare(penalty(a), penalty(b)), cmp.Compare(a.syncRequestedAt, b.syncRequestedAt), cmp.Compare(a.roundTrip, b.roundTrip))
}

func (r *Replica) failSync(p *peer) {
	p.syncFailureCount++
	if r.catchUp.source == p {
		r.catchUp.source = nil
	}
}

// receiveSyncResponse also accepts an answer that arrives after its timeout.
func (r *Replica) receiveSyncResponse(p *peer, response *wire.SyncResponse) {
	if !p.isSyncRequested || response.GetIsRepair() {
		r.reportDrop(wire.DropUnsolicited)
		return
	}
	p.isSyncRequested = false
	previousHeight := r.tip.Header.Height
	err := r.applySyncResponse(response, p.syncHeight)
	if r.tip.Header.Height > previousHeight {
		r.catchUp.timeoutCount, r.decided = 0, [2]*height{}
		r.enterSealHeight()
		if r.pacer.OwnTick() > r.tip.Header.Round && !r.isBehind() {
			r.requestState()
		}
	}
	if err != nil {
		// The claim is forgotten, so the peer is not asked again until it repeats it.
		p.height = 0
		if errors.Is(err, chain.ErrInvalidSignature) {
			p.syncAllowedAt = r.clock.Now + forgerySyncDelay
		}
		r.reportDrop(wire.DropInvalid)
		r.failSync(p)
		return
	}
	p.syncFailureCount = 0
	if r.catchUp.source == p {
		r.catchUp.source = nil
	}
}

func (r *Replica) applySyncResponse(response *wire.SyncResponse, requestedHeight uint64) error {
	if count := len(response.GetRounds()); count == 0 || count > maxSyncRounds || len(response.GetCommittees()) > 2*count {
		return fmt.Errorf("sync response has %d rounds and %d committees", count, len(response.GetCommittees()))
	}
	// Decoding can take long, so it waits until a certificate has verified and a document is missing.
	getOffered := sync.OnceValue(func() map[chain.Hash]*chain.Committee {
		offered := map[chain.Hash]*chain.Committee{}
		for _, encoded := range response.GetCommittees() {
			if committee, err := chain.DecodeCommittee(encoded); err == nil {
				offered[committee.Hash()] = committee
			}
		}
		return offered
	})
	getCommittee := func(hash chain.Hash) (*chain.Committee, error) {
		if committee := r.documents.byHash[hash]; committee != nil {
			return committee, nil
		}
		if committee := getOffered()[hash]; committee != nil {
			return committee, nil
		}
		return nil, fmt.Errorf("sync response lacks committee %s", hash)
	}
	var rounds []*chain.Round
	var transcripts [][]byte
	for _, synced := range response.GetRounds() {
		decoded, err := chain.DecodeRound(synced.GetRound())
		if err != nil {
			return err
		}
		if decoded.Header.Height > r.tip.Header.Height {
			rounds, transcripts = append(rounds, decoded), append(transcripts, synced.GetTranscript())
		}
		if len(rounds) == 0 && decoded.Header.Height < requestedHeight {
			return fmt.Errorf("sync response starts at height %d, expected %d", decoded.Header.Height, requestedHeight)
		}
	}
	if err := chain.VerifyChain(r.config.Verifier, r.tip.Header, rounds, getCommittee); err != nil {
		return err
	}
	for index, synced := range rounds {
		next, err := getCommittee(synced.Header.NextCommitteeHash)
		if err != nil {
			return err
		}
		r.addDocument(next)
		if hash := synced.Header.PendingCommitteeHash; !hash.IsZero() {
			if pending, err := getCommittee(hash); err == nil {
				r.addDocument(pending)
			}
		}
		r.checkOwnSignature(synced)
		r.forwardCertificate(synced)
		r.publish(Published{synced, r.verifyTranscript(synced, transcripts[index])})
	}
	return nil
}

// forwardCertificate shares the decision of a height in which this member stops voting. Only faulty
// members may have it, and the others may be no quorum without this one.
func (r *Replica) forwardCertificate(synced *chain.Round) {
	h, height := r.current, synced.Header.Height
	if height <= h.number+1 && h.roster.self >= 0 && !r.isPassive() && !r.isHonestPeerAbove(height) && !r.isLargeCommittee() {
		h.sendToMembers(&wire.Message{Height: height, Body: &wire.Message_Certificate{Certificate: wire.NewCertificate(&synced.Certificate, synced.Header.Hash())}})
	}
}

// verifyTranscript returns the transcript of the tip's successor, or nil if it is absent or false.
func (r *Replica) verifyTranscript(synced *chain.Round, encoded []byte) *chain.Transcript {
	transcript, err := chain.DecodeTranscript(encoded)
	if err != nil || transcript.Verify(&synced.Header, r.tip.Committee) != nil {
		return nil
	}
	return transcript
}
