package consensus

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// leaderCount tickets propose at once, so a silent best ticket costs a wait and not a view.
	leaderCount = 3
	// candidateCount tickets may propose, those beyond leaderCount only if no proposal has arrived.
	candidateCount = 8
	// maxSelectiveView is the last view that skips unreliable members. Members can disagree on who they are.
	maxSelectiveView = 2
)

// ticket is a member's BLS signature on the parent hash and the view. BLS signatures are unique
// and their compressed form is canonical, so a member cannot choose among tickets.
type ticket struct {
	member     int
	signature  []byte
	score      float64
	isVerified bool
	proposal   *wire.Block
}

type lottery struct {
	byMember map[int]*ticket
	// tickets[:scoredCount] are sorted by score. A view that is never entered scores none.
	tickets     []*ticket
	scoredCount int
}

// addTicket keeps a member's first ticket, and returns it. It returns nil if there is none.
func (l *lottery) addTicket(member int, signature []byte) *ticket {
	if l.byMember[member] == nil && len(signature) == len(chain.BLSSignature{}) {
		if l.byMember == nil {
			l.byMember = map[int]*ticket{}
		}
		l.byMember[member] = &ticket{member: member, signature: signature}
		l.tickets = append(l.tickets, l.byMember[member])
	}
	return l.byMember[member]
}

// computeScore returns an exponential variate with weight as its rate, so a member has the lowest
// in proportion to its weight. It never enters a block.
func computeScore(seed []byte, weight uint64) float64 {
	digest := sha256.Sum256(seed)
	uniform := float64(binary.BigEndian.Uint64(digest[:])>>11+1) / (1 << 53)
	return -math.Log(uniform) / float64(weight)
}

// rank returns the tickets, best first.
func (l *lottery) rank(committee *chain.Committee) []*ticket {
	if l.scoredCount < len(l.tickets) {
		for _, t := range l.tickets[l.scoredCount:] {
			t.score = computeScore(t.signature, committee.Members[t.member].Weight)
		}
		slices.SortFunc(l.tickets, func(a, b *ticket) int { return cmp.Or(cmp.Compare(a.score, b.score), a.member-b.member) })
		l.scoredCount = len(l.tickets)
	}
	return l.tickets
}

// findCandidates returns the incumbent, and then the best tickets that are not known to be invalid.
func (i *Instance) findCandidates(view uint32) []*ticket {
	l, incumbent, candidates := &i.getView(view).lottery, i.findIncumbent(view), make([]*ticket, 0, candidateCount)
	if incumbent >= 0 {
		// The incumbent needs no ticket.
		candidates = append(candidates, &ticket{member: incumbent, isVerified: true})
		if t := l.byMember[incumbent]; t != nil {
			candidates[0].proposal = t.proposal
		}
	}
	ignored := i.config.Offenders
	if view <= maxSelectiveView {
		ignored = i.config.Host.FindUnreliableMembers()
	}
	for _, t := range l.rank(i.config.Committee) {
		if len(candidates) == candidateCount {
			break
		}
		if t.member != incumbent && !ignored.Has(t.member) {
			candidates = append(candidates, t)
		}
	}
	return candidates
}

// verifyTicket checks a ticket of view once, and marks its member if it is forged.
func (i *Instance) verifyTicket(t *ticket, view uint32) bool {
	if !t.isVerified {
		message := chain.TicketMessage(i.config.NetworkID, i.config.ParentHash, view)
		if t.isVerified = i.config.Verifier.VerifyClaims(chain.NewMemberClaim(i.config.Committee, t.member, message, chain.BLSSignature(t.signature))); !t.isVerified {
			i.markOffender(t.member)
		}
	}
	return t.isVerified
}

// drawTicket returns this member's ticket for view.
func (i *Instance) drawTicket(view uint32) []byte {
	l := &i.getView(view).lottery
	if l.byMember[i.config.Self] == nil {
		share := i.config.Signer.SignShare(chain.TicketMessage(i.config.NetworkID, i.config.ParentHash, view))
		signature, _ := i.config.Verifier.Aggregate(share) // An own share is well formed.
		l.addTicket(i.config.Self, signature[:]).isVerified = true
	}
	return l.byMember[i.config.Self].signature
}
