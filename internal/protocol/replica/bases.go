package replica

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/signing"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// maxCertifiedBaseCount bases stay in memory with their own certificates. The driver's backfill fetches those of older ones.
	maxCertifiedBaseCount = 4
	// The requests for a base's certificate double their interval maxBaseRequestCount times. Later only new connections are asked.
	maxBaseRequestCount = 10
	// One peer gets a burst of baseRequestBurst requests, and then one per baseRequestInterval. That is half of its limit for replies.
	baseRequestBurst    = 4
	baseRequestInterval = time.Second
)

// baseLister is a History that knows the stored rounds without their own certificates.
type baseLister interface {
	// ListUncertifiedHeights returns their heights in increasing order, and does no I/O.
	ListUncertifiedHeights() []uint64
}

// bases holds those of restarts. A base is unknown to clients until its own certificate appears, which a member
// that was absent from the restart may hold, or which the members' endorsements form.
type bases struct {
	// list is sorted by height.
	list []*base
	// requestedUntil has, by peer, the time at which its requests would have left at one per baseRequestInterval.
	requestedUntil map[chain.MemberKey]time.Duration
	// sendAt is the time of the next sendBaseRequests, or 0 if no request is queued.
	sendAt time.Duration
	departure
}

type base struct {
	chain.CertifiedHeader
	// endorsements is nil while the committee of the header is unreadable, and once it has its own certificate.
	*endorsements
	// queued peers are yet to be asked for the certificate, and refuted ones have sent an invalid one.
	queued, refuted map[chain.MemberKey]bool
	requestCount    int
	requestAt       time.Duration
}

func (b *base) isUnknown() bool { return b.Certificate.Kind == chain.Restart }

// isSource reports whether p may hold the certificate. The signers of a handover leave the mesh after it.
func (b *base) isSource(p *peers.Peer) bool {
	return p.IsInMesh || b.endorsements != nil && b.committee.FindMember(p.Key) >= 0
}

func (b *bases) find(hash []byte) *base {
	for _, known := range b.list {
		if bytes.Equal(known.HeaderHash[:], hash) {
			return known
		}
	}
	return nil
}

// add takes in the base of a restart. round is nil for the genesis header.
func (b *bases) add(round *chain.Round) {
	if round == nil {
		return
	}
	header := chain.NewCertifiedHeader(round)
	if b.find(header.HeaderHash[:]) != nil {
		return
	}
	b.list = append(b.list, &base{CertifiedHeader: header, queued: map[chain.MemberKey]bool{}, refuted: map[chain.MemberKey]bool{}})
	slices.SortFunc(b.list, func(first, second *base) int { return cmp.Compare(first.Height, second.Height) })

	remainingCounts := map[bool]int{true: signing.MaxBaseCount, false: maxCertifiedBaseCount}
	for index, known := range slices.Backward(b.list) {
		if remainingCounts[known.isUnknown()]--; remainingCounts[known.isUnknown()] < 0 {
			b.list = slices.Delete(b.list, index, index+1)
		}
	}
}

// observeRound takes in round, the stored successor of parent.
func (b *bases) observeRound(parent, round *chain.Round) {
	if round.Header.FollowsRestart() {
		b.add(parent)
	}
	// A handover can be a base at other nodes without any mark in the chain.
	if !round.IsCertified() || round.Header.IsHandover() {
		b.add(round)
	}
}

func (b *bases) dropAbove(height uint64) {
	b.list = slices.DeleteFunc(b.list, func(known *base) bool { return known.Height > height })
}

// loadBases takes in the bases and the certificates that the driver's backfill has stored, and those of earlier processes.
func (r *Replica) loadBases() {
	lister, canList := r.config.History.(baseLister)
	// Until the driver has applied this step's changes, the list may describe another branch.
	if !canList || r.output.Truncation != nil || len(r.output.Rounds) > 0 {
		return
	}
	heights := lister.ListUncertifiedHeights()
	for _, known := range r.bases.list {
		if _, isListed := slices.BinarySearch(heights, known.Height); isListed || !known.isUnknown() {
			continue
		}
		if stored, err := r.config.History.RoundAtHeight(known.Height); err == nil && stored.IsCertified() &&
			stored.Header.Hash() == known.HeaderHash {
			r.setBaseCertificate(known, &stored.Certificate)
		}
	}
	for _, height := range heights[max(len(heights)-signing.MaxBaseCount, 0):] {
		if slices.ContainsFunc(r.bases.list, func(known *base) bool { return known.Height == height }) {
			continue
		}
		if stored := r.readRound(height); stored != nil && !stored.IsCertified() {
			r.bases.add(stored)
		}
	}
}

// queueBaseRequests asks a new connection for the certificates of all unknown bases.
func (r *Replica) queueBaseRequests(p *peers.Peer) {
	for _, known := range r.bases.list {
		r.queueBaseRequest(known, p)
	}
}

