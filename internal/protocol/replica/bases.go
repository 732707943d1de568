package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	maxBaseCount = 4
	// The requests for a base's certificate double their interval maxBaseRequestCount times. Later only new connections are asked.
	maxBaseRequestCount = 10
)

// bases holds those of the newest restarts. A base is unknown to clients until its own certificate appears,
// which a member that was absent from the restart may hold.
type bases []*base

type base struct {
	chain.CertifiedHeader
	// asked peers have an open request for the certificate.
	asked        map[chain.MemberKey]bool
	requestCount int
	requestAt    time.Duration
}

func (b *base) isUnknown() bool { return b.Certificate.Kind == chain.Restart }

func (b bases) find(hash []byte) *base {
	for _, known := range b {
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
	if header := chain.NewCertifiedHeader(round); b.find(header.HeaderHash[:]) == nil {
		*b = append((*b)[max(len(*b)-maxBaseCount+1, 0):], &base{CertifiedHeader: header, asked: map[chain.MemberKey]bool{}})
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
	*b = slices.DeleteFunc(*b, func(known *base) bool { return known.Height > height })
}

func (r *Replica) requestBaseCertificate(unknown *base, p *peers.Peer) {
	if unknown.isUnknown() && p.IsConnected && p.IsInMesh {
		unknown.asked[p.Key] = true
		body := &wire.Message_BaseCertificateRequest{BaseCertificateRequest: unknown.HeaderHash[:]}
		r.peers.Send(p, &wire.Message{Height: unknown.Height, Body: body})
	}
}

// repeatBaseRequests asks more than once, because delayed votes can still complete a certificate.
func (r *Replica) repeatBaseRequests() {
	for _, known := range r.bases {
		if !known.isUnknown() || known.requestCount == maxBaseRequestCount || !r.clock.HasReached(known.requestAt) {
			continue
		}
		known.requestCount++
		known.requestAt = r.clock.Now + r.members.Timing.Retransmission<<known.requestCount
		for _, p := range r.peers.List {
			r.requestBaseCertificate(known, p)
		}
	}
}

func (r *Replica) answerBaseRequest(p *peers.Peer, hash []byte) {
	known := r.bases.find(hash)
	if tipHash := r.tip.Header.Hash(); r.tipRound != nil && bytes.Equal(tipHash[:], hash) {
		known = &base{CertifiedHeader: chain.NewCertifiedHeader(r.tipRound)}
	}
	if known != nil && !known.isUnknown() && r.peers.Admit(p, peers.ReplyFence) {
		body := &wire.Message_BaseCertificate{BaseCertificate: wire.NewCertificate(&known.Certificate, known.HeaderHash)}
		r.peers.Send(p, &wire.Message{Height: known.Height, Body: body})
	}
}

func (r *Replica) receiveBaseCertificate(p *peers.Peer, message *wire.Certificate) {
	unknown := r.bases.find(message.GetBlockHash())
	if unknown == nil || !unknown.asked[p.Key] {
		r.reportDrop(wire.DropUnsolicited)
		return
	}
	delete(unknown.asked, p.Key)

	certificate, _, ok := message.Parse()
	committee, err := r.loadDocument(unknown.CommitteeHash)
	if !ok || err != nil {
		r.reportDrop(wire.DropMalformed)
		return
	}
	claim, err := unknown.FinalityClaim(r.tip.Header.NetworkID, committee, certificate)
	if err != nil || !r.config.Verifier.VerifyClaims(claim) {
		r.reportDrop(wire.DropInvalid)
		return
	}

	unknown.Certificate = *certificate
	clear(unknown.asked)
	r.output.Certificates = append(r.output.Certificates, unknown.CertifiedHeader)
	if unknown.HeaderHash == r.tip.Header.Hash() {
		certified := *r.tipRound
		certified.Certificate = *certificate
		r.tipRound = &certified
	}
}
