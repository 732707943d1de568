package policy

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

// requestTally has the highest restarts that more than W/3, and a quorum, have requested or entered, or 0.
// One fenced member makes every step ask for them, and few steps change them.
type requestTally struct {
	amplified, quorum uint64
	key               requestTallyKey
}

type requestTallyKey struct {
	members                           *peers.Members
	version, committeeTag, ownRestart uint64
}

// update counts ownRequest and the statuses of s, unless they are unchanged, and returns t.
func (t *requestTally) update(s Situation, ownRequest uint64) *requestTally {
	m := s.Members
	key := requestTallyKey{m, m.Version, s.Own.GetCommitteeTag(), max(ownRequest, s.Own.GetEnteredRestart())}
	if key == t.key {
		return t
	}

	var requests []chain.Weighted[int64]
	for member := range m.Peers {
		reached := key.ownRestart
		if status := s.getStatus(member); member != m.Self {
			reached = max(status.GetRequestedRestart(), status.GetEnteredRestart())
		}
		// Negated rounds sort from the highest.
		if reached != 0 {
			requests = append(requests, chain.Weighted[int64]{Value: -int64(min(reached, chain.MaxRound)), Weight: m.GetWeight(member)})
		}
	}
	amplified, _ := chain.FindWeightedQuantile(requests, m.Committee.ExceedsThird)
	quorum, _ := chain.FindWeightedQuantile(requests, m.Committee.IsQuorum)
	*t = requestTally{amplified: uint64(-amplified), quorum: uint64(-quorum), key: key}
	return t
}
