package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	banDuration = time.Minute
	// banRetransmitCount retransmissions show that the height may need the banned members.
	banRetransmitCount = 2
)

// ban disconnects a member that has sent a malformed message. Honest nodes forward only what they
// have verified, so no third party can cause the ban of one.
type ban struct {
	key       chain.MemberKey
	expiresAt time.Duration
}

// banMember bans p if it is a member that the quorum can do without.
func (r *Replica) banMember(p *peer) {
	member := r.roster.committee.FindMember(p.key)
	if member < 0 || r.isStalled() || slices.ContainsFunc(r.peers.bans, func(b ban) bool { return b.key == p.key }) {
		return
	}
	if bans := append(slices.Clip(r.peers.bans), ban{p.key, r.clock.Now + banDuration}); r.hasQuorumWithout(bans) {
		r.setBans(bans)
	}
}

func (r *Replica) isStalled() bool { return r.current.retransmitCount >= banRetransmitCount }

func (r *Replica) hasQuorumWithout(bans []ban) bool {
	committee, members := r.roster.committee, r.findLiveMembers()
	for _, b := range bans {
		if member := committee.FindMember(b.key); member >= 0 {
			members.Clear(member)
		}
	}
	return committee.IsQuorum(committee.SumWeights(members))
}

// expireBans lifts the bans that have ended, and all of them once the height has stalled.
func (r *Replica) expireBans() {
	for len(r.peers.bans) > 0 && (r.isStalled() || r.clock.Now >= r.peers.bans[0].expiresAt) {
		r.setBans(r.peers.bans[1:])
	}
}

func (r *Replica) liftBansWithoutQuorum() {
	if len(r.peers.bans) > 0 && !r.hasQuorumWithout(r.peers.bans) {
		r.setBans(nil)
	}
}

func (r *Replica) setBans(bans []ban) {
	r.peers.bans, r.output.Banned = bans, make([]chain.MemberKey, len(bans))
	for index, b := range bans {
		r.output.Banned[index] = b.key
	}
}