func (r *Replica) queueBaseRequest(known *base, p *peers.Peer) {
	if known.isUnknown() && p.IsConnected && known.isSource(p) {
		known.queued[p.Key], r.bases.sendAt = true, r.clock.Now
	}
}

// advanceBases asks more than once, because delayed votes can still complete a certificate.
func (r *Replica) advanceBases() {
	for _, known := range r.bases.list {
		r.advanceEndorsements(known)
		if !known.isUnknown() || known.requestCount == maxBaseRequestCount || !r.clock.HasReached(known.requestAt) {
			continue
		}
		known.requestCount++
		known.requestAt = r.clock.Now + r.members.Timing.Retransmission<<known.requestCount
		for _, p := range r.peers.List {
			r.queueBaseRequest(known, p)
		}
	}
	if r.bases.sendAt != 0 && r.clock.HasReached(r.bases.sendAt) {
		r.sendBaseRequests()
	}
	r.clock.ScheduleAt(r.bases.sendAt)
	r.advanceDeparture()
}

// sendBaseRequests sends the queued requests that the peers' limits allow, those of the newest base first.
func (r *Replica) sendBaseRequests() {
	state, now := &r.bases, r.clock.Now
	if state.sendAt = 0; state.requestedUntil == nil {
		state.requestedUntil = map[chain.MemberKey]time.Duration{}
	}
	maps.DeleteFunc(state.requestedUntil, func(_ chain.MemberKey, until time.Duration) bool { return until <= now })
	for _, known := range slices.Backward(state.list) {
		body := &wire.Message_BaseCertificateRequest{BaseCertificateRequest: known.HeaderHash[:]}
		r.peers.SendToConnected(&wire.Message{Height: known.Height, Body: body}, func(p *peers.Peer) bool {
			until := max(state.requestedUntil[p.Key], now) + baseRequestInterval
			if !known.queued[p.Key] {
				return false
			}
			if until > now+baseRequestBurst*baseRequestInterval {
				state.sendAt = now + baseRequestInterval
				return false
			}
			delete(known.queued, p.Key)
			state.requestedUntil[p.Key] = until
			return true
		})
	}
}

// answerBaseRequest sends the certificate of the base with hash, or else this member's votes for it.
func (r *Replica) answerBaseRequest(p *peers.Peer, hash []byte) {
	known := r.bases.find(hash)
	if tipHash := r.tip.Header.Hash(); known == nil && r.tipRound != nil && bytes.Equal(tipHash[:], hash) {
		known = &base{CertifiedHeader: chain.NewCertifiedHeader(r.tipRound)}
	}
	var answer *wire.Message
	switch {
	case known == nil:
	case !known.isUnknown():
		answer = newBaseCertificateMessage(&known.CertifiedHeader)
	case known.endorsements != nil && known.own != nil:
		answer = newBaseVotesMessage(known)
	}
	if answer != nil && r.peers.Admit(p, peers.ReplyFence) {
		r.peers.Send(p, answer)
	}
}

func newBaseCertificateMessage(header *chain.CertifiedHeader) *wire.Message {
	body := &wire.Message_BaseCertificate{BaseCertificate: wire.NewCertificate(&header.Certificate, header.HeaderHash)}
	return &wire.Message{Height: header.Height, Body: body}
}

// receiveBaseCertificate needs no request, because a departing holder offers it. Each source can cause one failed pairing.
func (r *Replica) receiveBaseCertificate(p *peers.Peer, message *wire.Certificate) {
	known := r.bases.find(message.GetBlockHash())
	if known == nil || known.endorsements == nil || !known.isSource(p) || known.refuted[p.Key] {
		r.reportDrop(wire.DropUnsolicited)
		return
	}
	certificate, _, ok := message.Parse()
	if !ok {
		r.reportDrop(wire.DropMalformed)
		return
	}
	claim, err := known.FinalityClaim(r.tip.Header.NetworkID, known.committee, certificate)
	if err != nil || !r.config.Verifier.VerifyClaims(claim) {
		known.refuted[p.Key] = true
		r.reportDrop(wire.DropInvalid)
		return
	}
	r.storeBaseCertificate(known, certificate)
}

// storeBaseCertificate has the driver store the verified own certificate of known.
func (r *Replica) storeBaseCertificate(known *base, certificate *chain.Certificate) {
	r.setBaseCertificate(known, certificate)
	r.output.Certificates = append(r.output.Certificates, known.CertifiedHeader)
}

func (r *Replica) setBaseCertificate(known *base, certificate *chain.Certificate) {
	known.Certificate, known.endorsements = *certificate, nil
	clear(known.queued)
	r.bases.hasDelivered = false
	r.signing.DropBaseVotes(known.HeaderHash)
	if known.HeaderHash == r.tip.Header.Hash() {
		certified := *r.tipRound
		certified.Certificate = *certificate
		r.tipRound = &certified
	}
}
