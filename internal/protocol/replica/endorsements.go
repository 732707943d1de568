package replica

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxShareChecksPerStep bounds the pairings with which one step searches a base's endorsements for invalid ones.
const maxShareChecksPerStep = 4

// endorsements collects the votes that give an uncertified base its own certificate. The slices are indexed by member of committee.
type endorsements struct {
	committee *chain.Committee
	// levels and shares hold the first nonempty ones of each member.
	levels [][]uint32
	shares []*chain.Share
	// unverified and verified members have a share that no pairing has refuted.
	unverified, verified chain.Bitmap
	// hasInvalidShare means that a sum has failed, so that each share is verified alone.
	hasInvalidShare bool
	// own is what this member has broadcast, or nil.
	own *wire.BaseVotes
	// hasNewLevels means that levels has changed since the last attempt to endorse.
	hasNewLevels bool
}

// prepareEndorsements follows each move of the tip, and each loadBases.
func (r *Replica) prepareEndorsements() {
	for _, known := range r.bases.list {
		if !known.isUnknown() {
			continue
		}
		r.signing.KeepBaseVotes(&known.Header)
		if known.endorsements != nil {
			continue
		}
		if committee, err := r.loadDocument(known.CommitteeHash); err == nil {
			count := len(committee.Members)
			known.endorsements = &endorsements{
				committee: committee, levels: make([][]uint32, count), shares: make([]*chain.Share, count),
				unverified: chain.NewBitmap(count), verified: chain.NewBitmap(count), hasNewLevels: true,
			}
		}
	}
}

func (e *endorsements) addVotes(member int, votes *wire.BaseVotes) {
	if len(e.levels[member]) == 0 && len(votes.GetLevels()) > 0 {
		e.levels[member], e.hasNewLevels = restart.NormalizeLevels(votes.GetLevels()), true
	}
	if e.shares[member] == nil && len(votes.GetShare()) == len(chain.Share{}) {
		e.shares[member] = new(chain.Share(votes.GetShare()))
		e.unverified.Set(member)
	}
}

func (r *Replica) receiveBaseVotes(p *peers.Peer, votes *wire.BaseVotes) {
	switch known := r.bases.find(votes.GetHeaderHash()); {
	case known == nil || known.endorsements == nil:
		r.reportDrop(wire.DropOld)
	case known.committee.FindMember(p.Key) < 0:
		r.reportDrop(wire.DropNonMember)
	case len(votes.GetLevels()) > restart.MaxLevelCount:
		r.reportDrop(wire.DropMalformed)
	default:
		known.addVotes(known.committee.FindMember(p.Key), votes)
	}
}

func (r *Replica) advanceEndorsements(known *base) {
	if known.endorsements == nil {
		return
	}
	if known.hasNewLevels {
		r.announceBaseVotes(known)
		known.hasNewLevels = false
	}
	r.certifyBase(known)
}

// announceBaseVotes broadcasts twice at most: the own levels, and then the endorsement.
func (r *Replica) announceBaseVotes(known *base) {
	self, summary := known.committee.FindMember(r.key), r.signing.GetBaseVotes(known.HeaderHash)
	if self < 0 || summary == nil || known.own.GetShare() != nil {
		return
	}
	own := &wire.BaseVotes{HeaderHash: summary.GetHeaderHash(), Levels: summary.GetLevels()}
	known.addVotes(self, own)
	if share, isEndorsed := r.signing.EndorseBase(&known.Header, known.committee, known.levels); isEndorsed {
		own.Share = share[:]
		known.addVotes(self, own)
	} else if known.own != nil || len(own.GetLevels()) == 0 {
		return
	}
	known.own = own
	r.peers.SendToConnected(newBaseVotesMessage(known), func(*peers.Peer) bool { return true })
}

func newBaseVotesMessage(known *base) *wire.Message {
	return &wire.Message{Height: known.Height, Body: &wire.Message_BaseVotes{BaseVotes: known.own}}
}

// certifyBase verifies a quorum of shares as one sum. Once that has failed, it first verifies the shares one by one.
func (r *Replica) certifyBase(known *base) {
	e := known.endorsements
	if e.unverified.Count() == 0 {
		return
	}
	for checkCount := 0; e.committee.IsQuorum(e.committee.SumWeights(e.verified.Union(e.unverified))); checkCount++ {
		if !e.hasInvalidShare || e.unverified.Count() == 0 {
			if certificate := r.sumEndorsements(known, e.verified.Union(e.unverified)); certificate != nil {
				r.storeBaseCertificate(known, certificate)
				return
			}
		}
		e.hasInvalidShare = true
		if checkCount == maxShareChecksPerStep {
			r.clock.WakeAt = r.clock.Now
			return
		}
		r.verifyNextEndorsement(known)
	}
}

func (r *Replica) verifyNextEndorsement(known *base) {
	for member := range known.unverified.All() {
		signer := chain.NewBitmap(len(known.shares))
		signer.Set(member)
		known.unverified.Clear(member)
		if r.sumEndorsements(known, signer) != nil {
			known.verified.Set(member)
		} else {
			r.reportDrop(wire.DropInvalid)
		}
		return
	}
}

// sumEndorsements returns the sum of the shares of signers, or nil if it is invalid.
func (r *Replica) sumEndorsements(known *base, signers chain.Bitmap) *chain.Certificate {
	var shares []chain.Share
	for member := range signers.All() {
		shares = append(shares, *known.shares[member])
	}
	vote := restart.NewEndorsement(known.HeaderHash)
	sum, ok := r.config.Verifier.Aggregate(shares...)
	claim := chain.Claim{Committee: known.committee, Signers: signers, Message: vote.Message(known.Scope(), known.Height), Signature: sum}
	if !ok || !r.config.Verifier.VerifyClaims(claim) {
		return nil
	}
	return &chain.Certificate{Kind: vote.Kind, View: vote.View, Signature: sum, Signers: signers}
}
